package io.tandemlog.checker.digest;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts violations by kind, and keeps the first few of each kind as examples. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  /** The property that was violated. */
  public enum Kind {
    /** A follow skipped or repeated an offset, or opened at the wrong one (P4). */
    CONTIGUITY,
    /** A stream is not sorted by (timestamp, transaction id) (P3). */
    STREAM_ORDER,
    /** A sender's transactions are not in submission order (P3). */
    SENDER_ORDER,
    /** A transaction precedes something that was acknowledged or seen before it was sent (P3). */
    CAUSAL_ORDER,
    /** A record's bytes are not those that were submitted (P1). */
    CONTENT,
    /** A stream holds fewer records than were acknowledged or delivered (P1, P2). */
    MISSING_RECORD,
    /** A stream holds more records than were acknowledged (P2, P5). */
    EXTRA_RECORD,
    /** Two views of a stream disagree on a record's offset, timestamp or identity (P1 to P3). */
    MISMATCH,
    /** A repeated submission did not return the original result (P5). */
    IDEMPOTENCY,
    /** Acknowledged records could not be read (P1). */
    UNREADABLE
  }

  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(Kind kind, String description) {
    String kindName = kind.name().toLowerCase(Locale.ROOT);
    if (counts.merge(kindName, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(kindName + ": " + description);
    }
  }

  /** Adds the results of {@link #getCountsByKind} and {@link #getExamples} of another instance. */
  public synchronized void addAll(Map<String, Long> otherCounts, List<String> otherExamples) {
    otherCounts.forEach((kindName, count) -> counts.merge(kindName, count, Long::sum));
    int capacity = MAX_EXAMPLES_PER_KIND * Kind.values().length - examples.size();
    otherExamples.stream().limit(Math.max(0, capacity)).forEach(examples::add);
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<String, Long> getCountsByKind() {
    return new TreeMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
