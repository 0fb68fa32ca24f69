package io.tandemlog.server.partition.retention;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored retention index of one partition, and all that retention reads of its streams. For
 * each {@link NameRange} the index has a {@link RangeSummary} and the entries below. Its methods
 * block.
 */
record IndexTable(KeyValueReader store, int partitionId) {
  private static final int SUMMARY = 0;

  /** The timestamp of a stream's oldest record, and its name, to that record's offset. */
  private static final int EXPIRY = 1;

  /** A stream's name to its bytes, if the range has a limit for each stream. */
  private static final int STREAM_SIZE = 2;

  /** A stream's name to its bytes above that limit. */
  private static final int EXCESS = 3;

  /** An {@link ExpiryBlock}'s name to its entries, and that name's successor to its mask. */
  private static final int BLOCK = 4;

  /** The offset under an {@link #EXPIRY} key that has a block's oldest timestamp and its name. */
  private static final long BLOCK_OFFSET = -1;

  /** The sum of the resolutions of all summaries, which bounds the memory that they take. */
  private static final int TOTAL_RESOLUTION = 128 * SizeHistogram.RESOLUTION;

  private static final int MIN_RESOLUTION = 32;

  /** Receives single streams and blocks, in order of their oldest record. */
  interface ExpiryVisitor {
    /** Returns whether to continue. */
    boolean visitKey(long timestamp, StreamName name, Supplier<List<ExpiryEntry>> entries);
  }

  /** Receives the streams that exceed their limit, in order of name. */
  interface ExcessVisitor {
    /** Returns whether to continue. */
    boolean visitStream(StreamName name, long excessBytes);
  }

  /** The summaries of all ranges. */
  record Summaries(NavigableMap<byte[], RangeSummary> byStart) {
    @Nullable RangeSummary findSummary(StreamName name) {
      Map.Entry<byte[], RangeSummary> entry = byStart.floorEntry(name.getBytes());
      return entry != null
              && Arrays.compareUnsigned(name.getBytes(), entry.getValue().range.end().getBytes())
                  < 0
          ? entry.getValue()
          : null;
    }

    Collection<RangeSummary> getAll() {
      return byStart.values();
    }
  }

  Summaries readSummaries() {
    int[] rangeCount = {0};
    store.scan(getPrefix(SUMMARY, 0), getPrefix(SUMMARY + 1, 0), (_, _) -> ++rangeCount[0] > 0);
    int resolution =
        SizeHistogram.divideResolution(TOTAL_RESOLUTION, rangeCount[0], MIN_RESOLUTION);
    NavigableMap<byte[], RangeSummary> byStart = new TreeMap<>(Arrays::compareUnsigned);
    store.scan(
        getPrefix(SUMMARY, 0),
        getPrefix(SUMMARY + 1, 0),
        (_, value) -> {
          RangeSummary summary = RangeSummary.decode(value);
          summary.sizes.limitBuckets(resolution);
          byStart.put(summary.range.start().getBytes(), summary);
          return true;
        });
    return new Summaries(byStart);
  }

  @Nullable RangeSummary readSummary(int rangeId) {
    byte[] value = store.get(getPrefix(SUMMARY, rangeId));
    return value == null ? null : RangeSummary.decode(value);
  }

  void putSummary(KeyValueStore.Batch batch, RangeSummary summary) {
    summary.revision++;
    batch.put(getPrefix(SUMMARY, summary.id), summary.encode());
  }

  void deleteRange(KeyValueStore.Batch batch, RangeSummary summary) {
    for (int kind = SUMMARY; kind <= BLOCK; kind++) {
      batch.deleteRange(getPrefix(kind, summary.id), getPrefix(kind, summary.id + 1));
    }
  }

  void putExpiry(
      KeyValueStore.Batch batch,
      RangeSummary summary,
      long timestamp,
      StreamName name,
      long firstOffset) {
    summary.oldestTimestamp = Math.min(summary.oldestTimestamp, timestamp);
    batch.put(getExpiryKey(summary, timestamp, name), encodeLong(firstOffset));
  }

  void deleteExpiry(
      KeyValueStore.Batch batch, RangeSummary summary, long timestamp, StreamName name) {
    batch.delete(getExpiryKey(summary, timestamp, name));
  }

  /** Stores {@code entries}, whose names ascend from above those of every stored block. */
  void putBlock(KeyValueStore.Batch batch, RangeSummary summary, List<ExpiryEntry> entries) {
    ExpiryBlock block = new ExpiryBlock(entries, 0);
    batch.put(getNameKey(BLOCK, summary, getBlockName(block)), block.encodeEntries());
    putBlockState(batch, summary, block);
  }

  void removeFromBlock(
      KeyValueStore.Batch batch, RangeSummary summary, ExpiryBlock stored, long removedMask) {
    StreamName name = getBlockName(stored);
    deleteExpiry(batch, summary, stored.findOldestTimestamp(), name);
    ExpiryBlock block = new ExpiryBlock(stored.entries(), stored.removedMask() | removedMask);
    if (block.isEmpty()) {
      batch.delete(getNameKey(BLOCK, summary, name));
      batch.delete(getNameKey(BLOCK, summary, getSuccessor(name)));
    } else {
      putBlockState(batch, summary, block);
    }
  }

  /** Returns the first block whose name is at least {@code name}. */
  @Nullable ExpiryBlock findBlock(RangeSummary summary, StreamName name) {
    List<byte[]> values = new ArrayList<>(2);
    store.scan(
        getNameKey(BLOCK, summary, name),
        getPrefix(BLOCK, summary.id + 1),
        (_, value) -> {
          values.add(value);
          return values.size() < 2;
        });
    return values.isEmpty()
        ? null
        : new ExpiryBlock(ExpiryBlock.decodeEntries(values.get(0)), decodeLong(values.get(1)));
  }

  /** Visits the keys from {@code (timestamp, name)} on. */
  void scanExpiries(RangeSummary summary, long timestamp, StreamName name, ExpiryVisitor visitor) {
    byte[] endKey = getPrefix(EXPIRY, summary.id + 1);
    store.scan(
        getExpiryKey(summary, timestamp, name),
        endKey,
        (key, value) -> {
          ExpiryEntry stored =
              new ExpiryEntry(
                  ByteBuffer.wrap(key).getLong(endKey.length),
                  decodeName(key, endKey.length + Long.BYTES),
                  decodeLong(value));
          return visitor.visitKey(
              stored.timestamp(), stored.name(), () -> readEntries(summary, stored));
        });
  }

  private List<ExpiryEntry> readEntries(RangeSummary summary, ExpiryEntry stored) {
    return stored.firstOffset() == BLOCK_OFFSET
        ? requireNonNull(findBlock(summary, stored.name())).listRemainingEntries()
        : List.of(stored);
  }

  /** Adds {@code byteCount}, which may be negative. Called once for a stream in a batch. */
  void addStreamBytes(
      KeyValueStore.Batch batch, RangeSummary summary, StreamName name, long byteCount) {
    long maxBytes = summary.range.maxStreamBytes();
    if (maxBytes > 0 && byteCount != 0) {
      byte[] sizeKey = getNameKey(STREAM_SIZE, summary, name);
      long oldBytes = decodeLong(store.get(sizeKey));
      long newBytes = oldBytes + byteCount;
      storeIfPositive(batch, sizeKey, oldBytes, newBytes);
      storeIfPositive(
          batch, getNameKey(EXCESS, summary, name), oldBytes - maxBytes, newBytes - maxBytes);
    }
  }

  /** Visits the entries from {@code name} on. */
  void scanExcesses(RangeSummary summary, StreamName name, ExcessVisitor visitor) {
    byte[] endKey = getPrefix(EXCESS, summary.id + 1);
    store.scan(
        getNameKey(EXCESS, summary, name),
        endKey,
        (key, value) -> visitor.visitStream(decodeName(key, endKey.length), decodeLong(value)));
  }

  long readFirstOffset(StreamName name) {
    return PartitionKeys.readFirstOffset(store, partitionId, name);
  }

  byte @Nullable [] readValue(StreamName name) {
    return store.get(PartitionKeys.getStreamKey(partitionId, name));
  }

  RecordScan createRecordScan() {
    return new RecordScan(store, partitionId);
  }

  /** Visits one page of the chunks that the index lacks, and returns whether there may be more. */
  boolean scanUnindexedChunks(RangeSummary summary, IndexWalk.Visitor visitor) {
    return new IndexWalk(
            store,
            partitionId,
            PartitionKeys.getChunkKey(partitionId, summary.buildStream, summary.buildOffset + 1),
            PartitionKeys.getChunkKey(partitionId, summary.range.end(), 0),
            visitor)
        .visitPage();
  }

  static StreamName getSuccessor(StreamName name) {
    return new StreamName(StoreKeys.getSuccessor(name.getBytes()));
  }

  /** Returns a name that no stream has, because it ends with a zero byte. */
  private static StreamName getBlockName(ExpiryBlock block) {
    return getSuccessor(block.entries().getLast().name());
  }

  private void putBlockState(KeyValueStore.Batch batch, RangeSummary summary, ExpiryBlock block) {
    StreamName name = getBlockName(block);
    batch.put(getNameKey(BLOCK, summary, getSuccessor(name)), encodeLong(block.removedMask()));
    putExpiry(batch, summary, block.findOldestTimestamp(), name, BLOCK_OFFSET);
  }

  private static void storeIfPositive(
      KeyValueStore.Batch batch, byte[] key, long oldValue, long newValue) {
    if (newValue > 0) {
      batch.put(key, encodeLong(newValue));
    } else if (oldValue > 0) {
      batch.delete(key);
    }
  }

  private byte[] getPrefix(int kind, int rangeId) {
    return allocateKey(kind, rangeId, 0).array();
  }

  private byte[] getExpiryKey(RangeSummary summary, long timestamp, StreamName name) {
    return allocateKey(EXPIRY, summary.id, Long.BYTES + name.getBytes().length)
        .putLong(timestamp)
        .put(name.getBytes())
        .array();
  }

  private byte[] getNameKey(int kind, RangeSummary summary, StreamName name) {
    return allocateKey(kind, summary.id, name.getBytes().length).put(name.getBytes()).array();
  }

  private ByteBuffer allocateKey(int kind, int rangeId, int suffixBytes) {
    return allocateKey(partitionId, kind, rangeId, suffixBytes);
  }

  static ByteBuffer allocateKey(int partitionId, int kind, int rangeId, int suffixBytes) {
    return StoreKeys.allocateKey(
            partitionId, PartitionKeys.RETENTION_TABLE, 1 + Integer.BYTES + suffixBytes)
        .put((byte) kind)
        .putInt(rangeId);
  }

  private static StreamName decodeName(byte[] key, int startIndex) {
    return new StreamName(Arrays.copyOfRange(key, startIndex, key.length));
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static long decodeLong(byte @Nullable [] value) {
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }
}
