package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long CAPACITY_BYTES = 64 << 20;
  private static final int ITEM_BYTES = 1000;

  private final MemoryPool pool = new MemoryPool(CAPACITY_BYTES);

  @Test
  void budgetsThatAllFillStayWithinThePoolAndKeepTheirGuarantees() {
    List<Budget> budgets = Stream.generate(() -> createBudget(32 << 20)).limit(8).toList();
    long guaranteedBytes = pool.getUsedBytes();

    budgets.forEach(MemoryPoolTest::fillBudget);

    assertThat(budgets.getFirst().getUsedBytes()).isGreaterThanOrEqualTo(32 << 20);
    assertThat(budgets).allMatch(budget -> budget.getUsedBytes() >= 1 << 20);
    assertThat(budgets.stream().mapToLong(Budget::getUsedBytes).sum()).isLessThan(CAPACITY_BYTES);
    budgets.forEach(budget -> budget.releaseBytes(budget.getUsedBytes()));
    assertThat(pool.getUsedBytes()).isEqualTo(guaranteedBytes);
  }

  @Test
  void lightUserGetsItsMinimumShareBesideAFullPool() {
    Budget root = createBudget(2 * CAPACITY_BYTES);
    fillBudget(root.createChild(0));

    assertThat(root.createChild(0).canAdmit(ITEM_BYTES)).isFalse();
    assertThat(root.createChild(ITEM_BYTES).canAdmit(ITEM_BYTES)).isTrue();
  }

  @Test
  void listenerRunsOnceForEachShortage() {
    int[] callCount = {0};
    pool.addShortageListener(() -> callCount[0]++);
    Budget budget = createBudget(CAPACITY_BYTES);

    for (int round = 1; round <= 2; round++) {
      fillBudget(budget);
      while (pool.getUsedBytes() > CAPACITY_BYTES / 4 * 3 - (1 << 20)) {
        budget.releaseBytes(ITEM_BYTES);
      }
      fillBudget(budget);
      assertThat(callCount[0]).isEqualTo(round);
      budget.releaseBytes(budget.getUsedBytes());
      assertThat(pool.isShort()).isFalse();
    }
  }

  @Test
  void poolCoversEveryChargedByte() {
    Random random = new Random(1);
    Budget budget = createBudget(1 << 20);
    for (int step = 0; step < 10_000; step++) {
      budget.chargeBytes(random.nextInt(1 << random.nextInt(22)) - budget.getUsedBytes());
      long countedBytes = Math.max(64 << 10, budget.getUsedBytes());
      assertThat(pool.getUsedBytes()).isBetween(countedBytes, countedBytes + (16 << 10));
    }
  }

  private Budget createBudget(long limitBytes) {
    return Budget.createRoot(limitBytes, limitBytes / 8).joinPool(pool);
  }

  private static void fillBudget(Budget budget) {
    while (budget.canAdmit(ITEM_BYTES)) {
      budget.chargeBytes(ITEM_BYTES);
    }
  }
}
