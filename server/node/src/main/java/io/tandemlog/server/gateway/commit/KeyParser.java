package io.tandemlog.server.gateway.commit;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.KeyLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Builds the idempotency key of a COMMIT frame, and refuses one that may have been forgotten. */
public final class KeyParser {
  private final ClusterView cluster;

  /** The stream {@code index} of a frame, and its range in the frame. */
  @SuppressWarnings("ArrayRecordComponent")
  record StreamRange(
      int index, byte[] name, int firstRecord, int recordCount, int startIndex, int endIndex) {}

  /**
   * All that a key depends on. The content starts at {@code contentIndex} in the frame.
   *
   * @param changes the encoded {@link StreamChanges} by stream index, which the caller adds
   */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyFields(
      byte[] scopedName,
      int contentIndex,
      List<StreamRange> streams,
      boolean hasCursors,
      long pendingMillis,
      long[] appendStreams,
      Map<Integer, byte[]> changes) {}

  public KeyParser(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Reads the key's fields after the streams. The content starts at {@code contentIndex}. */
  KeyFields readFields(
      ByteBuf body,
      byte[] scopedName,
      int contentIndex,
      List<StreamRange> streams,
      boolean hasCursors)
      throws InvalidRequestException {
    Windows accepted = cluster.getWindowPolicy().accepted();
    long pendingMillis = readAge(body, accepted.getKeyGraceMicros() / 1000, "has been pending for");
    readAge(body, accepted.keyMicros() / 1000, "was committed again after");
    return new KeyFields(
        scopedName,
        contentIndex,
        streams,
        hasCursors,
        pendingMillis,
        readAppendStreams(body),
        new HashMap<>());
  }

  /** Also validates the compressed {@code records}, whose uncompressed data the digests cover. */
  static IdempotencyKey createKey(KeyFields fields, FrameRecords records)
      throws InvalidRequestException {
    List<StreamRange> streams = fields.streams;
    boolean hasOnlyAppends = !fields.hasCursors && fields.changes.isEmpty();
    // With only appends, the frame's order is theirs, and so part of the content.
    List<StreamRange> canonical = streams;
    if (!hasOnlyAppends) {
      canonical = new ArrayList<>(streams);
      canonical.sort((first, second) -> Arrays.compareUnsigned(first.name, second.name));
    }
    long tracedDigest = computeDigest(fields, records, canonical, /* omitsTraceContext= */ false);
    return new IdempotencyKey(
        fields.scopedName,
        records.hasTraceContext()
            ? computeDigest(fields, records, canonical, /* omitsTraceContext= */ true)
            : tracedDigest,
        tracedDigest,
        canonical.equals(streams)
            ? tracedDigest
            : computeDigest(fields, records, streams, /* omitsTraceContext= */ false),
        hasOnlyAppends && streams.stream().allMatch(stream -> stream.recordCount == 1)
            ? KeyLayout.IDENTITY
            : createLayout(fields, canonical),
        fields.pendingMillis);
  }

  private static KeyLayout createLayout(KeyFields fields, List<StreamRange> canonical)
      throws InvalidRequestException {
    List<StreamRange> streams = fields.streams;
    long[] streamRanks = new long[streams.size()];
    for (int rank = 0; rank < streamRanks.length; rank++) {
      streamRanks[canonical.get(rank).index] = rank;
    }
    long[] appendRanks =
        Arrays.stream(resolveAppendOrder(fields.appendStreams, streams))
            .map(index -> streamRanks[(int) index])
            .toArray();
    return new KeyLayout(streamRanks, appendRanks);
  }

  private static long readAge(ByteBuf body, long limitMillis, String description)
      throws InvalidRequestException {
    long ageMillis = Wire.readVarint(body);
    if (Long.compareUnsigned(ageMillis, limitMillis) > 0) {
      String message =
          "the transaction %s %s ms; past %d ms its idempotency key may be forgotten, so its outcome is unknown"
              .formatted(description, Long.toUnsignedString(ageMillis), limitMillis);
      InvalidRequestException.throwIfPresent(ErrorDetail.of(ErrorCode.EXPIRED, message));
    }
    return ageMillis;
  }

  private static long[] readAppendStreams(ByteBuf body) throws InvalidRequestException {
    int count = Wire.readLength(body);
    InvalidRequestException.checkLimit(
        "the length of append_streams", count, Limits.MAX_TRANSACTION_RECORDS);
    long[] appendStreams = new long[count];
    Arrays.setAll(appendStreams, _ -> Wire.readVarint(body));
    return appendStreams;
  }

  /** Returns each append's stream index. Empty {@code appendStreams} mean the frame's order. */
  private static long[] resolveAppendOrder(long[] appendStreams, List<StreamRange> streams)
      throws InvalidRequestException {
    long[] frameOrder =
        streams.stream()
            .flatMapToLong(stream -> LongStream.range(0, stream.recordCount).map(_ -> stream.index))
            .toArray();
    if (appendStreams.length == 0) {
      return frameOrder;
    }
    if (!Arrays.equals(Arrays.stream(appendStreams).sorted().toArray(), frameOrder)) {
      throw new InvalidRequestException("append_streams does not name the stream of each record");
    }
    return appendStreams;
  }

  /** Two checksums with different polynomials make 64 bits. Both are hardware-accelerated. */
  private static long computeDigest(
      KeyFields fields,
      FrameRecords records,
      List<StreamRange> digestOrder,
      boolean omitsTraceContext)
      throws InvalidRequestException {
    CRC32C upperHalf = new CRC32C();
    CRC32 lowerHalf = new CRC32();
    Consumer<ByteBuffer> digest =
        bytes -> {
          int position = bytes.position();
          upperHalf.update(bytes);
          lowerHalf.update(bytes.position(position));
        };
    records.scanUncompressed(
        fields.contentIndex, fields.streams.getFirst().startIndex, 0, 0, omitsTraceContext, digest);
    for (StreamRange stream : digestOrder) {
      int endRecord = stream.firstRecord + stream.recordCount;
      records.scanUncompressed(
          stream.startIndex,
          stream.endIndex,
          stream.firstRecord,
          endRecord,
          omitsTraceContext,
          digest);
      byte[] changes = fields.changes.get(stream.index);
      if (changes != null) {
        digest.accept(ByteBuffer.wrap(changes));
      }
    }
    return upperHalf.getValue() << Integer.SIZE | lowerHalf.getValue();
  }
}
