package io.tandemlog.server.partition.read;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each stream name, an upper bound on the timestamps that were added for it. It merges similar
 * names into a few ranges, so changes under one prefix rarely raise the bound of another.
 */
final class NameHorizons {
  private static final int MAX_RANGE_COUNT = 16;

  /** Disjoint, by first name. */
  private final NavigableMap<byte[], Range> ranges = new TreeMap<>(Arrays::compareUnsigned);

  private static final class Range {
    final byte[] firstName;

    /** Inclusive. */
    byte[] lastName;

    long timestamp;

    Range(byte[] name, long timestamp) {
      firstName = name;
      lastName = name;
      this.timestamp = timestamp;
    }
  }

  void addTimestamp(byte[] name, long timestamp) {
    Map.Entry<byte[], Range> floor = ranges.floorEntry(name);
    if (floor != null && Arrays.compareUnsigned(name, floor.getValue().lastName) <= 0) {
      floor.getValue().timestamp = Math.max(floor.getValue().timestamp, timestamp);
      return;
    }
    ranges.put(name, new Range(name, timestamp));
    if (ranges.size() > MAX_RANGE_COUNT) {
      mergeClosestRanges();
    }
  }

  /**
   * Returns whether a name from {@code firstName} to {@code lastName}, inclusive, may have had a
   * timestamp above {@code timestamp}.
   */
  boolean mayHaveTimestampAbove(byte[] firstName, byte[] lastName, long timestamp) {
    for (Range range : ranges.headMap(lastName, true).descendingMap().values()) {
      if (Arrays.compareUnsigned(range.lastName, firstName) < 0) {
        return false;
      } else if (range.timestamp > timestamp) {
        return true;
      }
    }
    return false;
  }

  /** Merges the two neighbours whose names have the longest common prefix. */
  private void mergeClosestRanges() {
    Range[] ordered = ranges.values().toArray(new Range[0]);
    int bestIndex = 0;
    int bestLength = -1;
    for (int index = 0; index + 1 < ordered.length; index++) {
      int length = Arrays.mismatch(ordered[index].firstName, ordered[index + 1].lastName);
      if (length > bestLength) {
        bestIndex = index;
        bestLength = length;
      }
    }
    Range lower = ordered[bestIndex];
    Range upper = ordered[bestIndex + 1];
    lower.lastName = upper.lastName;
    lower.timestamp = Math.max(lower.timestamp, upper.timestamp);
    ranges.remove(upper.firstName);
  }
}
