package io.tandemlog.http.bridge;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe bound on a resource that all HTTP threads share. */
public final class Quota {
  private final String resourceName;
  private final long limit;
  private final AtomicLong usedAmount = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  public Quota(String resourceName, long limit) {
    this.resourceName = resourceName;
    this.limit = limit;
  }

  public boolean tryAcquire(long amount) {
    if (usedAmount.addAndGet(amount) > limit) {
      release(amount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  /** Acquires {@code amount} if the limit is not reached, so that any one item can pass. */
  public boolean tryAcquireBelowLimit(long amount) {
    if (usedAmount.getAndAdd(amount) >= limit) {
      release(amount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  /** Acquires {@code amount} whatever the limit is. */
  public void forceAcquire(long amount) {
    usedAmount.addAndGet(amount);
  }

  public void release(long amount) {
    usedAmount.addAndGet(-amount);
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
}
