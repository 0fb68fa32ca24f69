package io.tandemlog.server.kernel;

import java.util.concurrent.TimeUnit;

/**
 * Decides when bursts of new follows yield: while the loop is busy and the node logs commits. A
 * replay that has the node to itself is not slowed. See {@code journal/decisions/cold-reads.md}.
 */
public final class ReplayThrottle {
  private static final double MIN_BUSY_UTILIZATION = 0.25;
  private static final long MIN_LOG_BYTES_PER_SECOND = 2 << 20;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LoopContext context;
  private long sampleStartNanos;
  private long sampleStartPosition;
  private boolean isLogGrowing;

  public ReplayThrottle(LoopContext context) {
    this.context = context;
    sampleStartNanos = context.loop().getNanos();
    sampleStartPosition = context.log().getEndPosition();
  }

  public boolean shouldYield() {
    long elapsedNanos = context.loop().getNanos() - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      long loggedBytes = context.log().getEndPosition() - sampleStartPosition;
      isLogGrowing = loggedBytes * 1e9 / elapsedNanos >= MIN_LOG_BYTES_PER_SECOND;
      sampleStartNanos += elapsedNanos;
      sampleStartPosition += loggedBytes;
    }
    return isLogGrowing && context.loop().getUtilization() >= MIN_BUSY_UTILIZATION;
  }
}
