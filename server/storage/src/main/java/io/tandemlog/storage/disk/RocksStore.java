package io.tandemlog.storage.disk;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import io.tandemlog.storage.file.DiskFullException;
import io.tandemlog.storage.file.RedundantFile;
import io.tandemlog.storage.file.SpaceWaiter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The {@link KeyValueStore} on RocksDB. Its write-ahead log is off, because the shared log replays
 * whatever was not flushed. With one column family, memtables are flushed whole and in order, so a
 * crash keeps a prefix of the writes. A read that meets damage repairs it from {@link StoreParity}.
 */
final class RocksStore implements KeyValueStore, AutoCloseable {
  private static final String FLUSH_MARK = "flush-mark";
  private static final int SCAN_BUFFER_BYTES = 256;

  /** Compactions also create tables, and nothing reports them. */
  private static final long PARITY_INTERVAL_SECONDS = 1;

  /** Bounds the delay of a close. The next start covers the remaining tables. */
  private static final long MAX_TABLE_BYTES_AT_CLOSE = 64 << 20;

  /** The Java binding has no sub-codes for a missing file or a failed read. */
  private static final Pattern DAMAGE_MESSAGE =
      Pattern.compile("No such file or directory|While (pread|reading|prefetching)");

  private final Path path;
  private final RocksOptions options;
  private final RocksDB database;

  /**
   * The sequence number of the last flush. RocksDB takes a damaged end of its MANIFEST for a torn
   * write, and would open an older state without an error.
   */
  private final RedundantFile flushMark;

  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final CompactRangeOptions compactionOptions =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
  private final ReadOptions latestReadOptions = new ReadOptions();
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Held for reading by every operation: using a closed native handle would crash the JVM. */
  private final StampedLock closeLock = new StampedLock();

  private final Object backupLock = new Object();
  private final StoreParity parity;
  private final ScheduledThreadPoolExecutor parityWriter =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("store-parity").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Mode mode;

  private volatile boolean isClosed;

  enum Mode {
    CREATE,
    OPEN,
    /** Read-only. A table that cannot be opened fails only the reads that need it. */
    SALVAGE
  }

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  /** Opens the store in the existing directory {@code path}, after {@link RocksLibrary#load}. */
  RocksStore(Path path, long memoryBytes, Mode mode) {
    this.path = path;
    this.mode = mode;
    this.parity = new StoreParity(path);
    if (Files.notExists(path)) {
      throw new StoreDamageException("the store in " + path + " is missing");
    }
    parity.repairManifest();
    parity.repairCurrentFile();
    if (mode != Mode.CREATE && Files.notExists(path.resolve("CURRENT"))) {
      throw new StoreDamageException("the store in " + path + " has no file CURRENT");
    }
    this.flushMark = openFlushMark(new LocalDirectory(path, false));
    this.options = new RocksOptions(memoryBytes, mode == Mode.CREATE);
    try {
      this.database = retryAfterRepair(this::openDatabase);
    } catch (RocksDBException e) {
      closeOptions();
      throw translateFailure(e);
    } catch (StoreDamageException e) {
      closeOptions();
      throw e;
    }
    if (mode != Mode.SALVAGE) {
      var _ =
          parityWriter.scheduleWithFixedDelay(
              this::updateParity, 0, PARITY_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  public void write(Consumer<Batch> writer) {
    EncodedBatch changes = new EncodedBatch();
    writer.accept(changes);
    runWrite(
        () -> {
          try (WriteBatch batch = new WriteBatch(changes.toByteArray())) {
            database.write(writeOptions, batch);
          }
          return true;
        });
  }

  @Override
  public void flush() {
    runWrite(
        () -> {
          long sequence = database.getLatestSequenceNumber();
          try (WriteBatch emptyBatch = new WriteBatch();
              FlushOptions flushOptions = new FlushOptions()) {
            // Fails until RocksDB has resumed, which each flush request would delay by a second.
            database.write(writeOptions, emptyBatch);
            database.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
          }
          advanceFlushMark(sequence);
          return true;
        });
    parityWriter.execute(this::updateParity);
  }

  @Override
  public Future<?> startCompaction() {
    FutureTask<Boolean> compaction = new FutureTask<>(() -> runOperation(this::compactTables));
    Thread.ofPlatform().name("store-compaction").daemon().start(compaction);
    return compaction;
  }

  @Override
  public long estimateBytes(byte[] startKey, byte[] endKey) {
    return runOperation(
        () -> {
          try (Slice start = new Slice(startKey);
              Slice end = new Slice(endKey)) {
            return database
                .getApproximateSizes(
                    List.of(new Range(start, end)),
                    SizeApproximationFlag.INCLUDE_FILES,
                    SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
          }
        });
  }

  @Override
  public void backUpRange(byte[] startKey, byte[] endKey) {
    // Concurrent calls would share the temporary file, and could write the older scan last.
    synchronized (backupLock) {
      RangeBackup.ofStore(path).saveEntries(this, startKey, endKey);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>runOperation(() -> readValue(latestReadOptions, key));
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    // A scan that resumes after a repair must see the same contents.
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scan(startKey, endKey, visitor);
    }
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
    parity.repairManifest();
    return new TableVerifier(this, parity);
  }

  List<LiveFileMetaData> listTables() {
    return runOperation(database::getLiveFilesMetaData);
  }

  static String getTableName(LiveFileMetaData table) {
    return table.fileName().substring(table.fileName().lastIndexOf('/') + 1);
  }

  /** Repeats {@code read} after a repair of each damaged table, until one failure recurs. */
  private <T extends @Nullable Object> T retryAfterRepair(Operation<T> read)
      throws RocksDBException {
    List<String> messages = List.of();
    while (true) {
      try {
        return read.run();
      } catch (RocksDBException e) {
        String message = String.valueOf(e.getMessage());
        if (!isDamage(e) || messages.contains(message)) {
          throw e;
        }
        messages = Stream.concat(messages.stream(), Stream.of(message)).toList();
        parity.repairTables(message);
      }
    }
  }

  /** Returns the size of all tables in {@code path}, including those that are being written. */
  static long sumTableFileBytes(Path path) {
    File[] tables = path.toFile().listFiles((_, name) -> name.endsWith(".sst"));
    return tables == null ? 0 : Stream.of(tables).mapToLong(File::length).sum();
  }

  long getFileBytes() {
    return runOperation(() -> database.getLongProperty("rocksdb.total-sst-files-size"));
  }

  /** Waits for running operations, and drops unflushed writes. */
  @Override
  public void close() {
    parityWriter.close();
    cancelCompaction();
    long stamp = closeLock.writeLock();
    try {
      if (!isClosed) {
        isClosed = true;
        openSnapshots.forEach(RocksSnapshot::release);
        closeDatabase();
        closeOptions();
      }
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  /** The mark only checks the MANIFEST, so its own loss is no reason to give up the store. */
  private static RedundantFile openFlushMark(LocalDirectory directory) {
    try {
      return RedundantFile.open(directory, FLUSH_MARK, Long.BYTES);
    } catch (CorruptionException _) {
      return RedundantFile.create(directory, FLUSH_MARK, Long.BYTES, new byte[Long.BYTES]);
    }
  }

  private boolean compactTables() throws RocksDBException {
    database.compactRange(database.getDefaultColumnFamily(), null, null, compactionOptions);
    parityWriter.execute(this::updateParity);
    return true;
  }

  private void cancelCompaction() {
    long stamp = closeLock.readLock();
    try {
      if (!isClosed) {
        compactionOptions.setCanceled(true);
      }
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  private RocksDB openDatabase() throws RocksDBException {
    if (mode == Mode.SALVAGE) {
      options.getOptions().setParanoidChecks(false);
      return openReadOnly();
    }
    if (mode == Mode.OPEN) {
      // A writable database would delete the tables that a damaged MANIFEST no longer lists.
      openReadOnly().close();
    }
    return RocksDB.open(options.getOptions(), path.toString());
  }

  private RocksDB openReadOnly() throws RocksDBException {
    RocksDB opened = RocksDB.openReadOnly(options.getOptions(), path.toString());
    long sequence = opened.getLatestSequenceNumber();
    if (sequence < getFlushedSequence()) {
      opened.close();
      throw new StoreDamageException(
          "the store in %s ends at sequence number %d, but had been flushed up to %d"
              .formatted(path, sequence, getFlushedSequence()));
    }
    return opened;
  }

  private void closeDatabase() {
    if (mode != Mode.SALVAGE) {
      database.cancelAllBackgroundWork(true);
      parity.updateParity(getTableSizes(), MAX_TABLE_BYTES_AT_CLOSE, () -> false);
    }
    database.close();
  }

  /** Runs on {@link #parityWriter}, which ends before the database is closed. */
  private void updateParity() {
    parity.updateParity(getTableSizes(), Long.MAX_VALUE, parityWriter::isShutdown);
  }

  private Map<String, Long> getTableSizes() {
    return database.getLiveFilesMetaData().stream()
        .collect(Collectors.toMap(RocksStore::getTableName, LiveFileMetaData::size));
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
    compactionOptions.close();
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
    byte[][] visitedKey = {startKey};
    boolean[] hasVisited = {false};
    return retryAfterRepair(
        () -> {
          byte[] lastKey = visitedKey[0];
          try (Slice bound = new Slice(endKey);
              ReadOptions readOptions = new ReadOptions(view);
              RocksIterator iterator =
                  database.newIterator(readOptions.setIterateUpperBound(bound))) {
            iterator.seek(Arrays.copyOf(lastKey, lastKey.length + (hasVisited[0] ? 1 : 0)));
            // Allocating an array through JNI costs more than copying it from a reused buffer.
            byte[] buffer = new byte[SCAN_BUFFER_BYTES];
            for (; iterator.isValid(); iterator.next()) {
              int length = iterator.key(buffer);
              byte[] key = length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.key();
              length = iterator.value(buffer);
              byte[] value =
                  length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.value();
              visitedKey[0] = key;
              hasVisited[0] = true;
              if (!visitor.test(key, value)) {
                return false;
              }
            }
            iterator.status();
            return true;
          }
        });
  }

  private byte @Nullable [] readValue(ReadOptions view, byte[] key) throws RocksDBException {
    return this.<byte @Nullable []>retryAfterRepair(() -> database.get(view, key));
  }

  /**
   * After a flush without space, RocksDB keeps its memtables and refuses writes, until it has found
   * space and repeated that flush. A repair must fail instead, because no node is serving then.
   */
  private void runWrite(Operation<Boolean> write) {
    SpaceWaiter.writeWhenPossible(() -> runOperation(write), () -> mode != Mode.OPEN);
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
    String detail = String.valueOf(cause.getMessage());
    if (isDamage(cause)) {
      return new StoreDamageException("the store in " + path + " is damaged: " + detail, cause);
    }
    String message = "the store in " + path + " failed: " + detail;
    Status status = cause.getStatus();
    return status != null && status.getSubCode() == Status.SubCode.NoSpace
        ? new DiskFullException(message, new IOException(cause))
        : new UncheckedIOException(message, new IOException(cause));
  }

  private static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    return (status != null && status.getCode() == Status.Code.Corruption)
        || DAMAGE_MESSAGE.matcher(String.valueOf(failure.getMessage())).find();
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
      return this.<byte @Nullable []>runRead(() -> readValue(readOptions, key));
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
