package io.tandemlog.server.kernel;

import java.util.HashMap;
import java.util.Map;

/** One loop's named event counts, for metrics and for the simulator's coverage report. */
public final class Counters {
  private final Map<String, long[]> counts = new HashMap<>();

  /** Counts one event. It costs a hash lookup, so it is meant for recovery and refusal paths. */
  public void increment(String name) {
    counts.computeIfAbsent(name, _ -> new long[1])[0]++;
  }

  /** Adds every count to {@code totals}. */
  public void addTo(Map<String, Long> totals) {
    counts.forEach((name, count) -> totals.merge(name, count[0], Long::sum));
  }
}
