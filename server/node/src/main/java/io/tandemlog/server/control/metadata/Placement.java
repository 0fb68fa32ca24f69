package io.tandemlog.server.control.metadata;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.schema.PlacementProto;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where a Raft group's replicas belong. The group's own configuration says where they are.
 *
 * @param version the metadata version that last changed this placement
 * @param target the intended voters; the first is the preferred leader
 * @param addingReplicas the nodes of {@code target} that may not be voters yet
 * @param removingReplicas the nodes outside {@code target} that may still be members
 * @param initialVoters the group's first configuration, until its first move has finished
 */
public record Placement(
    int groupId,
    long version,
    IntList target,
    IntList addingReplicas,
    IntList removingReplicas,
    IntList initialVoters) {

  public boolean isMoving() {
    return !addingReplicas.isEmpty() || !removingReplicas.isEmpty();
  }

  /** Returns whether the node must keep a replica of the group. */
  public boolean isHostedBy(int nodeId) {
    return target.contains(nodeId) || removingReplicas.contains(nodeId);
  }

  /**
   * Returns whether the group lacks a voter unless the node votes. The source of a move is required
   * until its destination votes.
   */
  public boolean requiresVoteOf(int nodeId, Configuration configuration) {
    if (target.contains(nodeId)) {
      return configuration.isVoter(nodeId) || !addingReplicas.contains(nodeId);
    }
    return removingReplicas.contains(nodeId)
        && (configuration.isVoter(nodeId) || !configuration.voters().containsAll(target));
  }

  /** Returns the nodes that keep a replica of the group. */
  public IntStream streamHosts() {
    return IntStream.concat(target.intStream(), removingReplicas.intStream());
  }

  /**
   * Returns the fewest voters that the group may have. A majority of them must be a majority of the
   * replica count, so 2 of 3 may remain, or 4 of 5.
   */
  public int getMinVoterCount() {
    return computeMinVoterCount(target.size());
  }

  /**
   * Returns the fewest voters with which a partition accepts writes. The replicas by which it grows
   * count only once their move has finished.
   */
  public int getRequiredVoterCount() {
    int growth = Math.max(0, addingReplicas.size() - removingReplicas.size());
    return computeMinVoterCount(target.size() - growth);
  }

  private static int computeMinVoterCount(int replicaCount) {
    return Math.max(1, replicaCount - replicaCount % 2);
  }

  Placement withTarget(long newVersion, IntList newTarget) {
    IntStream newAddingReplicas =
        newTarget.intStream().filter(id -> !target.contains(id) || addingReplicas.contains(id));
    IntStream newRemovingReplicas = streamHosts().filter(id -> !newTarget.contains(id));
    return new Placement(
        groupId,
        newVersion,
        new IntImmutableList(newTarget),
        IntImmutableList.toList(newAddingReplicas),
        IntImmutableList.toList(newRemovingReplicas),
        initialVoters);
  }

  Placement createChild(int childId, long newVersion) {
    return new Placement(
        childId, newVersion, target, addingReplicas, removingReplicas, IntList.of());
  }

  Placement withMoveFinished(long newVersion) {
    return new Placement(groupId, newVersion, target, IntList.of(), IntList.of(), IntList.of());
  }

  static Placement fromProto(PlacementProto proto) {
    return new Placement(
        proto.getGroupId(),
        proto.getVersion(),
        NodeIds.copyOf(proto.getTargetList()),
        NodeIds.copyOf(proto.getAddingReplicasList()),
        NodeIds.copyOf(proto.getRemovingReplicasList()),
        NodeIds.copyOf(proto.getInitialVotersList()));
  }

  /** Returns the partitions of whole metadata, whose last placement is the controller's. */
  static PartitionMap decodePartitions(List<PlacementProto> placements) {
    List<PlacementProto> partitions = placements.subList(0, placements.size() - 1);
    if (partitions.stream().allMatch(partition -> partition.getHashEnd() == 0)) {
      return PartitionMap.createUniform(partitions.size());
    }
    return new PartitionMap(
        partitions.stream()
            .collect(
                Collectors.toMap(
                    PlacementProto::getGroupId,
                    partition -> new HashRange(partition.getHashStart(), partition.getHashEnd()))));
  }

  PlacementProto toProto(PartitionMap partitions) {
    PlacementProto.Builder builder = PlacementProto.newBuilder();
    if (groupId != MessageTargets.CONTROLLER_GROUP) {
      HashRange range = partitions.getRange(groupId);
      builder.setHashStart(range.start()).setHashEnd(range.end());
    }
    return builder
        .setGroupId(groupId)
        .setVersion(version)
        .addAllTarget(target)
        .addAllAddingReplicas(addingReplicas)
        .addAllRemovingReplicas(removingReplicas)
        .addAllInitialVoters(initialVoters)
        .build();
  }
}
