package io.tandemlog.bench.load;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** The streams whose partitions have lost their majority, or are about to. Thread-safe. */
public final class Outage {
  private final List<Predicate<String>> streamFilters = new CopyOnWriteArrayList<>();

  /** Adds the streams whose names pass {@code streamFilter}, until the result is run. */
  public Runnable addStreams(Predicate<String> streamFilter) {
    streamFilters.add(streamFilter);
    return () -> streamFilters.remove(streamFilter);
  }

  boolean isActive() {
    return !streamFilters.isEmpty();
  }

  boolean containsStream(String name) {
    return streamFilters.stream().anyMatch(filter -> filter.test(name));
  }
}
