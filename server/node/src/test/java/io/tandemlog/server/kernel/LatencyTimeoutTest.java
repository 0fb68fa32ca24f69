package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LatencyTimeoutTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long TICK_NANOS = SECOND / 10;

  private final LatencyTimeout timeout = new LatencyTimeout(0);
  private long nowNanos;

  @Test
  void staysAboveTheLatencyOfAGrowingQueue() {
    for (long latencyNanos = TICK_NANOS; latencyNanos < 60 * SECOND; latencyNanos += TICK_NANOS) {
      assertThat(runTick(100, latencyNanos)).isGreaterThan(latencyNanos);
    }
  }

  @Test
  void answersAfterALongOutageRaiseItOnlyBriefly() {
    runIdleTicks(6000);
    for (int tick = 0; tick < 10; tick++) {
      assertThat(runTick(100, 600 * SECOND)).isLessThan(8 * SECOND);
    }

    assertThat(runIdleTicks(300)).isLessThan(TICK_NANOS);
  }

  @Test
  void answersAfterAPauseOfItsOwnLoopRaiseItOnlyToSeconds() {
    nowNanos += 60 * SECOND;

    for (int tick = 0; tick < 3; tick++) {
      assertThat(runTick(100, 60 * SECOND)).isLessThan(3 * SECOND);
    }
  }

  private long runIdleTicks(int tickCount) {
    for (int tick = 1; tick < tickCount; tick++) {
      runTick(0, 0);
    }
    return runTick(0, 0);
  }

  /** Returns the timeout after a tick with {@code answerCount} answers. */
  private long runTick(int answerCount, long latencyNanos) {
    for (int i = 0; i < answerCount; i++) {
      timeout.recordLatency(latencyNanos);
    }
    nowNanos += TICK_NANOS;
    return timeout.computeNanos(nowNanos);
  }
}
