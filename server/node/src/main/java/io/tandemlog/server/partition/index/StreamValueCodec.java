package io.tandemlog.server.partition.index;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.EncodedCursors;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.StreamValue;
import java.util.Arrays;
import java.util.Map;

/** Encodes the values of {@link PartitionKeys#STREAM_TABLE}. */
public final class StreamValueCodec {
  /** No value of data formats 1 to 5 starts with this, because it is not a shortest varint. */
  private static final byte[] PREFIX = {(byte) 0x80, 0};

  private static final int MAX_TIMELINE_START_COUNT = 8;
  private static final int TIMELINE_START_OFFSET_BITS = 48;

  private StreamValueCodec() {}

  public static byte[] encode(StreamValue value) {
    return Protos.encodeWithPrefix(PREFIX, value);
  }

  public static StreamValue decode(byte[] encoded) {
    return Arrays.equals(encoded, 0, PREFIX.length, PREFIX, 0, PREFIX.length)
        ? Protos.parse(StreamValue.parser(), encoded, PREFIX.length)
        : decodeLegacy(encoded);
  }

  /** Returns the count, and then each name and value; or no bytes if there is no cursor. */
  public static ByteString encodeCursors(Map<String, Long> cursors) {
    if (cursors.isEmpty()) {
      return ByteString.EMPTY;
    }
    ByteBuf output = Unpooled.buffer();
    EncodedCursors.write(output, cursors);
    return ByteString.copyFrom(output.nioBuffer());
  }

  /** Returns immutable cursors that take no more memory than their encoding. */
  public static Map<String, Long> decodeCursors(StreamValue value) {
    return value.getCursors().isEmpty()
        ? Map.of()
        : EncodedCursors.read(Unpooled.wrappedBuffer(value.getCursors().toByteArray()));
  }

  private static StreamValue decodeLegacy(byte[] encoded) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    StreamValue.Builder value =
        StreamValue.newBuilder()
            .setFirstOffset(Wire.readVarint(input))
            .setNextOffset(Wire.readVarint(input))
            .setIsDeleted(Wire.readBoolean(input))
            .setCursors(encodeCursors(EncodedCursors.read(input)));
    if (input.isReadable()) {
      value.setHistoryVersion(Wire.readVarintAsInt(input));
    }
    if (input.isReadable()) {
      value.setTrimmedTimelineNumber(
          findTimelineNumber(Wire.readVarints(input), value.getFirstOffset() - 1));
    }
    return value.build();
  }

  /**
   * Returns the latest timeline that the record at {@code offset} may be from. Each of data format
   * 5's {@code starts} is a timeline's number, above the stream's first offset in that timeline.
   */
  private static int findTimelineNumber(long[] starts, long offset) {
    // A full array may have dropped the starts of any lower timelines.
    long number =
        starts.length == MAX_TIMELINE_START_COUNT
            ? (starts[0] >> TIMELINE_START_OFFSET_BITS) - 1
            : 0;
    for (long start : starts) {
      if ((start & ((1L << TIMELINE_START_OFFSET_BITS) - 1)) <= offset) {
        number = start >> TIMELINE_START_OFFSET_BITS;
      }
    }
    return (int) number;
  }
}
