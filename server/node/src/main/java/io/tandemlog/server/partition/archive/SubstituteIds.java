package io.tandemlog.server.partition.archive;

/**
 * The ids of substitutes, which are the objects that a {@link SubstituteWriter} stores. Each has a
 * marker, 32 inverted bits of the unreadable object's id, and 16 bits for its part. It therefore
 * never equals that id.
 */
final class SubstituteIds {
  private static final long PART_MASK = 0xffff;

  private static final long MARKER = 0xffffL << 48;

  private SubstituteIds() {}

  static long computeFirstPartId(long unreadableId) {
    return getFirstPartId(MARKER | ~unreadableId);
  }

  static long getFirstPartId(long substituteId) {
    return substituteId & ~PART_MASK;
  }

  /** Uses the low bits of {@code partHash}. */
  static long getPartId(long firstPartId, int partHash) {
    return firstPartId | (partHash & PART_MASK);
  }

  /** It is also true of one random id in 65,536, whose deletion then waits for an inventory. */
  static boolean isSubstitute(long id) {
    return (id & MARKER) == MARKER;
  }
}
