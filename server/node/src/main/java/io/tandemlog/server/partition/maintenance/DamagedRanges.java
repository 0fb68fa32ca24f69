package io.tandemlog.server.partition.maintenance;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of log ranges in bounded memory. At the limit it grows to cover intact bytes too. */
final class DamagedRanges {
  static final int MAX_RANGE_COUNT = 16_384;

  /** Disjoint ranges: the exclusive end by the start. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  void addRange(long start, long end) {
    boolean isFull = ends.size() >= MAX_RANGE_COUNT;
    long mergedEnd = isFull ? Math.max(end, ends.firstKey()) : end;
    long mergedStart = isFull ? Math.min(start, ends.floorEntry(mergedEnd).getKey()) : start;
    for (Map.Entry<Long, Long> range = ends.floorEntry(mergedEnd);
        range != null && range.getValue() >= mergedStart;
        range = ends.floorEntry(mergedEnd)) {
      mergedStart = Math.min(mergedStart, range.getKey());
      mergedEnd = Math.max(mergedEnd, range.getValue());
      ends.remove(range.getKey());
    }
    ends.put(mergedStart, mergedEnd);
  }

  void addAll(DamagedRanges other) {
    other.ends.forEach(this::addRange);
  }

  boolean overlaps(long position, int length) {
    Map.Entry<Long, Long> range = ends.lowerEntry(position + length);
    return range != null && range.getValue() > position;
  }

  boolean containsRange(long start, long end) {
    Map.Entry<Long, Long> range = ends.floorEntry(start);
    return range != null && range.getValue() >= end;
  }

  int getRangeCount() {
    return ends.size();
  }

  /** Returns the end of the last range, of which there must be one. */
  long getEndPosition() {
    return ends.lastEntry().getValue();
  }
}
