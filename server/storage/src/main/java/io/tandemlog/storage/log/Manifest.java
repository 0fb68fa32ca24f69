package io.tandemlog.storage.log;

import static java.util.Objects.requireNonNull;

import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The log's durable state outside its segments.
 *
 * @param salt a random number in every checksum, so no payload or foreign file can imitate a frame
 * @param storedRanges the positions that are not released, which no caller may change. Each range
 *     starts and ends at a batch boundary, except that the last one is unbounded.
 * @param endSegment the index after the last segment that may hold data
 * @param generation the count of recoveries
 * @param generationStart where the last recovery ended. Everything below it is synced, and a frame
 *     at or above it is valid only if it carries {@code generation}.
 * @param fences the starts of earlier generations in ascending order, as many as fit into a block
 */
record Manifest(
    long salt,
    int segmentBytes,
    LogRanges storedRanges,
    long endSegment,
    int generation,
    long generationStart,
    List<Fence> fences) {
  static final String FILE_NAME = "manifest";
  private static final int FIXED_BYTES = 44;
  private static final int FENCE_BYTES = Long.BYTES + Integer.BYTES;
  private static final int RANGE_BYTES = 2 * Long.BYTES;
  private static final int FORMAT_VERSION = 2;

  /** The version that has no stored ranges below the start position. */
  private static final int CONTIGUOUS_VERSION = 1;

  /** A frame at or above {@code position} is invalid if it is older than {@code generation}. */
  record Fence(long position, int generation) {}

  static Manifest decode(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    int version = input.getInt();
    if (version != FORMAT_VERSION && version != CONTIGUOUS_VERSION) {
      throw new IllegalStateException(
          "the log has format version " + version + ", but this build reads " + FORMAT_VERSION);
    }
    LogRanges ranges = new LogRanges();
    for (int count = version == CONTIGUOUS_VERSION ? 0 : input.getInt(); count > 0; count--) {
      ranges.addRange(input.getLong(), input.getLong());
    }
    long salt = input.getLong();
    int segmentBytes = input.getInt();
    ranges.addRange(input.getLong(), Long.MAX_VALUE);
    return new Manifest(
        salt,
        segmentBytes,
        ranges,
        input.getLong(),
        input.getInt(),
        input.getLong(),
        readFences(input));
  }

  private static List<Fence> readFences(ByteBuffer input) {
    List<Fence> fences = new ArrayList<>();
    while (input.hasRemaining()) {
      fences.add(new Fence(input.getLong(), input.getInt()));
    }
    return fences;
  }

  byte[] encode() {
    List<LogRange> ranges = listRangesBelowStart();
    int rangesBytes = ranges.isEmpty() ? 0 : Integer.BYTES + ranges.size() * RANGE_BYTES;
    ByteBuffer output =
        ByteBuffer.allocate(FIXED_BYTES + rangesBytes + fences.size() * FENCE_BYTES);
    if (ranges.isEmpty()) {
      output.putInt(CONTIGUOUS_VERSION);
    } else {
      output.putInt(FORMAT_VERSION).putInt(ranges.size());
      ranges.forEach(range -> output.putLong(range.start()).putLong(range.end()));
    }
    output
        .putLong(salt)
        .putInt(segmentBytes)
        .putLong(startPosition())
        .putLong(endSegment)
        .putInt(generation)
        .putLong(generationStart);
    fences.forEach(fence -> output.putLong(fence.position).putInt(fence.generation));
    return output.array();
  }

  /** Returns the batch boundary from which no position is released. */
  long startPosition() {
    return requireNonNull(storedRanges.findRange(Long.MAX_VALUE - 1)).start();
  }

  long getStartSegment() {
    return startPosition() / segmentBytes;
  }

  boolean isReleased(long position) {
    return storedRanges.findRange(position) == null;
  }

  boolean isSegmentReleased(long segment) {
    return !storedRanges.overlaps(segment * segmentBytes, (segment + 1) * segmentBytes);
  }

  /** Returns the allocated segments that are not released, in ascending order. */
  LongStream streamSegments() {
    return storedRanges.listRanges().stream()
        .flatMapToLong(
            range -> LongStream.range(range.start() / segmentBytes, getEndSegment(range)));
  }

  long countSegments() {
    return storedRanges.listRanges().stream()
        .mapToLong(range -> getEndSegment(range) - range.start() / segmentBytes)
        .sum();
  }

  private long getEndSegment(LogRange range) {
    return Math.min(endSegment, Math.ceilDiv(range.end(), segmentBytes));
  }

  private List<LogRange> listRangesBelowStart() {
    List<LogRange> ranges = storedRanges.listRanges();
    return ranges.subList(0, ranges.size() - 1);
  }

  /** Returns the position after the last segment. */
  long getAllocatedEnd() {
    return endSegment * segmentBytes;
  }

  /** Rejects the intact frames that an earlier recovery discarded with a torn tail. */
  boolean isCurrent(long position, int frameGeneration) {
    return frameGeneration > 0
        && (position < generationStart
            ? frameGeneration < generation && frameGeneration >= findMinGeneration(position)
            : frameGeneration == generation);
  }

  private int findMinGeneration(long position) {
    for (int index = fences.size() - 1; index >= 0; index--) {
      if (position >= fences.get(index).position) {
        return fences.get(index).generation;
      }
    }
    return 0;
  }

  Manifest withReleasedRange(long start, long end) {
    LogRanges ranges = LogRanges.copyOf(storedRanges.listRanges());
    ranges.removeRange(start, end);
    return new Manifest(
        salt, segmentBytes, ranges, endSegment, generation, generationStart, fences);
  }

  Manifest withEndSegment(long segment) {
    return new Manifest(
        salt, segmentBytes, storedRanges, segment, generation, generationStart, fences);
  }

  /** Returns the manifest after a recovery that has ended at {@code position}. */
  Manifest withNextGeneration(long position, int maxEncodedBytes) {
    List<Fence> nextFences = new ArrayList<>(fences);
    if (position > generationStart) {
      nextFences.add(new Fence(generationStart, generation));
    }
    if (FIXED_BYTES + nextFences.size() * FENCE_BYTES > maxEncodedBytes) {
      nextFences.removeFirst();
    }
    return new Manifest(
        salt, segmentBytes, storedRanges, endSegment, generation + 1, position, nextFences);
  }
}
