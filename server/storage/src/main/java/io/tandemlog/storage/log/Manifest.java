package io.tandemlog.storage.log;

import java.nio.ByteBuffer;

/**
 * The log's durable state outside its segments.
 *
 * @param salt a random number in every checksum, so no payload or foreign file can imitate a frame
 * @param startPosition the batch boundary at which the log starts
 * @param endSegment the index after the last segment that may hold data
 * @param generation the count of recoveries
 * @param generationStart where the last recovery ended. Everything below it is synced, and a frame
 *     at or above it is valid only if it carries {@code generation}.
 */
record Manifest(
    long salt,
    int segmentBytes,
    long startPosition,
    long endSegment,
    int generation,
    long generationStart) {
  static final String FILE_NAME = "manifest";
  static final int ENCODED_BYTES = 44;
  private static final int FORMAT_VERSION = 1;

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
        input.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(FORMAT_VERSION)
        .putLong(salt)
        .putInt(segmentBytes)
        .putLong(startPosition)
        .putLong(endSegment)
        .putInt(generation)
        .putLong(generationStart)
        .array();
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
            ? frameGeneration < generation
            : frameGeneration == generation);
  }

  Manifest withStartPosition(long position) {
    return new Manifest(salt, segmentBytes, position, endSegment, generation, generationStart);
  }

  Manifest withNextSegment() {
    return new Manifest(
        salt, segmentBytes, startPosition, endSegment + 1, generation, generationStart);
  }

  Manifest withNextGeneration(long position) {
    return new Manifest(salt, segmentBytes, startPosition, endSegment, generation + 1, position);
  }
}
