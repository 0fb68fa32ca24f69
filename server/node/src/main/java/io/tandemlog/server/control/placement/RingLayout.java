package io.tandemlog.server.control.placement;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.PartitionMap;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The replica sets that {@code init} would choose for the present nodes, each assigned to the
 * partition that needs the fewest moves to reach it. See {@code
 * journal/decisions/ring-restoration.md}.
 */
final class RingLayout {
  /** Restoring the ring may take this many times the moves that even replica counts need. */
  private static final int MAX_MOVE_FACTOR = 2;

  /** A node may have this many more peers than any node has in the ring. */
  private static final int MAX_EXCESS_PEER_COUNT = 2;

  /**
   * One node in this many may exceed that, so that a local change moves no share of a large
   * cluster.
   */
  private static final int NODES_PER_EXCEPTION = 64;

  private final ClusterMetadata metadata;
  private final int nodeCount;
  private final List<IntList> copysets;

  /**
   * By partition id, in the order of the assignment: those that are nearest to their goal first.
   */
  private final Map<Integer, IntList> goals = new LinkedHashMap<>();

  /** The partitions' widths differ after splits, so each copyset stands for one class of width. */
  private record Slot(int widthClass, IntList members) {}

  /** Every partition must have {@code replicaCount} members, all of them in {@code nodes}. */
  RingLayout(
      ClusterMetadata metadata, List<NodeRecord> nodes, int replicaCount, ZoneRule zoneRule) {
    this.metadata = metadata;
    nodeCount = nodes.size();
    PartitionMap partitions = metadata.partitions();
    copysets =
        InitialPlacement.listCopysets(
            InitialPlacement.buildRing(nodes), partitions.getCount(), replicaCount, zoneRule);
    int[] widthClasses = SplitPlanner.classifyWidths(partitions);
    int[] sortedClasses = IntStream.of(widthClasses).sorted().toArray();
    Map<Integer, List<Slot>> slotsByNode = new HashMap<>();
    List<Slot> slots = new ArrayList<>();
    for (int rank = 0; rank < copysets.size(); rank++) {
      Slot slot = new Slot(sortedClasses[rank], copysets.get(rank));
      slots.add(slot);
      slot.members.forEach(id -> slotsByNode.computeIfAbsent(id, _ -> new ArrayList<>()).add(slot));
    }
    Set<Slot> takenSlots = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int minOverlap = replicaCount; minOverlap >= 0; minOverlap--) {
      for (int index = 0; index < widthClasses.length; index++) {
        Placement placement = metadata.placements().get(index);
        if (goals.containsKey(placement.groupId())) {
          continue;
        }
        List<Slot> candidates =
            minOverlap == 0
                ? slots
                : placement
                    .target()
                    .intStream()
                    .mapToObj(id -> slotsByNode.getOrDefault(id, List.of()))
                    .flatMap(List::stream)
                    .toList();
        for (Slot slot : candidates) {
          if (slot.widthClass == widthClasses[index]
              && countOverlap(placement.target(), slot.members) >= minOverlap
              && takenSlots.add(slot)) {
            goals.put(placement.groupId(), slot.members);
            break;
          }
        }
      }
    }
  }

  /** Returns a hash of all that decides the replica sets. */
  static long computeId(Collection<NodeRecord> nodes, int partitionCount) {
    long id = partitionCount;
    for (NodeRecord node : nodes) {
      id = HashCommon.mix(HashCommon.mix(id + node.id()) + node.getZone().hashCode());
    }
    return id;
  }

  Map<Integer, IntList> getGoals() {
    return goals;
  }

  int countMoves() {
    int count = 0;
    for (Placement placement : metadata.listPartitionPlacements()) {
      count +=
          placement.target().size()
              - countOverlap(placement.target(), requireNonNull(goals.get(placement.groupId())));
    }
    return count;
  }

  /**
   * Returns whether the ring has even replica counts, and takes few more moves than those alone.
   */
  boolean isCheap() {
    int[] goalCounts = countReplicas(copysets);
    int[] counts = countReplicas(listTargets());
    IntSummaryStatistics goal =
        IntStream.of(goalCounts).filter(count -> count > 0).summaryStatistics();
    int neededCount =
        IntStream.range(0, counts.length)
            .map(id -> Math.max(0, Math.min(goalCounts[id], goal.getMin()) - counts[id]))
            .sum();
    return goal.getCount() == nodeCount
        && goal.getMax() - goal.getMin() <= 1
        && countMoves() <= MAX_MOVE_FACTOR * neededCount;
  }

  boolean hasExcessPeers() {
    int maxCount = countPeers(copysets).max().orElseThrow() + MAX_EXCESS_PEER_COUNT;
    return countPeers(listTargets()).filter(count -> count > maxCount).count()
        > nodeCount / NODES_PER_EXCEPTION;
  }

  private List<IntList> listTargets() {
    return metadata.listPartitionPlacements().stream().map(Placement::target).toList();
  }

  private int[] countReplicas(List<IntList> memberLists) {
    int[] counts = new int[metadata.nextNodeId()];
    memberLists.forEach(members -> members.forEach(id -> counts[id]++));
    return counts;
  }

  private static IntStream countPeers(List<IntList> memberLists) {
    Map<Integer, IntSet> peersByNode = new HashMap<>();
    for (IntList members : memberLists) {
      members.forEach(
          id -> peersByNode.computeIfAbsent(id, _ -> new IntOpenHashSet()).addAll(members));
    }
    return peersByNode.values().stream().mapToInt(peers -> peers.size() - 1);
  }

  private static int countOverlap(IntList members, IntList otherMembers) {
    int count = 0;
    for (int i = 0; i < members.size(); i++) {
      count += otherMembers.contains(members.getInt(i)) ? 1 : 0;
    }
    return count;
  }
}
