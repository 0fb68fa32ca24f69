package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.messages.operation.Prepare;

/** The memory that all leaders of one loop have for transactions. See {@link LeaderMemory}. */
public final class LeaderBudgets {
  /** The part of the heap budget that blocked transactions leave to the others. */
  private static final int UNBLOCKED_SHARE_DIVISOR = 4;

  /** Blocked transactions are exempt up to this many heap budgets, which a takeover can inherit. */
  private static final int MAX_EXEMPTION_FACTOR = 2;

  /** The estimated heap of the transactions that the leaders know. */
  final Budget heap;

  /** The rows and records that the leaders have not logged yet. */
  final Budget queue;

  /** The heap of the transactions that wait for a partition without a leader. */
  private long blockedBytes;

  // The last transaction that found both budgets below their limits.
  private long lastClientId;
  private long lastSequence;

  public LeaderBudgets(MemoryPool pool, long limitBytes) {
    heap = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 4).joinPool(pool);
    queue = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 4);
  }

  /** Charges blocked transactions to {@link #heap}. A negative value releases bytes. */
  void chargeBlockedBytes(long bytes) {
    long previousCharge = getBlockedCharge();
    blockedBytes += bytes;
    heap.chargeBytes(getBlockedCharge() - previousCharge);
  }

  boolean isBlockedShareExceeded() {
    return blockedBytes > getBlockedCharge();
  }

  /** A full charge would stop the other streams for the whole outage. */
  private long getBlockedCharge() {
    long limitBytes = heap.getLimitBytes();
    long excessBytes = blockedBytes - (limitBytes - limitBytes / UNBLOCKED_SHARE_DIVISOR);
    return blockedBytes - Math.clamp(excessBytes, 0, MAX_EXEMPTION_FACTOR * limitBytes);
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
