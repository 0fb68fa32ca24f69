package io.tandemlog.server.gateway.output;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one loop's client connections write. While they stay within a packet rate they write
 * at once; above it they wait together, for a bounded time. See {@code
 * journal/decisions/coalescing.md}.
 */
public final class Coalescer {
  /** The writes that may be sent back to back after a quiet period. */
  private static final int BURST_WRITES = 32;

  private static final long WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 2000;

  /**
   * A busy loop writes less often. One sequential client, which that would slow, leaves it idle.
   */
  private static final long BUSY_WRITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 700;

  private static final double BUSY_UTILIZATION = 0.2;
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final NodeLoop loop;
  private final List<Runnable> heldWrites = new ArrayList<>();
  private final Runnable releaseTask = this::releaseHeldWrites;

  /** The time from which the next write is within the rate. */
  private long nextWriteNanos = Long.MIN_VALUE;

  public Coalescer(NodeLoop loop) {
    this.loop = loop;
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
    long writeIntervalNanos =
        loop.getUtilization() < BUSY_UTILIZATION ? WRITE_INTERVAL_NANOS : BUSY_WRITE_INTERVAL_NANOS;
    long earliestNanos = nowNanos - BURST_WRITES * writeIntervalNanos;
    nextWriteNanos =
        Math.min(
            Math.max(nextWriteNanos, earliestNanos) + writeIntervalNanos,
            nowNanos + MAX_HOLD_NANOS);
  }

  private void releaseHeldWrites() {
    heldWrites.forEach(Runnable::run);
    heldWrites.clear();
  }
}
