package io.tandemlog.server.kernel;

/**
 * A non-empty range of unsigned 32-bit routing hashes.
 *
 * @param start inclusive
 * @param end exclusive, and at most {@link #HASH_COUNT}
 */
public record HashRange(long start, long end) {
  public static final long HASH_COUNT = 1L << Integer.SIZE;

  public HashRange {
    if (start < 0 || start >= end || end > HASH_COUNT) {
      throw new IllegalArgumentException(
          "hash range [%d, %d) is empty or outside [0, %d)".formatted(start, end, HASH_COUNT));
    }
  }

  public long getWidth() {
    return end - start;
  }

  public boolean containsHash(int routingHash) {
    long hash = Integer.toUnsignedLong(routingHash);
    return start <= hash && hash < end;
  }

  @Override
  public String toString() {
    return "[" + start + ", " + end + ")";
  }
}
