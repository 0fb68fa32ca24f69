package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides when the links of one loop write. Within the loop's packet budget they write at once.
 * Above it each link keeps an interval between its writes, which grows with the number of links, so
 * a quiet link still writes at once. See {@code journal/decisions/coalescing.md}.
 */
final class HoldPolicy {
  /** The writes that may be sent back to back after a quiet period. */
  private static final int BURST_WRITES = 32;

  /** A link that carries replication may write this many times as often as the others. */
  private static final int REPLICATION_RATE_FACTOR = 6;

  /** Longer holds end at a multiple of this, so that several links share one wake-up. */
  private static final long TIMER_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final long packetIntervalNanos;
  private final IntSupplier sessionCount;
  private final long writeCostNanos;
  private final long maxHoldNanos;

  /** The time from which the next write is within the budget. */
  private long nextWriteNanos = Long.MIN_VALUE;

  /** {@code sessionCount} returns the number of sessions of all loops together. */
  HoldPolicy(EventLoop loop, int loopCount, SessionSettings settings, IntSupplier sessionCount) {
    this.loop = loop;
    this.packetIntervalNanos = TimeUnit.SECONDS.toNanos(1) / settings.packetsPerSecond();
    this.sessionCount = sessionCount;
    this.writeCostNanos = packetIntervalNanos * loopCount;
    this.maxHoldNanos = settings.maxHold().toNanos();
  }

  /** Returns when a link that last wrote at {@code lastWriteNanos} must write a new message. */
  long computeWriteNanos(Urgency urgency, long lastWriteNanos) {
    long nowNanos = loop.getNanos();
    if (urgency == Urgency.IMMEDIATE || maxHoldNanos == 0) {
      return nowNanos;
    }
    if (nextWriteNanos <= nowNanos) {
      return nowNanos;
    }
    long roundNanos = packetIntervalNanos * sessionCount.getAsInt();
    long intervalNanos =
        Math.min(
            maxHoldNanos,
            urgency == Urgency.REPLICATION ? roundNanos / REPLICATION_RATE_FACTOR : roundNanos);
    long writeNanos = lastWriteNanos + intervalNanos;
    return intervalNanos < 4 * TIMER_STEP_NANOS
        ? writeNanos
        : writeNanos - Math.floorMod(writeNanos, TIMER_STEP_NANOS);
  }

  void recordWrite() {
    long nowNanos = loop.getNanos();
    long burstNanos = BURST_WRITES * writeCostNanos;
    nextWriteNanos =
        Math.min(
            Math.max(nextWriteNanos, nowNanos - burstNanos) + writeCostNanos,
            nowNanos + maxHoldNanos);
  }
}
