package io.tandemlog.storage.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The log's durable state outside its segments.
 *
 * @param salt a random number in every checksum, so no payload or foreign file can imitate a frame
 * @param startPosition the batch boundary at which the log starts
 * @param endSegment the index after the last segment that may hold data
 * @param generation the count of recoveries
 * @param generationStart where the last recovery ended. Everything below it is synced, and a frame
 *     at or above it is valid only if it carries {@code generation}.
 * @param fences the starts of earlier generations in ascending order, as many as fit into a block
 */
record Manifest(
    long salt,
    int segmentBytes,
    long startPosition,
    long endSegment,
    int generation,
    long generationStart,
    List<Fence> fences) {
  static final String FILE_NAME = "manifest";
  private static final int FIXED_BYTES = 44;
  private static final int FENCE_BYTES = Long.BYTES + Integer.BYTES;
  private static final int FORMAT_VERSION = 1;

  /** A frame at or above {@code position} is invalid if it is older than {@code generation}. */
  record Fence(long position, int generation) {}

  static Manifest decode(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    int version = input.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the log has format version " + version + ", but this build reads " + FORMAT_VERSION);
    }
    return new Manifest(
        input.getLong(),
        input.getInt(),
        input.getLong(),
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
    ByteBuffer output =
        ByteBuffer.allocate(FIXED_BYTES + fences.size() * FENCE_BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(salt)
            .putInt(segmentBytes)
            .putLong(startPosition)
            .putLong(endSegment)
            .putInt(generation)
            .putLong(generationStart);
    fences.forEach(fence -> output.putLong(fence.position).putInt(fence.generation));
    return output.array();
  }

  long getStartSegment() {
    return startPosition / segmentBytes;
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

  Manifest withStartPosition(long position) {
    return new Manifest(
        salt, segmentBytes, position, endSegment, generation, generationStart, fences);
  }

  Manifest withNextSegment() {
    return withEndSegment(endSegment + 1);
  }

  Manifest withEndSegment(long segment) {
    return new Manifest(
        salt, segmentBytes, startPosition, segment, generation, generationStart, fences);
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
        salt, segmentBytes, startPosition, endSegment, generation + 1, position, nextFences);
  }
}
