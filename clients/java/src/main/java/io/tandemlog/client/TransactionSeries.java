package io.tandemlog.client;

import org.jspecify.annotations.Nullable;

/**
 * Pipelined transactions of one sender, none of which commits if the client gave up an earlier one.
 *
 * <p>The series stops when one of its transactions ends with a retryable error or an unknown
 * outcome: it timed out, expired, or did not fit in the submission buffer. The client then sends
 * none of the later ones. A final failure, such as a deleted receiver or a missing right, does not
 * stop the series. Commit all its transactions through one client.
 */
public final class TransactionSeries {
  final String sender;
  final boolean stopsAtQuota;
  final boolean isIndependent;

  /** The key of an independent series' chain, from its first transaction on. Owned by the loop. */
  @Nullable Object chainKey;

  /** Whether a {@code commit} call was refused. That affects only the later calls. */
  volatile boolean hasRefusal;

  /** Whether the loop gave one up. That also affects the calls that have not reached the loop. */
  volatile boolean hasAbandoned;

  public TransactionSeries(String sender) {
    this(sender, false);
  }

  /**
   * With {@code stopsAtQuota}, a transaction that a quota refuses fails at once instead of waiting.
   */
  public TransactionSeries(String sender, boolean stopsAtQuota) {
    this(sender, stopsAtQuota, false);
  }

  private TransactionSeries(String sender, boolean stopsAtQuota, boolean isIndependent) {
    this.sender = sender;
    this.stopsAtQuota = stopsAtQuota;
    this.isIndependent = isIndependent;
  }

  /**
   * Returns a series that needs no order with the other transactions of {@code sender}, and so does
   * not queue behind those that wait for a quota.
   */
  public static TransactionSeries createIndependent(String sender, boolean stopsAtQuota) {
    return new TransactionSeries(sender, stopsAtQuota, true);
  }

  /** Starts a transaction of this series. Its position is that of its {@code commit} call. */
  public Transaction.Builder createBuilder() {
    return Transaction.builder().series(this);
  }

  public boolean isStopped() {
    return hasRefusal || hasAbandoned;
  }
}
