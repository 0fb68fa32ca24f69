package io.tandemlog.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WarmUpTest {
  @TempDir Path dataDirectory;

  @Test
  void everyPhaseCommitsAndNoFileRemains() throws Exception {
    int committedCount =
        WarmUp.runInPrivateThread(
            dataDirectory.resolve(WarmUp.DIRECTORY_NAME), Duration.ofMinutes(2));

    assertThat(committedCount).isGreaterThanOrEqualTo(4 * WarmUpLoad.EXCHANGES_PER_PHASE);
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void timeoutEndsTheWarmUpAndNoFileRemains() {
    assertThatThrownBy(
            () ->
                WarmUp.runInPrivateThread(
                    dataDirectory.resolve(WarmUp.DIRECTORY_NAME), Duration.ZERO))
        .hasCauseInstanceOf(TimeoutException.class);

    assertThat(dataDirectory).isEmptyDirectory();
  }
}
