package io.tandemlog.server.partition.maintenance;

import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The untrimmed bytes in each segment of the log, and from that the segments to free. */
final class LogUsage {
  /** With enough free space a byte is moved only to free eight, which adds little to the writes. */
  private static final double MIN_LIVE_FRACTION = 1.0 / 8;

  /** Beyond this, the padding of the copies' batches could exceed the garbage that is freed. */
  private static final double MAX_LIVE_FRACTION = 31.0 / 32;

  /**
   * A gap in the log forces snapshots on the replicas that are behind it. So with enough free
   * space, one byte of recent garbage stays for this many live bytes in front of it.
   */
  private static final int LIVE_BYTES_PER_RETAINED_BYTE = 8;

  private static final int LIVE_CLASS_COUNT = 16;

  private final int segmentBytes;
  private final List<Long> segments;
  private final SegmentBytes liveBytes;
  private final LogRanges pins = new LogRanges();
  private final LogRanges requiredRanges = new LogRanges();

  /** Considers the segments that overlap {@code ranges}, which are bounded and ascend. */
  LogUsage(List<LogRange> ranges, int segmentBytes, SegmentBytes liveBytes) {
    this.liveBytes = liveBytes;
    this.segmentBytes = segmentBytes;
    segments = listSegments(ranges, segmentBytes);
  }

  /** Returns the segments that overlap {@code ranges}, which are bounded and ascend. */
  static List<Long> listSegments(List<LogRange> ranges, int segmentBytes) {
    return ranges.stream()
        .flatMapToLong(
            range ->
                LongStream.range(
                    range.start() / segmentBytes, Math.ceilDiv(range.end(), segmentBytes)))
        .distinct()
        .boxed()
        .toList();
  }

  /** Makes a segment worth freeing, whatever its live bytes. */
  void requireSegment(long segment) {
    requiredRanges.addRange(segment * segmentBytes, (segment + 1) * segmentBytes);
  }

  boolean isRequired(long segment) {
    return requiredRanges.findRange(segment * segmentBytes) != null;
  }

  /** Marks the positions from {@code start} to {@code end} (exclusive) as not releasable. */
  void pinRange(long start, long end) {
    pins.addRange(start, end);
  }

  int getSegmentCount() {
    return segments.size();
  }

  boolean isPinned(long start, long end) {
    return pins.overlaps(start, end);
  }

  /** Returns the live fraction up to which a segment is worth freeing by itself. */
  static double getMaxLiveFraction(double spacePressure) {
    return MIN_LIVE_FRACTION + spacePressure * (MAX_LIVE_FRACTION - MIN_LIVE_FRACTION);
  }

  double getLiveFraction(long segment) {
    return (double) getLiveBytes(segment) / segmentBytes;
  }

  /**
   * Returns the segments that are worth freeing, those with the fewest live bytes first. Similar
   * ones are in log order: neighbors share index chunks, and their records expire together.
   *
   * @param spacePressure see {@link io.tandemlog.storage.SharedLog#getSpacePressure}
   */
  List<Long> listCandidates(double spacePressure) {
    double maxLiveFraction = getMaxLiveFraction(spacePressure);
    List<Long> candidates = new ArrayList<>();
    long skippedLiveBytes = 0;
    long retainedCount = 0;
    int prefixLength = findPrefixLength();
    candidates.addAll(segments.subList(0, prefixLength));
    for (long segment : segments.subList(prefixLength, segments.size())) {
      if (getLiveBytes(segment) > maxLiveFraction * segmentBytes || isSegmentPinned(segment)) {
        skippedLiveBytes += getLiveBytes(segment);
      } else {
        candidates.add(segment);
        long maxRetainedCount = skippedLiveBytes / LIVE_BYTES_PER_RETAINED_BYTE / segmentBytes;
        retainedCount = spacePressure > 0 ? 0 : Math.min(retainedCount + 1, maxRetainedCount);
      }
    }
    return Stream.concat(
            candidates.stream().limit(candidates.size() - retainedCount),
            segments.stream().filter(segment -> isRequired(segment) && !isSegmentPinned(segment)))
        .distinct()
        .sorted(
            Comparator.comparingLong(this::roundLiveBytes).thenComparingLong(segment -> segment))
        .toList();
  }

  /**
   * Returns the first {@code candidates}, up to the one that reaches {@code targetBytes} to move.
   * They never have more than {@code maxBytes}.
   */
  List<Long> limitCandidates(List<Long> candidates, long targetBytes, long maxBytes) {
    long totalBytes = 0;
    int count = 0;
    for (long segment : candidates) {
      if (totalBytes > targetBytes || totalBytes + getLiveBytes(segment) > maxBytes) {
        break;
      }
      totalBytes += getLiveBytes(segment);
      count++;
    }
    return candidates.subList(0, count);
  }

  /** Returns the ranges that {@code selectedSegments} cover. */
  List<LogRange> mergeSegments(List<Long> selectedSegments) {
    LogRanges ranges = new LogRanges();
    selectedSegments.forEach(
        segment -> ranges.addRange(segment * segmentBytes, (segment + 1) * segmentBytes));
    return ranges.listRanges();
  }

  /** Returns an upper bound of the bytes to move out of the whole batches in {@code range}. */
  long estimateLiveBytes(LogRange range) {
    long totalBytes = 0;
    for (long start = range.start(); start < range.end(); ) {
      long end = Math.min(range.end(), (start / segmentBytes + 1) * segmentBytes);
      long segmentLiveBytes = getLiveBytes(start / segmentBytes);
      totalBytes +=
          end - start < segmentBytes ? Math.min(end - start, segmentLiveBytes) : segmentLiveBytes;
      start = end;
    }
    return totalBytes;
  }

  /**
   * Returns whether compacting {@code range} reduces the stored bytes, or else the allocated ones.
   * Large batches can make that false although its segments have garbage, and runs would then copy
   * the same records for ever.
   */
  boolean isWorthCompacting(LogRange range, LogRanges storedRanges) {
    long wholeSegmentCount = range.end() / segmentBytes - Math.ceilDiv(range.start(), segmentBytes);
    long gainedBytes =
        Math.max(
            storedRanges.countBytes(range.start(), range.end()), wholeSegmentCount * segmentBytes);
    return estimateLiveBytes(range) <= MAX_LIVE_FRACTION * gainedBytes
        || requiredRanges.overlaps(range.start(), range.end());
  }

  /** Returns the number of oldest segments that are worth freeing together, which leaves no gap. */
  private int findPrefixLength() {
    int bestLength = 0;
    double bestGain = 0;
    double gain = 0;
    for (int index = 0; index < segments.size() && !isSegmentPinned(segments.get(index)); index++) {
      gain += segmentBytes - getLiveBytes(segments.get(index)) / MIN_LIVE_FRACTION;
      if (gain > bestGain) {
        bestGain = gain;
        bestLength = index + 1;
      }
    }
    return bestLength;
  }

  private boolean isSegmentPinned(long segment) {
    return isPinned(segment * segmentBytes, (segment + 1) * segmentBytes);
  }

  /** A disk without free space needs the exact order of its nearly empty segments. */
  private long roundLiveBytes(long segment) {
    long byteCount = getLiveBytes(segment);
    int unitBytes = segmentBytes / LIVE_CLASS_COUNT;
    return byteCount <= MIN_LIVE_FRACTION * segmentBytes
        ? byteCount
        : Math.ceilDiv(byteCount, unitBytes) * unitBytes;
  }

  private long getLiveBytes(long segment) {
    return liveBytes.getBytes(segment);
  }
}
