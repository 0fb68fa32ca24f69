package io.tandemlog.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitBudgetTest {
  private static final long MAX_BYTES = 32 << 20;
  private static final int COMMIT_BYTES = 2000;

  private final CommitBudget budget = new CommitBudget(MAX_BYTES, 0);
  private long nowNanos;

  @Test
  void overloadedLargeClusterAdmitsOnlyWhatItCompletes() {
    runTicks(10, 1000, 10, 0);
    assertThat(budget.getWindowBytes()).isEqualTo(MAX_BYTES);

    runTicks(20, 1000, 0, 10);
    assertThat(budget.getWindowBytes()).isBetween(10L * COMMIT_BYTES, 20L * COMMIT_BYTES);

    runTicks(80, 1000, 10, 0);
    assertThat(budget.getWindowBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void slowMinorityShrinksTheBudgetOnlyIfItLastsLongerThanAFailover() {
    runTicks(10, 48, 300, 0);
    runTicks(12, 48, 240, 60);
    assertThat(budget.getWindowBytes()).isEqualTo(MAX_BYTES);

    runTicks(12, 48, 240, 60);
    assertThat(budget.getWindowBytes()).isLessThan(1 << 20);
  }

  @Test
  void smallestWindowsOfManyConnectionsDoNotExceedAShrunkenBudget() {
    int connectionCount = 10_000;
    runTicks(10, 3, 10, 0);
    runTicks(20, 3, 0, 10);
    budget.updateBudget(nowNanos, 3, connectionCount);

    for (long used = 0; used < budget.getWindowBytes(); used += COMMIT_BYTES) {
      for (int index = 0; index < connectionCount; index++) {
        budget.add(budget.canAdmitTransaction(used, COMMIT_BYTES) ? COMMIT_BYTES : 0);
      }
    }

    assertThat(budget.getInFlightBytes()).isEqualTo((long) connectionCount * COMMIT_BYTES);
  }

  /** A tick is 100 ms. A fast commit takes 20 ms, and a slow one 3 s. */
  private void runTicks(int tickCount, int nodeCount, int fastCount, int slowCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < fastCount + slowCount; index++) {
        budget.recordCommit(
            COMMIT_BYTES, TimeUnit.MILLISECONDS.toNanos(index < fastCount ? 20 : 3000));
      }
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      budget.updateBudget(nowNanos, nodeCount, 1);
    }
  }
}
