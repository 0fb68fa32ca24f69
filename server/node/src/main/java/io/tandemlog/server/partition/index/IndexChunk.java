package io.tandemlog.server.partition.index;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.Deltas;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log positions, lengths, checksums and timestamps of consecutive records of one stream. The
 * checksums end the stored value, and are missing in data formats 1 to 4. The records of an
 * archived chunk are in one object of the archive, and have negative positions.
 */
public final class IndexChunk {
  /** The most records in one stored chunk. */
  public static final int MAX_STORED_RECORDS = 512;

  /** An archived record's position is this plus its position in the object, so no log has it. */
  private static final long ARCHIVE_START = Long.MIN_VALUE / 2;

  private final long firstOffset;
  private final long[] fields;

  /** The value that this chunk was decoded from, if any. */
  private byte @Nullable [] storedValue;

  /** Null if the records are in the log. */
  private final @Nullable ArchivedObject object;

  public IndexChunk(long firstOffset, int recordCount) {
    this(firstOffset, recordCount, null);
  }

  private IndexChunk(long firstOffset, int recordCount, @Nullable ArchivedObject object) {
    this.object = object;
    this.firstOffset = firstOffset;
    this.fields = new long[3 * recordCount];
  }

  /** Decodes a stored chunk. Its key holds {@code endOffset}. */
  public static IndexChunk decode(long endOffset, byte[] value) {
    ArrayReader input = new ArrayReader(value, 0);
    ArchivedObject object = readObject(input, value);
    int recordCount = Objects.checkIndex(input.readVarintAsInt(), value.length);

    IndexChunk chunk = new IndexChunk(endOffset - recordCount, recordCount, object);
    chunk.storedValue = value;
    long position = object == null ? 0 : ARCHIVE_START;
    long timestamp = 0;
    for (long offset = chunk.firstOffset; offset < endOffset; offset++) {
      position =
          chunk.hasStoredPosition(offset, chunk.firstOffset)
              ? Deltas.decode(input.readVarint(), position)
              : position + chunk.getLength(offset - 1);
      timestamp += input.readVarint();
      chunk.set(
          offset, position, input.readVarintAsInt(), StoredRecord.UNKNOWN_CHECKSUM, timestamp);
    }
    for (long offset = chunk.firstOffset; input.isReadable(); offset++) {
      chunk.setLocation(offset, chunk.getPosition(offset), input.readInt());
    }
    return chunk;
  }

  /**
   * Returns the entries of {@code sources} from {@code startOffset} to {@code endOffset}, for
   * records that are adjacent in {@code object} and end at {@code endPosition}.
   *
   * @throws IllegalStateException if {@code sources}, which are in order, lack one of them
   */
  public static IndexChunk createArchived(
      ArchivedObject object,
      int endPosition,
      List<IndexChunk> sources,
      long startOffset,
      long endOffset) {
    IndexChunk chunk =
        new IndexChunk(startOffset, Math.toIntExact(endOffset - startOffset), object);
    long position = ARCHIVE_START + endPosition;
    long offset = endOffset - 1;
    for (IndexChunk source : sources.reversed()) {
      for (; offset >= startOffset && source.containsOffset(offset); offset--) {
        position -= source.getLength(offset);
        chunk.set(
            offset,
            position,
            source.getLength(offset),
            source.getChecksum(offset),
            source.getTimestamp(offset));
      }
    }
    if (offset >= startOffset) {
      throw new IllegalStateException("the index lacks the archived offset " + offset);
    }
    return chunk;
  }

  /** Returns the timestamp of a stored chunk's first record. */
  public static long decodeFirstTimestamp(byte[] value) {
    ArrayReader input = new ArrayReader(value, 0);
    readObject(input, value);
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
      storeRange(batch, partitionId, name, start, end);
    }
  }

  /** Stores the entries from {@code start} to {@code end} as one chunk, if there are any. */
  public void storeRange(
      KeyValueStore.Batch batch, int partitionId, StreamName name, long start, long end) {
    if (start < end) {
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

  public boolean isArchived() {
    return object != null;
  }

  /** The chunk must be archived. */
  public ArchivedObject getObject() {
    return requireNonNull(object);
  }

  public int getObjectPosition(long offset) {
    return Math.toIntExact(getPosition(offset) - ARCHIVE_START);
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

  /** The value of an archived chunk starts with a zero byte, which is no record count. */
  private static @Nullable ArchivedObject readObject(ArrayReader input, byte[] value) {
    if (value[0] != 0) {
      return null;
    }
    input.skipBytes(1);
    return Protos.parse(ArchivedObject.parser(), input.readBytes(), 0);
  }

  /** Archived records are adjacent, so only a chunk's first has its position stored. */
  private boolean hasStoredPosition(long offset, long startOffset) {
    return object == null || offset == startOffset;
  }

  /** Returns the stored value of a chunk with the entries from {@code start} to {@code end}. */
  public byte[] encodeRange(long start, long end) {
    byte[] entries = encodeEntries(start, end);
    if (object == null) {
      return entries;
    }
    ByteBuf value = Unpooled.buffer().writeByte(0);
    Wire.writeBytes(value, object.toByteArray());
    return ByteBufUtil.getBytes(value.writeBytes(entries));
  }

  private byte[] encodeEntries(long start, long end) {
    byte[] output = new byte[Varints.MAX_BYTES * (1 + 3 * (int) (end - start))];
    int size = Varints.put(output, 0, end - start);
    long position = object == null ? 0 : ARCHIVE_START;
    long timestamp = 0;
    for (long offset = start; offset < end; offset++) {
      if (hasStoredPosition(offset, start)) {
        size = Varints.put(output, size, Deltas.encode(getPosition(offset), position));
      }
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
