package io.tandemlog.server.control.liveness;

/**
 * Detects an overload that the loops' utilization does not show, such as that of cold code or of
 * saturated links, from a rise of the median delay. See {@code
 * journal/decisions/stable-shedding.md}.
 */
final class CongestionDetector {
  /** A tick is congested if its baseline is this far above twice the usual baseline. */
  private static final int MARGIN_MICROS = 20_000;

  private static final int USUAL_BASELINE_TICK_COUNT = 600;

  /**
   * Full windows gather the queues at one link for many seconds, and the median is low meanwhile.
   * So each congested tick extends the congestion by this many ticks, up to the maximum.
   */
  private static final int EXTENSION_TICK_COUNT = 4;

  private static final int MAX_REMAINING_TICK_COUNT = 300;

  /** Each tick takes this part off the peak, which halves it in about 2 s. */
  private static final int PEAK_DECAY_DIVISOR = 32;

  /** Follows a falling baseline at once, and a rising one within about a minute. */
  private double usualBaselineMicros;

  private int peakBaselineMicros;
  private int remainingTickCount;

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. */
  void recordBaseline(int baselineMicros) {
    peakBaselineMicros =
        Math.max(baselineMicros, peakBaselineMicros - peakBaselineMicros / PEAK_DECAY_DIVISOR);
    double stepMicros = (baselineMicros - usualBaselineMicros) / USUAL_BASELINE_TICK_COUNT;
    usualBaselineMicros = Math.min(baselineMicros, usualBaselineMicros + stepMicros);
    boolean isTickCongested = baselineMicros > 2 * usualBaselineMicros + MARGIN_MICROS;
    remainingTickCount =
        Math.clamp(
            remainingTickCount + (isTickCongested ? EXTENSION_TICK_COUNT : -1),
            0,
            MAX_REMAINING_TICK_COUNT);
  }

  int getPeakBaselineMicros() {
    return peakBaselineMicros;
  }

  boolean isCongested() {
    return remainingTickCount > 0;
  }
}
