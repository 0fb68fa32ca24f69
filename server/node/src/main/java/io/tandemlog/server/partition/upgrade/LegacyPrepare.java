package io.tandemlog.server.partition.upgrade;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of a transaction.
 *
 * @param contentDigest 0 in data format 1
 * @param peers for the coordinator the other partitions, ascending; otherwise the coordinator
 * @param previousSequence the sender's preceding transaction, or 0; for the coordinator only
 * @param streamCount the number of streams in the whole transaction; for the coordinator only
 * @param encodedTail the encoding of the fields after {@code submitMicros}
 */
@SuppressWarnings("ArrayRecordComponent")
record LegacyPrepare(
    int contentDigest,
    TransactionId id,
    long submitMicros,
    long watermark,
    boolean isCoordinator,
    int[] peers,
    long previousSequence,
    int streamCount,
    @Nullable IdempotencyKey key,
    List<LegacyWrite> writes,
    byte[] encodedTail) {
  private static final int COORDINATOR_FLAG = 1;
  private static final int KEY_FLAG = 2;
  private static final int FLAG_BITS = 2;

  static LegacyPrepare read(ByteBuf input, long baseMicros, boolean hasDigest) {
    int contentDigest = hasDigest ? input.readInt() : 0;
    TransactionId id = TransactionId.read(input);
    long submitMicros = Deltas.read(input, baseMicros);
    int tailIndex = input.readerIndex();
    long watermark = id.getSequence() - Wire.readVarint(input);
    int countAndFlags = Wire.readVarintAsInt(input);
    int[] peers = new int[countAndFlags >> FLAG_BITS];
    Arrays.setAll(peers, _ -> Wire.readVarintAsInt(input));
    boolean isCoordinator = (countAndFlags & COORDINATOR_FLAG) != 0;
    long previousDistance = isCoordinator ? Wire.readVarint(input) : 0;
    int streamCount = isCoordinator ? Wire.readVarintAsInt(input) : 0;
    IdempotencyKey key =
        (countAndFlags & KEY_FLAG) == 0
            ? null
            : new IdempotencyKey(Wire.readBytes(input), input.readLong());
    List<LegacyWrite> writes = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      writes.add(LegacyWrite.read(input));
    }
    return new LegacyPrepare(
        contentDigest,
        id,
        submitMicros,
        watermark,
        isCoordinator,
        peers,
        previousDistance == 0 ? 0 : id.getSequence() - previousDistance,
        streamCount,
        key,
        writes,
        ByteBufUtil.getBytes(input, tailIndex, input.readerIndex() - tailIndex));
  }

  /** Writes what {@link #read} reads with a digest and a {@code baseMicros} of 0. */
  void write(ByteBuf output) {
    id.writeId(output.writeInt(contentDigest));
    Deltas.write(output, submitMicros, 0);
    output.writeBytes(encodedTail);
  }

  TransactionId getPreviousId() {
    return new TransactionId(id.getClientId(), previousSequence);
  }

  int getPayloadBytes() {
    return writes.stream().mapToInt(LegacyWrite::getPayloadBytes).sum();
  }

  /**
   * Returns the encoding as a {@link Prepare}. The names of the other partitions' streams are
   * unknown, so the first hash of each partition stands for them.
   */
  byte[] encodeConverted(int partitionId, PartitionMap partitions) {
    PrepareHeader header = new PrepareHeader();
    header.flags =
        (isCoordinator ? Prepare.COORDINATOR_FLAG : 0) | (key == null ? 0 : Prepare.KEY_FLAG);
    header.clientId = id.getClientId();
    header.sequence = id.getSequence();
    header.watermark = watermark;
    header.submitMicros = submitMicros;
    header.contentDigest = contentDigest;
    header.payloadBytes = getPayloadBytes();
    header.writeCount = writes.size();
    ArrayWriter output = new ArrayWriter();
    header.writeHeader(output);

    int[] hashes = new int[streamCount];
    Arrays.setAll(hashes, i -> getFirstHash(i < peers.length ? peers[i] : partitionId, partitions));
    int senderHash = getFirstHash(isCoordinator ? partitionId : peers[0], partitions);
    Prepare.writeRouting(output, senderHash, /* previousDistance= */ 0, hashes, streamCount);
    if (key != null) {
      key.write(output);
    }
    writes.forEach(write -> write.writeConverted(output));
    return Arrays.copyOf(output.getArray(), output.getSize());
  }

  private static int getFirstHash(int partitionId, PartitionMap partitions) {
    return (int) partitions.getRange(partitionId).start();
  }
}
