package io.tandemlog.server.kernel.quota;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.kernel.schema.QuotaBalancesProto;
import io.tandemlog.server.kernel.schema.QuotaReportProto;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one node may still admit under one quota. Any loop may call the public methods, and loop 0
 * calls the others. Each loop can overdraw a balance by one transaction.
 */
public final class QuotaAccount {
  /** After this time without a transaction, the other nodes have taken over the node's share. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  // A refusal by the leaders costs a log row and the transfer of the transaction.
  private static final int FORWARDED_BYTES_PER_SECOND = 4 << 20;
  private static final int MIN_FORWARDED_BYTES = 16 << 10;

  // A duplicate stores nothing, but loads the cluster. The largest HTTP batch needs under 3 s.
  private static final int REFUNDED_BYTES_PER_SECOND = 16 << 20;
  private static final int MIN_REFUNDED_BYTES = 4 << 10;

  final QuotaRule rule;
  private final Consumer<QuotaAccount> resumeListener;
  private final RateShare bytes;
  private final RateShare records;
  private final TokenBucket forwardedBytes;
  private final TokenBucket refundedBytes;
  private final DecayingSum recentReportCount = new DecayingSum();
  private final ErrorDetail bytesError;
  private final ErrorDetail recordsError;
  private final ErrorDetail storedError;
  private final UnreportedAmount unreportedStoredBytes = new UnreportedAmount();
  private final AtomicLong lastUseNanos;
  private volatile boolean isUsedSinceReport;
  private volatile boolean isFull;

  /** {@code resumeListener} gets this account at its first use after a pause, on any loop. */
  QuotaAccount(QuotaRule rule, Consumer<QuotaAccount> resumeListener, long nowNanos) {
    this.rule = rule;
    this.resumeListener = resumeListener;
    bytes = new RateShare(rule.bytesPerSecond(), nowNanos);
    records = new RateShare(rule.recordsPerSecond(), nowNanos);
    forwardedBytes = new TokenBucket(FORWARDED_BYTES_PER_SECOND, nowNanos);
    refundedBytes = new TokenBucket(REFUNDED_BYTES_PER_SECOND, nowNanos);
    lastUseNanos = new AtomicLong(nowNanos - 2 * IDLE_NANOS);
    bytesError = createError("write_rate", rule.bytesPerSecond() + " bytes per second");
    recordsError = createError("record_rate", rule.recordsPerSecond() + " records per second");
    storedError =
        createError(
            "max_stored", rule.maxStoredBytes() + " stored bytes; trim or delete its streams");
  }

  /** Returns the error for a transaction that this node must not admit now, or null. */
  public @Nullable ErrorDetail findRefusal(boolean hasRecords, int nodeCount, long nowNanos) {
    isUsedSinceReport = true;
    if (nowNanos - lastUseNanos.getAndSet(nowNanos) > IDLE_NANOS) {
      bytes.resume(nodeCount, nowNanos);
      records.resume(nodeCount, nowNanos);
      resumeListener.accept(this);
    }
    if (isFull && hasRecords) {
      return storedError;
    } else if (bytes.isExhausted(nowNanos)) {
      return bytesError;
    }
    return records.isExhausted(nowNanos) ? recordsError : null;
  }

  /** Returns whether {@code refusal} does not end by waiting. */
  public boolean isStoredLimit(ErrorDetail refusal) {
    return storedError.equals(refusal);
  }

  public void chargeTransaction(long byteCount, long recordCount, long storedBytes, long nowNanos) {
    bytes.chargeAmount(byteCount, nowNanos);
    records.chargeAmount(recordCount, nowNanos);
    unreportedStoredBytes.addAmount(storedBytes);
    isUsedSinceReport = true;
  }

  /** Reverses {@link #chargeTransaction} for a duplicate, unless it is part of a flood of them. */
  public void refundDuplicate(long byteCount, long recordCount, long storedBytes, long nowNanos) {
    if (refundedBytes.tryTakeTokens((double) Math.max(byteCount, MIN_REFUNDED_BYTES), nowNanos)) {
      chargeTransaction(-byteCount, -recordCount, -storedBytes, nowNanos);
    }
  }

  /** Returns whether a refused transaction may go to its leaders, to learn of an earlier copy. */
  public boolean tryForwardRefused(int byteCount, long nowNanos) {
    return forwardedBytes.tryTakeTokens(Math.max(byteCount, MIN_FORWARDED_BYTES), nowNanos);
  }

  /** Adds the use since the last report to {@code report}, unless there was no transaction. */
  void reportUse(QuotaReportProto.Builder report, int index, long nowNanos) {
    if (isUsedSinceReport) {
      isUsedSinceReport = false;
      report
          .addUsesBuilder()
          .setIndex(index)
          .setBytes(bytes.takeUnreportedAmount(nowNanos))
          .setRecords(records.takeUnreportedAmount(nowNanos))
          .setStoredBytes(unreportedStoredBytes.takeAmount());
      recentReportCount.addAmount(1, nowNanos);
    }
  }

  void adoptBalance(QuotaBalancesProto.Balance balance, long nowNanos) {
    double reportShare =
        Math.min(1, recentReportCount.addAmount(0, nowNanos) / balance.getRecentReportCount());
    // Without a share, a debt would never be repaid.
    if (reportShare > 0) {
      bytes.adoptBalance(balance.getBytes(), reportShare, nowNanos);
      records.adoptBalance(balance.getRecords(), reportShare, nowNanos);
    }
  }

  boolean isFull() {
    return isFull;
  }

  void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** The actual value identifies the quota, so that clients queue their retries by quota. */
  private ErrorDetail createError(String condition, String limit) {
    return new ErrorDetail(
        ErrorCode.QUOTA_EXCEEDED,
        "prefix \"%s\" has reached its quota of %s".formatted(rule.prefix(), limit),
        rule.prefix(),
        condition,
        Names.hashName(rule.encodePrefix()) >>> Integer.SIZE);
  }
}
