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

    Entry(QuotaRule rule, long nowNanos) {
      this.rule = rule;
      bytes = new Rate(rule.bytesPerSecond(), nowNanos);
      records = new Rate(rule.recordsPerSecond(), nowNanos);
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
    for (QuotaRule rule : policy.quotas()) {
      Entry previous = entriesByPrefix.get(rule.prefix());
      Entry entry =
          previous != null && previous.rule.equals(rule) ? previous : new Entry(rule, nowNanos);
      if (previous != null && previous.rule.maxStoredBytes() > 0) {
        entry.storedBytes = previous.storedBytes;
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
      long limit = entries.get(index).rule.maxStoredBytes();
      if (limit > 0 && entries.get(index).storedBytes >= limit) {
        answer.addFullIndexes(index);
      }
    }
    return answer.build();
  }

  /** An incomplete measurement can only raise the stored bytes. */
  PolicyStore.StoredBytesListener startMeasurement() {
    List<Entry> measured = entries;
    long[] startBytes = measured.stream().mapToLong(entry -> entry.admittedStoredBytes).toArray();
    return (totalBytes, isComplete) -> {
      for (int index = 0; index < measured.size(); index++) {
        Entry entry = measured.get(index);
        long storedBytes = totalBytes[index] + entry.admittedStoredBytes - startBytes[index];
        entry.storedBytes = isComplete ? storedBytes : Math.max(storedBytes, entry.storedBytes);
      }
      isMeasured |= isComplete;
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
