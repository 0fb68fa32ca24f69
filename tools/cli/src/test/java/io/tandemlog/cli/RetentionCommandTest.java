package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mistakes in {@code retention set} that would delete records. */
@ExtendWith(SharedCluster.Resolver.class)
class RetentionCommandTest {
  private final SharedCluster cluster;

  RetentionCommandTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void wildcardIsRefusedUnlessItIsDeclaredLiteral() {
    assertThat(setRule("audit/* --keep-forever").assertExitCode(2).error())
        .contains("not a wildcard", "\"audit/\"");

    setRule("audit/* --keep-forever --literal-prefix").assertExitCode(0);
    assertThat(setRule("audit/* --off").assertExitCode(0).output()).doesNotContain("audit/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--max-bytes", "--max-stream-bytes"})
  void sizeNeedsAUnit(String option) {
    assertThat(setRule("unit/ " + option + " 500").assertExitCode(2).error())
        .contains("'500' is not a size with a unit");

    assertThat(setRule("unit/ " + option + " 500B").assertExitCode(0).output()).contains("500 B");
    setRule("unit/ --off").assertExitCode(0);
  }

  @Test
  void editKeepsTheOtherLimitsUnlessItReplacesTheRule() {
    setRule("edit/ --max-age 30d").assertExitCode(0);

    CommandResult edit = setRule("edit/ --max-stream-bytes 1GiB").assertExitCode(0);
    assertThat(edit.output()).contains("2592000 s", "1.0 GiB");
    assertThat(edit.error()).contains("keeps its limit max_age_s = 2592000");

    assertThat(setRule("edit/ --max-stream-bytes 2GiB --replace").assertExitCode(0).output())
        .contains("2.0 GiB")
        .doesNotContain("2592000 s");
    assertThat(setRule("edit/ --keep-forever").assertExitCode(0).output())
        .doesNotContain("2.0 GiB");
    setRule("edit/ --off").assertExitCode(0);
  }

  private CommandResult setRule(String prefixAndOptions) {
    return cluster.runCommand(("retention set --prefix " + prefixAndOptions).split(" ", -1));
  }
}
