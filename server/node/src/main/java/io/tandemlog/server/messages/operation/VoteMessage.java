package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The only message between the leaders of two partitions.
 *
 * @param recoveryNumber the number under which the message was sent
 * @param watermark every transaction of the source with a proposal at or below it is durable, and
 *     no other can get such a proposal
 * @param submitMicros the transaction's submit time; only in a query
 */
public record VoteMessage(
    int flags,
    TransactionId id,
    int sourcePartition,
    int recoveryNumber,
    long watermark,
    long submitMicros,
    Vote vote) {
  /** Asks for the receiver's vote. A receiver that lacks the id fences it. */
  public static final int QUERY_FLAG = 1;

  /** The source has committed all its rows of the transaction. */
  public static final int DURABLE_FLAG = 2;

  static VoteMessage read(ByteBuf input) {
    int flags = input.readUnsignedByte();
    return new VoteMessage(
        flags,
        TransactionId.read(input),
        Wire.readVarintAsInt(input),
        Wire.readVarintAsInt(input),
        input.readLong(),
        (flags & QUERY_FLAG) == 0 ? 0 : input.readLong(),
        Vote.read(input));
  }

  void write(ByteBuf output) {
    id.writeId(output.writeByte(flags));
    Wire.writeVarint(output, sourcePartition);
    Wire.writeVarint(output, recoveryNumber);
    output.writeLong(watermark);
    if (isQuery()) {
      output.writeLong(submitMicros);
    }
    vote.write(output);
  }

  public boolean isQuery() {
    return (flags & QUERY_FLAG) != 0;
  }

  public boolean isDurable() {
    return (flags & DURABLE_FLAG) != 0;
  }
}
