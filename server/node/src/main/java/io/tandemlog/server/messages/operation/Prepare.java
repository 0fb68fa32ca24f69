package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.Deltas;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of a transaction. Its records are in the entry's payload.
 *
 * @param contentDigest a digest of the whole transaction. Parts with different digests never commit
 *     together, even if a client has sent them under one id.
 * @param peers for the coordinator the other partitions, ascending; otherwise the coordinator
 * @param previousSequence the sender's preceding transaction, or 0; for the coordinator only
 * @param streamCount the number of streams in the whole transaction; for the coordinator only
 * @param key for the coordinator only. The leader logs it only if it found no original.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Prepare(
    TransactionId id,
    long submitMicros,
    int contentDigest,
    long watermark,
    boolean isCoordinator,
    int[] peers,
    long previousSequence,
    int streamCount,
    @Nullable IdempotencyKey key,
    StreamWrite[] writes)
    implements Operation {
  private static final int COORDINATOR_FLAG = 1;
  private static final int KEY_FLAG = 2;
  private static final int FLAG_BITS = 2;

  public static Prepare read(ByteBuf input, long baseMicros) {
    return readFields(input, baseMicros, input.readInt());
  }

  /** Reads only as far as the id. */
  public static TransactionId readId(ByteBuf input) {
    return TransactionId.read(input.skipBytes(Integer.BYTES));
  }

  /** Reads the encoding of data format 1. */
  public static Prepare readWithoutDigest(ByteBuf input, long baseMicros) {
    return readFields(input, baseMicros, 0);
  }

  private static Prepare readFields(ByteBuf input, long baseMicros, int contentDigest) {
    TransactionId id = TransactionId.read(input);
    long submitMicros = Deltas.read(input, baseMicros);
    long watermark = id.getSequence() - Wire.readVarint(input);
    int countAndFlags = Wire.readVarintAsInt(input);
    int[] peers = new int[Objects.checkIndex(countAndFlags >> FLAG_BITS, input.readableBytes())];
    for (int i = 0; i < peers.length; i++) {
      peers[i] = Wire.readVarintAsInt(input);
    }
    boolean isCoordinator = (countAndFlags & COORDINATOR_FLAG) != 0;
    long previousDistance = isCoordinator ? Wire.readVarint(input) : 0;
    int streamCount = isCoordinator ? Wire.readVarintAsInt(input) : 0;
    IdempotencyKey key =
        (countAndFlags & KEY_FLAG) == 0
            ? null
            : new IdempotencyKey(Wire.readBytes(input), input.readLong());
    StreamWrite[] writes = new StreamWrite[Wire.readLength(input)];
    for (int i = 0; i < writes.length; i++) {
      writes[i] = StreamWrite.read(input);
    }
    long previousSequence = previousDistance == 0 ? 0 : id.getSequence() - previousDistance;
    return new Prepare(
        id,
        submitMicros,
        contentDigest,
        watermark,
        isCoordinator,
        peers,
        previousSequence,
        streamCount,
        key,
        writes);
  }

  @Override
  public int getType() {
    return PREPARE;
  }

  @Override
  public void write(ByteBuf output, long baseMicros) {
    id.writeId(output.writeInt(contentDigest));
    Deltas.write(output, submitMicros, baseMicros);
    Wire.writeVarint(output, id.getSequence() - watermark);
    int flags = (isCoordinator ? COORDINATOR_FLAG : 0) | (key != null ? KEY_FLAG : 0);
    Wire.writeVarint(output, (long) peers.length << FLAG_BITS | flags);
    for (int peer : peers) {
      Wire.writeVarint(output, peer);
    }
    if (isCoordinator) {
      Wire.writeVarint(output, previousSequence == 0 ? 0 : id.getSequence() - previousSequence);
      Wire.writeVarint(output, streamCount);
    }
    if (key != null) {
      Wire.writeBytes(output, key.scopedName());
      output.writeLong(key.contentDigest());
    }
    Wire.writeVarint(output, writes.length);
    for (StreamWrite write : writes) {
      write.write(output);
    }
  }

  public TransactionId getPreviousId() {
    return new TransactionId(id.getClientId(), previousSequence);
  }

  public int getPayloadBytes() {
    int total = 0;
    for (StreamWrite write : writes) {
      total += write.getPayloadBytes();
    }
    return total;
  }
}
