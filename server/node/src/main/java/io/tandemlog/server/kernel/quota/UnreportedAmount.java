package io.tandemlog.server.kernel.quota;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node has charged to a quota since its last report. A report is never negative, so the
 * refund of a reported charge remains until later charges offset it. Thread-safe.
 */
final class UnreportedAmount {
  private final AtomicLong amount = new AtomicLong();

  /** {@code change} is negative for a refund. */
  void addAmount(long change) {
    amount.addAndGet(change);
  }

  long getAmount() {
    return amount.get();
  }

  long takeAmount() {
    return Math.max(0, amount.getAndUpdate(current -> Math.min(0, current)));
  }
}
