package io.tandemlog.server.partition.state;

import java.util.Arrays;

/**
 * Operates on an immutable array with a stream's first offset in each of the latest {@link
 * Timelines timelines} that appended to it, other than the first timeline. The index has the
 * timestamp, and so the timeline, only of records that are not trimmed.
 */
final class TimelineStarts {
  static final long[] NONE = {};

  private static final int MAX_COUNT = 8;
  private static final int ARRAY_HEADER_BYTES = 16;

  /** An element is a timeline's number above an offset. */
  private static final int OFFSET_BITS = 48;

  /** Also stands for every higher number. */
  private static final long MAX_NUMBER = Long.MAX_VALUE >> OFFSET_BITS;

  private TimelineStarts() {}

  /** Returns whether {@code starts} lacks the timeline of the stream's latest record. */
  static boolean needsStart(long[] starts, int timelineNumber) {
    long lastNumber = starts.length == 0 ? 0 : starts[starts.length - 1] >> OFFSET_BITS;
    return lastNumber < Math.min(timelineNumber, MAX_NUMBER);
  }

  static long[] withStart(long[] starts, int timelineNumber, long offset) {
    int droppedCount = starts.length == MAX_COUNT ? 1 : 0;
    long[] changed = Arrays.copyOfRange(starts, droppedCount, starts.length + 1);
    changed[changed.length - 1] = Math.min(timelineNumber, MAX_NUMBER) << OFFSET_BITS | offset;
    return changed;
  }

  /** Returns whether a record is known to be from no timeline above {@code timelineNumber}. */
  static boolean isRecordAtOrBefore(long[] starts, long offset, int timelineNumber) {
    // A full array may have dropped the starts of any lower timelines.
    long maxNumber = starts.length == MAX_COUNT ? (starts[0] >> OFFSET_BITS) - 1 : 0;
    for (long start : starts) {
      if ((start & ((1L << OFFSET_BITS) - 1)) <= offset) {
        maxNumber = start >> OFFSET_BITS;
      }
    }
    return maxNumber <= Math.min(timelineNumber, MAX_NUMBER - 1);
  }

  static int getHeapBytes(long[] starts) {
    return starts.length == 0 ? 0 : ARRAY_HEADER_BYTES + Long.BYTES * starts.length;
  }
}
