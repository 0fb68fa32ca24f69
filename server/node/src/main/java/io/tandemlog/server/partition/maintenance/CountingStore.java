package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.TrimQueue;
import io.tandemlog.storage.ForwardingStore;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A store that counts, for each segment of the log, the bytes to which its index chunks refer. It
 * derives the counts from the writes themselves, so no writer can make one too low, and the cleaner
 * may release a segment whose count is 0. It also keeps the {@link DeletionTimes}.
 *
 * <p>A count is too high after a range of chunks is deleted, until the next recount, or if a chunk
 * is overwritten without a {@link Batch#delete} of its key in the same batch.
 *
 * <p>The worker of the store's order owns the counts. Only it may write chunks or the {@link
 * TrimQueue}, or call a method that blocks.
 */
public final class CountingStore extends ForwardingStore {
  private final KeyValueStore store;
  private final int segmentBytes;
  private final LongSupplier wallMicros;
  private final boolean hadDeletionTimes;
  private final AtomicLong copyDeletionCount = new AtomicLong();

  private SegmentBytes liveBytes;
  private volatile DeletionTimes deletionTimes;
  private volatile boolean isCounting;
  private volatile boolean needsRecount = true;

  /** Blocks. */
  public CountingStore(KeyValueStore store, int segmentBytes, LongSupplier wallMicros) {
    super(store);
    this.wallMicros = wallMicros;
    DeletionTimes storedTimes = DeletionTimes.readTimes(store);
    hadDeletionTimes = storedTimes != null;
    deletionTimes =
        storedTimes != null
            ? storedTimes
            : new DeletionTimes(DeletionTimes.NONE, DeletionTimes.NONE);
    this.store = store;
    this.segmentBytes = segmentBytes;
    liveBytes = new SegmentBytes(segmentBytes);
  }

  @Override
  public void write(Consumer<Batch> writer) {
    CountingBatch changes = new CountingBatch();
    writer.accept(changes);
    if (changes.addedChunks.isEmpty()
        && changes.deletedChunks.isEmpty()
        && !changes.hasChunkRange
        && !changes.hasTrim) {
      store.write(changes::copyTo);
      return;
    }
    SegmentBytes difference =
        isCounting ? changes.countDifference() : new SegmentBytes(segmentBytes);
    DeletionTimes times = deletionTimes;
    boolean deletesRecords = (changes.hasChunkRange && !changes.areRangesCopies) || changes.hasTrim;
    if (times.waitingMicros() == DeletionTimes.NONE && deletesRecords) {
      times = times.withDeletion(wallMicros.getAsLong());
      times.storeTimes(changes);
    }
    store.write(changes::copyTo);
    deletionTimes = times;
    liveBytes.addAll(difference);
    needsRecount = needsRecount || changes.hasChunkRange;
    if (changes.areRangesCopies) {
      copyDeletionCount.incrementAndGet();
    }
  }

  /** Returns how often the copy of a split was deleted, which starts no erasure. Thread-safe. */
  long getCopyDeletionCount() {
    return copyDeletionCount.get();
  }

  /** Returns whether the times were stored when the node started. */
  boolean hadDeletionTimes() {
    return hadDeletionTimes;
  }

  DeletionTimes getDeletionTimes() {
    return deletionTimes;
  }

  /** Stores and returns the result of {@code change}. Blocks. */
  DeletionTimes changeDeletionTimes(UnaryOperator<DeletionTimes> change) {
    DeletionTimes times = change.apply(deletionTimes);
    store.write(Exemption.FIXED_SIZE, times::storeTimes);
    deletionTimes = times;
    return times;
  }

  boolean needsRecount() {
    return needsRecount;
  }

  /**
   * Resets the counts, and returns the view whose chunks the caller must count and pass to {@link
   * #finishRecount}. The counts are invalid in between. Blocks.
   */
  Snapshot startRecount() {
    isCounting = true;
    needsRecount = false;
    liveBytes = new SegmentBytes(segmentBytes);
    return store.openSnapshot();
  }

  /** Blocks. */
  void finishRecount(SegmentBytes viewBytes) {
    liveBytes.addAll(viewBytes);
  }

  /** Blocks. */
  SegmentBytes copyLiveBytes() {
    SegmentBytes copy = new SegmentBytes(segmentBytes);
    copy.addAll(liveBytes);
    copy.checkNotNegative();
    return copy;
  }

  private static boolean isChunkKey(byte[] key) {
    return key.length > StoreKeys.PREFIX_BYTES
        && PartitionKeys.getTable(key) == PartitionKeys.CHUNK_TABLE
        && StoreKeys.getGroupId(key) < MessageTargets.CONTROLLER_GROUP;
  }

  private static boolean overlapsChunks(byte[] startKey, byte[] endKey) {
    int groupId = StoreKeys.getGroupId(startKey);
    if (PartitionKeys.getTable(startKey) > PartitionKeys.CHUNK_TABLE) {
      groupId++;
    }
    byte[] tableStart = StoreKeys.getTableStart(groupId, PartitionKeys.CHUNK_TABLE);
    return groupId < MessageTargets.CONTROLLER_GROUP
        && Arrays.compareUnsigned(endKey, tableStart) > 0;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Put(byte[] key, byte[] value) implements Consumer<Batch> {
    @Override
    public void accept(Batch batch) {
      batch.put(key, value);
    }
  }

  /** Collects the changes, because the values of deleted chunks are read before the write. */
  private final class CountingBatch implements Batch {
    final List<Consumer<Batch>> operations = new ArrayList<>();
    final List<byte[]> addedChunks = new ArrayList<>();

    /** The keys of the deleted chunks, with their values if the writer has supplied them. */
    final Map<ByteBuffer, byte @Nullable []> deletedChunks = new HashMap<>();

    boolean hasChunkRange;
    boolean areRangesCopies;

    /** Records that are deleted before their first checkpoint never have a chunk. */
    boolean hasTrim;

    /** The key of the last operation, if that is a delete. */
    private byte @Nullable [] lastDeletedKey;

    @Override
    public void put(byte[] key, byte[] value) {
      // Only the counts need the delete before an overwrite. It would double the store's work.
      if (Arrays.equals(key, lastDeletedKey)) {
        operations.removeLast();
      }
      lastDeletedKey = null;
      operations.add(new Put(key, value));
      hasTrim |= TrimQueue.isPageKey(key);
      if (isChunkKey(key)) {
        addedChunks.add(value);
      }
    }

    @Override
    public void delete(byte[] key) {
      operations.add(batch -> batch.delete(key));
      lastDeletedKey = key;
      hasTrim |= TrimQueue.isPageKey(key);
      if (isChunkKey(key)) {
        deletedChunks.put(ByteBuffer.wrap(key), null);
      }
    }

    @Override
    public void deleteEntry(byte[] key, byte[] storedValue) {
      delete(key);
      deletedChunks.replace(ByteBuffer.wrap(key), storedValue);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      operations.add(batch -> batch.deleteRange(startKey, endKey));
      lastDeletedKey = null;
      hasChunkRange |= overlapsChunks(startKey, endKey);
    }

    @Override
    public void markRangesAsCopies() {
      areRangesCopies = true;
    }

    void copyTo(Batch batch) {
      operations.forEach(operation -> operation.accept(batch));
    }

    SegmentBytes countDifference() {
      SegmentBytes difference = new SegmentBytes(segmentBytes);
      addedChunks.forEach(value -> difference.addChunk(decodeChunk(value), 1));
      for (Map.Entry<ByteBuffer, byte @Nullable []> entry : deletedChunks.entrySet()) {
        byte[] value =
            entry.getValue() != null ? entry.getValue() : store.get(entry.getKey().array());
        if (value != null) {
          difference.addChunk(decodeChunk(value), -1);
        }
      }
      return difference;
    }

    /** The counts do not depend on the offsets. */
    private static IndexChunk decodeChunk(byte[] value) {
      return IndexChunk.decode(IndexChunk.MAX_STORED_RECORDS, value);
    }
  }
}
