package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterTimeTest {
  private long monotonicMicros = -500;
  private final ClusterTime time = new ClusterTime(() -> 1000 * monotonicMicros);

  @Test
  void isUnknownUntilItIsRaisedAndThenNeverDecreases() {
    time.raiseTo(-1);
    assertThat(advanceBy(1000)).isEqualTo(ClusterTime.UNKNOWN);

    time.raiseTo(7000);
    time.raiseTo(6000);

    assertThat(time.getMicros(1000 * (monotonicMicros - 50))).isEqualTo(7000);
    assertThat(advanceBy(1000)).isEqualTo(8000);
  }

  @Test
  void runsAtHalfSpeedOnlyUntilItReachesTheMaxOffset() {
    time.raiseTo(10_000);
    time.setMaxOffset(9000 - monotonicMicros);

    assertThat(advanceBy(1000)).isEqualTo(10_500);
    assertThat(advanceBy(1000)).isEqualTo(11_000);
    assertThat(advanceBy(1000)).isEqualTo(12_000);
  }

  @Test
  void doesNotOverflow() {
    time.raiseTo(Long.MAX_VALUE);

    assertThat(advanceBy(1)).isEqualTo(ClusterTime.MAX_MICROS + 1);
  }

  private long advanceBy(long durationMicros) {
    monotonicMicros += durationMicros;
    return time.getMicros(1000 * monotonicMicros);
  }
}
