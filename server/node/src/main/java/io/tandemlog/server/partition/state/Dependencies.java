package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.messages.operation.Dependency;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The latest entry of each other partition on which a partition's rows rely. If no partition lacks
 * such an entry after a restore, every transaction is whole or can still be resolved.
 */
public final class Dependencies {
  private final Int2LongOpenHashMap entryIndexes = new Int2LongOpenHashMap();

  /** The keys of {@link #entryIndexes}, so that a checkpoint need not sort them. */
  private final BitSet partitionIds = new BitSet();

  /** Omits the first timeline. */
  private final Int2LongOpenHashMap timelineIds = new Int2LongOpenHashMap();

  /**
   * By partition id, a dependency that a later timeline replaced before the two partitions were
   * compared. It may be the only evidence of a lost entry.
   */
  private final Map<Integer, Dependency> uncomparedDependencies = new TreeMap<>();

  /**
   * Returns the dependencies that a verification must check against a partition. The log of a child
   * continues that of its parent, so those on its ancestors and descendants count as its own.
   */
  public List<Dependency> listDependencies(int partitionId, SplitTable splits) {
    return splits
        .listOverlappingIds(partitionId)
        .intStream()
        .mapToObj(this::listDependencies)
        .flatMap(List::stream)
        .map(
            each ->
                new Dependency(
                    partitionId, each.timelineId(), each.entryIndex(), each.isUnverified()))
        .toList();
  }

  List<Dependency> listDependencies(int partitionId) {
    Dependency uncompared = uncomparedDependencies.get(partitionId);
    if (uncompared != null) {
      return List.of(uncompared, getLatest(partitionId));
    }
    return entryIndexes.containsKey(partitionId) ? List.of(getLatest(partitionId)) : List.of();
  }

  void addDependency(Dependency dependency, boolean isOwnTimelineVerified) {
    int partitionId = dependency.partitionId();
    long timelineId = timelineIds.get(partitionId);
    if (!dependency.isAfter(timelineId, entryIndexes.get(partitionId))) {
      return;
    }
    if (isOwnTimelineVerified && !dependency.isUnverified()) {
      uncomparedDependencies.remove(partitionId);
    } else if (dependency.timelineId() != timelineId && entryIndexes.containsKey(partitionId)) {
      uncomparedDependencies.putIfAbsent(partitionId, getLatest(partitionId));
    }
    partitionIds.set(Objects.checkIndex(partitionId, PartitionMap.MAX_ID_LIMIT));
    entryIndexes.put(partitionId, dependency.entryIndex());
    if (dependency.timelineId() != timelineId) {
      timelineIds.put(partitionId, dependency.timelineId());
    }
  }

  void clearDependencies() {
    partitionIds.clear();
    entryIndexes.clear();
    timelineIds.clear();
    uncomparedDependencies.clear();
  }

  void read(ByteBuf input) {
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      addDependency(Dependency.read(input), /* isOwnTimelineVerified= */ false);
    }
  }

  /** Adding the dependencies in this order restores both maps. */
  void write(ByteBuf output) {
    Wire.writeVarint(output, uncomparedDependencies.size() + entryIndexes.size());
    uncomparedDependencies.values().forEach(dependency -> dependency.write(output));
    partitionIds.stream().forEach(id -> getLatest(id).write(output));
  }

  private Dependency getLatest(int partitionId) {
    return new Dependency(
        partitionId,
        timelineIds.get(partitionId),
        entryIndexes.get(partitionId),
        /* isUnverified= */ false);
  }
}
