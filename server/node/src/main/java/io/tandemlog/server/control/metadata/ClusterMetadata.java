package io.tandemlog.server.control.metadata;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.schema.HashRuleProto;
import io.tandemlog.server.kernel.schema.LostNodeProto;
import io.tandemlog.server.kernel.schema.MetadataDeltaProto;
import io.tandemlog.server.kernel.schema.NodeRecordProto;
import io.tandemlog.server.kernel.schema.PlacementProto;
import io.tandemlog.server.kernel.security.TokenTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's membership, placement, tokens and retention rules.
 *
 * <p>Each record carries the version that last changed it, so any node can compute the delta from
 * any older version without keeping a history. The delta from version 0 is the whole metadata.
 *
 * @param version its upper half counts the recoveries of the controller; see {@link
 *     RecoveryNumbers}
 * @param replicationFactor the requested replicas per partition; a smaller cluster has fewer
 * @param formatLevel selects the message version in use; a node that lacks it must not run
 * @param nextNodeId above every id that was ever assigned
 * @param lostAddresses by node id, the last address of each node that was declared lost, until
 *     another node takes that address or an operator removes the entry
 * @param placements in ascending order of group id, so the controller's is last
 */
public record ClusterMetadata(
    long clusterId,
    long version,
    int replicationFactor,
    int nextNodeId,
    GrowthState growth,
    SortedMap<Integer, NodeRecord> nodes,
    SortedMap<Integer, String> lostAddresses,
    PartitionMap partitions,
    List<Placement> placements,
    TokenTable tokens,
    int formatLevel,
    RetentionPolicy retention,
    WindowPolicy windows,
    ArchiveId archiveId) {

  /** The state before version 1, to which a whole copy is applied as a delta. */
  public static final ClusterMetadata EMPTY =
      new ClusterMetadata(
          0,
          0,
          0,
          1,
          GrowthState.UNKNOWN,
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          PartitionMap.createUniform(1),
          List.of(),
          TokenTable.EMPTY,
          0,
          RetentionPolicy.UNMIGRATED,
          WindowPolicy.UNDECIDED,
          ArchiveId.NONE);

  /** The first byte of an encoded delta. A {@link MetadataDeltaProto} follows it. */
  private static final byte ENCODING_VERSION = 3;

  /** Returns the placements without the controller's. */
  public List<Placement> listPartitionPlacements() {
    return placements.subList(0, partitions.getCount());
  }

  public Placement getPlacement(int groupId) {
    return placements.get(getGroupIndex(groupId));
  }

  public boolean containsGroup(int groupId) {
    return groupId == MessageTargets.CONTROLLER_GROUP || partitions.containsId(groupId);
  }

  /** Returns whether the group has a placement, by which the node must keep a replica of it. */
  public boolean isHostedBy(int groupId, int nodeId) {
    return containsGroup(groupId) && getPlacement(groupId).isHostedBy(nodeId);
  }

  /** Returns the ids of the nodes that any placement names. */
  public BitSet findHostIds() {
    BitSet hostIds = new BitSet();
    placements.forEach(placement -> placement.streamHosts().forEach(hostIds::set));
    return hostIds;
  }

  /**
   * Returns this version as it will be once the controller has finished the pending splits that
   * match {@code isCommitted}. Their children serve before then.
   */
  public ClusterMetadata anticipateSplits(Predicate<PartitionSplit> isCommitted) {
    List<PartitionSplit> committed =
        partitions.listPendingSplits().stream().filter(isCommitted).toList();
    if (committed.isEmpty()) {
      return this;
    }
    MetadataEditor editor = new MetadataEditor(this, version);
    committed.forEach(split -> editor.finishSplit(split.parentId()));
    return editor.getResult();
  }

  /**
   * Returns this version with every split that {@code earlier} has started or finished. They are
   * missing only if the controller has lost entries, but the partitions have split regardless.
   */
  public ClusterMetadata retainSplits(ClusterMetadata earlier) {
    MetadataEditor editor = new MetadataEditor(this, version);
    editor.addSplits(SplitHistory.of(earlier.partitions));
    return editor.getResult();
  }

  /** Returns why {@code partitionId}, which is in the map, cannot start to split, or null. */
  public @Nullable String findSplitError(int partitionId) {
    if (partitions.getRange(partitionId).getWidth() < 2) {
      return "partition " + partitionId + " has only one hash";
    } else if (partitions.computeLowerChildId(partitionId) + 2 > PartitionMap.MAX_ID_LIMIT) {
      return "partition %d is too narrow: its halves would need ids above %d"
          .formatted(partitionId, PartitionMap.MAX_ID_LIMIT - 1);
    } else if (!retention.isMigrated() || partitions.getHashRule() == HashRule.UNDECIDED) {
      return "the cluster is still converting the data of an earlier release";
    }
    return null;
  }

  /** Returns the index of a group in {@link #placements}. */
  int getGroupIndex(int groupId) {
    return groupId == MessageTargets.CONTROLLER_GROUP
        ? partitions.getCount()
        : partitions.getIndex(groupId);
  }

  /**
   * Returns the size below which no drain or removal may take the group. Only a group that is below
   * its replication factor may shrink, and a controller as far as 3 members.
   */
  public int getMinReplicaCount(int groupId) {
    int size = getPlacement(groupId).target().size();
    if (groupId == MessageTargets.CONTROLLER_GROUP) {
      return Math.min(3, size);
    }
    return size < replicationFactor ? 1 : size;
  }

  /** Returns why the other members are too few for {@code node} to get {@code state}, or null. */
  public @Nullable String findCapacityError(NodeRecord node, NodeState state) {
    if (node.assignedState() == state || node.state().isDiskLost()) {
      return null;
    }
    List<NodeRecord> others =
        nodes.values().stream().filter(other -> other.id() != node.id()).toList();
    long remainingNodeCount =
        others.stream().filter(other -> !other.state().mustMoveReplicas()).count();
    int requiredCount = getMinReplicaCount(placements.getFirst().groupId());
    if (getPlacement(MessageTargets.CONTROLLER_GROUP).isHostedBy(node.id())) {
      requiredCount = Math.max(requiredCount, getMinReplicaCount(MessageTargets.CONTROLLER_GROUP));
    }
    if (state.mustMoveReplicas() && remainingNodeCount < requiredCount) {
      return "without node %d, %d nodes would remain for groups of %d replicas; add a node first"
          .formatted(node.id(), remainingNodeCount, requiredCount);
    } else if (state == NodeState.DRAINING_LEADERS
        && others.stream().noneMatch(other -> other.state() == NodeState.ACTIVE)) {
      return "no node other than " + node.id() + " accepts leaders";
    } else if (state == NodeState.DRAINING_LEADERS && hasOnlyReplica(node.id())) {
      return "node %d has the only replica of a group; drain it without --leaders-only"
          .formatted(node.id());
    }
    return null;
  }

  private boolean hasOnlyReplica(int nodeId) {
    return placements.stream()
        .map(Placement::target)
        .anyMatch(target -> target.size() == 1 && target.contains(nodeId));
  }

  public @Nullable NodeRecord getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public boolean hasState(int nodeId, NodeState state) {
    NodeRecord node = nodes.get(nodeId);
    return node != null && node.state() == state;
  }

  /** Returns whether the id was assigned and no longer stands for a member. */
  public boolean isRetired(int nodeId) {
    return nodeId < nextNodeId
        && (!nodes.containsKey(nodeId) || hasState(nodeId, NodeState.RETIRED));
  }

  /** Returns whether the node is retired, displaced, or has been down for the rebuild delay. */
  public boolean isLost(int nodeId) {
    NodeRecord node = nodes.get(nodeId);
    return isRetired(nodeId) || (node != null && node.presence() != Presence.PRESENT);
  }

  /** Returns the first member that matches {@code predicate} and is not retired. */
  public @Nullable NodeRecord findNode(Predicate<NodeDescription> predicate) {
    return findRecord(
        node -> node.state() != NodeState.RETIRED && predicate.test(node.description()));
  }

  /** Returns the member whose disk is at {@code address} now. */
  public @Nullable NodeRecord findNodeAt(String address) {
    return findRecord(node -> !node.state().isDiskLost() && node.getAddress().equals(address));
  }

  private @Nullable NodeRecord findRecord(Predicate<NodeRecord> predicate) {
    return nodes.values().stream().filter(predicate).findFirst().orElse(null);
  }

  /**
   * Returns the first version of the next epoch, in which the nodes are retired. It outranks every
   * version that they may have committed without the survivors.
   */
  public ClusterMetadata startEpochWithout(List<Integer> lostIds) {
    MetadataEditor editor = editNextEpoch();
    editor.retireNodes(lostIds);
    return editor.getResult();
  }

  /** Returns an editor for the first version of the next epoch, which nodes receive whole. */
  public MetadataEditor editNextEpoch() {
    return new MetadataEditor(this, getNextEpochVersion());
  }

  long getNextEpochVersion() {
    return RecoveryNumbers.getFirstTerm(RecoveryNumbers.getNumber(version) + 1);
  }

  /** Returns the delta that brings {@code knownVersion}, or any later version, up to this one. */
  public byte[] encodeDelta(long knownVersion) {
    // A version of an earlier epoch may have changes that this one lacks.
    long baseVersion =
        RecoveryNumbers.getNumber(knownVersion) == RecoveryNumbers.getNumber(version)
            ? knownVersion
            : 0;
    BitSet memberIds = new BitSet();
    nodes.keySet().forEach(memberIds::set);
    MetadataDeltaProto.Builder delta =
        MetadataDeltaProto.newBuilder()
            .setClusterId(clusterId)
            .setBaseVersion(baseVersion)
            .setVersion(version)
            .setReplicationFactor(replicationFactor)
            .setNextNodeId(nextNodeId)
            .setGrowth(growth.toProto())
            .setMemberIds(ByteString.copyFrom(memberIds.toByteArray()))
            .setTokens(tokens.createDelta(baseVersion))
            .setFormatLevel(formatLevel)
            .setHashRule(HashRuleProto.valueOf(partitions.getHashRule().name()))
            .setRetention(retention.toProto())
            .setWindows(windows.toProto());
    if (!archiveId.equals(ArchiveId.NONE)) {
      delta.setArchiveId(archiveId.toProto());
    }
    nodes.values().stream()
        .filter(node -> node.version() > baseVersion)
        .forEach(node -> delta.addChangedNodes(node.toProto()));
    placements.stream()
        .filter(placement -> placement.version() > baseVersion)
        .forEach(placement -> delta.addChangedPlacements(placement.toProto(partitions)));
    partitions.getSplits().listSplits().stream()
        .filter(split -> split.version() > baseVersion)
        .forEach(split -> delta.addStartedSplits(split.toProto()));
    lostAddresses.forEach(
        (id, address) ->
            delta.addLostNodes(LostNodeProto.newBuilder().setId(id).setAddress(address)));
    return Protos.encodeWithPrefix(new byte[] {ENCODING_VERSION}, delta.build());
  }

  /**
   * Returns the metadata after {@code delta}: this object if the delta is not newer, and null if
   * its base version is newer than this version.
   */
  public @Nullable ClusterMetadata applyDelta(byte[] encoded) {
    return applyDelta(
        switch (encoded[0]) {
          case ENCODING_VERSION -> Protos.parse(MetadataDeltaProto.parser(), encoded, 1);
          case LegacyMetadataDecoder.ENCODING_VERSION -> LegacyMetadataDecoder.decodeDelta(encoded);
          default ->
              throw new MalformedFrameException(
                  "cluster metadata has encoding version %d, expected %d"
                      .formatted(encoded[0], ENCODING_VERSION));
        });
  }

  private @Nullable ClusterMetadata applyDelta(MetadataDeltaProto delta) {
    if (version != 0 && delta.getClusterId() != clusterId) {
      throw new MalformedFrameException(
          "metadata has cluster id %016x, expected %016x"
              .formatted(delta.getClusterId(), clusterId));
    } else if (delta.getVersion() <= version) {
      return this;
    } else if (delta.getBaseVersion() > version) {
      return null;
    } else if (delta.getBaseVersion() == 0 && version != 0) {
      return EMPTY.applyDelta(delta);
    }
    BitSet memberIds = BitSet.valueOf(delta.getMemberIds().toByteArray());
    SortedMap<Integer, NodeRecord> newNodes = new TreeMap<>(nodes);
    newNodes.keySet().removeIf(id -> !memberIds.get(id));
    for (NodeRecordProto node : delta.getChangedNodesList()) {
      newNodes.put(node.getId(), NodeRecord.fromProto(node));
    }
    PartitionMap newPartitions = applyPartitionChanges(delta);
    SortedMap<Integer, Placement> newPlacements = new TreeMap<>();
    placements.forEach(placement -> newPlacements.put(placement.groupId(), placement));
    for (PlacementProto changed : delta.getChangedPlacementsList()) {
      newPlacements.put(changed.getGroupId(), Placement.fromProto(changed));
    }
    newPlacements
        .keySet()
        .removeIf(id -> id != MessageTargets.CONTROLLER_GROUP && !newPartitions.containsId(id));
    SortedMap<Integer, String> newLostAddresses = new TreeMap<>();
    delta.getLostNodesList().forEach(node -> newLostAddresses.put(node.getId(), node.getAddress()));
    return new ClusterMetadata(
        delta.getClusterId(),
        delta.getVersion(),
        delta.getReplicationFactor(),
        delta.getNextNodeId(),
        GrowthState.fromProto(delta.getGrowth()),
        newNodes,
        newLostAddresses,
        newPartitions.withHashRule(HashRule.valueOf(delta.getHashRule().name())),
        List.copyOf(newPlacements.values()),
        tokens.applyDelta(delta.getTokens()),
        delta.getFormatLevel(),
        RetentionPolicy.fromProto(delta.getRetention()),
        WindowPolicy.fromProto(delta.getWindows()),
        ArchiveId.fromProto(delta.getArchiveId()));
  }

  private PartitionMap applyPartitionChanges(MetadataDeltaProto delta) {
    List<PlacementProto> changed = delta.getChangedPlacementsList();
    List<PartitionSplit> startedSplits =
        delta.getStartedSplitsList().stream().map(PartitionSplit::fromProto).toList();
    if (version == 0 && !changed.isEmpty()) {
      return Placement.decodePartitions(changed).withSplits(startedSplits);
    }
    PartitionMap started = partitions.withSplits(startedSplits);
    IntSet retiredIds = new IntOpenHashSet();
    changed.stream()
        .map(PlacementProto::getGroupId)
        .filter(id -> !containsGroup(id))
        .forEach(id -> retiredIds.addAll(started.getSplits().listAncestors(id)));
    return started.withFinishedSplits(
        started.getSplits().listSplits().stream()
            .filter(split -> retiredIds.contains(split.parentId()))
            .toList());
  }

  /** Decodes the result of {@code encodeDelta(0)}. */
  public static ClusterMetadata decode(byte[] bytes) {
    ClusterMetadata metadata = EMPTY.applyDelta(bytes);
    if (metadata == null) {
      throw new MalformedFrameException("expected whole cluster metadata, got a delta");
    }
    return metadata;
  }
}
