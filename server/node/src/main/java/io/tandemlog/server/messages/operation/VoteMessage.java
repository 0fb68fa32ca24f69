package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import java.util.List;

/**
 * The only message between the leaders of two partitions.
 *
 * @param recoveryNumber the number under which the message was sent
 * @param sourceEpoch the number of the source's own last recovery, or 0
 * @param watermark every transaction of the source with a proposal at or below it is durable, and
 *     no other can get such a proposal
 * @param submitMicros the transaction's submit time; only in a query or a no vote
 * @param clockMicros the source's clock, which covers what an abort's reason reveals; only in a no
 *     vote
 * @param dependencies the entries that the vote relies on: the source's last applied one, and those
 *     with the votes that it has combined but not logged
 */
public record VoteMessage(
    int flags,
    TransactionId id,
    int sourcePartition,
    int recoveryNumber,
    int sourceEpoch,
    long watermark,
    long submitMicros,
    long clockMicros,
    Vote vote,
    List<Dependency> dependencies) {
  /** Asks for the receiver's vote. A receiver that lacks the id fences it. */
  public static final int QUERY_FLAG = 1;

  /** The source has committed all its rows of the transaction. */
  public static final int DURABLE_FLAG = 2;

  /** The receiver's PREPARE may be large, and so arrive long after this vote. */
  public static final int LARGE_PREPARE_FLAG = 4;

  /**
   * Asks the receiver to vote first, because the source now withholds its vote. The source has not
   * logged the transaction, so the message is no vote. It needs format level 2.
   */
  public static final int RELEASE_FLAG = 8;

  static VoteMessage read(ByteBuf input) {
    int flags = input.readUnsignedByte();
    TransactionId id = TransactionId.read(input);
    int sourcePartition = Wire.readVarintAsInt(input);
    int recoveryNumber = Wire.readVarintAsInt(input);
    int sourceEpoch = recoveryNumber > 0 ? Wire.readVarintAsInt(input) : 0;
    long watermark = input.readLong();
    Vote vote = Vote.read(input);
    long submitMicros = hasSubmitTime(flags, vote) ? input.readLong() : 0;
    long clockMicros = vote.value() == Vote.ABORT ? input.readLong() : 0;
    return new VoteMessage(
        flags,
        id,
        sourcePartition,
        recoveryNumber,
        sourceEpoch,
        watermark,
        submitMicros,
        clockMicros,
        vote,
        Decoder.readRemaining(input, Dependency::read));
  }

  void write(ByteBuf output) {
    id.writeId(output.writeByte(flags));
    Wire.writeVarint(output, sourcePartition);
    Wire.writeVarint(output, recoveryNumber);
    if (recoveryNumber > 0) {
      Wire.writeVarint(output, sourceEpoch);
    }
    output.writeLong(watermark);
    vote.write(output);
    if (hasSubmitTime(flags, vote)) {
      output.writeLong(submitMicros);
    }
    if (vote.value() == Vote.ABORT) {
      output.writeLong(clockMicros);
    }
    for (int i = 0; i < dependencies.size(); i++) {
      dependencies.get(i).write(output);
    }
  }

  private static boolean hasSubmitTime(int flags, Vote vote) {
    return (flags & QUERY_FLAG) != 0 || vote.value() == Vote.ABORT;
  }

  /** Returns whether this is a no vote without a stored result, as for an obsolete id. */
  public boolean lacksResult() {
    return vote.value() == Vote.ABORT && submitMicros == 0;
  }

  public boolean isQuery() {
    return (flags & QUERY_FLAG) != 0;
  }

  public boolean isRelease() {
    return (flags & RELEASE_FLAG) != 0;
  }

  public boolean mayPrecedeLargePrepare() {
    return (flags & LARGE_PREPARE_FLAG) != 0;
  }

  public boolean isDurable() {
    return (flags & DURABLE_FLAG) != 0;
  }
}
