package io.tandemlog.server.control.controller;

import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.quota.DecayingSum;
import io.tandemlog.server.kernel.quota.QuotaRule;
import io.tandemlog.server.kernel.quota.TokenBucket;
import io.tandemlog.server.kernel.schema.QuotaBalancesProto;
import io.tandemlog.server.kernel.schema.QuotaReportProto;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The cluster's use of its quotas, in the memory of the controller's leader for one leadership. It
 * keeps nothing per node.
 */
final class QuotaLedger {
  private List<Entry> entries = List.of();
  private long policyVersion = -1;
  private boolean isMeasured;

  /** One rate of the cluster. */
  private static final class Rate {
    final DecayingSum recentUse = new DecayingSum();
    final TokenBucket bucket;

    Rate(long limit, long nowNanos) {
      bucket = new TokenBucket((double) limit, nowNanos);
    }

    QuotaBalancesProto.Rate.Builder chargeAmount(double amount, long nowNanos) {
      bucket.takeTokens(amount, nowNanos);
      return QuotaBalancesProto.Rate.newBuilder()
          .setBalance(bucket.getBalance(nowNanos))
          .setRecentUse(recentUse.addAmount(amount, nowNanos));
    }
  }

  private static final class Entry {
    final QuotaRule rule;
    final Rate bytes;
    final Rate records;
    final DecayingSum recentReportCount = new DecayingSum();

    /** The last measurement, plus what the nodes have admitted since it began. */
    long storedBytes;

    long admittedStoredBytes;

    /** The most that the partitions can hold which are missing from incomplete measurements. */
    long unmeasuredBytes = Long.MAX_VALUE;

    Entry(QuotaRule rule, long nowNanos) {
      this.rule = rule;
      bytes = new Rate(rule.bytesPerSecond(), nowNanos);
      records = new Rate(rule.recordsPerSecond(), nowNanos);
    }

    boolean isFull() {
      return rule.maxStoredBytes() > 0 && storedBytes >= rule.maxStoredBytes();
    }

    /**
     * An incomplete measurement attributes the rest of the last total to the missing partitions.
     */
    void recordMeasurement(long measuredBytes, boolean isComplete) {
      unmeasuredBytes =
          isComplete ? Long.MAX_VALUE : Math.clamp(storedBytes - measuredBytes, 0, unmeasuredBytes);
      storedBytes = measuredBytes + (isComplete ? 0 : unmeasuredBytes);
    }
  }

  /** A changed quota starts with full buckets, and keeps its stored bytes. */
  void adoptPolicy(RetentionPolicy policy, long nowNanos) {
    if (policy.version() == policyVersion) {
      return;
    }
    Map<String, Entry> entriesByPrefix = new HashMap<>();
    entries.forEach(entry -> entriesByPrefix.put(entry.rule.prefix(), entry));
    entries = new ArrayList<>();
    Set<String> fullPrefixes = Set.copyOf(policy.fullPrefixes());
    for (QuotaRule rule : policy.quotas()) {
      Entry previous = entriesByPrefix.get(rule.prefix());
      Entry entry =
          previous != null && previous.rule.equals(rule) ? previous : new Entry(rule, nowNanos);
      if (previous != null && previous.rule.maxStoredBytes() > 0) {
        entry.storedBytes = previous.storedBytes;
        // The next measurement lacks the last reports of the previous version.
        entry.unmeasuredBytes = Long.MAX_VALUE;
      } else if (fullPrefixes.contains(rule.prefix())) {
        entry.storedBytes = rule.maxStoredBytes();
      }
      entries.add(entry);
    }
    policyVersion = policy.version();
  }

  /** {@code report} must have the adopted policy's version. */
  QuotaBalancesProto chargeReport(QuotaReportProto report, long nowNanos) {
    QuotaBalancesProto.Builder answer =
        QuotaBalancesProto.newBuilder().setPolicyVersion(policyVersion).setIsMeasured(isMeasured);
    for (QuotaReportProto.Use use : report.getUsesList()) {
      if (use.getIndex() >= 0 && use.getIndex() < entries.size()) {
        Entry entry = entries.get(use.getIndex());
        entry.storedBytes += use.getStoredBytes();
        entry.admittedStoredBytes += use.getStoredBytes();
        answer
            .addBalancesBuilder()
            .setIndex(use.getIndex())
            .setRecentReportCount(entry.recentReportCount.addAmount(1, nowNanos))
            .setBytes(entry.bytes.chargeAmount((double) use.getBytes(), nowNanos))
            .setRecords(entry.records.chargeAmount((double) use.getRecords(), nowNanos));
      }
    }
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).isFull()) {
        answer.addFullIndexes(index);
      }
    }
    return answer.build();
  }

  List<String> listFullPrefixes() {
    return entries.stream().filter(Entry::isFull).map(entry -> entry.rule.prefix()).toList();
  }

  /**
   * @param knowsFullQuotas whether the policy names the full quotas. Otherwise only a complete
   *     measurement lets this ledger free one.
   */
  PolicyStore.StoredBytesListener startMeasurement(boolean knowsFullQuotas) {
    List<Entry> measured = entries;
    long[] startBytes = measured.stream().mapToLong(entry -> entry.admittedStoredBytes).toArray();
    return (totalBytes, isComplete) -> {
      for (int index = 0; index < measured.size(); index++) {
        Entry entry = measured.get(index);
        entry.recordMeasurement(
            totalBytes[index] + entry.admittedStoredBytes - startBytes[index], isComplete);
      }
      isMeasured |= isComplete || knowsFullQuotas;
    };
  }

  List<QuotaUsage> listUsages(long nowNanos) {
    return entries.stream()
        .map(
            entry ->
                new QuotaUsage(
                    Math.round(entry.bytes.recentUse.computeRatePerSecond(nowNanos)),
                    Math.round(entry.records.recentUse.computeRatePerSecond(nowNanos)),
                    entry.storedBytes))
        .toList();
  }
}
