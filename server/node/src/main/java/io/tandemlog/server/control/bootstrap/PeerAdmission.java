package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.PeerRefusal;
import io.tandemlog.server.session.PeerRules;
import io.tandemlog.server.session.SessionLayer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the session layer which nodes to admit, and reacts when another node refuses this one. It
 * also knows the addresses at which the admitted nodes run.
 */
public final class PeerAdmission implements LinkListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerAdmission.class);

  private final ControlContext context;
  private final NodeServices services;
  private final SessionLayer sessions;
  private final MetadataService metadata;
  private final MessageVersions buildVersions;
  private final Map<Integer, String> advertisedAddresses = new HashMap<>();
  private final Map<Integer, String> suggestedAddresses = new HashMap<>();

  private @Nullable Problem exclusion;
  private final Set<String> fetchedAddresses = new HashSet<>();

  public PeerAdmission(
      ControlContext context,
      NodeServices services,
      SessionLayer sessions,
      MetadataService metadata,
      MessageVersions buildVersions) {
    this.context = context;
    this.services = services;
    this.sessions = sessions;
    this.metadata = metadata;
    this.buildVersions = buildVersions;
    advertisedAddresses.put(context.nodeId(), services.self().address());
    sessions.addLinkListener(this);
    metadata.addListener(_ -> publishRules());
  }

  /**
   * Returns the address in the node's last handshake, or else its record's. In a copy of a cluster,
   * the record has the original's address until the controller has changed it.
   */
  public String getAddress(NodeRecord node) {
    return findAddress(advertisedAddresses, node);
  }

  /** Returns {@link #getAddress} as of now, as a function that any thread may call. */
  public Function<NodeRecord, String> snapshotAddresses() {
    Map<Integer, String> addresses = Map.copyOf(advertisedAddresses);
    return node -> findAddress(addresses, node);
  }

  private static String findAddress(Map<Integer, String> addresses, NodeRecord node) {
    return addresses.getOrDefault(node.id(), node.getAddress());
  }

  boolean isConnected(int nodeId) {
    return sessions.isConnected(nodeId);
  }

  /** Dials the member at {@code address} from now on, and returns true, unless it has a session. */
  boolean suggestAddress(int nodeId, String address) {
    ClusterMetadata current = metadata.getMetadata();
    if (nodeId == context.nodeId()
        || isConnected(nodeId)
        || current.getNode(nodeId) == null
        || current.isRetired(nodeId)) {
      return false;
    }
    suggestedAddresses.put(nodeId, address);
    sessions.setAddress(nodeId, address);
    return true;
  }

  /** Returns the member that is connected or else dialed at {@code address}, or {@code NO_NODE}. */
  int findPeerAt(String address) {
    ClusterMetadata current = metadata.getMetadata();
    return current.nodes().values().stream()
        .filter(
            node -> address.equals(suggestedAddresses.getOrDefault(node.id(), getAddress(node))))
        .map(NodeRecord::id)
        .filter(nodeId -> nodeId != context.nodeId() && !current.isRetired(nodeId))
        .max(Comparator.comparing(this::isConnected))
        .orElse(ClusterView.NO_NODE);
  }

  /** Returns whether this node and those that it has sessions with are over half the members. */
  boolean hasMajority() {
    return metadata.getMetadata().nodes().values().stream()
            .filter(node -> node.state().isExpectedUp())
            .mapToInt(node -> node.id() == context.nodeId() || isConnected(node.id()) ? 1 : -1)
            .sum()
        > 0;
  }

  /** Returns why this process has closed its sessions for good, or null. Its data is unchanged. */
  public @Nullable Problem getExclusion() {
    return exclusion;
  }

  void excludeAsDuplicate(String location) {
    excludeSelf(describeDuplicate(context.nodeId(), location));
  }

  /** {@code location} completes "another process runs with the same disk ...". */
  static Problem describeDuplicate(int nodeId, String location) {
    return Problem.ofUnavailable(
        "this is a second copy of node %d: another process runs with the same disk %s"
            .formatted(nodeId, location),
        "stop this copy, or stop the other process and then restart this one");
  }

  @Override
  public void onConnected(int nodeId, String advertisedAddress) {
    advertisedAddresses.put(nodeId, advertisedAddress);
    suggestedAddresses.remove(nodeId);
  }

  @Override
  public void onRefused(int nodeId, String address, PeerRefusal refusal) {
    if (refusal == PeerRefusal.NOT_MEMBER) {
      fetchMetadata(address);
    } else if (refusal == PeerRefusal.DUPLICATE && !advertisedAddresses.containsKey(nodeId)) {
      // A process that has had a session with that node was there first, and keeps dialing.
      excludeAsDuplicate("and has a session with node " + nodeId);
    }
  }

  /** Returns whether the member that sent {@code answer} is ahead, in this node's cluster. */
  private boolean hasNewerMetadata(JsonObject answer) {
    return JoinProtocol.getCluster(answer).equals(services.cluster())
        && answer.getLong(JoinProtocol.METADATA_VERSION) > metadata.getLatestVersion();
  }

  /** Handles {@link JoinProtocol#NOTIFY_LOST}, and returns whether this node had not left yet. */
  public boolean onLostNotice(JsonObject notice) {
    boolean isOutdated =
        hasNewerMetadata(notice)
            && exclusion == null
            && !metadata.getLatestMetadata().isRetired(context.nodeId());
    if (isOutdated) {
      fetchMetadata(JoinProtocol.decodeNode(notice).address());
    }
    return isOutdated;
  }

  boolean isFetchingMetadata() {
    return !fetchedAddresses.isEmpty();
  }

  /** A node that is no longer a member has no session over which it could learn that. */
  void fetchMetadata(String address) {
    if (!fetchedAddresses.add(address)) {
      return;
    }
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.GET_METADATA,
        new JsonObject(),
        answer -> {
          fetchedAddresses.remove(address);
          if (hasNewerMetadata(answer)) {
            onMetadataFetched(JoinProtocol.decodeMetadata(answer));
          }
        },
        _ -> fetchedAddresses.remove(address));
  }

  private void onMetadataFetched(ClusterMetadata fetched) {
    NodeRecord own = fetched.getNode(context.nodeId());
    if (own == null
        ? fetched.isRetired(context.nodeId())
        : own.description().diskId() == services.self().diskId()) {
      metadata.offerMetadata(fetched);
    } else {
      excludeSelf(
          Problem.ofUnavailable(
              "this node was admitted by nodes that have since been declared lost",
              "stop it, and empty its data directory to join again"));
    }
  }

  private void excludeSelf(Problem problem) {
    if (exclusion == null) {
      exclusion = problem;
      LOGGER.error(
          "Leaving the cluster, and keeping the data, because {}; {}",
          problem.cause(),
          problem.nextStep());
      context.counters().increment("cluster.self_excluded");
      sessions.close();
    }
  }

  private void publishRules() {
    ClusterMetadata current = metadata.getMetadata();
    advertisedAddresses.keySet().removeIf(current::isRetired);
    suggestedAddresses.keySet().removeIf(current::isRetired);
    Map<Integer, Long> diskIds = new HashMap<>();
    current.nodes().values().stream()
        .filter(node -> !current.isRetired(node.id()))
        .forEach(node -> diskIds.put(node.id(), node.description().diskId()));
    sessions.setRules(
        new PeerRules(
            current.version(),
            current.nextNodeId(),
            diskIds,
            buildVersions.restrictToFormatLevel(current.formatLevel())));
  }
}
