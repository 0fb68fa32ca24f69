package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.Resolver.class)
class QuotaCommandTest {
  private final SharedCluster cluster;

  QuotaCommandTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void setKeepsTheOtherLimitsUnlessItReplacesTheQuota() {
    runQuota("set --prefix team/ --write-rate 20MB --record-rate 5000").assertExitCode(0);
    runQuota("set --prefix team/ --max-stored 1TB").assertExitCode(0);
    assertThat(runQuota("list --json").assertExitCode(0).output())
        .contains("\"write_rate\":20000000,\"record_rate\":5000,\"max_stored\":1000000000000");

    assertThat(runQuota("set --prefix team/ --record-rate 7 --replace").assertExitCode(0).output())
        .containsPattern("\"team/\" +0 B +0 of 7 +-");
    assertThat(runQuota("remove --prefix team/").assertExitCode(0).output())
        .doesNotContain("team/");
  }

  @ParameterizedTest
  @CsvSource({
    "set --prefix bad/, expected --write-rate",
    "set --record-rate 1, --prefix",
    "set --prefix bad/ --record-rate 0, at least 1",
    "set --prefix bad/ --write-rate 20, not a size with a unit",
    "set --prefix bad/* --record-rate 1, not a wildcard",
    "remove --prefix bad/, no quota has the prefix"
  })
  void mistakeIsRefused(String arguments, String expectedError) {
    assertThat(runQuota(arguments).assertExitCode(2).error()).contains(expectedError);
  }

  private CommandResult runQuota(String arguments) {
    return cluster.runCommand(("quota " + arguments).split(" ", -1));
  }
}
