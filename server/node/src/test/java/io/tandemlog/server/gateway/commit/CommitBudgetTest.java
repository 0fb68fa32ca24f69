package io.tandemlog.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitBudgetTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final int COMMIT_BYTES = 2000;

  private final CommitBudget budget = new CommitBudget(BUDGET_BYTES);

  @Test
  void smallestWindowsOfManyConnectionsDoNotExceedTheBudget() {
    int connectionCount = 5000;
    budget.updateShares(connectionCount);

    for (long used = 0; used < budget.getWindowBytes(); used += COMMIT_BYTES) {
      for (int index = 0; index < connectionCount; index++) {
        budget.chargeBytes(budget.canAdmitTransaction(used, COMMIT_BYTES) ? COMMIT_BYTES : 0);
      }
    }

    assertThat(budget.getUsedBytes()).isEqualTo((long) connectionCount * COMMIT_BYTES);
  }
}
