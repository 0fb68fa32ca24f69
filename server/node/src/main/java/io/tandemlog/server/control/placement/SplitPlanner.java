package io.tandemlog.server.control.placement;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Halves the widest partitions until a grown cluster has as many as {@code init} would choose. */
final class SplitPlanner {
  /**
   * A node's overhead rises with its replicas, so beyond this count they first move to other nodes.
   */
  static final int MAX_REPLICAS_PER_NODE = 192;

  /** Each split copies an index, and flushes the store. */
  private static final int MAX_SPLITS_PER_NODE = 4;

  /** A split pauses its partition, and the senders that use it, so few may do that at once. */
  private static final int MIN_PARTITIONS_PER_SPLIT = 8;

  private SplitPlanner() {}

  /**
   * Starts the splits that are due for {@code nodeCount} nodes.
   *
   * @param isSettled whether a partition has a leader, all its nodes, disk space, and no move
   */
  static void startSplits(MetadataEditor editor, int nodeCount, Predicate<Placement> isSettled) {
    ClusterMetadata metadata = editor.getResult();
    PartitionMap partitions = metadata.partitions();
    List<PartitionSplit> pendingSplits = partitions.listPendingSplits();
    int loopCount = metadata.growth().foundingLoopCount();
    int goalCount = InitialPlacement.getDefaultPartitionCount(nodeCount, loopCount);
    int maxPendingCount = Math.max(1, partitions.getCount() / MIN_PARTITIONS_PER_SPLIT);
    int activeCount =
        (int)
            pendingSplits.stream()
                .filter(split -> isSettled.test(metadata.getPlacement(split.parentId())))
                .count();
    int missingCount =
        Math.min(
            goalCount - partitions.getCount() - pendingSplits.size(),
            maxPendingCount - activeCount);
    // An operator's own choice holds until the cluster has outgrown the default of that time.
    // With 3 loops, 4 nodes have a higher default than 5, so nodeCount itself must have grown.
    if (missingCount <= 0
        || nodeCount <= metadata.growth().foundingNodeCount()
        || goalCount
            <= InitialPlacement.getDefaultPartitionCount(
                metadata.growth().foundingNodeCount(), loopCount)) {
      return;
    }
    int[] replicaCounts = new int[metadata.nextNodeId()];
    int[] splitCounts = new int[metadata.nextNodeId()];
    metadata
        .listPartitionPlacements()
        .forEach(placement -> placement.streamHosts().forEach(id -> replicaCounts[id]++));
    pendingSplits.forEach(
        split ->
            metadata.getPlacement(split.parentId()).streamHosts().forEach(id -> splitCounts[id]++));
    int[] widthClasses = classifyWidths(partitions);
    List<Placement> candidates =
        IntStream.range(0, widthClasses.length)
            .filter(index -> widthClasses[index] == 0)
            .mapToObj(metadata.placements()::get)
            .filter(placement -> partitions.getSplits().findSplit(placement.groupId()) == null)
            .filter(isSettled)
            .sorted(
                Comparator.comparingInt(
                    placement ->
                        placement.streamHosts().map(id -> replicaCounts[id]).max().orElseThrow()))
            .toList();
    for (Placement placement : candidates) {
      if (missingCount > 0
          && placement
              .streamHosts()
              .allMatch(
                  id ->
                      splitCounts[id] < MAX_SPLITS_PER_NODE
                          && replicaCounts[id] + splitCounts[id] < MAX_REPLICAS_PER_NODE)) {
        editor.startSplit(placement.groupId());
        placement.streamHosts().forEach(id -> splitCounts[id]++);
        missingCount--;
      }
    }
  }

  /** Returns, in the order of the ids, how many halvings of the widest range each range equals. */
  static int[] classifyWidths(PartitionMap partitions) {
    long[] widths =
        partitions
            .getIds()
            .intStream()
            .mapToLong(id -> partitions.getRange(id).getWidth())
            .toArray();
    double maxWidth = LongStream.of(widths).max().orElseThrow();
    return LongStream.of(widths)
        .mapToInt(width -> (int) Math.round(Math.log(maxWidth / width) / Math.log(2)))
        .toArray();
  }
}
