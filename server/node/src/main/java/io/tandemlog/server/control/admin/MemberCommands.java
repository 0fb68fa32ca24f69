package io.tandemlog.server.control.admin;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.status.ActivityDocument;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReportScope;
import io.tandemlog.server.control.status.StatusCollector;
import io.tandemlog.server.control.status.StatusDocument;
import io.tandemlog.server.control.status.StatusEvaluator;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.control.status.StopCheck;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.security.Access;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** The administrative commands of a node that belongs to a cluster. */
public final class MemberCommands implements CommandHandler {
  private final TokenCommands tokens;
  private final DiskTrust diskTrust;
  private final RetentionCommand retention;
  private final WindowsCommand windows;
  private final GroupRecovery recovery;
  private final int localNodeId;
  private final JoinCommands joinCommands;
  private final NodeResolver nodes;
  private final MetadataService metadata;
  private final ControllerService controller;
  private final StatusCollector collector;
  private final BooleanSupplier majorityTest;

  /** Concurrent callers with equal queries share one rendered document. */
  private record StatusQuery(MemberCommands commands, ReportScope scope, Access access)
      implements Supplier<StatusEvaluator> {
    @Override
    public StatusEvaluator get() {
      return commands.createStatusEvaluator(scope, access);
    }
  }

  public MemberCommands(
      TokenCommands tokens,
      DiskTrust diskTrust,
      RetentionCommand retention,
      WindowsCommand windows,
      GroupRecovery recovery,
      int localNodeId,
      JoinCommands joinCommands,
      NodeResolver nodes,
      MetadataService metadata,
      ControllerService controller,
      StatusCollector collector,
      BooleanSupplier majorityTest) {
    this.majorityTest = majorityTest;
    this.tokens = tokens;
    this.diskTrust = diskTrust;
    this.retention = retention;
    this.windows = windows;
    this.recovery = recovery;
    this.localNodeId = localNodeId;
    this.joinCommands = joinCommands;
    this.nodes = nodes;
    this.metadata = metadata;
    this.controller = controller;
    this.collector = collector;
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    if (JoinCommands.isJoinCommand(command)) {
      joinCommands.executeCommand(command, arguments, reply);
      return;
    }
    if (requiresMajority(command, arguments) && !majorityTest.getAsBoolean()) {
      throw CommandException.ofUnavailable(
          "node " + localNodeId + " reaches under half of its cluster");
    }
    switch (command) {
      case "status" -> {
        ReportScope scope =
            ReportScope.parseArguments(arguments, metadata.getMetadata().nodes().size());
        // Only the activity depends on the credential.
        Access access = scope.activity().isEmpty() ? Access.FULL : reply.getAccess();
        collector.collectStatus(reply, scope, new StatusQuery(this, scope, access));
      }
      case "drain" -> {
        NodeState state =
            arguments.getBoolean("leaders_only") ? NodeState.DRAINING_LEADERS : NodeState.DRAINING;
        changeState(arguments, arguments.getBoolean("cancel") ? NodeState.ACTIVE : state, reply);
      }
      case TokenCommands.CREATE, TokenCommands.REVOKE, TokenCommands.CONFIRM, TokenCommands.LIST ->
          tokens.executeCommand(command, arguments, reply);
      case RetentionCommand.NAME, QuotaCall.COMMAND ->
          retention.executeCommand(command, arguments, reply);
      case WindowsCommand.NAME -> windows.executeCommand(command, arguments, reply);
      case SplitCommand.NAME -> {
        int partitionId = SplitCommand.parsePartitionId(arguments);
        collector.collectStatus(
            reply, status -> SplitCommand.advanceSplit(status, partitionId, controller));
      }
      case "remove" -> changeState(arguments, NodeState.REMOVING, reply);
      case "recover" -> {
        List<Integer> lostIds =
            arguments.get("lost") == null
                ? List.of()
                : arguments.getStrings("lost").stream().map(nodes::resolveLostNode).toList();
        List<Integer> keptIds =
            arguments.get("keep") == null
                ? List.of()
                : arguments.getStrings("keep").stream().map(nodes::resolveNode).toList();
        boolean acceptsDataLoss = arguments.getBoolean("accept_data_loss");

        collector.collectStatus(
            reply,
            status -> {
              Action step =
                  recovery.advanceRecovery(
                      status, new GroupRecovery.Request(lostIds, keptIds, acceptsDataLoss));
              return acceptsDataLoss ? guardDataLoss(status, step) : step;
            });
      }
      case DiskTrust.COMMAND -> {
        Set<Integer> nodeIds =
            arguments.getBoolean("all")
                ? metadata.getMetadata().nodes().keySet()
                : Set.of(resolveNode(arguments));
        collector.collectStatus(
            reply,
            status -> guardDataLoss(status, diskTrust.advanceCommand(status, nodeIds, arguments)));
      }
      case PlacementKeys.COMMAND ->
          collector.collectStatus(reply, PlacementKeys.createEvaluator(arguments));
      case "upgrade" -> collector.collectStatus(reply, this::raiseFormatLevel);
      case "safe-to-stop" -> {
        int nodeId = resolveNode(arguments);
        collector.collectStatus(
            reply,
            status -> {
              List<String> risks =
                  StopCheck.findRisks(status, nodeId, String.valueOf(arguments.get("node")));
              return Action.ofResult(
                  new JsonObject()
                      .put("node", nodeId)
                      .put("safe", risks.isEmpty())
                      .put("reasons", risks)
                      .put(JoinProtocol.CLUSTER_ID, joinCommands.services().cluster().toString()));
            });
      }
      default ->
          throw CommandException.ofInvalid(
              "unknown command \""
                  + command
                  + "\"; expected init, status, drain, remove, safe-to-stop, trust-disk, recover, split, upgrade,"
                  + " placement-keys, retention, quota, windows or token.*");
    }
  }

  /** A minority may still revoke a token, and remove or recover the members that it has lost. */
  private static boolean requiresMajority(String command, JsonObject arguments) {
    return switch (command) {
      case TokenCommands.CREATE, TokenCommands.CONFIRM, SplitCommand.NAME, "drain" -> true;
      case RetentionCommand.NAME, QuotaCall.COMMAND, WindowsCommand.NAME ->
          !arguments.getNames().isEmpty();
      default -> false;
    };
  }

  /** {@code step} needs no leader, so no leader would refuse it for a revoked token. */
  private static Action guardDataLoss(ClusterStatus status, Action step) {
    return RevocationQuorums.hasAnyQuorumAnswered(status)
        ? step
        : reply -> {
          requireSecret(reply);
          step.run(reply);
        };
  }

  private static void requireSecret(AdminService.Reply reply) {
    if (reply.getAccess().isToken()) {
      throw new CommandException(
          ErrorCode.PERMISSION_DENIED,
          "too few nodes answer to confirm that the token is not revoked; use --secret-file");
    }
  }

  private StatusEvaluator createStatusEvaluator(ReportScope scope, Access access) {
    Problem ownProblem = joinCommands.barrier().findProblem();
    Function<NodeRecord, String> addressFinder = nodes.admission().snapshotAddresses();
    return status -> {
      JsonObject document =
          StatusDocument.describeCluster(
              status,
              joinCommands.services().cluster(),
              localNodeId,
              ownProblem,
              addressFinder,
              scope.includesCounters());
      if (!scope.activity().isEmpty()) {
        document.put(
            "activity", ActivityDocument.describeActivity(status, scope.activity(), access));
      }
      return Action.ofResult(document);
    };
  }

  /** Returns the id that the argument {@code node}, an id or an advertised address, names. */
  private int resolveNode(JsonObject arguments) {
    return nodes.resolveNode(String.valueOf(arguments.get("node")));
  }

  private void changeState(JsonObject arguments, NodeState state, AdminService.Reply reply) {
    int nodeId = resolveNode(arguments);
    collector.collectStatus(reply, status -> advanceStateChange(status, nodeId, state, arguments));
  }

  /**
   * A command writes the node's record even if it has the state already, which invalidates the base
   * version of every earlier command. It succeeds once that write is visible.
   */
  private Action advanceStateChange(
      ClusterStatus status, int nodeId, NodeState state, JsonObject arguments) {
    ClusterMetadata current = status.getMetadata();
    if (current.isRetired(nodeId)) {
      if (state != NodeState.REMOVING) {
        throw CommandException.ofInvalid("node " + nodeId + " is no longer a member");
      } else if (current.lostAddresses().containsKey(nodeId)) {
        return removeLostNode(nodeId, arguments);
      }
      return Action.ofResult(describeProgress(status, nodeId, state));
    }
    NodeRecord node = requireNonNull(current.getNode(nodeId));
    long baseVersion = arguments.getBaseVersion();
    boolean isProgressOnly = arguments.getBoolean("progress_only");
    if (node.assignedState() == state
        && (isProgressOnly || (baseVersion > 0 && node.version() > baseVersion))) {
      return Action.ofResult(describeProgress(status, nodeId, state));
    }
    if (status.getLeader(MessageTargets.CONTROLLER_GROUP) == ClusterView.NO_NODE) {
      throw CommandException.ofUnavailable("the controller has no leader");
    } else if (!status.isMetadataCurrent()) {
      throw CommandException.ofUnavailable("this node is fetching newer metadata");
    } else if (isProgressOnly) {
      throw CommandException.ofInvalid(
          "a later command has changed the state of node " + nodeId + " to " + node.state());
    }
    String capacityError = current.findCapacityError(node, state);
    if (capacityError != null) {
      throw CommandException.ofInvalid(capacityError);
    }
    if (node.version() != baseVersion) {
      String repeatedArguments =
          arguments.put("node", nodeId).put(AdminService.BASE_VERSION, node.version()).toString();
      return reply -> reply.requestRepeat(repeatedArguments);
    }
    return _ -> {
      controller.requestNodeState(node, state);
      throw CommandException.ofUnavailable("the controller has not recorded the change yet");
    };
  }

  /** Requests the highest level that every member supports. The caller repeats it until done. */
  private Action raiseFormatLevel(ClusterStatus status) {
    ClusterMetadata current = status.getMetadata();
    int commonLevel = Integer.MAX_VALUE;
    for (int nodeId : current.nodes().keySet()) {
      NodeReport report = status.getReport(nodeId);
      if (report != null) {
        commonLevel = Math.min(commonLevel, report.maxFormatLevel());
      } else if (!current.isRetired(nodeId)) {
        throw CommandException.ofInvalid(
            "node "
                + nodeId
                + " does not answer, so its format level is unknown; start or remove it");
      }
    }
    boolean isDone = commonLevel <= current.formatLevel();
    if (!isDone && status.getLeader(MessageTargets.CONTROLLER_GROUP) == ClusterView.NO_NODE) {
      throw CommandException.ofUnavailable("the controller has no leader");
    }
    int requestedLevel = commonLevel;
    Action answer =
        Action.ofResult(
            new JsonObject().put("format_level", current.formatLevel()).put("done", isDone));
    return reply -> {
      if (!isDone) {
        controller.requestFormatLevel(requestedLevel, current.nextNodeId());
      }
      answer.run(reply);
    };
  }

  private Action removeLostNode(int nodeId, JsonObject arguments) {
    // After the removal only the id names the node.
    if (!String.valueOf(arguments.get("node")).equals(Integer.toString(nodeId))) {
      String repeatedArguments = arguments.put("node", nodeId).toString();
      return reply -> reply.requestRepeat(repeatedArguments);
    }
    return _ -> {
      controller.requestLostNodeRemoval(nodeId);
      throw CommandException.ofUnavailable("the controller has not recorded the removal yet");
    };
  }

  private static JsonObject describeProgress(ClusterStatus status, int nodeId, NodeState state) {
    ClusterMetadata current = status.getMetadata();

    long replicaCount =
        state.mustMoveReplicas()
            ? current.placements().stream()
                .filter(placement -> placement.isHostedBy(nodeId))
                .count()
            : 0;
    long leaderCount =
        state == NodeState.ACTIVE
            ? 0
            : current.placements().stream()
                .filter(placement -> status.getLeader(placement.groupId()) == nodeId)
                .count();
    boolean isDone =
        state == NodeState.REMOVING
            ? current.getNode(nodeId) == null
            : replicaCount == 0 && leaderCount == 0;
    return new JsonObject()
        .put("node", nodeId)
        .put("done", isDone && status.isMetadataCurrent())
        .put("remaining_replicas", replicaCount)
        .put("remaining_leaders", leaderCount);
  }
}
