package io.tandemlog.storage.disk;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.Verifier;
import io.tandemlog.storage.file.RedundantFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The {@link KeyValueStore} on RocksDB. Its write-ahead log is off, because the shared log replays
 * whatever was not flushed. With one column family, memtables are flushed whole and in order, so a
 * crash keeps a prefix of the writes.
 */
final class RocksStore implements KeyValueStore, AutoCloseable {
  private static final String FLUSH_MARK = "flush-mark";

  private final Path path;
  private final RocksOptions options;
  private final RocksDB database;

  /**
   * The sequence number of the last flush. RocksDB takes a damaged end of its MANIFEST for a torn
   * write, and would open an older state without an error.
   */
  private final RedundantFile flushMark;

  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions latestReadOptions = new ReadOptions();
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Held for reading by every operation: using a closed native handle would crash the JVM. */
  private final StampedLock closeLock = new StampedLock();

  private volatile boolean isClosed;

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  /** Opens the store in the existing directory {@code path}, after {@link RocksLibrary#load}. */
  RocksStore(Path path, long memoryBytes, boolean createsStore) {
    this.path = path;
    if (!createsStore && Files.notExists(path.resolve("CURRENT"))) {
      throw new CorruptionException("the store in " + path + " is missing");
    }
    LocalDirectory directory = new LocalDirectory(path, false);
    this.flushMark =
        createsStore
            ? RedundantFile.create(directory, FLUSH_MARK, Long.BYTES, new byte[Long.BYTES])
            : RedundantFile.open(directory, FLUSH_MARK, Long.BYTES);
    this.options = new RocksOptions(memoryBytes, createsStore);
    try {
      this.database = RocksDB.open(options.getOptions(), path.toString());
    } catch (RocksDBException e) {
      closeOptions();
      throw translateFailure(e);
    }
    long sequence = database.getLatestSequenceNumber();
    if (sequence < getFlushedSequence()) {
      close();
      throw new CorruptionException(
          "the store in %s ends at sequence number %d, but had been flushed up to %d"
              .formatted(path, sequence, getFlushedSequence()));
    }
  }

  @Override
  public void write(Consumer<Batch> writer) {
    EncodedBatch changes = new EncodedBatch();
    writer.accept(changes);
    runOperation(
        () -> {
          try (WriteBatch batch = new WriteBatch(changes.toByteArray())) {
            database.write(writeOptions, batch);
          }
          return true;
        });
  }

  @Override
  public void flush() {
    runOperation(
        () -> {
          long sequence = database.getLatestSequenceNumber();
          try (FlushOptions flushOptions = new FlushOptions()) {
            database.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
          }
          advanceFlushMark(sequence);
          return true;
        });
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>runOperation(() -> database.get(latestReadOptions, key));
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    runOperation(() -> scanRange(latestReadOptions, startKey, endKey, visitor));
  }

  @Override
  public Snapshot openSnapshot() {
    return runOperation(
        () -> {
          RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot());
          openSnapshots.add(snapshot);
          return snapshot;
        });
  }

  @Override
  public Verifier openVerifier() {
    return new TableVerifier(this);
  }

  List<LiveFileMetaData> listTables() {
    return runOperation(database::getLiveFilesMetaData);
  }

  long getFileBytes() {
    return runOperation(() -> database.getLongProperty("rocksdb.total-sst-files-size"));
  }

  /** Waits for running operations, and drops unflushed writes. */
  @Override
  public void close() {
    long stamp = closeLock.writeLock();
    try {
      if (!isClosed) {
        isClosed = true;
        openSnapshots.forEach(RocksSnapshot::release);
        database.close();
        closeOptions();
      }
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  private long getFlushedSequence() {
    return ByteBuffer.wrap(flushMark.getValue()).getLong();
  }

  private synchronized void advanceFlushMark(long sequence) {
    if (sequence > getFlushedSequence()) {
      flushMark.writeValue(ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
    }
  }

  private void closeOptions() {
    writeOptions.close();
    latestReadOptions.close();
    options.close();
  }

  /** Returns false if the visitor stopped the scan. */
  private boolean scanRange(
      ReadOptions view, byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return true;
    }
    try (Slice bound = new Slice(endKey);
        ReadOptions readOptions = new ReadOptions(view);
        RocksIterator iterator = database.newIterator(readOptions.setIterateUpperBound(bound))) {
      for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
        if (!visitor.test(iterator.key(), iterator.value())) {
          return false;
        }
      }
      iterator.status();
      return true;
    }
  }

  private <T extends @Nullable Object> T runOperation(Operation<T> operation) {
    // tryReadLock does not queue behind a waiting close, so a scan's visitor may call the store.
    long stamp = closeLock.tryReadLock();
    try {
      if (stamp == 0 || isClosed) {
        throw new IllegalStateException("the store in " + path + " is closed");
      }
      return operation.run();
    } catch (RocksDBException e) {
      throw translateFailure(e);
    } finally {
      if (stamp != 0) {
        closeLock.unlockRead(stamp);
      }
    }
  }

  RuntimeException translateFailure(RocksDBException cause) {
    Status status = cause.getStatus();
    String detail = String.valueOf(cause.getMessage());
    // The Java binding has no sub-code for a missing file.
    if ((status != null && status.getCode() == Status.Code.Corruption)
        || detail.contains("No such file or directory")) {
      return new CorruptionException("the store in " + path + " is damaged: " + detail, cause);
    }
    return new UncheckedIOException(
        "the store in " + path + " failed: " + detail, new IOException(cause));
  }

  private final class RocksSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot snapshot;
    private final ReadOptions readOptions;

    /** One reference until {@link #close}, plus one per running read. */
    private int referenceCount = 1;

    private boolean isOpen = true;

    RocksSnapshot(org.rocksdb.Snapshot snapshot) {
      this.snapshot = snapshot;
      this.readOptions = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return this.<byte @Nullable []>runRead(() -> database.get(readOptions, key));
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
      runRead(() -> scanRange(readOptions, startKey, endKey, visitor));
    }

    @Override
    public synchronized void close() {
      if (isOpen) {
        isOpen = false;
        dropReference();
      }
    }

    private <T extends @Nullable Object> T runRead(Operation<T> operation) {
      synchronized (this) {
        if (!isOpen) {
          throw new IllegalStateException("the snapshot is closed");
        }
        referenceCount++;
      }
      try {
        return runOperation(operation);
      } finally {
        dropReference();
      }
    }

    private synchronized void dropReference() {
      // Without the lock the store is closing, and releases its snapshots itself.
      long stamp = --referenceCount == 0 ? closeLock.tryReadLock() : 0;
      if (stamp != 0) {
        release();
        closeLock.unlockRead(stamp);
      }
    }

    private void release() {
      if (openSnapshots.remove(this)) {
        database.releaseSnapshot(snapshot);
        readOptions.close();
      }
    }
  }
}
