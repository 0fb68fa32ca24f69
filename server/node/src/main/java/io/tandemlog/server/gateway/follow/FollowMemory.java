package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.messages.StreamName;

/**
 * The node's budget for the estimated heap memory of follows. One connection may need all of it, so
 * the loops share it. Only opening and closing a follow change its atomic counter.
 *
 * <p>A gateway also pays for the stream at its leader, because on average a node leads as many
 * followed streams as its clients follow. Its leaders may use that half of the limit, and an eighth
 * more. See {@code journal/decisions/budgets.md}.
 */
public final class FollowMemory {
  /** The memory of a follow, its subscription and the leader's stream, without their names. */
  static final int FOLLOW_BYTES = 240;

  /** The further memory of a follow until its leader has resolved the start, without a cursor. */
  static final int OPENING_BYTES = 192;

  private static final int MIN_SHARE_BYTES = 64 << 10;
  private static final int SHARE_DIVISOR = 1024;
  private static final int RESERVE_DIVISOR = 8;
  private static final int MIN_OPENING_DIVISOR = 32;

  /** The pool counts the other half at the leaders. */
  private static final double GATEWAY_FRACTION = 0.5;

  final ErrorDetail refusal;

  /** See {@link #areOpeningsAtLimit}. */
  final Budget openingBudget;

  private final MemoryPool pool;
  private final Budget budget;
  private final Budget leaderBudget;

  public FollowMemory(MemoryPool pool, long limitBytes) {
    this.pool = pool;
    budget =
        Budget.createSharedRoot(limitBytes, limitBytes / RESERVE_DIVISOR)
            .joinPool(pool, GATEWAY_FRACTION);
    leaderBudget =
        Budget.createSharedRoot(limitBytes / 2 + limitBytes / RESERVE_DIVISOR, 0).joinPool(pool);
    openingBudget = Budget.createSharedRoot(0, 0).joinPool(pool);
    refusal =
        ErrorDetail.of(
            ErrorCode.OVERLOADED,
            "the node's follows have reached its follow-memory limit of "
                + limitBytes
                + " bytes, or its heap is full");
  }

  /** Returns the budget for the subscribed streams of all partitions that the node leads. */
  public Budget getLeaderBudget() {
    return leaderBudget;
  }

  /** The gateway and the leader each hold a copy of {@code name}. */
  static int getNameBytes(StreamName name) {
    return 2 * name.getBytes().length;
  }

  /** May be called on any thread. */
  public long getFreeBytes() {
    return areOpeningsAtLimit() ? 0 : Math.max(0, budget.getFreeBytes());
  }

  Budget createConnectionBudget() {
    return budget.createChild(Math.max(MIN_SHARE_BYTES, budget.getLimitBytes() / SHARE_DIVISOR));
  }

  boolean tryChargeBytes(Budget connectionBudget, long bytes) {
    boolean isAdmitted =
        areOpeningsAtLimit()
            ? bytes <= connectionBudget.getGuaranteedBytes()
            : connectionBudget.canAdmit(bytes);
    if (isAdmitted) {
      connectionBudget.chargeBytes(bytes);
    }
    return isAdmitted;
  }

  void releaseBytes(Budget connectionBudget, long bytes) {
    connectionBudget.releaseBytes(bytes);
  }

  /**
   * An opening lasts as long as its partition is unavailable. While the pool is short, the openings
   * therefore get only the part of the limit that the follows and the leaders do not use.
   */
  private boolean areOpeningsAtLimit() {
    if (!pool.isShort()) {
      return false;
    }
    long limitBytes = budget.getLimitBytes();
    long usedBytes =
        (long) (budget.getUsedBytes() * GATEWAY_FRACTION) + leaderBudget.getUsedBytes();
    return openingBudget.getUsedBytes()
        > Math.max(limitBytes - usedBytes, limitBytes / MIN_OPENING_DIVISOR);
  }
}
