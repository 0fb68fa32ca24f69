package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CycleTest {

  private static final long MILLISECOND = 1_000_000;
  private static final long ORIGIN = -123_456_789;

  private final Cycle cycle = new Cycle(CycleSettings.DEFAULT, ORIGIN);

  @Test
  void sequentialClientWaitsForNothing() {
    applyLoad(4000, 0.1);
    long nowNanos = ORIGIN + 77;
    assertThat(cycle.getIterationNanos(nowNanos)).isEqualTo(nowNanos);
    assertThat(cycle.getSealNanos(nowNanos)).isEqualTo(nowNanos);
    assertThat(cycle.getLinkWriteNanos(nowNanos, 1000, false)).isEqualTo(nowNanos);
    assertThat(cycle.getClientWriteNanos(nowNanos, 1000)).isEqualTo(nowNanos);
    assertThat(cycle.tryStartSync(nowNanos)).isTrue();
    assertThat(cycle.tryStartSync(nowNanos)).isTrue();
  }

  @Test
  void nodeThatOnlyFollowsCyclesByItsTransactions() {
    cycle.countTransactions(3000);
    applyLoad(4000, 0.1);
    assertThat(cycle.getLengthNanos()).isZero();

    cycle.countTransactions(100_000);
    applyLoad(4000, 0.1);
    assertThat(cycle.getLengthNanos()).isEqualTo(2 * MILLISECOND);
  }

  @Test
  void lengthFollowsTheLoadBothWays() {
    applyLoad(8000, 0);
    assertThat(cycle.getLengthNanos()).isEqualTo(MILLISECOND / 2);
    applyLoad(25_000, 0);
    assertThat(cycle.getLengthNanos()).isEqualTo(2 * MILLISECOND);
    applyLoad(500_000, 0.8);
    assertThat(cycle.getLengthNanos()).isEqualTo(MILLISECOND);
    applyLoad(1000, 0.5);
    assertThat(cycle.getLengthNanos()).isEqualTo(2 * MILLISECOND);
    cycle.recordLoad(1000 * MILLISECOND, 0);
    assertThat(cycle.getLengthNanos()).isZero();
  }

  @Test
  void headroomShortensWakeUpsBeforeHolds() {
    applyLoad(25_000, 0.6);
    cycle.tryStartSync(ORIGIN);

    cycle.setHeadroom(Headroom.LOW);
    assertThat(cycle.getLengthNanos()).isEqualTo(MILLISECOND);
    assertThat(cycle.getSyncNanos()).isEqualTo(ORIGIN + 2 * MILLISECOND);
    assertThat(cycle.getLinkWriteNanos(ORIGIN, 47, false)).isEqualTo(ORIGIN + 8 * MILLISECOND);

    cycle.setHeadroom(Headroom.HIGH);
    assertThat(cycle.getLengthNanos()).isEqualTo(MILLISECOND / 2);
    assertThat(cycle.getSyncNanos()).isEqualTo(ORIGIN + MILLISECOND);
    assertThat(cycle.getSealNanos(ORIGIN)).isEqualTo(ORIGIN + 2 * MILLISECOND);
    assertThat(cycle.getLinkWriteNanos(ORIGIN, 48, false)).isEqualTo(ORIGIN + 6 * MILLISECOND);

    applyLoad(500_000, 0.8);
    assertThat(cycle.getLengthNanos()).as("when dense").isEqualTo(MILLISECOND);
    assertThat(cycle.getSyncNanos()).isEqualTo(ORIGIN + 2 * MILLISECOND);
    applyLoad(4000, 0.1);
    assertThat(cycle.getLengthNanos()).as("when nearly idle").isZero();
  }

  @Test
  void threadIsFullOnlyOnceItsIterationsFillTheFullCycle() {
    applyLoad(25_000, 0.6);
    assertThat(cycle.getRequiredWorkNanos(MILLISECOND)).isEqualTo(MILLISECOND);

    cycle.setHeadroom(Headroom.LOW);
    assertThat(cycle.getRequiredWorkNanos(MILLISECOND)).isEqualTo(MILLISECOND / 2);
    assertThat(cycle.getRequiredWorkNanos(2 * MILLISECOND)).isEqualTo(2 * MILLISECOND);
  }

  @Test
  void expectedLoadKeepsLoopsApartForFiveSeconds() {
    assertThat(cycle.canShareThreads(ORIGIN)).as("when idle").isFalse();
    applyLoad(25_000, 0);
    assertThat(cycle.canShareThreads(ORIGIN)).isTrue();

    cycle.expectLoad(ORIGIN);

    assertThat(cycle.canShareThreads(ORIGIN + 4999 * MILLISECOND)).isFalse();
    assertThat(cycle.canShareThreads(ORIGIN + 5000 * MILLISECOND)).isTrue();
  }

  @Test
  void everyDeadlineIsTheStartOfAnIteration() {
    applyLoad(25_000, 0);
    long lastNanos = ORIGIN + 10 * MILLISECOND + 300_000;
    assertThat(cycle.getIterationNanos(lastNanos)).isEqualTo(ORIGIN + 12 * MILLISECOND);
    assertThat(cycle.getSealNanos(lastNanos)).isEqualTo(ORIGIN + 12 * MILLISECOND);
    assertThat(cycle.getClientWriteNanos(lastNanos, 1)).isEqualTo(ORIGIN + 12 * MILLISECOND);
    assertThat(cycle.getClientWriteNanos(lastNanos, 500)).isEqualTo(ORIGIN + 18 * MILLISECOND);
    assertThat(cycle.getLinkWriteNanos(lastNanos, 47, false)).isEqualTo(ORIGIN + 18 * MILLISECOND);
  }

  @Test
  void linksWithinThePacketBudgetWriteInEveryIteration() {
    applyLoad(25_000, 0);
    long nextNanos = cycle.getIterationNanos(ORIGIN);
    assertThat(cycle.getLinkWriteNanos(ORIGIN, 12, false)).isLessThanOrEqualTo(nextNanos);
    assertThat(cycle.getLinkWriteNanos(ORIGIN, 47, true)).isLessThanOrEqualTo(nextNanos);
  }

  @Test
  void oneLoopSyncsInEachInterval() {
    applyLoad(25_000, 0);
    assertThat(cycle.tryStartSync(ORIGIN + MILLISECOND)).isTrue();
    assertThat(cycle.tryStartSync(ORIGIN + MILLISECOND)).isFalse();
    assertThat(cycle.getSyncNanos()).isEqualTo(ORIGIN + 4 * MILLISECOND);
    assertThat(cycle.tryStartSync(ORIGIN + 4 * MILLISECOND - 1)).isFalse();
    assertThat(cycle.tryStartSync(ORIGIN + 4 * MILLISECOND)).isTrue();
  }

  private void applyLoad(int messagesPerSecond, double utilization) {
    cycle.countMessages(messagesPerSecond);
    cycle.recordLoad(1000 * MILLISECOND, utilization);
  }
}
