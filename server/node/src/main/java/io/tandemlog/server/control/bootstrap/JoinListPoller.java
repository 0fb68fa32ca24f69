package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.kernel.ClusterView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Fetches newer metadata from the join addresses that no session dials. A node can reach a majority
 * of its stored members although the cluster has grown, or has retired them all.
 */
final class JoinListPoller {
  private final NodeServices services;
  private final MetadataService metadata;
  private final PeerAdmission admission;
  private final Set<String> pendingAddresses = new HashSet<>();

  /** The addresses of nodes with another secret, which would log every further call. */
  private final Set<String> foreignAddresses = new HashSet<>();

  /** The disk id in the last answer from each address. */
  private final Map<String, Long> diskIdsByAddress = new HashMap<>();

  JoinListPoller(NodeServices services, MetadataService metadata, PeerAdmission admission) {
    this.services = services;
    this.metadata = metadata;
    this.admission = admission;
  }

  void pollAddresses() {
    for (String address : listUnknownAddresses()) {
      if (pendingAddresses.add(address)) {
        AdminCall.startCall(
            services,
            address,
            JoinProtocol.IDENTIFY,
            new JsonObject(),
            answer -> onAnswer(address, answer),
            error -> {
              pendingAddresses.remove(address);
              if (error.code() == ErrorCode.UNAUTHENTICATED) {
                foreignAddresses.add(address);
              }
            });
      }
    }
  }

  boolean hasPendingCalls() {
    return !pendingAddresses.isEmpty();
  }

  /** Returns the join addresses of no known member that have not answered since the start. */
  List<String> listUnansweredAddresses() {
    return listUnknownAddresses().stream()
        .filter(address -> !diskIdsByAddress.containsKey(address))
        .toList();
  }

  private List<String> listUnknownAddresses() {
    return services.joinAddresses().stream()
        .filter(address -> !address.equals(services.self().address()))
        .filter(address -> admission.findPeerAt(address) == ClusterView.NO_NODE)
        .filter(address -> !foreignAddresses.contains(address) && !isAlias(address))
        .toList();
  }

  /** Returns whether {@code address} has led to this node, or to one that it has a session with. */
  private boolean isAlias(String address) {
    Long diskId = diskIdsByAddress.get(address);
    if (diskId == null) {
      return false;
    }
    NodeRecord member = metadata.getMetadata().findNode(node -> node.diskId() == diskId);
    return diskId == services.self().diskId()
        || (member != null && admission.isConnected(member.id()));
  }

  private void onAnswer(String address, JsonObject answer) {
    pendingAddresses.remove(address);
    diskIdsByAddress.put(address, JoinProtocol.decodeNode(answer).diskId());
    if (answer.getBoolean(JoinProtocol.IS_MEMBER)
        && (admission.hasNewerMetadata(answer) || admission.mayReportRetirement(address))) {
      admission.fetchMetadata(address);
    }
  }
}
