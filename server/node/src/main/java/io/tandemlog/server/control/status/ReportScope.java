package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.activity.TrafficHistory;

/** The optional parts of the reports in a status round. */
public record ReportScope(boolean includesCounters, ActivityScope activity) {
  public static final ReportScope BASIC = new ReportScope(false, ActivityScope.NONE);

  /** Bounds a round's intervals over all nodes, because reports share a lane with heartbeats. */
  private static final int MAX_TOTAL_INTERVAL_COUNT = 4800;

  private static final int DEFAULT_HISTORY_SECONDS = 10;
  private static final int DEFAULT_STREAM_COUNT = 10;

  /** Parses the arguments of {@code status}, in a cluster of {@code nodeCount} nodes. */
  public static ReportScope parseArguments(JsonObject arguments, int nodeCount) {
    boolean includesCounters = arguments.getBoolean("counters");
    if (!arguments.getBoolean("activity")) {
      return new ReportScope(includesCounters, ActivityScope.NONE);
    }
    int maxSeconds = TrafficHistory.MAX_INTERVAL_COUNT * TrafficHistory.INTERVAL_SECONDS;
    int seconds = arguments.getInt("history_s", DEFAULT_HISTORY_SECONDS, 1, maxSeconds);
    int intervalCount =
        Math.min(
            Math.ceilDiv(seconds, TrafficHistory.INTERVAL_SECONDS),
            Math.ceilDiv(MAX_TOTAL_INTERVAL_COUNT, nodeCount));
    int streamCount =
        arguments.getInt("limit", DEFAULT_STREAM_COUNT, 1, ActivityScope.MAX_STREAM_COUNT);
    return new ReportScope(includesCounters, new ActivityScope(intervalCount, streamCount));
  }

  ReportScope union(ReportScope other) {
    return new ReportScope(
        includesCounters || other.includesCounters, activity.union(other.activity));
  }

  static ReportScope read(ByteBuf input) {
    return new ReportScope(input.readBoolean(), ActivityScope.read(input));
  }

  void write(ByteBuf output) {
    activity.write(output.writeBoolean(includesCounters));
  }
}
