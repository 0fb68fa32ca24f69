package io.tandemlog.server.kernel;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes against a limit. Budgets nest, for example as loop, connection and destination
 * partition, and a charge counts in every ancestor. One thread owns a budget, unless it is a shared
 * root.
 *
 * <p>A child may use its <em>minimum share</em> even if its ancestors are at their limits. Those
 * bytes come from the root's <em>reserve</em>, which lies above the root's limit. The owner of a
 * budget decides what a refusal means: an error, a wait or a closed connection.
 *
 * <p>A root in the heap also draws on the node's {@link MemoryPool}, and has fewer free bytes while
 * that is nearly full.
 */
public final class Budget {
  /** As a reserve, it leaves the number of children as the only bound on their minimum shares. */
  public static final long UNLIMITED = Long.MAX_VALUE / 4;

  private final @Nullable Budget parent;
  private final Budget root;
  private final long minimumShareBytes;
  private final long limitBytes;
  private final long reserveBytes;
  private long usedBytes;

  /** Replaces {@code usedBytes} in a shared root. */
  private final @Nullable AtomicLong sharedUsedBytes;

  private MemoryPool.@Nullable Share poolShare;

  private Budget(
      @Nullable Budget parent,
      long minimumShareBytes,
      long limitBytes,
      long reserveBytes,
      boolean isShared) {
    if (minimumShareBytes < 0 || minimumShareBytes > limitBytes) {
      throw new IllegalArgumentException(
          "minimumShareBytes is %d; expected 0 to limitBytes, %d"
              .formatted(minimumShareBytes, limitBytes));
    }
    this.parent = parent;
    this.minimumShareBytes = minimumShareBytes;
    this.limitBytes = limitBytes;
    this.reserveBytes = reserveBytes;
    sharedUsedBytes = isShared ? new AtomicLong() : null;
    root = parent == null ? this : parent.root;
  }

  public static Budget createRoot(long limitBytes, long reserveBytes) {
    return new Budget(null, 0, limitBytes, reserveBytes, /* isShared= */ false);
  }

  /**
   * Creates a root whose children may belong to different threads. Each can exceed it by one item.
   */
  public static Budget createSharedRoot(long limitBytes, long reserveBytes) {
    return new Budget(null, 0, limitBytes, reserveBytes, /* isShared= */ true);
  }

  /** Makes this new root draw on {@code pool} for the life of the node, and returns it. */
  public Budget joinPool(MemoryPool pool) {
    return joinPool(pool, 1);
  }

  /** {@code heapFraction} is the part of each charged byte that the heap holds for this budget. */
  public Budget joinPool(MemoryPool pool, double heapFraction) {
    poolShare = pool.createShare(limitBytes, heapFraction);
    return this;
  }

  /** Creates a child that only its ancestors limit. The parent keeps no reference to a child. */
  public Budget createChild(long minimumShareBytes) {
    return createChild(minimumShareBytes, UNLIMITED);
  }

  public Budget createChild(long minimumShareBytes, long limitBytes) {
    return new Budget(this, minimumShareBytes, limitBytes, 0, /* isShared= */ false);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return sharedUsedBytes == null ? usedBytes : sharedUsedBytes.get();
  }

  /**
   * Returns the fewest unused bytes below this budget's and its ancestors' limits. It may be
   * negative.
   */
  public long getFreeBytes() {
    long freeBytes = limitToPool(limitBytes - getUsedBytes(), MemoryPool.Level.NORMAL);
    return parent == null ? freeBytes : Math.min(freeBytes, parent.getFreeBytes());
  }

  /** Returns the unused part of its own or an ancestor's minimum share that the reserve covers. */
  public long getGuaranteedBytes() {
    if (parent == null) {
      return 0;
    }
    long coveredBytes =
        root.limitToPool(
            root.limitBytes + root.reserveBytes - root.getUsedBytes(), MemoryPool.Level.RESERVED);
    long ownBytes = Math.min(minimumShareBytes - getUsedBytes(), coveredBytes);
    long inheritedBytes = Math.min(limitBytes - getUsedBytes(), parent.getGuaranteedBytes());
    return Math.max(0, Math.max(ownBytes, inheritedBytes));
  }

  /**
   * Returns whether an item of {@code bytes} may be charged. Below the limits any item may, so that
   * one that is larger than a limit can pass.
   */
  public boolean canAdmit(long bytes) {
    return getFreeBytes() > 0 || bytes <= getGuaranteedBytes();
  }

  /** Adds {@code bytes} whatever the limits are. A negative value releases bytes. */
  public void chargeBytes(long bytes) {
    if (getUsedBytes() + bytes < 0) {
      throw new IllegalStateException(
          "cannot release " + -bytes + " bytes: usedBytes is " + getUsedBytes());
    }
    for (Budget budget = this; budget != null; budget = budget.parent) {
      long newBytes;
      if (budget.sharedUsedBytes == null) {
        budget.usedBytes += bytes;
        newBytes = budget.usedBytes;
      } else {
        newBytes = budget.sharedUsedBytes.addAndGet(bytes);
      }
      if (budget.poolShare != null) {
        budget.poolShare.recordChange(newBytes - bytes, newBytes);
      }
    }
  }

  public void releaseBytes(long bytes) {
    chargeBytes(-bytes);
  }

  private long limitToPool(long freeBytes, MemoryPool.Level level) {
    return poolShare == null
        ? freeBytes
        : Math.min(freeBytes, poolShare.getFreeAmount(getUsedBytes(), level));
  }
}
