package io.tandemlog.server.kernel;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that all budgets of a node share. Each has a small guarantee, so it makes progress
 * whatever the others hold, and borrows the rest of its limit while the pool has room. Like any
 * budget, each can exceed what it is granted by one item. Thread-safe.
 */
public final class MemoryPool {
  /** The limits add up to about four heaps, so the guarantees take about an eighth of one. */
  private static final int GUARANTEE_DIVISOR = 32;

  private static final int MIN_GUARANTEE_BYTES = 64 << 10;

  /** Borrowing in units of this size keeps most charges off the shared counter. */
  private static final int UNIT_BYTES = 16 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicBoolean isShort = new AtomicBoolean();
  private final Queue<Runnable> shortageListeners = new ConcurrentLinkedQueue<>();

  /** How much of the pool a use must leave free for more important ones. */
  public enum Level {
    /** Memory that its owner releases when the pool is short. */
    CACHE(2),
    NORMAL(1),
    /** The minimum shares of light users, and the changes that replicas apply. */
    RESERVED(0);

    private final int freeEighths;

    Level(int freeEighths) {
      this.freeEighths = freeEighths;
    }
  }

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public static MemoryPool createUnlimited() {
    return new MemoryPool(Budget.UNLIMITED);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the sum of the guarantees and the borrowed bytes. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /**
   * Returns whether caches may have to shrink. They settle at their level, so a shortage ends only
   * a sixteenth of the pool below it.
   */
  public boolean isShort() {
    return isShort.get();
  }

  /** Runs {@code listener}, on any thread, whenever {@link #isShort} becomes true. */
  public void addShortageListener(Runnable listener) {
    shortageListeners.add(listener);
  }

  /**
   * Adds a budget for the life of the node.
   *
   * @param limit the budget's limit, in its own unit
   * @param bytesPerUnit the heap that one such unit takes
   */
  public Share createShare(long limit, double bytesPerUnit) {
    long guarantee =
        Math.max(limit / GUARANTEE_DIVISOR, (long) (MIN_GUARANTEE_BYTES / bytesPerUnit));
    Share share = new Share(Math.min(limit, guarantee), bytesPerUnit);
    chargeBytes((long) (share.guarantee * bytesPerUnit));
    return share;
  }

  private long getFreeBytes(Level level) {
    return capacityBytes - capacityBytes / 8 * level.freeEighths - usedBytes.get();
  }

  private void chargeBytes(long bytes) {
    usedBytes.addAndGet(bytes);
    long freeBytes = getFreeBytes(Level.CACHE);
    if (freeBytes < 0 && isShort.compareAndSet(false, true)) {
      shortageListeners.forEach(Runnable::run);
    } else if (freeBytes > capacityBytes / 16 && isShort.get()) {
      isShort.set(false);
    }
  }

  /** One budget's part of the pool. Its owner counts the use, in the budget's own unit. */
  public final class Share {
    private final long guarantee;
    private final double bytesPerUnit;

    private Share(long guarantee, double bytesPerUnit) {
      this.guarantee = guarantee;
      this.bytesPerUnit = bytesPerUnit;
    }

    /** Returns what the pool lets the owner add to {@code used}. It is negative for an excess. */
    public long getFreeAmount(long used, Level level) {
      long guaranteed = guarantee - used;
      long borrowable = (long) (getFreeBytes(level) / bytesPerUnit);
      return guaranteed > 0
          ? guaranteed + Math.max(0, borrowable)
          : Math.max(guaranteed, borrowable);
    }

    public void recordChange(long previousUsed, long used) {
      if (previousUsed > guarantee || used > guarantee) {
        long unitCount = countBorrowedUnits(used) - countBorrowedUnits(previousUsed);
        if (unitCount != 0) {
          chargeBytes(unitCount * UNIT_BYTES);
        }
      }
    }

    private long countBorrowedUnits(long used) {
      return Math.ceilDiv((long) (Math.max(0, used - guarantee) * bytesPerUnit), UNIT_BYTES);
    }
  }
}
