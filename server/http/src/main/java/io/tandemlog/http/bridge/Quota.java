package io.tandemlog.http.bridge;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe bound on a resource that all HTTP threads share. */
public final class Quota {
  private final String resourceName;
  private final long limit;
  private final MemoryPool.Share poolShare;
  private final AtomicLong usedAmount = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  /** Creates a quota of a resource that takes no heap. */
  public Quota(String resourceName, long limit) {
    this(resourceName, limit, MemoryPool.createUnlimited(), 1);
  }

  public Quota(String resourceName, long limit, MemoryPool pool, int heapBytesPerUnit) {
    this.resourceName = resourceName;
    this.limit = limit;
    poolShare = pool.createShare(limit, heapBytesPerUnit);
  }

  public boolean tryAcquire(long amount) {
    return tryAcquireWithin(amount, limit);
  }

  /** Like {@link #tryAcquire}, but the used amount must also stay within {@code currentLimit}. */
  public boolean tryAcquireWithin(long amount, long currentLimit) {
    boolean isPoolFull = isPoolFull();
    if (addAmount(amount) > Math.min(limit, currentLimit) || isPoolFull) {
      release(amount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  /** Acquires {@code amount} if the limit is not reached, so that any one item can pass. */
  public boolean tryAcquireBelowLimit(long amount) {
    boolean isPoolFull = isPoolFull();
    if (addAmount(amount) - amount >= limit || isPoolFull) {
      release(amount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  /** Acquires {@code amount} whatever the limit is. */
  public void forceAcquire(long amount) {
    addAmount(amount);
  }

  public void release(long amount) {
    addAmount(-amount);
  }

  /** Returns the error for a failed {@link #tryAcquire}. */
  public ErrorDetail createError() {
    return ErrorDetail.of(
        ErrorCode.OVERLOADED,
        "the node is at its limit of " + limit + " HTTP " + resourceName.replace('_', ' '));
  }

  public String getResourceName() {
    return resourceName;
  }

  public long getLimit() {
    return limit;
  }

  public long getUsedAmount() {
    return usedAmount.get();
  }

  public long getRefusalCount() {
    return refusalCount.get();
  }

  private boolean isPoolFull() {
    return poolShare.getFreeAmount(usedAmount.get(), MemoryPool.Level.NORMAL) <= 0;
  }

  private long addAmount(long amount) {
    long newAmount = usedAmount.addAndGet(amount);
    poolShare.recordChange(newAmount - amount, newAmount);
    return newAmount;
  }
}
