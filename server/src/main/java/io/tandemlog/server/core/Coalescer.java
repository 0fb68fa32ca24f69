package io.tandemlog.server.core;

import io.tandemlog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a set of one loop's connections write. While they stay within a packet rate they
 * write at once; above it they wait together, for a bounded time. See {@code
 * journal/coalescing.md}.
 */
public final class Coalescer {
  /** The writes that may be sent back to back after a quiet period. */
  private static final int BURST_WRITES = 32;

  private final EventLoop loop;
  private final long writeIntervalNanos;
  private final long maxHoldNanos;
  private final List<Runnable> heldWrites = new ArrayList<>();
  private final Runnable releaseTask = this::releaseHeldWrites;

  /** The time from which the next write is within the rate. */
  private long nextWriteNanos = Long.MIN_VALUE;

  public Coalescer(EventLoop loop, int packetsPerSecond, Duration maxHold) {
    this.loop = loop;
    this.writeIntervalNanos = TimeUnit.SECONDS.toNanos(1) / packetsPerSecond;
    this.maxHoldNanos = maxHold.toNanos();
  }

  /** Returns false if a connection may write now. Otherwise {@code onRelease} runs later. */
  public boolean tryHold(Runnable onRelease) {
    if (heldWrites.isEmpty()) {
      if (nextWriteNanos <= loop.getNanos()) {
        return false;
      }
      loop.schedule(nextWriteNanos - loop.getNanos(), releaseTask);
    }
    heldWrites.add(onRelease);
    return true;
  }

  public void recordWrite() {
    long nowNanos = loop.getNanos();
    long earliestNanos = nowNanos - BURST_WRITES * writeIntervalNanos;
    nextWriteNanos =
        Math.min(
            Math.max(nextWriteNanos, earliestNanos) + writeIntervalNanos, nowNanos + maxHoldNanos);
  }

  private void releaseHeldWrites() {
    heldWrites.forEach(Runnable::run);
    heldWrites.clear();
  }
}
