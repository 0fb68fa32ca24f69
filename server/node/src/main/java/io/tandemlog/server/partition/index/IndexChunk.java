package io.tandemlog.server.partition.index;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log positions, lengths, checksums and timestamps of consecutive records of one stream. The
 * checksums end the stored value, and are missing in data formats 1 to 4.
 */
public final class IndexChunk {
  /** The most records in one stored chunk. */
  public static final int MAX_STORED_RECORDS = 512;

  private final long firstOffset;
  private final long[] fields;

  /** The value that this chunk was decoded from, if any. */
  private byte @Nullable [] storedValue;

  public IndexChunk(long firstOffset, int recordCount) {
    this.firstOffset = firstOffset;
    this.fields = new long[3 * recordCount];
  }

  /** Decodes a stored chunk. Its key holds {@code endOffset}. */
  public static IndexChunk decode(long endOffset, byte[] value) {
    ArrayReader input = new ArrayReader(value, 0);
    int recordCount = Objects.checkIndex(input.readVarintAsInt(), value.length);
    IndexChunk chunk = new IndexChunk(endOffset - recordCount, recordCount);
    chunk.storedValue = value;
    long position = 0;
    long timestamp = 0;
    for (long offset = chunk.firstOffset; offset < endOffset; offset++) {
      position = Deltas.decode(input.readVarint(), position);
      timestamp += input.readVarint();
      chunk.set(
          offset, position, input.readVarintAsInt(), StoredRecord.UNKNOWN_CHECKSUM, timestamp);
    }
    for (long offset = chunk.firstOffset; input.isReadable(); offset++) {
      chunk.setLocation(offset, chunk.getPosition(offset), input.readInt());
    }
    return chunk;
  }

  /** Returns the timestamp of a stored chunk's first record. */
  public static long decodeFirstTimestamp(byte[] value) {
    ArrayReader input = new ArrayReader(value, 0);
    input.readVarint(); // The record count.
    input.readVarint(); // The position.
    return input.readVarint();
  }

  /** Returns a copy with room for the entries up to {@code endOffset}. */
  public IndexChunk copyWithEnd(long endOffset) {
    IndexChunk copy = new IndexChunk(firstOffset, Math.toIntExact(endOffset - firstOffset));
    System.arraycopy(fields, 0, copy.fields, 0, fields.length);
    return copy;
  }

  /** Stores the entries. */
  public void store(KeyValueStore.Batch batch, int partitionId, StreamName name) {
    for (long start = firstOffset; start < getEndOffset(); start += MAX_STORED_RECORDS) {
      long end = Math.min(start + MAX_STORED_RECORDS, getEndOffset());
      batch.put(PartitionKeys.getChunkKey(partitionId, name, end), encodeRange(start, end));
    }
  }

  /**
   * Replaces the stored chunk that this one was decoded from by the entries from {@code
   * startOffset} on, of which there may be none. The read and this call are one job in store order.
   */
  public void replaceStored(
      KeyValueStore.Batch batch, int partitionId, StreamName name, long startOffset) {
    byte[] key = PartitionKeys.getChunkKey(partitionId, name, getEndOffset());
    // The cleaner's counts of live bytes fall only with a delete.
    batch.deleteEntry(key, Objects.requireNonNull(storedValue));
    storedValue = null;
    if (startOffset < getEndOffset()) {
      batch.put(key, encodeRange(startOffset, getEndOffset()));
    }
  }

  public void set(long offset, long position, int length, int checksum, long timestamp) {
    int index = getIndex(offset);
    fields[index] = position;
    fields[index + 1] = (long) checksum << Integer.SIZE | length;
    fields[index + 2] = timestamp;
  }

  public void setLocation(long offset, long position, int checksum) {
    set(offset, position, getLength(offset), checksum, getTimestamp(offset));
  }

  public RecordLocation getLocation(long offset) {
    return new RecordLocation(offset, getPosition(offset), getLength(offset), getChecksum(offset));
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  public long getEndOffset() {
    return firstOffset + fields.length / 3;
  }

  public boolean containsOffset(long offset) {
    return offset >= firstOffset && offset < getEndOffset();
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

  public int getChecksum(long offset) {
    return (int) (fields[getIndex(offset) + 1] >> Integer.SIZE);
  }

  private int getIndex(long offset) {
    return 3 * Math.toIntExact(offset - firstOffset);
  }

  private byte[] encodeRange(long start, long end) {
    byte[] output = new byte[Varints.MAX_BYTES * (1 + 3 * (int) (end - start))];
    int size = Varints.put(output, 0, end - start);
    long position = 0;
    long timestamp = 0;
    for (long offset = start; offset < end; offset++) {
      size = Varints.put(output, size, Deltas.encode(getPosition(offset), position));
      size = Varints.put(output, size, getTimestamp(offset) - timestamp);
      size = Varints.put(output, size, getLength(offset));
      position = getPosition(offset);
      timestamp = getTimestamp(offset);
    }
    ByteBuffer value = ByteBuffer.allocate(size + Integer.BYTES * (int) (end - start));
    value.put(output, 0, size);
    for (long offset = start; offset < end; offset++) {
      value.putInt(getChecksum(offset));
    }
    return value.array();
  }
}
