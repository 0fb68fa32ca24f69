package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.disk.DiskReport;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.storage.DiskUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One node's answer to a status request.
 *
 * @param isServing whether the node had opened its replicas before it listed them
 * @param unroutedCount the groups for which the node knows no leader
 * @param disk {@code ok}, {@code nearly_full} or {@code stalled}
 */
public record NodeReport(
    long metadataVersion,
    boolean isAcceptingWrites,
    int unroutedCount,
    String disk,
    DiskUsage usage,
    List<ReplicaReport> replicas,
    Map<String, Long> counters,
    int maxFormatLevel,
    boolean isServing,
    DiskReport continuity,
    ClockReport clock,
    ScrubStatus scrub) {

  public static final String DISK_STALLED = "stalled";

  static NodeReport read(ByteBuf input) {
    List<ReplicaReport> replicas = new ArrayList<>();
    Map<String, Long> counters = new TreeMap<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      replicas.add(ReplicaReport.read(input));
    }
    for (int count = Wire.readLength(input); count > 0; count--) {
      counters.put(Wire.readString(input), Wire.readVarint(input));
    }
    return new NodeReport(
        Wire.readVarint(input),
        input.readBoolean(),
        Wire.readVarintAsInt(input),
        Wire.readString(input),
        new DiskUsage(input.readLong(), input.readLong(), input.readLong(), input.readLong()),
        replicas,
        counters,
        Wire.readVarintAsInt(input),
        input.readBoolean(),
        DiskReport.read(input),
        ClockReport.read(input),
        ScrubStatus.read(input));
  }

  void write(ByteBuf output, boolean includesCounters) {
    Wire.writeVarint(output, replicas.size());
    replicas.forEach(replica -> replica.write(output));
    Map<String, Long> sentCounters = includesCounters ? counters : Map.of();
    Wire.writeVarint(output, sentCounters.size());
    sentCounters.forEach(
        (name, count) -> {
          Wire.writeString(output, name);
          Wire.writeVarint(output, count);
        });
    Wire.writeVarint(output, metadataVersion);
    output.writeBoolean(isAcceptingWrites);
    Wire.writeVarint(output, unroutedCount);
    Wire.writeString(output, disk);
    output.writeLong(usage.usedBytes()).writeLong(usage.freeBytes());
    output.writeLong(usage.writtenBytes()).writeLong(usage.syncCount());
    Wire.writeVarint(output, maxFormatLevel);
    output.writeBoolean(isServing);
    continuity.write(output);
    clock.write(output);
    scrub.write(output);
  }
}
