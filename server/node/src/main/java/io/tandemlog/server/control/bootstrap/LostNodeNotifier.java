package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the nodes that were declared lost. They can be a majority of their own metadata, and know
 * no address of a current member. See {@code journal/decisions/majority-without-evidence.md}.
 */
final class LostNodeNotifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostNodeNotifier.class);

  private final ControlContext context;
  private final NodeServices services;

  /** The nodes with a call in progress, and those at whose address another secret is in use. */
  private final Set<Integer> skippedNodeIds = new HashSet<>();

  private final Set<Integer> reportedNodeIds = new HashSet<>();

  LostNodeNotifier(ControlContext context, NodeServices services) {
    this.context = context;
    this.services = services;
  }

  /** Only the controller's hosts call, so the number of calls does not grow with the cluster. */
  void notifyLostNodes(ClusterMetadata metadata) {
    if (metadata.getPlacement(MessageTargets.CONTROLLER_GROUP).isHostedBy(context.nodeId())) {
      metadata
          .lostAddresses()
          .forEach((id, address) -> notifyNode(id, address, metadata.version()));
    }
  }

  private void notifyNode(int nodeId, String address, long metadataVersion) {
    if (!skippedNodeIds.add(nodeId)) {
      return;
    }
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.NOTIFY_LOST,
        JoinProtocol.encodeNode(services.self())
            .put(JoinProtocol.CLUSTER_ID, services.cluster().toString())
            .put(JoinProtocol.METADATA_VERSION, metadataVersion),
        answer -> onAnswer(nodeId, address, answer),
        error -> {
          if (error.code() != ErrorCode.UNAUTHENTICATED) {
            skippedNodeIds.remove(nodeId);
          }
        });
  }

  private void onAnswer(int nodeId, String address, JsonObject answer) {
    skippedNodeIds.remove(nodeId);
    if (answer.getBoolean(JoinProtocol.WAS_RUNNING) && reportedNodeIds.add(nodeId)) {
      context.counters().increment("cluster.lost_node_found");
      LOGGER.warn(
          "Node {} was declared lost, but was running at {}, and may have acknowledged records that this cluster lacks. It stops serving, and keeps its data",
          nodeId,
          address);
    }
  }
}
