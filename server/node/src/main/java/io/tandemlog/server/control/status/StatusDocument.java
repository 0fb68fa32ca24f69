package io.tandemlog.server.control.status;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.storage.DiskUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the JSON result of {@code status}. */
public final class StatusDocument {
  private StatusDocument() {}

  /** Describes the nodes that wait for {@code init}. */
  public static JsonObject describePendingNodes(
      List<NodeDescription> pendingNodes, Problem problem) {
    ProblemList problems = new ProblemList();
    problems.add(problem);
    return problems
        .writeTo(new JsonObject().put("cluster_id", null))
        .put("verified", false)
        .put(
            "nodes",
            pendingNodes.stream().map(node -> describeNode(0, "joining", node, 0, 0)).toList())
        .put("partitions", List.of());
  }

  /** {@code ownProblem} says why the answering node is apart from its cluster, if it is. */
  public static JsonObject describeCluster(
      ClusterStatus status,
      ClusterIdentity cluster,
      int localNodeId,
      @Nullable Problem ownProblem,
      Function<NodeRecord, String> addressFinder,
      boolean includesCounters) {
    ClusterMetadata metadata = status.getMetadata();
    HealthCheck health = new HealthCheck(status);
    List<JsonObject> partitions = new ArrayList<>();
    int[] replicaCounts = new int[metadata.nextNodeId()];
    long inDoubtCount = 0;
    for (Placement placement : metadata.listPartitionPlacements()) {
      Problem problem = health.findGroupProblem(placement);
      JsonObject partition =
          describePartition(status, placement)
              .put("healthy", problem == null)
              .put("available", problem == null || !problem.isUnavailable());
      inDoubtCount += partition.getLong("in_doubt");
      partitions.add(partition);
      placement.streamHosts().forEach(nodeId -> replicaCounts[nodeId]++);
    }
    int[] leaderCounts = status.countLeaders();
    LinkGraph links = status.createLinkGraph();
    List<JsonObject> nodes = new ArrayList<>();
    Map<Integer, String> addresses = new HashMap<>();
    for (NodeRecord node : metadata.nodes().values()) {
      NodeReport report = status.getReport(node.id());
      String address = report == null ? node.getAddress() : addressFinder.apply(node);
      addresses.put(node.id(), address);
      JsonObject description =
          describeNode(
              node.id(),
              formatState(node.state(), report != null),
              new NodeDescription(node.description().diskId(), address, node.getZone()),
              leaderCounts[node.id()],
              replicaCounts[node.id()]);
      description.put("broken_links", links.countBrokenLinks(node.id()));
      nodes.add(addReport(description, report, includesCounters));
    }
    ClockReport clock = status.findMedianClock();
    ProblemList problems = new ProblemList();
    if (metadata.isRetired(localNodeId)) {
      // A removed node has no sessions, so it would report the whole cluster as down.
      problems.add(
          Problem.ofUnavailable(
              "node " + localNodeId + ", which answered, was removed and reaches no member",
              "ask another node"));
    } else if (ownProblem != null) {
      problems.add(ownProblem);
    } else {
      health.addProblems(problems);
      if (partitions.stream().noneMatch(partition -> partition.getBoolean("available"))) {
        problems.markAllWritesRefused();
      }
    }
    return problems
        .writeTo(
            new JsonObject().put("cluster_id", cluster.toString()).put("node_id", localNodeId),
            addresses)
        .put("removed", metadata.isRetired(localNodeId))
        .put("verified", status.isVerified())
        .put("metadata_version", metadata.version())
        .put("format_level", metadata.formatLevel())
        .put("cluster_time_micros", clock == null ? null : clock.clusterMicros())
        .put("cluster_time_offset_ms", clock == null ? null : clock.getOffsetMillis())
        .put(
            "controller",
            new JsonObject()
                .put("leader", status.getLeader(MessageTargets.CONTROLLER_GROUP))
                .put("members", metadata.getPlacement(MessageTargets.CONTROLLER_GROUP).target()))
        .put("partition_count", metadata.partitions().getCount())
        .put("hash_rule", metadata.partitions().getHashRule().name().toLowerCase(Locale.ROOT))
        .put("replication_factor", metadata.replicationFactor())
        .put("in_doubt", inDoubtCount)
        .put("nodes", nodes)
        .put("partitions", partitions);
  }

  private static JsonObject describeNode(
      int nodeId, String state, NodeDescription node, int leaderCount, int replicaCount) {
    return new JsonObject()
        .put("id", nodeId)
        .put("state", state)
        .put("address", node.address())
        .put("zone", node.zone())
        .put("leader_count", leaderCount)
        .put("replica_count", replicaCount);
  }

  private static JsonObject addReport(
      JsonObject node, @Nullable NodeReport report, boolean includesCounters) {
    DiskUsage usage = report == null ? DiskUsage.UNKNOWN : report.usage();
    node.put("disk", report == null ? "unknown" : report.disk())
        .put("log_bytes", usage.usedBytes())
        .put("free_bytes", usage.freeBytes())
        .put("written_bytes", usage.writtenBytes())
        .put("sync_count", usage.syncCount())
        .put(
            "cluster_time_offset_ms",
            report != null && report.clock().isTimeKnown()
                ? report.clock().getOffsetMillis()
                : null)
        .put("scrub", describeScrub(report == null ? ScrubStatus.UNKNOWN : report.scrub()));
    if (report != null) {
      node.put("version", report.releaseVersion())
          .put("continuity", report.continuity().getLabel())
          .put(
              "erasure",
              new JsonObject()
                  .put("pending_ms", report.erasure().pendingMillis())
                  .put("overdue", report.erasure().isOverdue())
                  .put("retained_copies", report.usage().retainedCopies()))
          .put("archive_error", report.loops().archiveFailures().stream().findFirst().orElse(null))
          .put("delay_micros", report.delay().delayMicros())
          .put("cpu_wait_percent", report.delay().cpuWaitPercent())
          .put("slow", report.delay().isSlow());
    }
    if (includesCounters && report != null) {
      JsonObject counters = new JsonObject();
      report.loops().counters().forEach(counters::put);
      node.put("counters", counters);
    }
    return node;
  }

  private static JsonObject describeScrub(ScrubStatus scrub) {
    long ageMillis = scrub.verifiedAgeMillis();
    return new JsonObject()
        .put("state", scrub.state().getLabel())
        .put("remaining_bytes", scrub.remainingBytes())
        .put("verified_age_ms", ageMillis == ScrubStatus.NEVER_VERIFIED ? null : ageMillis)
        .put("damaged_records", scrub.damagedRecordCount());
  }

  private static JsonObject describePartition(ClusterStatus status, Placement placement) {
    int leaderId = status.getLeader(placement.groupId());
    ReplicaReport leader = status.getReplica(placement.groupId(), leaderId);
    HashRange range = status.getMetadata().partitions().getRange(placement.groupId());
    return new JsonObject()
        .put("id", placement.groupId())
        .put("hash_start", range.start())
        .put("hash_end", range.end())
        .put("leader", leaderId)
        .put("term", leader == null ? 0 : leader.term())
        .put("replicas", leader == null ? placement.target() : leader.configuration().voters())
        .put("learners", leader == null ? List.of() : leader.configuration().learners())
        .put("target", placement.target())
        .put("lag", leader == null ? 0 : leader.lag())
        .put("in_doubt", leader == null ? 0L : (long) leader.inDoubtCount())
        .put("published", leader == null ? 0 : leader.publishedCount());
  }

  private static String formatState(NodeState state, boolean hasAnswered) {
    return switch (state) {
      case JOINING -> "joining";
      case RETIRED, DISPLACED -> "replaced";
      case REMOVING -> "removing";
      case ACTIVE -> hasAnswered ? "up" : "down";
      case DRAINING, DRAINING_LEADERS -> hasAnswered ? "draining" : "down";
    };
  }
}
