package io.tandemlog.server.control.admin;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.balancing.LocalReplicas;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The command {@code trust-disk}, which gives proof to the replicas of groups that are waiting. */
public final class DiskTrust {
  static final String COMMAND = "trust-disk";

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTrust.class);

  private final ControlContext context;
  private final long startId;
  private final LocalReplicas replicas;

  /** The groups in which one start of a node needs proof. */
  private record Request(long startId, List<Integer> groupIds) {
    static final MessageType<Request> TYPE =
        MessageType.of(MessageId.TRUST_DISK, Lane.CONTROL, Request::read, Request::write);

    private static Request read(ByteBuf input) {
      return new Request(input.readLong(), Decoder.readRemaining(input, ByteBuf::readInt));
    }

    private void write(ByteBuf output) {
      output.writeLong(startId);
      groupIds.forEach(output::writeInt);
    }
  }

  public DiskTrust(ControlContext context, long startId, LocalReplicas replicas) {
    this.context = context;
    this.startId = startId;
    this.replicas = replicas;
    context.messenger().register(Request.TYPE, (_, _, request) -> onRequest(request));
  }

  /** Returns the next step. The caller repeats the command until no replica is left to trust. */
  Action advanceCommand(ClusterStatus status, Collection<Integer> nodeIds, JsonObject arguments) {
    if (!arguments.getBoolean("accept_data_loss")) {
      throw CommandException.ofInvalid(
          "trust-disk loses acknowledged records if the disk is an earlier copy; confirm with --accept-data-loss");
    }
    Map<Integer, Request> requests = new TreeMap<>();
    List<Integer> oldIds = new ArrayList<>();
    for (int nodeId : nodeIds) {
      NodeReport report = status.getReport(nodeId);
      List<Integer> groupIds = findWaitingGroups(status, nodeId);
      if (report == null ? nodeIds.size() == 1 : !report.isServing()) {
        throw CommandException.ofUnavailable("node " + nodeId + " is down or still starting");
      } else if (report == null || groupIds.isEmpty()) {
        continue;
      }
      if (report.continuity().isOld()) {
        oldIds.add(nodeId);
      } else {
        requests.put(nodeId, new Request(report.continuity().startId(), groupIds));
      }
    }
    if (!requests.isEmpty()) {
      return reply -> sendRequests(requests, arguments, reply);
    } else if (!oldIds.isEmpty()) {
      throw CommandException.ofInvalid(
          "the disk of "
              + ProblemList.formatIds("node", oldIds)
              + " has lost synced data, and cannot be trusted; start the awaited nodes, or see \"tandem partition recover --help\"");
    }
    return Action.ofResult(new JsonObject().put("trusted", arguments.get("starts") != null));
  }

  /** The repeated command names the starts, so a delayed copy of it cannot vouch for later ones. */
  private void sendRequests(
      Map<Integer, Request> requests, JsonObject arguments, AdminService.Reply reply) {
    List<String> starts =
        requests.values().stream().map(request -> Long.toHexString(request.startId())).toList();
    if (arguments.get("starts") == null) {
      reply.requestRepeat(arguments.put("starts", starts).toString());
      return;
    } else if (!arguments.getStrings("starts").containsAll(starts)) {
      throw CommandException.ofInvalid("a node has restarted during trust-disk; run it again");
    }
    requests.forEach((nodeId, request) -> context.sendMessage(nodeId, Request.TYPE, request));
    throw CommandException.ofUnavailable("the replicas have not confirmed their proof yet");
  }

  private static List<Integer> findWaitingGroups(ClusterStatus status, int nodeId) {
    return status.getMetadata().placements().stream()
        .map(Placement::groupId)
        .filter(
            groupId -> {
              ReplicaReport replica = status.getReplica(groupId, nodeId);
              return replica != null
                  && ((replica.lacksEntries() && hasEveryMemberReported(status, replica))
                      ? status.getLeader(groupId) == ClusterView.NO_NODE
                      : !replica.hasProof() && !status.findAwaitedNodes(groupId).isEmpty());
            })
        .toList();
  }

  private static boolean hasEveryMemberReported(ClusterStatus status, ReplicaReport replica) {
    return replica.configuration().getMembers().stream()
        .allMatch(id -> status.getReport(id) != null || status.getMetadata().isRetired(id));
  }

  private void onRequest(Request request) {
    if (request.startId == startId) {
      LOGGER.warn("An operator vouches for this disk in {} groups", request.groupIds.size());
      request.groupIds.forEach(replicas::trustDisk);
    }
  }
}
