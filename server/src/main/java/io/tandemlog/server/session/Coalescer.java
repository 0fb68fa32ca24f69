package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the sessions of one loop write. While the loop stays within its packet rate they
 * write at once; above it they wait together, at most {@code maxHold}. See {@code
 * journal/coalescing.md}.
 */
final class Coalescer {
  /** The writes that may be sent back to back after a quiet period. */
  private static final int BURST_WRITES = 32;

  private final EventLoop loop;
  private final long writeIntervalNanos;
  private final long maxHoldNanos;
  private final List<PeerLink> heldLinks = new ArrayList<>();
  private final Runnable releaseTask = this::releaseHeldLinks;

  /** The time from which the next write is within the rate. */
  private long nextWriteNanos = Long.MIN_VALUE;

  Coalescer(EventLoop loop, SessionSettings settings) {
    this.loop = loop;
    this.writeIntervalNanos = TimeUnit.SECONDS.toNanos(1) / settings.packetsPerSecond();
    this.maxHoldNanos = settings.maxHold().toNanos();
  }

  /** Returns false if {@code link} may write now. Otherwise {@code endHold} is called later. */
  boolean tryHold(PeerLink link) {
    if (heldLinks.isEmpty()) {
      if (nextWriteNanos <= loop.getNanos()) {
        return false;
      }
      loop.schedule(nextWriteNanos - loop.getNanos(), releaseTask);
    }
    heldLinks.add(link);
    return true;
  }

  void recordWrite() {
    long nowNanos = loop.getNanos();
    long earliestNanos = nowNanos - BURST_WRITES * writeIntervalNanos;
    nextWriteNanos =
        Math.min(
            Math.max(nextWriteNanos, earliestNanos) + writeIntervalNanos, nowNanos + maxHoldNanos);
  }

  private void releaseHeldLinks() {
    heldLinks.forEach(PeerLink::endHold);
    heldLinks.clear();
  }
}
