package io.tandemlog.server.partition.maintenance;

import io.tandemlog.storage.SharedLog;

/**
 * Predicts a log's space pressure from its recent growth. The cleaner's own copies do not count,
 * because they free more than they take. Owned by loop 0.
 */
final class SpaceForecast {
  private final SharedLog log;
  private final LogReleaser releaser;
  private final long lookaheadNanos;

  /** What other writes will take during the lookahead, at the rate of the last sample. */
  private long expectedBytes;

  /** The end of the log at the last sample, plus the copies since then. */
  private long samplePosition;

  private long sampleNanos;

  SpaceForecast(SharedLog log, LogReleaser releaser, long lookaheadNanos, long nowNanos) {
    this.releaser = releaser;
    this.log = log;
    this.lookaheadNanos = lookaheadNanos;
    samplePosition = log.getEndPosition();
    sampleNanos = nowNanos;
  }

  void recordCopies(long byteCount) {
    samplePosition += byteCount;
  }

  void sampleIfDue(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= lookaheadNanos) {
      long endPosition = log.getEndPosition();
      expectedBytes =
          (long)
              ((double) Math.max(0, endPosition - samplePosition) * lookaheadNanos / elapsedNanos);
      samplePosition = endPosition;
      sampleNanos = nowNanos;
    }
  }

  /**
   * Returns the pressure by which segments are worth copying. While an export keeps the originals,
   * copies only displace older ranges that it needs, so they wait until space is short in fact.
   */
  double getCompactionPressure() {
    return releaser.hasOpenExport()
        ? log.predictSpacePressure(-releaser.countPendingBytes())
        : predictPressure();
  }

  /** Returns {@link SharedLog#getSpacePressure} at the end of the lookahead. */
  double predictPressure() {
    return log.predictSpacePressure(expectedBytes);
  }
}
