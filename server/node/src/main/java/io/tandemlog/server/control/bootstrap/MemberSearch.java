package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.SessionLayer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the addresses of the members that have moved, until the controller has recorded them. The
 * join list leads to the first members, and each peer reports the addresses of its own peers.
 */
public final class MemberSearch implements LinkListener {
  private static final long INTERVAL_MILLIS = 1000;

  /** Keeps the calls to one join address under 125 a second. */
  private static final long INTERVAL_MILLIS_PER_NODE = 8;

  private final ControlContext context;
  private final NodeServices services;
  private final MetadataService metadata;
  private final PeerAdmission admission;
  private final JoinListPoller poller;
  private final LostNodeNotifier lostNodeNotifier;

  /** By node id, why the last dial was refused, if only an operator can change that. */
  private final Map<Integer, Problem> dialProblems = new TreeMap<>();

  public MemberSearch(
      ControlContext context,
      NodeServices services,
      SessionLayer sessions,
      MetadataService metadata,
      PeerAdmission admission) {
    this.context = context;
    this.services = services;
    this.metadata = metadata;
    this.admission = admission;
    poller = new JoinListPoller(services, metadata, admission, this::onMemberFound);
    lostNodeNotifier = new LostNodeNotifier(context, services);
    sessions.addLinkListener(this);
    context
        .messenger()
        .register(SearchMessage.TYPE, (sourceId, _, message) -> onMessage(sourceId, message));
  }

  public void start() {
    runRound();
  }

  JoinListPoller getPoller() {
    return poller;
  }

  /** Returns why this node has no sessions with a majority, if another node has said so. */
  @Nullable Problem findProblem() {
    if (admission.hasMajority()) {
      return null;
    }
    String foreignMember = poller.describeForeignMember();
    if (foreignMember != null) {
      return describeOtherCluster(foreignMember);
    }
    String versionRefusal = poller.findVersionRefusal();
    return versionRefusal != null
        ? describeOtherRelease(versionRefusal)
        : dialProblems.entrySet().stream()
            .filter(entry -> !metadata.getMetadata().isRetired(entry.getKey()))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(null);
  }

  @Override
  public void onConnected(int nodeId, String advertisedAddress) {
    dialProblems.remove(nodeId);
  }

  @Override
  public void onDialFailed(int nodeId, String address, @Nullable ErrorDetail error) {
    dialProblems.remove(nodeId);
    if (error == null || !services.joinAddresses().contains(address)) {
      return;
    }
    String cause = "%s refuses a session (%s)".formatted(address, error.message());
    if (error.code() == ErrorCode.WRONG_CLUSTER) {
      dialProblems.put(nodeId, describeOtherCluster(cause));
    } else if (error.code() == ErrorCode.UNSUPPORTED_VERSION
        || error.code() == ErrorCode.MALFORMED_FRAME) {
      dialProblems.put(nodeId, describeOtherRelease(cause));
    }
  }

  @Override
  public void onMisdirectedDial(int nodeId, String advertisedAddress) {
    onMemberFound(nodeId, advertisedAddress);
  }

  private static Problem describeOtherRelease(String cause) {
    return Problem.ofUnavailable(cause, "upgrade and start all nodes of this cluster");
  }

  static Problem describeOtherCluster(String evidence) {
    return Problem.ofUnavailable(
        "this disk and a node of its join list are from different clusters: " + evidence,
        "start the other nodes of this cluster, or correct --join or --data-dir; every directory of a copy needs \"tandem disk set-cluster\" with the same id");
  }

  private void onMemberFound(int nodeId, String address) {
    if (admission.suggestAddress(nodeId, address)) {
      // The request also opens the session.
      context.sendMessage(nodeId, SearchMessage.TYPE, SearchMessage.REQUEST);
    }
  }

  private void onMessage(int sourceId, SearchMessage message) {
    message.addresses().forEach(admission::suggestAddress);
    Map<Integer, String> answer = message.addresses().isEmpty() ? findMovedPeers() : Map.of();
    if (!answer.isEmpty()) {
      context.sendMessage(sourceId, SearchMessage.TYPE, new SearchMessage(answer));
    }
  }

  /** Returns the address of each peer whose record has another, by node id. */
  private Map<Integer, String> findMovedPeers() {
    Map<Integer, String> addresses = new TreeMap<>();
    listPeers().stream()
        .filter(this::hasMoved)
        .forEach(node -> addresses.put(node.id(), admission.getAddress(node)));
    return addresses;
  }

  private List<NodeRecord> listPeers() {
    return metadata.getMetadata().nodes().values().stream()
        .filter(node -> admission.isConnected(node.id()))
        .toList();
  }

  private boolean hasMoved(NodeRecord node) {
    return !admission.getAddress(node).equals(node.getAddress());
  }

  private void runRound() {
    if (admission.getExclusion() != null || metadata.getMetadata().isRetired(context.nodeId())) {
      return;
    }
    poller.pollAddresses();
    lostNodeNotifier.notifyLostNodes(metadata.getMetadata());
    if (!admission.hasMajority()
        || metadata.getMetadata().nodes().values().stream().anyMatch(this::hasMoved)) {
      List<NodeRecord> peers = listPeers();
      if (!peers.isEmpty()) {
        int peerId = peers.get(context.loop().getRandom().nextInt(peers.size())).id();
        context.sendMessage(peerId, SearchMessage.TYPE, SearchMessage.REQUEST);
      }
    }
    long intervalMillis =
        INTERVAL_MILLIS + INTERVAL_MILLIS_PER_NODE * metadata.getMetadata().nodes().size();
    long delayMillis = context.loop().getRandom().nextLong(intervalMillis, intervalMillis * 3 / 2);
    context.loop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::runRound);
  }
}
