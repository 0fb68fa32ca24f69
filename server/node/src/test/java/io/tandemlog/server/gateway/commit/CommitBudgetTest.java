package io.tandemlog.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitBudgetTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final int COMMIT_BYTES = 2000;

  private final CommitBudget budget = new CommitBudget(BUDGET_BYTES, 0);
  private int nodeCount = 1000;
  private long nowNanos;

  @Test
  void overloadedLargeClusterAdmitsOnlyWhatItCompletesBeforeRecoveriesStart() {
    assertThat(runTicks(0, 10, 5, 3000)).isBetween(35L * COMMIT_BYTES, 40L * COMMIT_BYTES);
    runTicks(0, 10, 5);
    assertThat(runTicks(0, 10, 5)).isEqualTo(BUDGET_BYTES / 4);
  }

  @Test
  void loopKeepsABacklogInItsClientsWhateverItsUtilization() {
    assertThat(runTicks(0.1, 10, 5)).isEqualTo(BUDGET_BYTES / 4);
    assertThat(runTicks(0.8, 10, 5)).isEqualTo(BUDGET_BYTES / 4);
    assertThat(budget.getWindowBytes(1000)).isEqualTo(BUDGET_BYTES / 4 + 1000);
  }

  @Test
  void floorOfTheWindowIsLowerOnlyWhileTheLoopIsSaturated() {
    assertThat(runTicks(1, 10, 5)).isBetween(BUDGET_BYTES / 12, BUDGET_BYTES / 11);
    assertThat(runTicks(0.7, 10, 5)).isEqualTo(BUDGET_BYTES / 4);
  }

  @Test
  void failoverShrinksTheWindowsOfASmallClusterAtOnceAndOnlyBriefly() {
    nodeCount = 3;
    runTicks(0.5, 10, 5);
    budget.expectBacklog();
    assertThat(budget.getWindowBytes(0)).isEqualTo(BUDGET_BYTES / 12);
    assertThat(runTicks(0.8, 10, 5)).isEqualTo(BUDGET_BYTES / 4);
  }

  @Test
  void failoverHardlyShrinksTheWindowsOfALargeCluster() {
    nodeCount = 48;
    runTicks(0.5, 10, 5);
    budget.expectBacklog();
    assertThat(budget.getWindowBytes(0)).isGreaterThan(BUDGET_BYTES / 5);
  }

  @Test
  void windowCoversTheRateAndADistance() {
    assertThat(runTicks(0.9, 2000, 5)).isBetween(850L * COMMIT_BYTES, 900L * COMMIT_BYTES);
    assertThat(runTicks(0.9, 2000, 100)).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void onlyALoopWithSpareTimeCoversAMeanLatencyFarAboveTheLowest() {
    long inFlightBytes = 1600L * COMMIT_BYTES;
    assertThat(runTicks(0.4, 1000, 40, 160)).isGreaterThan(inFlightBytes);
    assertThat(runTicks(0.95, 1000, 40, 160)).isLessThan(inFlightBytes * 2 / 3);
  }

  @Test
  void connectionsThatFillTheirWindowsGetWhatLightOnesLeave() {
    budget.updateShares(LongStream.of(1000, 1000, 1000).summaryStatistics(), 0, 3, 0);
    assertThat(budget.getWindowBytes(0)).isEqualTo(BUDGET_BYTES / 12);

    budget.updateShares(LongStream.of(1000, 0, 0).summaryStatistics(), 0, 3, 0);
    assertThat(budget.getWindowBytes(0)).isEqualTo(BUDGET_BYTES / 4);
  }

  @Test
  void onlyLargeTransactionsBackOffAfterALeaderHasRefusedOne() {
    int largeBytes = (int) BUDGET_BYTES;
    long secondNanos = TimeUnit.SECONDS.toNanos(1);
    budget.recordLeaderOverload(COMMIT_BYTES, 0);
    assertThat(budget.isBackingOff(largeBytes, 0)).isFalse();

    budget.recordLeaderOverload(largeBytes, 0);
    assertThat(budget.isBackingOff(COMMIT_BYTES, 0)).isFalse();
    assertThat(budget.isBackingOff(largeBytes, 0)).isTrue();
    assertThat(budget.isBackingOff(largeBytes, secondNanos)).isFalse();
    budget.chargeBytes(largeBytes);
    assertThat(budget.isBackingOff(largeBytes, secondNanos)).isTrue();
    assertThat(budget.isBackingOff(largeBytes, 10 * secondNanos)).isFalse();
  }

  /** Returns one connection's window after 2 s. {@code commitCount} is per tick of 100 ms. */
  private long runTicks(double utilization, int commitCount, long latencyMillis) {
    return runTicks(utilization, commitCount, latencyMillis, latencyMillis);
  }

  private long runTicks(
      double utilization, int commitCount, long lowestMillis, long latencyMillis) {
    for (int tick = 0; tick < 20; tick++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      for (int index = 0; index < commitCount; index++) {
        long sentNanos =
            nowNanos - TimeUnit.MILLISECONDS.toNanos(index == 0 ? lowestMillis : latencyMillis);
        budget.recordCommit(
            new GatewayCommit(
                index, 0, COMMIT_BYTES, false, false, new int[1], sentNanos, sentNanos),
            nowNanos);
      }
      budget.updateShares(
          LongStream.of(COMMIT_BYTES).summaryStatistics(), utilization, nodeCount, nowNanos);
    }
    return budget.getWindowBytes(0);
  }

  @Test
  void smallestWindowsOfManyConnectionsDoNotExceedTheBudget() {
    int connectionCount = 5000;
    budget.updateShares(LongStream.of(new long[connectionCount]).summaryStatistics(), 0, 3, 0);

    for (long used = 0; used < budget.getWindowBytes(0); used += COMMIT_BYTES) {
      for (int index = 0; index < connectionCount; index++) {
        budget.chargeBytes(budget.canAdmitTransaction(used, COMMIT_BYTES) ? COMMIT_BYTES : 0);
      }
    }

    assertThat(budget.getUsedBytes()).isEqualTo((long) connectionCount * COMMIT_BYTES);
  }
}
