package io.tandemlog.simulator.workload;

import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from what clients saw, whether a listed rule allows a trim. Times are simulated time.
 */
final class RetentionModel {
  /** More than a stored record adds to its data, for the stream names in use. */
  static final int MAX_OVERHEAD_BYTES = 32;

  private final List<StreamLog> streams = new ArrayList<>();
  private final List<PossibleRules> possibleRules = new ArrayList<>();

  /** One stream, whose records all have {@code dataBytes}. */
  static final class StreamLog {
    final String name;
    final int dataBytes;

    /** For each offset that may exist, a time before its record was submitted. */
    final List<Long> submitNanos = new ArrayList<>();

    /** By offset, for acknowledged records. */
    final Map<Long, Long> timestamps = new HashMap<>();

    /** The offsets of the client's own trims, by the time of their acknowledgement. */
    final NavigableMap<Long, Long> acknowledgedTrims = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    long requestedTrimOffset;

    StreamLog(String name, int dataBytes) {
      this.name = name;
      this.dataBytes = dataBytes;
    }
  }

  /** Rules that {@code retention list} may have shown until {@code endNanos}. */
  private static final class PossibleRules {
    final List<RetentionRule> rules;
    long endNanos = Long.MAX_VALUE;

    PossibleRules(Collection<RetentionRule> rules) {
      this.rules = List.copyOf(rules);
    }

    @Nullable RetentionRule findRule(StreamLog stream) {
      return rules.stream()
          .filter(rule -> stream.name.startsWith(rule.prefix()))
          .max(Comparator.comparing(RetentionRule::prefix))
          .orElse(null);
    }
  }

  StreamLog addStream(String name, int dataBytes) {
    streams.add(new StreamLog(name, dataBytes));
    return streams.getLast();
  }

  void addPossibleRules(Collection<RetentionRule> rules) {
    possibleRules.add(new PossibleRules(rules));
  }

  void endPossibleRules(long nowNanos) {
    possibleRules.forEach(possible -> possible.endNanos = Math.min(possible.endNanos, nowNanos));
  }

  /** Throws unless the record at {@code offset} could be trimmed between the two times. */
  void checkTrim(StreamLog stream, long offset, long startNanos, long nowNanos) {
    List<PossibleRules> candidates =
        possibleRules.stream().filter(possible -> possible.endNanos >= startNanos).toList();
    if (candidates.stream().noneMatch(possible -> allowsTrim(possible, stream, offset, nowNanos))) {
      throw new AssertionError(
          "offset %d of %s, which has up to %d records of %d bytes, was trimmed after %s, but none of these rule sets allows that: %s"
              .formatted(
                  offset,
                  stream.name,
                  stream.submitNanos.size(),
                  stream.dataBytes,
                  Scheduler.formatTime(startNanos),
                  candidates.stream().map(possible -> possible.rules).distinct().toList()));
    }
  }

  private boolean allowsTrim(PossibleRules possible, StreamLog stream, long offset, long nowNanos) {
    RetentionRule rule = possible.findRule(stream);
    if (rule == null) {
      return false;
    }
    long ageMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos - stream.submitNanos.get((int) offset));
    long streamBytes =
        (stream.submitNanos.size() - offset) * (stream.dataBytes + MAX_OVERHEAD_BYTES);
    List<StreamLog> governed =
        streams.stream().filter(other -> rule.equals(possible.findRule(other))).toList();
    return (rule.maxAgeMicros() > 0 && ageMicros >= rule.maxAgeMicros())
        || (rule.maxStreamBytes() > 0 && streamBytes > rule.maxStreamBytes())
        || (rule.maxBytes() > 0
            && computePeakBytes(governed, stream.timestamps.getOrDefault(offset, 0L))
                >= rule.maxBytes());
  }

  /** Returns the most bytes above {@code timestamp} that may have been stored at one time. */
  private static long computePeakBytes(List<StreamLog> governed, long timestamp) {
    long peakBytes = countStoredBytes(governed, timestamp, Long.MAX_VALUE);
    for (StreamLog stream : governed) {
      for (long trimNanos : stream.acknowledgedTrims.tailMap(Long.MIN_VALUE, false).keySet()) {
        peakBytes = Math.max(peakBytes, countStoredBytes(governed, timestamp, trimNanos));
      }
    }
    return peakBytes;
  }

  private static long countStoredBytes(List<StreamLog> governed, long timestamp, long beforeNanos) {
    long byteCount = 0;
    for (StreamLog stream : governed) {
      long firstOffset = stream.acknowledgedTrims.lowerEntry(beforeNanos).getValue();
      for (long offset = firstOffset; offset < stream.submitNanos.size(); offset++) {
        if (stream.submitNanos.get((int) offset) <= beforeNanos
            && stream.timestamps.getOrDefault(offset, Long.MAX_VALUE) > timestamp) {
          byteCount += stream.dataBytes + MAX_OVERHEAD_BYTES;
        }
      }
    }
    return byteCount;
  }
}
