package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuWaitMeterTest {
  @TempDir Path directory;

  private long nowNanos;
  private long workNanos;

  @ParameterizedTest
  @CsvSource({
    // The thread's run and wait time, and the machine's busy and steal time, in ms of one second.
    "400, 0, 1400, 0, 0",
    "400, 500, 1400, 0, 0",
    "100, 800, 3900, 0, 0.6",
    "400, 0, 1300, 2600, 0.65",
    "100, 0, 600, 1300, 0.65",
    "5, 25, 10, 10, 0.12"
  })
  void shareIsTheHigherOfRunQueueWaitAndStealTime(
      long runMillis, long waitMillis, long busyMillis, long stealMillis, double expectedShare)
      throws IOException {
    CpuWaitMeter meter = new CpuWaitMeter(directory, () -> nowNanos, () -> workNanos);
    writeFiles(1000, 9000, 1000, 9000);
    assertThat(meter.getAsDouble()).as("the first call").isZero();

    nowNanos += 1_000_000_000;
    writeFiles(1000 + runMillis, 9000 + waitMillis, 1000 + busyMillis, 9000 + stealMillis);

    assertThat(meter.getAsDouble()).isCloseTo(expectedShare, within(0.01));
  }

  @Test
  void timeInWhichAnIterationIsStoppedCountsAsWait() throws IOException {
    CpuWaitMeter meter = new CpuWaitMeter(directory, () -> nowNanos, () -> workNanos);
    writeFiles(1000, 0, 1000, 0);
    assertThat(meter.getAsDouble()).isZero();

    nowNanos += 1_000_000_000;
    workNanos += 900_000_000;
    writeFiles(1300, 0, 1300, 0);

    assertThat(meter.getAsDouble()).isCloseTo(0.6, within(0.01));
  }

  @Test
  void preemptionByTheNodesOwnLoadIsNoWait() throws IOException {
    CpuWaitMeter meter = new CpuWaitMeter(directory, () -> nowNanos, () -> workNanos);
    writeFiles(1000, 0, 1000, 0);
    assertThat(meter.getAsDouble()).isZero();

    nowNanos += 1_000_000_000;
    workNanos += 800_000_000;
    writeFiles(1350, 500, 3700, 0);

    assertThat(meter.getAsDouble()).isZero();
  }

  @Test
  void systemWithoutTheFilesHasNoWait() {
    CpuWaitMeter meter = new CpuWaitMeter(directory, () -> nowNanos++, () -> workNanos++);

    assertThat(meter.getAsDouble() + meter.getAsDouble()).isZero();
  }

  private void writeFiles(long runMillis, long waitMillis, long busyMillis, long stealMillis)
      throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("thread-self")).resolve("schedstat"),
        "%d %d 7\n".formatted(runMillis * 1_000_000, waitMillis * 1_000_000));
    Files.writeString(
        directory.resolve("stat"),
        "cpu  %d 1 1 %d 1 1 1 %d 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n"
            .formatted(busyMillis / 10, nowNanos, stealMillis / 10));
  }
}
