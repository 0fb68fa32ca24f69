package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * A committed entry of a partition, on which another partition's rows rely.
 *
 * @param isUnverified whether that partition had not compared the timeline with all others yet
 */
public record Dependency(int partitionId, long timelineId, long entryIndex, boolean isUnverified) {
  /** Returns whether this entry is later than the given one of the same partition. */
  public boolean isAfter(long otherTimelineId, long otherEntryIndex) {
    return timelineId == otherTimelineId
        ? entryIndex > otherEntryIndex
        : timelineId > otherTimelineId;
  }

  public static Dependency read(ByteBuf input) {
    return new Dependency(
        Wire.readVarintAsInt(input),
        Wire.readVarint(input),
        Wire.readVarint(input),
        input.readBoolean());
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, partitionId);
    Wire.writeVarint(output, timelineId);
    Wire.writeVarint(output, entryIndex);
    output.writeBoolean(isUnverified);
  }
}
