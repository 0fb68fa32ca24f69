package io.tandemlog.server.control.admin;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.bootstrap.InitId;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.StatusCollector;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Answers {@code init} on a member. The answer waits until every node serves, so that the caller's
 * next command finds the cluster at whichever node it reaches.
 */
public final class InitReplies {
  /** With one status round, this stays below the timeout of a forwarded {@code init}. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ControlContext context;
  private final ClusterIdentity cluster;
  private final MetadataService metadata;
  private final ProbeService probes;
  private final StatusCollector collector;

  public InitReplies(
      ControlContext context,
      ClusterIdentity cluster,
      MetadataService metadata,
      ProbeService probes,
      StatusCollector collector) {
    this.context = context;
    this.cluster = cluster;
    this.metadata = metadata;
    this.probes = probes;
    this.collector = collector;
  }

  /** Refuses a command that asks for other counts than the cluster has. */
  void replyToInit(JsonObject arguments, AdminService.Reply reply) {
    ClusterMetadata current = metadata.getMetadata();
    checkCount(arguments, "partitions", current.partitions().getCount());
    checkCount(arguments, "replicas", current.replicationFactor());
    new PendingReply(InitId.hasCreatedCluster(arguments, cluster.clusterId()), reply).pollNodes();
  }

  private void checkCount(JsonObject arguments, String name, int actualCount) {
    int count = arguments.getInt(name, actualCount, 1, Integer.MAX_VALUE);
    if (count != actualCount) {
      throw CommandException.ofInvalid(
          "\"%s\" is %d, but cluster %s already exists with %d, which init cannot change"
              .formatted(name, count, cluster, actualCount));
    }
  }

  private static List<Integer> findStartingIds(ClusterMetadata current, IntPredicate hasStarted) {
    return current.nodes().values().stream()
        .filter(node -> node.state().isExpectedUp() && !hasStarted.test(node.id()))
        .map(NodeRecord::id)
        .toList();
  }

  private final class PendingReply {
    private final boolean isCreated;
    private final AdminService.Reply reply;
    private final long deadlineNanos = context.getNanos() + MAX_WAIT_NANOS;

    PendingReply(boolean isCreated, AdminService.Reply reply) {
      this.isCreated = isCreated;
      this.reply = reply;
    }

    /** A status round costs a message to every node, so it starts only once all are up. */
    void pollNodes() {
      List<Integer> downIds = findStartingIds(metadata.getMetadata(), probes::isUp);
      if (downIds.isEmpty()) {
        CommandException.runStep(reply, () -> collector.collectStatus(reply, this::evaluateStatus));
      } else {
        replyOrPoll(downIds);
      }
    }

    private Action evaluateStatus(ClusterStatus status) {
      List<Integer> startingIds =
          findStartingIds(
              status.getMetadata(),
              nodeId -> {
                NodeReport report = status.getReport(nodeId);
                return report != null && report.isServing();
              });
      return _ -> replyOrPoll(startingIds);
    }

    private void replyOrPoll(List<Integer> startingIds) {
      if (startingIds.isEmpty() || context.getNanos() - deadlineNanos >= 0) {
        reply.succeed(describeCluster().put("starting_nodes", startingIds).toString());
      } else {
        context.loop().schedule(POLL_INTERVAL_NANOS, this::pollNodes);
      }
    }

    private JsonObject describeCluster() {
      ClusterMetadata current = metadata.getMetadata();
      return new JsonObject()
          .put("cluster_id", cluster.toString())
          .put("created", isCreated)
          .put("partitions", current.partitions().getCount())
          .put("replicas", current.placements().getFirst().target().size())
          .put("replication_factor", current.replicationFactor())
          .put(
              "nodes",
              current.nodes().keySet().stream().filter(id -> !current.isRetired(id)).count());
    }
  }
}
