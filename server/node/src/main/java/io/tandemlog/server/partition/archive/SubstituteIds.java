package io.tandemlog.server.partition.archive;

/**
 * The ids of substitutes, which are the objects that a {@link SubstituteUploader} stores. Each has
 * a marker, 40 inverted bits of the unreadable object's id, and the index of its part. It therefore
 * never equals that id.
 */
final class SubstituteIds {
  static final int MAX_PART_COUNT = 256;

  private static final long MARKER = 0xffffL << 48;

  private SubstituteIds() {}

  static long computeFirstPartId(long unreadableId) {
    return getFirstPartId(MARKER | ~unreadableId);
  }

  static long getFirstPartId(long substituteId) {
    return substituteId & -MAX_PART_COUNT;
  }

  /** It is also true of one random id in 65,536, whose deletion then waits for an inventory. */
  static boolean isSubstitute(long id) {
    return (id & MARKER) == MARKER;
  }
}
