package io.tandemlog.server.control.admin;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.balancing.LocalReplicas;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.Electability;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService;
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

/**
 * The command {@code trust-disk}, which ends the waits of groups without a leader. It gives proof
 * to their replicas, and lets damaged ones give up the entries that no replica can supply.
 */
public final class DiskTrust {
  static final String COMMAND = "trust-disk";

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTrust.class);

  private final ControlContext context;
  private final long startId;
  private final LocalReplicas replicas;

  /** One replica gives up its damaged entries if {@code acceptsLoss}, and otherwise gets proof. */
  private record Step(int groupId, boolean acceptsLoss) {}

  /** The steps for one start of a node. */
  private record Request(long startId, List<Step> steps) {
    static final MessageType<Request> TYPE =
        MessageType.of(MessageId.TRUST_DISK, Lane.CONTROL, Request::read, Request::write);

    private static Request read(ByteBuf input) {
      return new Request(
          input.readLong(),
          Decoder.readRemaining(input, step -> new Step(step.readInt(), step.readBoolean())));
    }

    private void write(ByteBuf output) {
      output.writeLong(startId);
      steps.forEach(step -> output.writeInt(step.groupId).writeBoolean(step.acceptsLoss));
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
      List<Step> steps = planSteps(status, nodeId);
      if (report == null ? nodeIds.size() == 1 : !report.isServing()) {
        throw CommandException.ofUnavailable("node " + nodeId + " is down or still starting");
      } else if (report == null || steps.isEmpty()) {
        continue;
      }
      if (report.continuity().isOld()) {
        oldIds.add(nodeId);
      } else {
        requests.put(nodeId, new Request(report.continuity().startId(), steps));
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

  private static List<Step> planSteps(ClusterStatus status, int nodeId) {
    List<Step> steps = new ArrayList<>();
    for (Placement placement : status.getMetadata().placements()) {
      int groupId = placement.groupId();
      ReplicaReport replica = status.getReplica(groupId, nodeId);
      if (replica == null) {
        continue;
      }
      boolean lacksEntries = status.findNodesLackingEntries(groupId).contains(nodeId);
      // With proof it would refuse every vote, and stop reporting the loss that it must give up.
      boolean mustReportLoss = lacksEntries && replica.voterState().hasLostEntries();
      if (lacksEntries && hasEveryMemberReported(status, groupId)) {
        steps.add(new Step(groupId, true));
      } else if (!replica.hasProof()
          && !mustReportLoss
          && !status.findAwaitedNodes(groupId).isEmpty()) {
        steps.add(new Step(groupId, false));
      }
    }
    return steps;
  }

  private static boolean hasEveryMemberReported(ClusterStatus status, int groupId) {
    return Electability.findLatestConfiguration(status.getReplicas(groupId)).getMembers().stream()
        .allMatch(id -> status.getReport(id) != null || status.getMetadata().isRetired(id));
  }

  private void onRequest(Request request) {
    if (request.startId == startId) {
      LOGGER.warn("An operator vouches for this disk in {} groups", request.steps.size());
      for (Step step : request.steps) {
        if (step.acceptsLoss) {
          replicas.acceptLoss(step.groupId);
        } else {
          replicas.trustDisk(step.groupId);
        }
      }
    }
  }
}
