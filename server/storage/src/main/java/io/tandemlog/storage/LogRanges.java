package io.tandemlog.storage;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of log positions, kept as maximal ranges. Threads may share it while none changes it. */
public final class LogRanges {
  /** The exclusive end of each range, by its start. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  public static LogRanges copyOf(List<LogRange> ranges) {
    LogRanges copy = new LogRanges();
    ranges.forEach(range -> copy.addRange(range.start(), range.end()));
    return copy;
  }

  public void addRange(long start, long end) {
    if (start < end) {
      LogRange previous = findRange(start - 1);
      LogRange next = findRange(end);
      long mergedStart = previous == null ? start : previous.start();
      long mergedEnd = next == null ? end : next.end();
      ends.subMap(mergedStart, mergedEnd).clear();
      ends.put(mergedStart, mergedEnd);
    }
  }

  public void removeRange(long start, long end) {
    if (start < end) {
      LogRange previous = findRange(start - 1);
      LogRange next = findRange(end);
      ends.subMap(start, end).clear();
      if (previous != null) {
        ends.put(previous.start(), start);
      }
      if (next != null) {
        ends.put(end, next.end());
      }
    }
  }

  /** Returns the range that contains {@code position}, if any. */
  public @Nullable LogRange findRange(long position) {
    Map.Entry<Long, Long> range = ends.floorEntry(position);
    return range != null && position < range.getValue()
        ? new LogRange(range.getKey(), range.getValue())
        : null;
  }

  /** Returns the lowest member from {@code position} on, or {@link Long#MAX_VALUE}. */
  public long findNextPosition(long position) {
    if (findRange(position) != null) {
      return position;
    }
    Long start = ends.ceilingKey(position);
    return start == null ? Long.MAX_VALUE : start;
  }

  public boolean overlaps(long start, long end) {
    return findNextPosition(start) < end;
  }

  /** Returns the number of members from {@code start} to {@code end} (exclusive). */
  public long countBytes(long start, long end) {
    long byteCount = 0;
    for (long position = findNextPosition(start); position < end; ) {
      long rangeEnd = requireNonNull(findRange(position)).end();
      byteCount += Math.min(end, rangeEnd) - position;
      position = findNextPosition(rangeEnd);
    }
    return byteCount;
  }

  /** Returns the ranges in ascending order. */
  public List<LogRange> listRanges() {
    return ends.entrySet().stream()
        .map(range -> new LogRange(range.getKey(), range.getValue()))
        .toList();
  }
}
