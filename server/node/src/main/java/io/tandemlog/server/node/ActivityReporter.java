package io.tandemlog.server.node;

import com.google.protobuf.ByteString;
import io.tandemlog.server.gateway.connection.Gateway;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.gateway.follow.FollowSummary;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.activity.ActivityMeter;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.kernel.schema.FollowLag;
import io.tandemlog.server.partition.backup.BackupService;
import org.jspecify.annotations.Nullable;

/**
 * Creates one loop's activity reports. A scan of many follows can outlast a status round, so a
 * report has the result of the last finished scan, and starts the next one.
 */
final class ActivityReporter {
  /** The interval between scans grows by this much per follow, which bounds their CPU share. */
  private static final long SCAN_INTERVAL_NANOS_PER_FOLLOW = 20_000;

  private final LoopContext context;
  private final Gateway gateway;
  private final BackupService backups;
  private @Nullable GatewaySample sample;
  private long nextScanNanos;
  private boolean isScanning;

  ActivityReporter(LoopContext context, Gateway gateway, BackupService backups) {
    this.context = context;
    this.gateway = gateway;
    this.backups = backups;
    nextScanNanos = context.loop().getNanos();
  }

  ActivityReport createReport(ActivityScope scope) {
    startScanIfDue();
    ActivityReport.Builder report =
        context.activity().createReport(scope).addAllBackups(backups.listActivities());
    if (sample == null) {
      return report.setIsIncomplete(true).build();
    }
    FollowSummary follows = sample.follows();
    for (FollowSummary.SlowFollow follow : follows.slowest()) {
      report.addSlowestFollows(
          FollowLag.newBuilder()
              .setName(ByteString.copyFromUtf8(follow.stream()))
              .setLag(follow.lag())
              .setIsStalled(follow.isStalled())
              .setNodeId(context.cluster().getLocalNodeId()));
    }
    return report
        .setConnectionCount(sample.connectionCount())
        .setFollowCount(follows.followCount())
        .setStalledFollowCount(follows.stalledCount())
        .setBehindFollowCount(follows.behindCount())
        .build();
  }

  private void startScanIfDue() {
    long overdueNanos = context.loop().getNanos() - nextScanNanos;
    if (isScanning || overdueNanos < 0) {
      return;
    } else if (overdueNanos > ActivityMeter.LEASE_NANOS) {
      sample = null;
    }
    isScanning = true;
    gateway.collectSample(
        result -> {
          isScanning = false;
          sample = result;
          nextScanNanos =
              context.loop().getNanos()
                  + result.follows().followCount() * SCAN_INTERVAL_NANOS_PER_FOLLOW;
        });
  }
}
