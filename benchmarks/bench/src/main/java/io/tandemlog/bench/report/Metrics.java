package io.tandemlog.bench.report;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.workload.Workload;
import io.tandemlog.checker.digest.RecordIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What one machine measures while the load runs. Times count from its start. Thread-safe. */
public final class Metrics {
  private static final int MAX_ERROR_COUNT = 20;
  private static final int PROGRESS_SIGNIFICANT_DIGITS = 2;
  private static final int PROGRESS_SAMPLE_MASK = 7;

  private final List<Window> windows;
  private final long[] windowStartsMicros;
  private final long endMicros;
  private final Map<Counter, LongAdder> counters = new EnumMap<>(Counter.class);
  private final Recorder recentAckMicros = new Recorder(PROGRESS_SIGNIFICANT_DIGITS);
  private final List<String> errors = new ArrayList<>();

  public Metrics(Workload workload) {
    windows = Window.createWindows(workload.phases());
    windowStartsMicros = windows.stream().mapToLong(window -> window.startMicros).toArray();
    endMicros = workload.getDurationMicros();
    for (Counter counter : Counter.values()) {
      counters.put(counter, new LongAdder());
    }
  }

  public void add(Counter counter, long amount) {
    requireNonNull(counters.get(counter)).add(amount);
  }

  public long getCount(Counter counter) {
    return requireNonNull(counters.get(counter)).sum();
  }

  /** Counts an exchange. {@code isRefused} means that it waited for capacity in its client. */
  public void recordOffered(long resultId, boolean isRefused) {
    add(Counter.OFFERED, 1);
    Window window = findWindow(RecordIds.getIntendedMicros(resultId));
    window.offeredCount.increment();
    if (RecordIds.isAffected(resultId)) {
      window.affectedOfferedCount.increment();
    }
    if (isRefused) {
      window.refusedCount.increment();
    }
  }

  /** Counts transmissions that the cluster refused at about {@code micros}. */
  public void recordClusterRefusals(long micros, long count) {
    findWindow(micros).refusedCount.add(count);
  }

  public void recordAcknowledged(long resultId, long nowMicros) {
    long intendedMicros = RecordIds.getIntendedMicros(resultId);
    add(Counter.ACKNOWLEDGED, 1);
    findWindow(intendedMicros).committedCount.increment();
    if (RecordIds.isAffected(resultId)) {
      findWindow(intendedMicros).affectedCommittedCount.increment();
    }
    if (nowMicros < endMicros) {
      findWindow(nowMicros).acknowledgementCount.increment();
    }
    if ((intendedMicros & PROGRESS_SAMPLE_MASK) == 0) {
      recentAckMicros.recordValue(Math.max(0, nowMicros - intendedMicros));
    }
  }

  /** Records that a receiver's own follow has the result {@code resultId}. */
  public void recordDelivery(long resultId, long nowMicros) {
    long intendedMicros = RecordIds.getIntendedMicros(resultId);
    recordLatency(Latency.DELIVERY, intendedMicros, nowMicros);
    if (RecordIds.isAffected(resultId)) {
      recordLatency(Latency.AFFECTED_DELIVERY, intendedMicros, nowMicros);
    }
    if (RecordIds.isLarge(resultId)) {
      recordLatency(Latency.LARGE_DELIVERY, intendedMicros, nowMicros);
    }
  }

  public void recordLatency(Latency latency, long intendedMicros, long nowMicros) {
    findWindow(intendedMicros).recordLatency(latency, nowMicros - intendedMicros);
  }

  /** Returns a sample of the acknowledgement latencies since the last call, for progress lines. */
  public Histogram takeRecentAckMicros() {
    return recentAckMicros.getIntervalHistogram();
  }

  /** Records a failure that violates no promise, but makes the run fail. */
  public synchronized void addError(String message) {
    if (errors.size() < MAX_ERROR_COUNT && !errors.contains(message)) {
      errors.add(message);
    }
  }

  public synchronized List<String> getErrors() {
    return List.copyOf(errors);
  }

  public Map<Counter, Long> getCounts() {
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      counts.put(counter, getCount(counter));
    }
    return counts;
  }

  /** Returns the windows that have ended by {@code nowMicros}. */
  public List<WindowSummary> summarizeWindows(long nowMicros) {
    return windows.stream()
        .filter(window -> window.endMicros <= nowMicros)
        .map(Window::summarize)
        .toList();
  }

  private Window findWindow(long micros) {
    int index = Arrays.binarySearch(windowStartsMicros, micros);
    return windows.get(index >= 0 ? index : Math.max(0, -index - 2));
  }
}
