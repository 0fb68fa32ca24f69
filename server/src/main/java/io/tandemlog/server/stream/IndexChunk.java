package io.tandemlog.server.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.storage.KeyValueStore;

/** The log positions, lengths and timestamps of consecutive records of one stream. */
public final class IndexChunk {
  /** The most records in one stored chunk. */
  public static final int MAX_STORED_RECORDS = 512;

  private final long firstOffset;
  private final long[] fields;

  public IndexChunk(long firstOffset, int recordCount) {
    this.firstOffset = firstOffset;
    this.fields = new long[3 * recordCount];
  }

  /** Decodes a stored chunk. Its key holds {@code endOffset}. */
  public static IndexChunk decode(long endOffset, byte[] value) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    int recordCount = Wire.readLength(input);
    IndexChunk chunk = new IndexChunk(endOffset - recordCount, recordCount);
    long position = 0;
    long timestamp = 0;
    for (long offset = chunk.firstOffset; offset < endOffset; offset++) {
      position = Deltas.read(input, position);
      timestamp += Wire.readVarint(input);
      chunk.set(offset, position, Wire.readVarintAsInt(input), timestamp);
    }
    return chunk;
  }

  /** Stores the entries, using {@code scratch} as the work space. */
  public void store(KeyValueStore.Batch batch, int partitionId, StreamName name, ByteBuf scratch) {
    for (long start = firstOffset; start < getEndOffset(); start += MAX_STORED_RECORDS) {
      long end = Math.min(start + MAX_STORED_RECORDS, getEndOffset());
      Wire.writeVarint(scratch.clear(), end - start);
      for (long offset = start; offset < end; offset++) {
        boolean isFirst = offset == start;
        Deltas.write(scratch, getPosition(offset), isFirst ? 0 : getPosition(offset - 1));
        Wire.writeVarint(scratch, getTimestamp(offset) - (isFirst ? 0 : getTimestamp(offset - 1)));
        Wire.writeVarint(scratch, getLength(offset));
      }
      batch.put(PartitionKeys.getChunkKey(partitionId, name, end), ByteBufUtil.getBytes(scratch));
    }
  }

  public void set(long offset, long position, int length, long timestamp) {
    int index = getIndex(offset);
    fields[index] = position;
    fields[index + 1] = length;
    fields[index + 2] = timestamp;
  }

  public void setPosition(long offset, long position) {
    fields[getIndex(offset)] = position;
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  public long getEndOffset() {
    return firstOffset + fields.length / 3;
  }

  public long getPosition(long offset) {
    return fields[getIndex(offset)];
  }

  public int getLength(long offset) {
    return (int) fields[getIndex(offset) + 1];
  }

  public long getTimestamp(long offset) {
    return fields[getIndex(offset) + 2];
  }

  private int getIndex(long offset) {
    return 3 * Math.toIntExact(offset - firstOffset);
  }
}
