package io.tandemlog.server.control.status;

import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.disk.DiskReport;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.storage.DiskUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One node's answer to a status request.
 *
 * @param storedMetadataVersion the version that the node would have after a crash
 * @param isServing whether the node had opened its replicas before it listed them
 * @param unroutedCount the groups for which the node knows no leader
 * @param disk {@code ok}, {@code nearly_full} or {@code stalled}
 */
public record NodeReport(
    long metadataVersion,
    long storedMetadataVersion,
    boolean isAcceptingWrites,
    int unroutedCount,
    String disk,
    DiskUsage usage,
    LoopPart loops,
    int maxFormatLevel,
    boolean isServing,
    DiskReport continuity,
    ClockReport clock,
    ScrubStatus scrub,
    LinkReport links,
    Windows windowSettings,
    boolean areTokensUnverified) {

  public static final String DISK_STALLED = "stalled";
  public static final String DISK_NEARLY_FULL = "nearly_full";

  /**
   * The replicas and counters of one loop, or of several together.
   *
   * @param timelines by partition id, the status of each leader that does not serve yet
   */
  public record LoopPart(
      List<ReplicaReport> replicas,
      Map<String, Long> counters,
      Map<Integer, TimelineStatus> timelines) {
    public static LoopPart createEmpty() {
      return new LoopPart(new ArrayList<>(), new TreeMap<>(), new TreeMap<>());
    }

    public void addPart(LoopPart other) {
      replicas.addAll(other.replicas);
      timelines.putAll(other.timelines);
      other.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
  }

  boolean isDiskStalled() {
    return disk.equals(DISK_STALLED);
  }

  boolean isDiskNearlyFull() {
    return disk.equals(DISK_NEARLY_FULL);
  }
}
