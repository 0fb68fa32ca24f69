package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncPacerTest {
  private static final long INTERVAL_NANOS = 4_000_000;
  private final SyncPacer pacer = new SyncPacer(INTERVAL_NANOS, 0);

  @Test
  void idleLogSyncsOneBurstOfSmallBatchesWithoutDelay() {
    for (long nowNanos : new long[] {0, 1_000_000_000}) {
      for (int count = 0; count < 13; count++) {
        assertThat(pacer.getDelayNanos(nowNanos)).isZero();
        pacer.chargeSync(nowNanos, 2000);
      }
      assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(INTERVAL_NANOS / 4);
    }
  }

  @ParameterizedTest
  @CsvSource({"1000000, 1000000", "8192000, 2000000", "25000000, 4000000", "500000000, 2000000"})
  void steadyIntervalDependsOnTheByteRate(long bytesPerSecond, long expectedNanos) {
    long nowNanos = 0;
    long gapNanos = 0;
    for (int count = 0; count < 100; count++) {
      pacer.chargeSync(nowNanos, bytesPerSecond * gapNanos / 1_000_000_000);
      gapNanos = pacer.getDelayNanos(nowNanos);
      nowNanos += gapNanos;
    }
    assertThat(gapNanos).isBetween(expectedNanos - 1000, expectedNanos);
  }
}
