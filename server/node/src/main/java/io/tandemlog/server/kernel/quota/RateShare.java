package io.tandemlog.server.kernel.quota;

import io.tandemlog.server.kernel.schema.QuotaBalancesProto;

/**
 * A node's share of one rate limit of the cluster. Loop 0 reports it and adopts balances; any loop
 * may call the other methods.
 */
final class RateShare {
  /**
   * Even in a large cluster, a node that was idle has this part of the bucket until it has asked.
   */
  private static final double MIN_INITIAL_BURST_SHARE = 1.0 / 16;

  private final long limit;
  private final TokenBucket bucket;
  private final DecayingSum recentUse = new DecayingSum();
  private final UnreportedAmount unreportedAmount = new UnreportedAmount();

  /** A {@code limit} of 0 is off. */
  RateShare(long limit, long nowNanos) {
    this.limit = limit;
    bucket = new TokenBucket(0, nowNanos);
  }

  /** Returns to the share that every node may assume, unless a debt remains. */
  void resume(int nodeCount, long nowNanos) {
    if (bucket.getBalance(nowNanos) >= 0) {
      double share = 1.0 / nodeCount;
      bucket.resetBalance(
          limit * share, limit * Math.max(share, MIN_INITIAL_BURST_SHARE), nowNanos);
    }
  }

  boolean isExhausted(long nowNanos) {
    return limit > 0 && bucket.getBalance(nowNanos) <= 0;
  }

  /** {@code amount} is negative for a refund. */
  void chargeAmount(long amount, long nowNanos) {
    if (limit > 0) {
      bucket.takeTokens((double) amount, nowNanos);
    }
    unreportedAmount.addAmount(amount);
  }

  long takeUnreportedAmount(long nowNanos) {
    long amount = unreportedAmount.takeAmount();
    recentUse.addAmount((double) amount, nowNanos);
    return amount;
  }

  /**
   * Half of the bucket is divided equally among the reporting nodes, and half by their recent use.
   * So a light node always gets tokens, and a busy one most of those that the others leave.
   *
   * @param reportShare this node's part of all nodes' recent reports
   */
  void adoptBalance(QuotaBalancesProto.Rate cluster, double reportShare, long nowNanos) {
    double useShare =
        cluster.getRecentUse() > 0
            ? Math.min(1, recentUse.addAmount(0, nowNanos) / cluster.getRecentUse())
            : reportShare;
    double share = (reportShare + useShare) / 2;
    if (limit > 0) {
      bucket.resetBalance(
          limit * share, cluster.getBalance() * share - unreportedAmount.getAmount(), nowNanos);
    }
  }
}
