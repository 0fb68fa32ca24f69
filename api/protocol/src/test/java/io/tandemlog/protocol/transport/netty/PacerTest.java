package io.tandemlog.protocol.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long CADENCE_NANOS = 500_000;

  private final Pacer pacer = new Pacer(CADENCE_NANOS, 0);
  private long nowNanos;

  @Test
  void burstsOfAnIdleLoopAreNotPaused() {
    for (int burst = 0; burst < 100; burst++) {
      assertThat(runIterations(20, 20_000)).isZero();
      nowNanos += 10_000_000;
    }
  }

  @Test
  void busyLoopRunsOnTheCadence() {
    runIterations(2000, 200_000);
    assertThat(runIterations(1000, 200_000)).isEqualTo(1000 * (CADENCE_NANOS - 200_000));
  }

  @Test
  void saturatedLoopIsNotPaused() {
    assertThat(runIterations(2000, 600_000)).isZero();
  }

  /** Returns the total pause. */
  private long runIterations(int iterationCount, long workNanos) {
    long totalPauseNanos = 0;
    for (int i = 0; i < iterationCount; i++) {
      long pauseNanos = pacer.computePauseNanos(nowNanos, nowNanos + workNanos);
      nowNanos += workNanos + pauseNanos;
      totalPauseNanos += pauseNanos;
    }
    return totalPauseNanos;
  }
}
