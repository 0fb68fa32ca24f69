package io.tandemlog.bench.report;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** The counters and histograms of one interval of intended send time. Thread-safe. */
public final class Window {
  private static final long LENGTH_MICROS = 5 * Workload.MICROS_PER_SECOND;
  private static final long MAX_LATENCY_MICROS = 3600 * Workload.MICROS_PER_SECOND;
  private static final int SIGNIFICANT_DIGITS = 2;

  final long startMicros;
  final long endMicros;
  final boolean isWarmup;
  final LongAdder offeredCount = new LongAdder();
  final LongAdder refusedCount = new LongAdder();
  final LongAdder committedCount = new LongAdder();
  final LongAdder acknowledgementCount = new LongAdder();
  final LongAdder affectedOfferedCount = new LongAdder();
  final LongAdder affectedCommittedCount = new LongAdder();
  private final Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);

  Window(long startMicros, long endMicros, boolean isWarmup) {
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    this.isWarmup = isWarmup;
    for (Latency latency : Latency.values()) {
      histograms.put(latency, new AtomicHistogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS));
    }
  }

  /** Divides the phases into windows. No window has both warmup and scored time. */
  static List<Window> createWindows(List<Workload.Phase> phases) {
    List<Window> windows = new ArrayList<>();
    long startMicros = 0;
    long spanEndMicros = 0;
    for (int i = 0; i < phases.size(); i++) {
      boolean isWarmup = phases.get(i).isWarmup();
      spanEndMicros += phases.get(i).durationMicros();
      boolean isSpanEnd = i + 1 == phases.size() || phases.get(i + 1).isWarmup() != isWarmup;
      while (isSpanEnd && startMicros < spanEndMicros) {
        long endMicros = Math.min(startMicros + LENGTH_MICROS, spanEndMicros);
        windows.add(new Window(startMicros, endMicros, isWarmup));
        startMicros = endMicros;
      }
    }
    return windows;
  }

  void recordLatency(Latency latency, long micros) {
    // The error of a clock offset between machines can make a latency negative.
    getHistogram(latency).recordValue(Math.clamp(micros, 0, MAX_LATENCY_MICROS));
  }

  Histogram getHistogram(Latency latency) {
    return requireNonNull(histograms.get(latency));
  }

  /** Returns the delivery latencies that are not in {@code subset}. */
  Histogram getDeliveriesExcept(Latency subset) {
    Histogram rest = getHistogram(Latency.DELIVERY).copy();
    rest.subtract(getHistogram(subset));
    return rest;
  }

  double getDurationSeconds() {
    return (double) (endMicros - startMicros) / Workload.MICROS_PER_SECOND;
  }

  WindowSummary summarize() {
    Map<Latency, String> encoded = new EnumMap<>(Latency.class);
    // In reverse order, a subset of DELIVERY stays a subset while the load still records values.
    for (Latency latency : List.of(Latency.values()).reversed()) {
      Histogram histogram = getHistogram(latency).copy();
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(
          latency, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
    }
    return new WindowSummary(
        startMicros,
        endMicros,
        isWarmup,
        offeredCount.sum(),
        refusedCount.sum(),
        committedCount.sum(),
        acknowledgementCount.sum(),
        affectedOfferedCount.sum(),
        affectedCommittedCount.sum(),
        encoded);
  }

  void addSummary(WindowSummary summary) {
    offeredCount.add(summary.offeredCount());
    refusedCount.add(summary.refusedCount());
    committedCount.add(summary.committedCount());
    acknowledgementCount.add(summary.acknowledgementCount());
    affectedOfferedCount.add(summary.affectedOfferedCount());
    affectedCommittedCount.add(summary.affectedCommittedCount());
    summary.histograms().forEach((latency, text) -> getHistogram(latency).add(decode(text)));
  }

  private static Histogram decode(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), MAX_LATENCY_MICROS);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram of the partial report is damaged", e);
    }
  }
}
