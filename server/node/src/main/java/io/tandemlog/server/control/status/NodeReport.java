package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.disk.DiskReport;
import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.storage.DiskUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One node's answer to a status request.
 *
 * @param storedMetadataVersion the version that the node would have after a crash
 * @param isServing whether the node had opened its replicas before it listed them
 * @param unroutedCount the groups for which the node knows no leader
 * @param disk {@code ok}, {@code nearly_full} or {@code stalled}
 * @param activity empty unless the request's scope has it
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
    ErasureStatus erasure,
    LinkReport links,
    Windows windowSettings,
    boolean areTokensUnverified,
    DelayReport delay,
    String releaseVersion,
    ActivityReport activity) {

  public static final String DISK_STALLED = "stalled";
  public static final String DISK_NEARLY_FULL = "nearly_full";

  /**
   * The replicas and counters of one loop, or of several together.
   *
   * @param timelines by partition id, the status of each leader that does not serve yet
   * @param splitObstacles by partition id, what the leader of a pending split waits for
   * @param archiveFailures see {@link io.tandemlog.server.kernel.ArchiveProblems}
   */
  public record LoopPart(
      List<ReplicaReport> replicas,
      Map<String, Long> counters,
      Map<Integer, TimelineStatus> timelines,
      Map<Integer, String> splitObstacles,
      List<String> archiveFailures) {
    public static LoopPart createEmpty() {
      return new LoopPart(
          new ArrayList<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    }

    public void addPart(LoopPart other) {
      replicas.addAll(other.replicas);
      timelines.putAll(other.timelines);
      splitObstacles.putAll(other.splitObstacles);
      archiveFailures.addAll(other.archiveFailures);
      other.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
  }

  boolean isDiskStalled() {
    return disk.equals(DISK_STALLED);
  }

  Set<NodeExclusion> findExclusions() {
    return NodeExclusion.findExclusions(
        scrub.isStoreUnverified(), isDiskStalled(), delay, isAcceptingWrites);
  }

  boolean isDiskNearlyFull() {
    return disk.equals(DISK_NEARLY_FULL);
  }

  static NodeReport read(ByteBuf input) {
    LoopPart loops = LoopPart.createEmpty();
    for (int count = Wire.readLength(input); count > 0; count--) {
      loops.timelines().put(Wire.readVarintAsInt(input), TimelineStatus.read(input));
    }
    for (int count = Wire.readLength(input); count > 0; count--) {
      loops.splitObstacles().put(Wire.readVarintAsInt(input), Wire.readString(input));
    }
    for (int count = Wire.readLength(input); count > 0; count--) {
      loops.replicas().add(ReplicaReport.read(input));
    }
    for (int count = Wire.readLength(input); count > 0; count--) {
      loops.counters().put(Wire.readString(input), Wire.readVarint(input));
    }
    loops.archiveFailures().addAll(readStrings(input));
    return new NodeReport(
        Wire.readVarint(input),
        Wire.readVarint(input),
        input.readBoolean(),
        Wire.readVarintAsInt(input),
        Wire.readString(input),
        new DiskUsage(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            readStrings(input)),
        loops,
        Wire.readVarintAsInt(input),
        input.readBoolean(),
        DiskReport.read(input),
        ClockReport.read(input),
        ScrubStatus.read(input),
        new ErasureStatus(Wire.readVarint(input), input.readBoolean()),
        LinkReport.read(input),
        new Windows(Wire.readVarint(input), Wire.readVarint(input)),
        input.readBoolean(),
        DelayReport.read(input),
        Wire.readString(input),
        Protos.parse(ActivityReport.parser(), Wire.readBytes(input), 0));
  }

  private static List<String> readStrings(ByteBuf input) {
    return Stream.generate(() -> Wire.readString(input)).limit(Wire.readLength(input)).toList();
  }

  private static void writeStrings(ByteBuf output, List<String> strings) {
    Wire.writeVarint(output, strings.size());
    strings.forEach(string -> Wire.writeString(output, string));
  }

  void write(ByteBuf output, boolean includesCounters) {
    Wire.writeVarint(output, loops.timelines().size());
    loops
        .timelines()
        .forEach(
            (partitionId, status) -> {
              Wire.writeVarint(output, partitionId);
              status.write(output);
            });
    Wire.writeVarint(output, loops.splitObstacles().size());
    loops
        .splitObstacles()
        .forEach(
            (partitionId, obstacle) -> {
              Wire.writeVarint(output, partitionId);
              Wire.writeString(output, obstacle);
            });
    Wire.writeVarint(output, loops.replicas().size());
    loops.replicas().forEach(replica -> replica.write(output));
    Map<String, Long> counters = includesCounters ? loops.counters() : Map.of();
    Wire.writeVarint(output, counters.size());
    counters.forEach(
        (name, count) -> {
          Wire.writeString(output, name);
          Wire.writeVarint(output, count);
        });
    writeStrings(output, loops.archiveFailures());
    Wire.writeVarint(output, metadataVersion);
    Wire.writeVarint(output, storedMetadataVersion);
    output.writeBoolean(isAcceptingWrites);
    Wire.writeVarint(output, unroutedCount);
    Wire.writeString(output, disk);
    output.writeLong(usage.usedBytes()).writeLong(usage.freeBytes());
    output.writeLong(usage.writtenBytes()).writeLong(usage.syncCount());
    writeStrings(output, usage.retainedCopies());
    Wire.writeVarint(output, maxFormatLevel);
    output.writeBoolean(isServing);
    continuity.write(output);
    clock.write(output);
    scrub.write(output);
    Wire.writeVarint(output, erasure.pendingMillis());
    output.writeBoolean(erasure.isOverdue());
    links.write(output);
    Wire.writeVarint(output, windowSettings.retryMicros());
    Wire.writeVarint(output, windowSettings.keyMicros());
    output.writeBoolean(areTokensUnverified);
    delay.write(output);
    Wire.writeString(output, releaseVersion);
    Wire.writeBytes(output, activity.toByteArray());
  }
}
