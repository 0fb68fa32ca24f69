package io.tandemlog.server.kernel;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every split that a cluster has started, finished or not. It is immutable. */
public final class SplitTable {
  public static final SplitTable EMPTY = new SplitTable(List.of());

  /**
   * In the order in which they were started, so a parent's split precedes those of its children.
   */
  private final List<PartitionSplit> splits;

  private final Int2ObjectOpenHashMap<PartitionSplit> splitsByParent =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<PartitionSplit> splitsByChild = new Int2ObjectOpenHashMap<>();

  private final int idLimit;

  private SplitTable(List<PartitionSplit> splits) {
    this.splits = splits;
    idLimit = splits.stream().mapToInt(split -> split.upperId() + 1).max().orElse(0);
    for (PartitionSplit split : splits) {
      splitsByParent.put(split.parentId(), split);
      splitsByChild.put(split.lowerId(), split);
      splitsByChild.put(split.upperId(), split);
    }
  }

  /** Returns a table that also has {@code addedSplits}, which replace those of the same parents. */
  public SplitTable withSplits(List<PartitionSplit> addedSplits) {
    if (addedSplits.isEmpty()) {
      return this;
    }
    Map<Integer, PartitionSplit> merged = new LinkedHashMap<>();
    splits.forEach(split -> merged.put(split.parentId(), split));
    addedSplits.forEach(split -> merged.put(split.parentId(), split));
    return new SplitTable(List.copyOf(merged.values()));
  }

  public List<PartitionSplit> listSplits() {
    return splits;
  }

  public @Nullable PartitionSplit findSplit(int parentId) {
    return splitsByParent.get(parentId);
  }

  /** Returns the split that creates {@code childId}, or null for a partition of a new cluster. */
  public @Nullable PartitionSplit findOrigin(int childId) {
    return splitsByChild.get(childId);
  }

  /** Returns a number above every id that a split has reserved. */
  public int getIdLimit() {
    return idLimit;
  }

  /** Returns the parent of {@code partitionId}, then its parent, and so on. */
  public IntList listAncestors(int partitionId) {
    IntList ancestorIds = new IntArrayList();
    for (PartitionSplit split = findOrigin(partitionId);
        split != null;
        split = findOrigin(split.parentId())) {
      ancestorIds.add(split.parentId());
    }
    return ancestorIds;
  }

  /** Returns every id whose range overlaps that of {@code partitionId}, which is among them. */
  public IntList listOverlappingIds(int partitionId) {
    IntList ids = listAncestors(partitionId);
    int index = ids.size();
    for (ids.add(partitionId); index < ids.size(); index++) {
      PartitionSplit split = findSplit(ids.getInt(index));
      if (split != null) {
        ids.addAll(split.listChildIds());
      }
    }
    return ids;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SplitTable table && splits.equals(table.splits);
  }

  @Override
  public int hashCode() {
    return splits.hashCode();
  }
}
