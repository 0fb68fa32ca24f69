package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import java.util.Arrays;

/** The running totals of one {@link NameRange} in one partition, and how far its index is built. */
final class RangeSummary {
  /** The prefix of the range's keys in the {@link IndexTable}. */
  final int id;

  final NameRange range;
  SizeHistogram sizes;

  /** Rises with every stored change. */
  long revision;

  /** All bytes that were ever added to {@link #sizes}. */
  long addedBytes;

  /** At or below every expiry entry. A scan that starts here skips the deleted entries. */
  long oldestTimestamp = Long.MAX_VALUE;

  /** The index covers the lower names, and this stream's records below {@link #buildOffset}. */
  StreamName buildStream;

  long buildOffset;

  RangeSummary(int id, NameRange range, SizeHistogram sizes) {
    this.id = id;
    this.range = range;
    this.sizes = sizes;
    buildStream = range.start();
  }

  static RangeSummary decode(byte[] value) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    RangeSummary summary =
        new RangeSummary(input.readInt(), NameRange.read(input), SizeHistogram.read(input));
    summary.revision = input.readLong();
    summary.addedBytes = input.readLong();
    summary.oldestTimestamp = input.readLong();
    summary.buildOffset = input.readLong();
    summary.buildStream = StreamName.read(input);
    return summary;
  }

  byte[] encode() {
    ByteBuf output = Unpooled.buffer().writeInt(id);
    range.write(output);
    sizes.write(output);
    output.writeLong(revision).writeLong(addedBytes).writeLong(oldestTimestamp);
    buildStream.writeName(output.writeLong(buildOffset));
    return ByteBufUtil.getBytes(output);
  }

  boolean isBuilt() {
    return buildStream.equals(range.end());
  }

  /** Returns the offset below which the index covers the stream's records. */
  long getIndexedEndOffset(StreamName name) {
    int order = Arrays.compareUnsigned(name.getBytes(), buildStream.getBytes());
    return order < 0 ? Long.MAX_VALUE : order == 0 ? buildOffset : 0;
  }

  /** Counts the chunk's records from {@code firstOffset} on, and returns their bytes. */
  long addRecords(IndexChunk chunk, long firstOffset) {
    long byteCount = 0;
    for (long offset = firstOffset; offset < chunk.getEndOffset(); offset++) {
      sizes.addBytes(chunk.getTimestamp(offset), chunk.getLength(offset));
      byteCount += chunk.getLength(offset);
    }
    addedBytes += byteCount;
    return byteCount;
  }
}
