package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/**
 * A new record that a leader pushes to gateways. The {@link StoredRecord} is {@code length} bytes
 * at {@code index} of {@code buffer}.
 */
public record LiveRecord(
    int partitionId,
    StreamName name,
    int epoch,
    long offset,
    long timestamp,
    ByteBuf buffer,
    int index,
    int length) {
  public static final MessageType<LiveRecord> TYPE =
      MessageType.ofView(
          MessageId.LIVE_RECORD, Lane.DELIVERY, () -> LiveRecord::read, LiveRecord::write);

  /** Starts a body. The caller appends the {@link StoredRecord}. */
  public static void writeHeader(
      ByteBuf output, int partitionId, StreamName name, int epoch, long offset, long timestamp) {
    Wire.writeVarint(output, partitionId);
    name.writeName(output);
    Wire.writeVarint(output, epoch);
    Wire.writeVarint(output, offset);
    output.writeLong(timestamp);
  }

  private static LiveRecord read(ByteBuf input) {
    LiveRecord live =
        new LiveRecord(
            Wire.readVarintAsInt(input),
            StreamName.read(input),
            Wire.readVarintAsInt(input),
            Wire.readVarint(input),
            input.readLong(),
            input,
            input.readerIndex(),
            input.readableBytes());
    StoredRecord.checkLayout(input, live.length);
    return live;
  }

  /** Sets the indexes of {@code buffer} to the stored record, and returns it. */
  public ByteBuf selectStoredRecord() {
    return buffer.setIndex(index, index + length);
  }

  private void write(ByteBuf output) {
    writeHeader(output, partitionId, name, epoch, offset, timestamp);
    output.writeBytes(buffer, index, length);
  }
}
