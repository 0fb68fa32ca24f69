package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RetentionPolicy;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;

/**
 * Adds up the stored bytes of the quotas of one policy version. A partition that does not answer
 * counts with its last report, so that its outage neither frees a quota nor keeps one full.
 */
final class QuotaTotals {
  private final int quotaCount;

  /** For each of the {@link StoredQuotas}, its index among all quotas. */
  private final int[] quotaIndexes;

  private final Int2ObjectOpenHashMap<long[]> bytesByPartition = new Int2ObjectOpenHashMap<>();

  QuotaTotals(RetentionPolicy policy) {
    quotaCount = policy.quotas().size();
    quotaIndexes =
        IntStream.range(0, quotaCount)
            .filter(index -> policy.quotas().get(index).maxStoredBytes() > 0)
            .toArray();
  }

  void recordReport(RetentionMessages.Report report) {
    if (report.quotaBytes().length == quotaIndexes.length) {
      bytesByPartition.put(report.partitionId(), report.quotaBytes());
    }
  }

  void publishTotals(IntList partitionIds, PolicyStore.StoredBytesListener listener) {
    bytesByPartition.keySet().retainAll(new IntOpenHashSet(partitionIds));
    long[] totalBytes = new long[quotaCount];
    for (long[] byteCounts : bytesByPartition.values()) {
      for (int i = 0; i < byteCounts.length; i++) {
        totalBytes[quotaIndexes[i]] += byteCounts[i];
      }
    }
    listener.onMeasured(totalBytes, bytesByPartition.size() == partitionIds.size());
  }
}
