package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterView;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * One loop's budgets for the requested bytes of outstanding fetches. A fetch counts in its
 * partition's share of the loop's budget, and in its partition's share of its connection's budget.
 * Partitions that do not answer cannot take the minimum shares of the others. See {@code
 * journal/decisions/budgets.md}.
 */
final class FetchBudgets {
  static final int CONNECTION_LIMIT_BYTES = 3 << 20;
  private static final int MAX_LOOP_LIMIT_BYTES = 8 << 20;

  /** The minimum shares of all partitions add up to the limit divided by this. */
  private static final int MINIMUM_SHARES_DIVISOR = 4;

  private final ClusterView cluster;
  private final Budget loopBudget;
  private final Int2ObjectOpenHashMap<Budget> loopSharesByPartition = new Int2ObjectOpenHashMap<>();

  FetchBudgets(ClusterView cluster, long outputLimitBytes) {
    this.cluster = cluster;
    loopBudget =
        Budget.createRoot(Math.min(MAX_LOOP_LIMIT_BYTES, outputLimitBytes / 2), Budget.UNLIMITED);
  }

  static Budget createConnectionBudget() {
    return Budget.createRoot(CONNECTION_LIMIT_BYTES, Budget.UNLIMITED);
  }

  long getOutstandingBytes() {
    return loopBudget.getUsedBytes();
  }

  Budget getLoopShare(int partitionId) {
    return loopSharesByPartition.computeIfAbsent(
        partitionId, _ -> createPartitionShare(loopBudget));
  }

  /** One of several partitions may use half of {@code parent}. */
  Budget createPartitionShare(Budget parent) {
    int partitionCount = cluster.getPartitions().getCount();
    long minimumShareBytes =
        Math.max(
            CatchUpScheduler.MIN_FETCH_BYTES,
            parent.getLimitBytes() / MINIMUM_SHARES_DIVISOR / partitionCount);
    long limitBytes = parent.getLimitBytes() / Math.min(2, partitionCount);
    return parent.createChild(minimumShareBytes, Math.max(minimumShareBytes, limitBytes));
  }
}
