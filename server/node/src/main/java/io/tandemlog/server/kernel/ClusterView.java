package io.tandemlog.server.kernel;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.server.kernel.quota.QuotaTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One loop's view of the cluster. It may be stale: safety never depends on it. */
public interface ClusterView {
  /** The node id that stands for no node. */
  int NO_NODE = 0;

  /**
   * A node hands its leaderships and clients over, or takes them back, in about this many steps.
   */
  int HANDOVER_STEP_COUNT = 8;

  int getLocalNodeId();

  ClusterIdentity getCluster();

  /** Returns the current partitions. The caller must not keep them, or their count. */
  PartitionMap getPartitions();

  /** Returns this node's copy of the retention policy. By itself it permits no trim. */
  default RetentionPolicy getRetentionPolicy() {
    return RetentionPolicy.EMPTY;
  }

  /** Returns this node's accounts of the quotas. */
  default QuotaTable getQuotas() {
    return QuotaTable.EMPTY;
  }

  /** Returns this node's durable copy of the key and retry windows. */
  default WindowPolicy getWindowPolicy() {
    return WindowPolicy.UNDECIDED;
  }

  /**
   * Returns the {@link FormatLevel} of this node's durable metadata. Another node may already have
   * a higher one.
   */
  default int getFormatLevel() {
    return MessageVersions.BUILD.getMaxFormatLevel();
  }

  /** Returns the last committed id, which may be that of the cluster that this one is a copy of. */
  default ArchiveId getArchiveId() {
    return ArchiveId.NONE;
  }

  /** Returns the members that are not retired, displaced or down for the rebuild delay. */
  default List<Integer> listPresentNodeIds() {
    return List.of(getLocalNodeId());
  }

  /** Returns the number of members, whatever their state. */
  default int getNodeCount() {
    return 1;
  }

  /**
   * Returns whether some partitions can lose their majority while the others serve. Only then is it
   * worth latency to keep a transaction in doubt off a busy stream.
   */
  default boolean canHavePartialOutage() {
    return getNodeCount() > 3;
  }

  /**
   * Returns whether a coordinator tells the participants of a long chain to vote first. Otherwise
   * the gateway must do so in advance.
   */
  default boolean canReleaseParticipants() {
    return canHavePartialOutage() && getFormatLevel() >= FormatLevel.RELEASE_0_3_1;
  }

  /** Returns the {@link ClusterTime}. It can step forward by years, so it measures no age. */
  long getClusterMicros();

  /** Steps cluster time forward to {@code micros}, unless it is higher already. */
  default void raiseClusterTime(long micros) {}

  /** Returns false while this node has just started, and its time may be behind the cluster's. */
  default boolean isClusterTimeConfirmed() {
    return true;
  }

  /** Returns the node that leads the partition, or {@link #NO_NODE} if none is known to be up. */
  int getLeader(int partitionId);

  /** Returns the nodes that the placement gives a replica of the partition. */
  default int[] getReplicaNodes(int partitionId) {
    return new int[0];
  }

  /**
   * Returns the {@link RecoveryNumbers epoch} of the partition's last known leader. A change comes
   * with {@link Listener#onRouteReset}.
   */
  default int getRecoveryNumber(int partitionId) {
    return 0;
  }

  /** Returns the highest epoch of all partitions. A recovery with data loss must exceed it. */
  default int getHighestRecoveryNumber() {
    return getPartitions().getIds().intStream().map(this::getRecoveryNumber).max().orElse(0);
  }

  /** Returns whether the partition has had no reachable leader for longer than an election. */
  default boolean hasOutage(int partitionId) {
    return getLeader(partitionId) == NO_NODE;
  }

  /** Returns whether the node was removed, replaced or declared lost. */
  default boolean isRetired(int nodeId) {
    return false;
  }

  /** Returns whether the group's placement names another node, even a retired one. */
  default boolean hasOtherHosts(int groupId) {
    return false;
  }

  /** Returns how many voters the partition needs to accept writes. */
  default int getRequiredVoterCount(int partitionId) {
    return 1;
  }

  /** Returns false while this node is cut off from most of the cluster, or ends its stop. */
  boolean isAcceptingWrites();

  /**
   * Returns whether this node has heard of a revocation that is newer than {@code tokenVersion}.
   */
  default boolean isTokenVersionOutdated(long tokenVersion) {
    return false;
  }

  /** Returns why a leader on this node must refuse a client's write, or null. */
  default @Nullable String findWriteRefusal(int partitionId, int voterCount, long tokenVersion) {
    if (!isAcceptingWrites()) {
      return "its leader is cut off or stopping";
    } else if (voterCount < getRequiredVoterCount(partitionId)) {
      return "it has too few replicas since its recovery; see \"tandem status\"";
    }
    return isTokenVersionOutdated(tokenVersion)
        ? "the gateway checked the token before it had the latest revocation"
        : null;
  }

  /** Returns addresses of live nodes that are not avoided: at most 32, in random order. */
  List<String> getGatewayAddresses();

  /** Returns the same addresses, with the next one in turn first. */
  default List<String> assignGateway() {
    return getGatewayAddresses();
  }

  /** Returns the advertised address of a node that serves clients now, or null. */
  default @Nullable String findGatewayAddress(int nodeId) {
    return null;
  }

  /** Returns gateways' addresses, and those of members that may be unreachable. */
  default NodeAddresses getNodeAddresses() {
    return NodeAddresses.NONE;
  }

  /**
   * Returns whether heartbeats from the node, a replica peer, are recent and show a working disk.
   * For this node it returns whether its own disk works.
   */
  boolean isPeerAlive(int nodeId);

  /**
   * Returns whether the node, which may be this one, is slow or stopping, and sheds its clients.
   */
  default boolean isNodeAvoided(int nodeId) {
    return false;
  }

  /**
   * Returns the interval between the steps in which this node hands over leaderships and clients.
   */
  default long getHandoverStepNanos() {
    return 0;
  }

  /** Returns whether it is the turn of a client with this many follows to leave this node. */
  default boolean tryStartClientMove(int followCount) {
    return true;
  }

  /** Returns whether a partition has just lost its leader, and has no new one yet. */
  default boolean isElectionInProgress() {
    return false;
  }

  /** Returns whether the node, a replica peer, has fallen silent but has not timed out yet. */
  default boolean isPeerSuspect(int nodeId) {
    return false;
  }

  /** Returns what to add to the timeout of any node's answer. It is 0 without congestion. */
  default long getTimeoutExtensionNanos() {
    return 0;
  }

  /** Returns whether the node, a live replica peer, reports that its disk is nearly full. */
  boolean isPeerDiskNearlyFull(int nodeId);

  /** Tells {@code nodeId}, which sent a message for a partition not led here, what is known. */
  void reportMisrouted(int nodeId, int partitionId);

  /**
   * Reports that this node leads the group in {@code term}, and has applied its log. Returns
   * whether the group is in {@link #getPartitions} or is the controller, so that the leader may
   * become active.
   */
  default boolean admitLeader(int groupId, long term) {
    return true;
  }

  void addListener(Listener listener);

  /** Receives changes of the view. */
  interface Listener {
    /**
     * The partition has a reachable leader, and earlier messages to or from the partition may have
     * been lost: its term changed, or the session to its node was reset. A message that is sent to
     * {@link #getLeader} is either handled by an active leader or followed by this call.
     */
    default void onRouteReset(int partitionId) {}

    /**
     * {@link #getPartitions} has other ids in place of {@code retiredIds}. No message to those is
     * answered any more. A route reset follows for each new id that has a leader.
     */
    default void onPartitionsRetired(IntList retiredIds) {}

    /** {@link #isPeerAlive} changed. */
    default void onPeerLivenessChanged(int nodeId) {}

    /** {@link #isPeerSuspect} became false for some node. */
    default void onSuspicionEnded() {}

    /** {@link #isAcceptingWrites} became false, so clients should move to another node. */
    default void onWritesRefused() {}
  }
}
