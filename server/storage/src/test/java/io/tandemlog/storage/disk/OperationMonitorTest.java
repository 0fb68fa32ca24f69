package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.disk.OperationMonitor.Operation;
import org.junit.jupiter.api.Test;

class OperationMonitorTest {
  private final OperationMonitor monitor = new OperationMonitor();

  @Test
  void delayIsTheTimeWithoutProgress() {
    Operation operation = monitor.startOperation();
    assertThat(monitor.getDelayNanos(100)).isZero();
    assertThat(monitor.getDelayNanos(350)).isEqualTo(250);
    operation.recordProgress();
    assertThat(monitor.getDelayNanos(400)).isZero();
    assertThat(monitor.getDelayNanos(500)).isEqualTo(100);
    operation.close();
    assertThat(monitor.getDelayNanos(600)).isZero();
  }

  @Test
  void pauseOfTheProcessCountsAsOnePoll() {
    try (var _ = monitor.startOperation()) {
      assertThat(monitor.getDelayNanos(0)).isZero();
      assertThat(monitor.getDelayNanos(60_000_000_000L))
          .isEqualTo(OperationMonitor.MAX_POLL_GAP_NANOS);
    }
  }
}
