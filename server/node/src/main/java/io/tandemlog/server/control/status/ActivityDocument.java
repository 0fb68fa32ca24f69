package io.tandemlog.server.control.status;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.activity.ActivityReports;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.activity.IntervalCounts;
import io.tandemlog.server.kernel.activity.TrafficHistory;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.kernel.schema.BackupActivity;
import io.tandemlog.server.kernel.schema.FollowLag;
import io.tandemlog.server.kernel.schema.StreamRate;
import io.tandemlog.server.kernel.schema.TrafficInterval;
import io.tandemlog.server.kernel.security.Access;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Builds the field {@code activity} of {@code status}, for one credential. */
public final class ActivityDocument {
  private final ClusterStatus status;
  private final ClusterMetadata metadata;
  private final Access access;

  private ActivityDocument(ClusterStatus status, Access access) {
    this.status = status;
    this.access = access;
    metadata = status.getMetadata();
  }

  public static JsonObject describeActivity(
      ClusterStatus status, ActivityScope scope, Access access) {
    return new ActivityDocument(status, access).describeCluster(scope);
  }

  private JsonObject describeCluster(ActivityScope scope) {
    Map<Integer, ActivityReport> reports = new TreeMap<>();
    for (int nodeId : status.findNodes(_ -> true)) {
      reports.put(nodeId, requireNonNull(status.getReport(nodeId)).activity());
    }
    // A node that has not opened its replicas has no clock in its report.
    List<ActivityReport> measured =
        reports.values().stream().filter(each -> each.getElapsedIntervalCount() > 0).toList();
    ActivityReport sum = ActivityReports.sumReports(measured, scope.streamCount()).build();
    long endNumber = sum.getCurrentInterval();
    long intervalCount = Math.min(scope.intervalCount(), sum.getElapsedIntervalCount());
    long firstCompleteNumber = endNumber - countCompleteIntervals(reports);
    return new JsonObject()
        .put("complete", !sum.getIsIncomplete())
        .put("interval_s", TrafficHistory.INTERVAL_SECONDS)
        .put(
            "history",
            LongStream.range(endNumber - intervalCount, endNumber)
                .mapToObj(
                    number ->
                        addTraffic(
                            new JsonObject()
                                .put("time_ms", getEndMillis(number))
                                .put("complete", number >= firstCompleteNumber),
                            sum,
                            number))
                .toList())
        .put(
            "busiest_streams",
            sum.getBusiestStreamsList().stream()
                .map(rate -> describeStream(rate, sum.getRecordsPerSecond()))
                .toList())
        .put(
            "follows",
            new JsonObject()
                .put("count", sum.getFollowCount())
                .put("stalled", sum.getStalledFollowCount())
                .put("behind", sum.getBehindFollowCount())
                .put(
                    "slowest",
                    sum.getSlowestFollowsList().stream().map(this::describeFollow).toList()))
        .put("splits", status.listPendingSplits().stream().map(this::describeSplit).toList())
        .put(
            "backups",
            sum.getBackupsList().stream()
                .filter(backup -> !backup.getIsRestore() || isRestoreRunning())
                .map(ActivityDocument::describeBackup)
                .toList())
        .put(
            "nodes",
            reports.entrySet().stream()
                .map(entry -> describeNode(entry.getKey(), entry.getValue(), endNumber - 1))
                .toList());
  }

  /**
   * Returns how many of the latest finished intervals every node that should run has measured
   * whole.
   */
  private long countCompleteIntervals(Map<Integer, ActivityReport> reports) {
    return metadata.nodes().values().stream()
        .filter(
            node ->
                reports.containsKey(node.id()) || (node.isCounted() && !metadata.isLost(node.id())))
        .map(node -> reports.getOrDefault(node.id(), ActivityReport.getDefaultInstance()))
        // The elapsed count is rounded up, and includes the running interval.
        .mapToLong(report -> report.getElapsedIntervalCount() - 2)
        .min()
        .orElse(0);
  }

  private static long getEndMillis(long intervalNumber) {
    return TimeUnit.SECONDS.toMillis((intervalNumber + 1) * TrafficHistory.INTERVAL_SECONDS);
  }

  private static JsonObject addTraffic(JsonObject object, ActivityReport report, long number) {
    IntervalCounts counts = new IntervalCounts(number);
    for (TrafficInterval interval : report.getIntervalsList()) {
      if (interval.getNumber() == number) {
        counts.addInterval(interval);
      }
    }
    double seconds = TrafficHistory.INTERVAL_SECONDS;
    long commitCount = counts.countCommits();
    return object
        .put("commits_per_s", roundToTenth(commitCount / seconds))
        .put("records_per_s", roundToTenth(counts.getRecordCount() / seconds))
        .put("bytes_per_s", Math.round(counts.getByteCount() / seconds))
        .put("p50_micros", commitCount == 0 ? null : counts.estimateLatencyMicros(0.5))
        .put("p99_micros", commitCount == 0 ? null : counts.estimateLatencyMicros(0.99));
  }

  private static BigDecimal roundToTenth(double value) {
    return BigDecimal.valueOf(Math.round(10 * value), 1);
  }

  private static JsonObject describeNode(int nodeId, ActivityReport report, long intervalNumber) {
    JsonObject node =
        new JsonObject()
            .put("id", nodeId)
            .put("http_port", report.getHttpPort() == 0 ? null : report.getHttpPort())
            .put("connections", report.getConnectionCount());
    return addTraffic(node, report, intervalNumber);
  }

  private JsonObject describeStream(StreamRate rate, double totalRate) {
    int partitionId = metadata.partitions().getPartitionId(rate.getName().toByteArray());
    return new JsonObject()
        .put("stream", findVisibleName(rate.getName()))
        .put("records_per_s", roundToTenth(rate.getRecordsPerSecond()))
        .put("bytes_per_s", Math.round(rate.getBytesPerSecond()))
        .put("share_percent", roundToTenth(100 * rate.getRecordsPerSecond() / totalRate))
        .put("partition", partitionId)
        .put("leader", status.getLeader(partitionId));
  }

  private JsonObject describeFollow(FollowLag follow) {
    return new JsonObject()
        .put("stream", findVisibleName(follow.getName()))
        .put("lag", follow.getLag())
        .put("stalled", follow.getIsStalled())
        .put("node", follow.getNodeId());
  }

  private @Nullable String findVisibleName(ByteString name) {
    return access.isNameVisible(name.toByteArray()) ? name.toStringUtf8() : null;
  }

  private JsonObject describeSplit(PartitionSplit split) {
    int replicaCount = status.countSplitReplicas(split);
    return new JsonObject()
        .put("partition", split.parentId())
        .put("children", split.listChildIds())
        .put("done_replicas", replicaCount - status.findNodesWithoutChildren(split).size())
        .put("total_replicas", replicaCount)
        .put("waits_for", status.describeSplitObstacle(split));
  }

  private boolean isRestoreRunning() {
    return metadata.listPartitionPlacements().stream()
        .map(each -> status.getReplica(each.groupId(), status.getLeader(each.groupId())))
        .anyMatch(leader -> leader != null && leader.isRestoring());
  }

  private static JsonObject describeBackup(BackupActivity backup) {
    return new JsonObject()
        .put("id", HexFormat.of().toHexDigits(backup.getBackupId()))
        .put("operation", backup.getIsRestore() ? "restore" : "create")
        .put("done_bytes", backup.getDoneBytes())
        .put("total_bytes", backup.getTotalBytes())
        .put("idle_ms", backup.getIdleMillis());
  }
}
