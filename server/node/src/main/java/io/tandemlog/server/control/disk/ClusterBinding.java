package io.tandemlog.server.control.disk;

import static java.util.Objects.requireNonNullElse;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a member's disk belongs to, and the settings with which the disk may start. Only
 * an operator changes the cluster, through {@link #setCluster}. See {@code
 * journal/decisions/stated-identity.md}.
 *
 * @param isConfirmed whether {@link #setCluster} has run since the last start
 */
public record ClusterBinding(
    int nodeId, ClusterMetadata metadata, StoredIncarnation incarnation, boolean isConfirmed) {

  /** Returns null if the disk belongs to no cluster. Blocks. */
  public static @Nullable ClusterBinding readFrom(NodeStorage storage) {
    byte[] identity = storage.readMetadata();
    int nodeId = identity == null ? ClusterView.NO_NODE : DiskIdentity.decode(identity).nodeId();
    KeyValueStore store = storage.getStore();
    ClusterMetadata metadata = StoredMetadata.readMetadata(store);
    return nodeId == ClusterView.NO_NODE || metadata == null
        ? null
        : new ClusterBinding(
            nodeId, metadata, StoredIncarnation.readFrom(store), RestoreMark.START.isSet(store));
  }

  /**
   * Returns the cluster of a disk whose data is unreadable or was quarantined, or {@link
   * ClusterIdentity#NONE} if its label is missing or damaged. Blocks.
   */
  public static ClusterIdentity readLabel(NodeStorage storage) {
    try {
      return ClusterIdentity.parse(storage.readLabel());
    } catch (IllegalArgumentException _) {
      return ClusterIdentity.NONE;
    }
  }

  public ClusterIdentity getCluster() {
    return new ClusterIdentity(metadata.clusterId(), incarnation.id());
  }

  /** Returns whether {@code address} differs from the address of the last start. */
  public boolean isNewAddress(String address) {
    return !address.equals(getLastAddress());
  }

  /** Returns whether a node at {@code address} may be a copy that would meet other members. */
  public boolean isUnconfirmedMove(String address) {
    return !isConfirmed && isNewAddress(address) && !listOtherMemberAddresses().isEmpty();
  }

  /**
   * Throws a {@link DiskMismatchException} if a node with these settings may be an unprepared copy,
   * which would dial the stored addresses and displace its original.
   *
   * @param statedCluster the setting {@code cluster-id}, or {@link ClusterIdentity#NONE}
   */
  public void checkSettings(
      ClusterIdentity statedCluster, String address, List<String> joinAddresses) {
    if (statedCluster.isKnown() && !statedCluster.equals(getCluster())) {
      throw new DiskMismatchException(
          "--cluster-id is %s, but the data directory belongs to cluster %s; correct --cluster-id or --data-dir, or prepare a copied directory with \"tandem disk set-cluster\""
              .formatted(statedCluster, getCluster()));
    }
    if (!isConfirmed && !leadsToStoredMembers(address, joinAddresses)) {
      throw new DiskMismatchException(
          ("node %1$d of cluster %2$s last ran at %3$s, and its settings --advertise %4$s --join \"%5$s\" do not match its stored members."
                  + " If only this node has changed, list only members in --join."
                  + " If the cluster has moved, run \"tandem disk set-cluster --data-dir DIR --cluster-id %2$s\" for each node."
                  + " If this is a copy, run that command with \"--cluster-id new\" for one node, and with the id that it prints for the others")
              .formatted(
                  nodeId,
                  getCluster(),
                  getLastAddress(),
                  address,
                  String.join(",", joinAddresses)));
    }
  }

  /**
   * Throws a {@link DiskMismatchException} if a copy of an only member's files would serve alone.
   * The cluster may have grown since the copy, and no witness could show that.
   */
  public void checkFileCopy(String address, List<String> joinAddresses) {
    if (!isConfirmed
        && listOtherMemberAddresses().isEmpty()
        && joinAddresses.stream().allMatch(address::equals)) {
      throw new DiskMismatchException(
          ("the data directory is a copy of the only member of cluster %1$s, and would serve alone."
                  + " If that cluster has grown since the copy, list its other nodes in --join."
                  + " Otherwise run \"tandem disk set-cluster --data-dir DIR --cluster-id %1$s\"")
              .formatted(getCluster()));
    }
  }

  /** Stores the settings that {@link #checkSettings} has accepted. Blocks. */
  public void storeSettings(NodeStorage storage, String address, List<String> joinAddresses) {
    StoredIncarnation current = new StoredIncarnation(incarnation.id(), address, joinAddresses);
    if (!current.equals(incarnation)) {
      current.writeTo(storage.getStore());
    }
    RestoreMark.START.clear(storage.getStore());
    storage.writeLabel(getCluster().toString());
  }

  /**
   * Makes the disk of a stopped node a part of {@code cluster}, and marks it as restored. Blocks.
   *
   * @throws DiskMismatchException unless {@code cluster} is the disk's own, or a copy of it
   */
  public void setCluster(NodeStorage storage, ClusterIdentity cluster) {
    boolean isCopy =
        cluster.clusterId() == metadata.clusterId()
            && cluster.incarnationId() != ClusterIdentity.FIRST_INCARNATION;
    if (!isCopy && !cluster.equals(getCluster())) {
      throw new DiskMismatchException(
          "--cluster-id is %s, but the data directory belongs to cluster %s; expected that id, \"new\", or an id that \"new\" has printed for a copy of that cluster"
              .formatted(cluster, getCluster()));
    }
    new StoredIncarnation(
            cluster.incarnationId(), incarnation.address(), incarnation.joinAddresses())
        .writeTo(storage.getStore());
    storage.writeLabel(cluster.toString());
    // The marks come last, so that an interrupted command confirms no start under the old id.
    RestoreMark.setAll(storage.getStore());
  }

  public String getLastAddress() {
    NodeRecord record = metadata.getNode(nodeId);
    return incarnation.address().isEmpty() && record != null
        ? record.getAddress()
        : incarnation.address();
  }

  private Set<String> listOtherMemberAddresses() {
    return metadata.nodes().values().stream()
        .filter(node -> node.id() != nodeId && !metadata.isRetired(node.id()))
        .map(NodeRecord::getAddress)
        .collect(Collectors.toSet());
  }

  /**
   * A copy's join list names its own nodes. So a moved node may list no unknown address, and any
   * other node only beside a stored member.
   */
  private boolean leadsToStoredMembers(String address, List<String> joinAddresses) {
    Set<String> memberAddresses = listOtherMemberAddresses();
    if (memberAddresses.isEmpty()) {
      return true;
    }
    Set<String> lastJoinAddresses =
        Set.copyOf(requireNonNullElse(incarnation.joinAddresses(), List.of()));
    Set<String> unknownAddresses = new HashSet<>(joinAddresses);
    unknownAddresses.remove(address);
    boolean namesMember = unknownAddresses.removeAll(memberAddresses);
    unknownAddresses.removeAll(lastJoinAddresses);
    unknownAddresses.remove(getLastAddress());
    if (!isNewAddress(address)) {
      return namesMember || unknownAddresses.isEmpty() || incarnation.joinAddresses() == null;
    }
    boolean isListUnchanged =
        !joinAddresses.isEmpty() && lastJoinAddresses.equals(Set.copyOf(joinAddresses));
    return isListUnchanged || (namesMember && unknownAddresses.isEmpty());
  }
}
