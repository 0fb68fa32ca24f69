package io.tandemlog.server.control.routing;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.SplitTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The metadata by which one loop routes. It anticipates each pending split whose children have had
 * a leader, so writes never wait for the controller. A recovery with data loss can reinstate the
 * parent, whose leader then has a higher recovery number than theirs.
 */
final class ActiveMetadata {
  private static final int NO_LEADER = -1;

  /** By group id, the highest recovery number in which the group has had an active leader. */
  private final Int2IntOpenHashMap leaderNumbers = new Int2IntOpenHashMap();

  private ClusterMetadata committed;
  private ClusterMetadata active;
  private boolean isStale;

  ActiveMetadata(ClusterMetadata metadata) {
    leaderNumbers.defaultReturnValue(NO_LEADER);
    committed = metadata;
    active = metadata;
  }

  ClusterMetadata getCommitted() {
    return committed;
  }

  /** Returns the result of the last {@link #update}. */
  ClusterMetadata getActive() {
    return active;
  }

  void setCommitted(ClusterMetadata metadata) {
    committed = metadata;
    isStale = true;
  }

  void recordLeader(int groupId, int recoveryNumber) {
    if (recoveryNumber > leaderNumbers.get(groupId)) {
      leaderNumbers.put(groupId, recoveryNumber);
      SplitTable splits = committed.partitions().getSplits();
      // An update visits every partition, and a starting node learns of every leader.
      isStale |= isPending(splits.findSplit(groupId)) || isPending(splits.findOrigin(groupId));
    }
  }

  /** Applies the changes since the last call, and returns the ids that have left the map. */
  IntList update() {
    if (!isStale) {
      return IntList.of();
    }
    isStale = false;
    PartitionMap previous = active.partitions();
    active = committed.anticipateSplits(this::hasActiveChild);
    return IntArrayList.toList(
        previous.getIds().intStream().filter(id -> !active.containsGroup(id)));
  }

  private boolean isPending(@Nullable PartitionSplit split) {
    return split != null && committed.containsGroup(split.parentId());
  }

  private boolean hasActiveChild(PartitionSplit split) {
    int number = Math.max(leaderNumbers.get(split.lowerId()), leaderNumbers.get(split.upperId()));
    return number != NO_LEADER && number >= leaderNumbers.get(split.parentId());
  }
}
