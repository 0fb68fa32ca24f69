package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.MessageId;

/**
 * Asks any replica for a stream's records from {@code offset}.
 *
 * @param isUrgent whether the follow's lag grows while it waits. Such a fetch is not throttled.
 * @param acceptsTrimmed whether {@code offset} comes from a read that a recent trim may have
 *     followed
 * @param checksum in a repair of a record whose index entry has no checksum, the one in the
 *     sender's unverified copy; otherwise {@link StoredRecord#UNKNOWN_CHECKSUM}
 */
public record FetchRequest(
    StreamName name,
    long offset,
    int maxRecords,
    int maxBytes,
    boolean isUrgent,
    boolean acceptsTrimmed,
    int checksum) {
  public static final RequestType<FetchRequest, FetchResult> TYPE =
      new RequestType<>(
          RequestType.createMessageType(MessageId.FETCH, FetchRequest::read, FetchRequest::write),
          FetchResult::read,
          FetchResult::write);

  private static FetchRequest read(ByteBuf input) {
    return new FetchRequest(
        StreamName.read(input),
        Wire.readVarint(input),
        Wire.readVarintAsInt(input),
        Wire.readVarintAsInt(input),
        input.readBoolean(),
        input.readBoolean(),
        input.readInt());
  }

  private void write(ByteBuf output) {
    name.writeName(output);
    Wire.writeVarint(output, offset);
    Wire.writeVarint(output, maxRecords);
    Wire.writeVarint(output, maxBytes);
    output.writeBoolean(isUrgent).writeBoolean(acceptsTrimmed).writeInt(checksum);
  }
}
