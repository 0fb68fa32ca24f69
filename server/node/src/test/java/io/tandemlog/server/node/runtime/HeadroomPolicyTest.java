package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.Headroom;
import org.junit.jupiter.api.Test;

class HeadroomPolicyTest {
  private static final long SECOND = 1_000_000_000;

  private long nowNanos = -5 * SECOND;
  private double machineUtilization;
  private HeadroomPolicy policy = new HeadroomPolicy(() -> machineUtilization, 4, nowNanos);
  private Headroom headroom = Headroom.NONE;

  @Test
  void idleCoresAreSpentAndGivenBack() {
    applyLoad(3, 0.4, 0.4, 1);
    assertThat(headroom).isEqualTo(Headroom.HIGH);
    applyLoad(2, 0.9, 0.4, 1);
    assertThat(headroom).as("beside another process").isEqualTo(Headroom.NONE);
    applyLoad(10, 0.4, 0.4, 1);
    assertThat(headroom).isEqualTo(Headroom.HIGH);
    applyLoad(5, 0.4, 1.2, 1);
    assertThat(headroom).as("with several threads").isEqualTo(Headroom.LOW);
  }

  @Test
  void machineThatIsTwoThirdsFullRecoversFromASpike() {
    applyLoad(3, 0.4, 0.4, 1);
    applyLoad(3, 1, 0.4, 1);
    applyLoad(10, 0.66, 0.4, 1);
    assertThat(headroom).isEqualTo(Headroom.LOW);
  }

  @Test
  void quotaOfOneProcessorLimitsTheLoops() {
    policy = new HeadroomPolicy(() -> machineUtilization, 1, nowNanos);
    applyLoad(10, 0.05, 0.6, 1);
    assertThat(headroom).isEqualTo(Headroom.NONE);
  }

  @Test
  void everyConstantLoadSettles() {
    for (int percent = 0; percent <= 100; percent++) {
      applyLoad(40, percent / 100.0, 0, 1.2);
      assertThat(applyLoad(100, percent / 100.0, 0, 1.2)).as("at %d%%", percent).isZero();
    }
  }

  @Test
  void stepThatFillsTheMachineIsTriedRarely() {
    applyLoad(60, 0.5, 0, 2);
    assertThat(applyLoad(165, 0.5, 0, 2)).isLessThanOrEqualTo(20);
  }

  /** Returns the number of changes. Each step of the headroom multiplies the load by stepCost. */
  private int applyLoad(int seconds, double utilization, double loopCores, double stepCost) {
    int changeCount = 0;
    for (long index = 0; index < seconds * SECOND / Cycle.SAMPLE_NANOS; index++) {
      double factor =
          switch (headroom) {
            case NONE -> 1;
            case LOW -> stepCost;
            case HIGH -> stepCost * stepCost;
          };
      nowNanos += Cycle.SAMPLE_NANOS;
      machineUtilization = Math.min(1, utilization * factor);
      Headroom previous = headroom;
      headroom = policy.selectHeadroom(nowNanos, loopCores * factor);
      changeCount += headroom == previous ? 0 : 1;
    }
    return changeCount;
  }
}
