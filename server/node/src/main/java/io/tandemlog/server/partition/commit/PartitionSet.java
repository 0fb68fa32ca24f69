package io.tandemlog.server.partition.commit;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A set of partition ids that allocates nothing for one element, the usual size. */
final class PartitionSet {
  private static final int NONE = -1;

  private int first = NONE;
  private @Nullable IntOpenHashSet others;

  boolean add(int partitionId) {
    if (first == NONE) {
      first = partitionId;
      return true;
    }
    if (partitionId == first) {
      return false;
    }
    others = others != null ? others : new IntOpenHashSet();
    return others.add(partitionId);
  }

  boolean contains(int partitionId) {
    return partitionId == first || (others != null && others.contains(partitionId));
  }

  boolean isSubsetOf(int[] sortedIds) {
    return first == NONE
        || (Arrays.binarySearch(sortedIds, first) >= 0
            && (others == null
                || others.intStream().allMatch(id -> Arrays.binarySearch(sortedIds, id) >= 0)));
  }

  int size() {
    return first == NONE ? 0 : 1 + (others == null ? 0 : others.size());
  }
}
