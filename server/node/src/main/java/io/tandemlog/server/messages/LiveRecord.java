package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/** A view of a new record that a leader pushes to gateways. A loop reuses it for every message. */
public final class LiveRecord {
  public static final MessageType<LiveRecord> TYPE =
      MessageType.ofView(
          MessageId.LIVE_RECORD, Lane.DELIVERY, () -> new LiveRecord()::read, LiveRecord::write);

  private int partitionId;
  private StreamName name = new StreamName(new byte[0]);
  private int epoch;
  private long timelineId;
  private long offset;
  private long timestamp;
  private ByteBuf storedRecord = Unpooled.EMPTY_BUFFER;

  private LiveRecord() {}

  /** Starts a body. The caller appends the {@link StoredRecord}. */
  public static void writeHeader(
      ByteBuf output,
      int partitionId,
      StreamName name,
      int epoch,
      long timelineId,
      long offset,
      long timestamp) {
    Wire.writeVarint(output, partitionId);
    name.writeName(output);
    Wire.writeVarint(output, epoch);
    Wire.writeVarint(output, timelineId);
    Wire.writeVarint(output, offset);
    output.writeLong(timestamp);
  }

  public int getPartitionId() {
    return partitionId;
  }

  public StreamName getName() {
    return name;
  }

  public int getEpoch() {
    return epoch;
  }

  public long getTimelineId() {
    return timelineId;
  }

  public long getOffset() {
    return offset;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public ByteBuf getStoredRecord() {
    return storedRecord;
  }

  private LiveRecord read(ByteBuf input) {
    partitionId = Wire.readVarintAsInt(input);
    name = StreamName.read(input);
    epoch = Wire.readVarintAsInt(input);
    timelineId = Wire.readVarint(input);
    offset = Wire.readVarint(input);
    timestamp = input.readLong();
    StoredRecord.checkLayout(input, input.readableBytes());
    storedRecord = input;
    return this;
  }

  private void write(ByteBuf output) {
    writeHeader(output, partitionId, name, epoch, timelineId, offset, timestamp);
    output.writeBytes(storedRecord);
  }
}
