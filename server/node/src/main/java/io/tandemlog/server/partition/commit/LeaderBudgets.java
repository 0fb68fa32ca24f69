package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.messages.operation.Prepare;

/** The memory that all leaders of one loop have for transactions. See {@link LeaderMemory}. */
public final class LeaderBudgets {
  /** The estimated heap of the transactions that the leaders know. */
  final Budget heap;

  /** The rows and records that the leaders have not logged yet. */
  final Budget queue;

  // The last transaction that found both budgets below their limits.
  private long lastClientId;
  private long lastSequence;

  public LeaderBudgets(long limitBytes) {
    heap = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 4);
    queue = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 4);
  }

  void recordAdmission(Prepare prepare) {
    if (heap.getFreeBytes() > 0 && queue.getFreeBytes() > 0) {
      lastClientId = prepare.clientId;
      lastSequence = prepare.sequence;
    }
  }

  /**
   * Returns whether {@code prepare} is a part of the transaction that may exceed the limits. Its
   * first parts could otherwise exclude the later ones at every retry.
   */
  boolean mayExceedLimits(Prepare prepare) {
    return prepare.sequence == lastSequence && prepare.clientId == lastClientId;
  }
}
