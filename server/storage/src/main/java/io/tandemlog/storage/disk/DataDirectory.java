package io.tandemlog.storage.disk;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DataFormat;
import io.tandemlog.storage.DiskUsage;
import io.tandemlog.storage.ForkArchive;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.RedundantFile;
import io.tandemlog.storage.log.ReserveFiles;
import io.tandemlog.storage.log.SegmentedLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's storage in a directory. The contents live in one subdirectory that appears and
 * disappears by an atomic rename, so whenever it exists, a missing part of it is corruption.
 */
public final class DataDirectory implements NodeStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String CURRENT = "tandem";
  private static final String INCOMPLETE = "tandem.new";
  private static final String QUARANTINED = "tandem.quarantined";
  private static final String FORKED = ForkArchive.DIRECTORY_NAME;
  private static final String LOG = "log";
  private static final String STORE = "store";
  static final String METADATA = "metadata";
  private static final int LAST_FORMAT_WITHOUT_CREATION_TIME = 8;
  private static final long PROGRESS_INTERVAL_MILLIS = 250;

  private final Path path;
  private final StorageSettings settings;
  private final Consumer<Throwable> failureHandler;
  private final DirectoryLock lock;
  private final CreationTimeRenewer creationTimeRenewer;
  private final OperationMonitor monitor = new OperationMonitor();

  /**
   * Has the priority of the thread that opened the directory; first use may have a lower one. It
   * also samples the progress of the store's writes.
   */
  private final ScheduledThreadPoolExecutor threadStarter =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("log-starter").daemon().factory());

  /** Null until first use, and again after a quarantine. */
  private volatile @Nullable Contents contents;

  private volatile long storeBytes;
  private volatile List<String> retainedCopies = List.of();
  private boolean isClosed;

  /** The format of the open contents. */
  private int formatVersion;

  /** Set until a repair of the store has ended. A read outage postpones it to the next opening. */
  private @Nullable Salvager pendingSalvager;

  private boolean acceptsStoreReadErrors;

  /** See {@link CreationTimeFile#hasCopiedStoreFile}. */
  private volatile boolean hasCopiedStoreFile;

  private record Contents(
      RedundantFile metadata, RocksStore store, MonitoredStore monitoredStore, LogDriver driver) {}

  private DataDirectory(
      Path path, StorageSettings settings, Consumer<Throwable> failureHandler, DirectoryLock lock) {
    this.path = path;
    this.settings = settings;
    this.failureHandler = failureHandler;
    this.lock = lock;
    creationTimeRenewer = new CreationTimeRenewer(path.resolve(CURRENT));
    var _ =
        threadStarter.scheduleWithFixedDelay(
            this::sampleWriteProgress, 0, PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Locks the directory, creating it if needed.
   *
   * @param failureHandler gets a failed write or fsync of the log, on one of the log's threads. The
   *     log syncs nothing after that, and the handler must stop the node without waiting for it.
   * @throws IOException if the directory is in use, has an unreadable format or is inaccessible
   */
  public static DataDirectory open(
      Path path, StorageSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    try {
      FileTrees.createDirectories(path.toAbsolutePath().normalize());
    } catch (IOException e) {
      throw new IOException("cannot create data directory " + path + ": " + e, e);
    }
    Path realPath = path.toRealPath();
    DirectoryLock lock = DirectoryLock.acquire(realPath);
    int version;
    try {
      version = readFormatVersion(realPath);
      if (version != 0 && !DataFormat.READABLE_VERSIONS.contains(version)) {
        throw new IOException(
            "data directory %s has format version %d, but this build has format version %d and reads only %s"
                .formatted(path, version, DataFormat.VERSION, DataFormat.READABLE_VERSIONS));
      }
      if (version == 0) {
        checkNoForeignFiles(realPath.resolve(CURRENT));
      }
      RocksLibrary.load(realPath);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
    DataDirectory directory = new DataDirectory(realPath, settings, failureHandler, lock);
    // Later formats need no such check, which a step of the clock can mislead.
    directory.hasCopiedStoreFile =
        version <= LAST_FORMAT_WITHOUT_CREATION_TIME
            && CreationTimeFile.hasCopiedStoreFile(
                realPath.resolve(CURRENT), realPath.resolve(CURRENT).resolve(STORE));
    return directory;
  }

  /**
   * Passes the store to {@code inspector} if the directory has format {@code version}. Must precede
   * the first use of the contents, which raises the format. A store that cannot be read is skipped,
   * because that use repairs it.
   */
  public synchronized void inspectStore(int version, Consumer<KeyValueReader> inspector)
      throws IOException {
    if (readFormatVersion(path) != version) {
      return;
    }
    Path storePath = path.resolve(CURRENT).resolve(STORE);
    try (RocksStore store =
        new RocksStore(storePath, settings.storeMemoryBytes(), RocksStore.Mode.SALVAGE)) {
      inspector.accept(store);
    } catch (StoreDamageException | ReadOutageException e) {
      LOGGER.warn("Cannot inspect the store of format version {}: {}", version, e.getMessage());
    }
  }

  /** Returns the subdirectory of {@code path} that has the node's data, once there is any. */
  public static Path getContentsPath(Path path) {
    return path.resolve(CURRENT);
  }

  @Override
  public SharedLog getLog() {
    return getContents().driver().getLog();
  }

  @Override
  public KeyValueStore getStore() {
    return getContents().monitoredStore();
  }

  @Override
  public synchronized byte @Nullable [] readMetadata() {
    byte[] metadata = getContents().metadata().getValue();
    return metadata.length == 0 ? null : metadata;
  }

  @Override
  public synchronized void writeMetadata(byte[] metadata) {
    NodeStorage.checkMetadataSize(metadata);
    getContents().metadata().writeValue(metadata);
  }

  @Override
  public synchronized void raiseFormat(int version) {
    var _ = getContents();
    if (version > formatVersion) {
      try {
        FormatFile.writeVersion(path.resolve(CURRENT), version);
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot raise data directory " + path + " to format " + version + ": " + e, e);
      }
      formatVersion = version;
    }
  }

  @Override
  public synchronized String readLabel() {
    return LabelFile.readLabel(path.resolve(CURRENT));
  }

  @Override
  public synchronized void writeLabel(String label) {
    LabelFile.writeLabel(path.resolve(CURRENT), label);
  }

  @Override
  public synchronized boolean isFileCopy() {
    return hasCopiedStoreFile || CreationTimeFile.isCopy(path.resolve(CURRENT));
  }

  @Override
  public void acceptFileCopy() {
    hasCopiedStoreFile = false;
    creationTimeRenewer.renewFile();
  }

  @Override
  public synchronized void quarantine() {
    checkOpen();
    closeContents();
    try {
      if (!FileTrees.isMissing(path.resolve(CURRENT))) {
        String label = readLabel();
        String name = FileTrees.findFreeName(path.resolve(QUARANTINED));
        FileTrees.renameDurably(path.resolve(CURRENT), name);
        LOGGER.warn("Moved the node's data to {}; delete it to free its space", path.resolve(name));
        hasCopiedStoreFile = false;
        createContents(label);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot quarantine the data in " + path + ": " + e, e);
    }
  }

  @Override
  public synchronized void repairStore(Salvager salvager) {
    checkOpen();
    closeContents();
    pendingSalvager = salvager;
    acceptsStoreReadErrors = false;
    try {
      runPendingRepair();
    } catch (ReadOutageException e) {
      LOGGER.warn("The repair of the store is postponed: {}", e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot repair the store in " + path + ": " + e, e);
    }
  }

  @Override
  public void writeForkFile(String fileName, long position, byte[] bytes) {
    Path directory = path.resolve(FORKED).toAbsolutePath();
    try {
      FileTrees.createDirectories(directory);
      Files.setPosixFilePermissions(directory, FileTrees.OWNER_ONLY);
      try (RandomAccessFile file =
          new RandomAccessFile(directory.resolve(fileName).toFile(), "rw")) {
        file.seek(position);
        file.write(bytes);
        file.getFD().sync();
      }
      FileTrees.syncPath(directory);
      retainedCopies = listRetainedCopies();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + directory.resolve(fileName) + ": " + e, e);
    }
  }

  @Override
  public DiskUsage getDiskUsage() {
    Contents current = contents;
    return current == null
        ? DiskUsage.UNKNOWN
        : current
            .driver()
            .getLog()
            .getDiskUsage()
            .addUsedBytes(storeBytes)
            .withRetainedCopies(retainedCopies);
  }

  @Override
  public synchronized void acceptReadErrors() {
    acceptsStoreReadErrors = true;
    Contents current = contents;
    if (current != null) {
      current.driver().getLog().acceptReadErrors();
    }
  }

  @Override
  public long getSyncDelayNanos(long nowNanos) {
    Contents current = contents;
    return current == null ? 0 : current.driver().getLog().getSyncDelayNanos(nowNanos);
  }

  @Override
  public long getOperationDelayNanos(long nowNanos) {
    return monitor.getDelayNanos(nowNanos);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    threadStarter.shutdown();
    try (lock;
        creationTimeRenewer) {
      closeContents();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unlock data directory " + path + ": " + e, e);
    }
  }

  private void sampleWriteProgress() {
    Contents current = contents;
    if (current != null) {
      current.monitoredStore().sampleWriteProgress();
    }
  }

  private void runPendingRepair() throws IOException {
    if (pendingSalvager != null) {
      createStoreRepair().repairStore(pendingSalvager, acceptsStoreReadErrors);
      pendingSalvager = null;
    }
  }

  private StoreRepair createStoreRepair() {
    return new StoreRepair(path.resolve(CURRENT).resolve(STORE), settings.storeMemoryBytes());
  }

  /** Returns the stored format of the data in {@code directory}, or 0. Changes nothing. */
  public static int readFormatVersion(Path directory) throws IOException {
    try {
      return FormatFile.readVersion(directory.resolve(CURRENT));
    } catch (IOException e) {
      throw new IOException("cannot read data directory " + directory + ": " + e, e);
    }
  }

  /** Without this, an unrelated directory of that name would be quarantined. */
  private static void checkNoForeignFiles(Path root) throws IOException {
    if (FileTrees.isMissing(root)) {
      return;
    }
    try (Stream<Path> entries = Files.list(root)) {
      for (Path entry : entries.toList()) {
        if (!Set.of(FormatFile.NAME, FormatFile.COPY_NAME, FormatFile.TEMPORARY_NAME, METADATA, LOG)
                .contains(entry.getFileName().toString())
            && !entry
                .getFileName()
                .toString()
                .matches("(" + STORE + "|" + LabelFile.NAME + ")(\\..+)?")) {
          throw new IOException(
              "%s is not a node's data: it has no valid format file, and contains %s"
                  .formatted(root, entry.getFileName()));
        }
      }
    }
  }

  private Contents getContents() {
    Contents current = contents;
    return current != null ? current : openContents();
  }

  private synchronized Contents openContents() {
    checkOpen();
    Contents opened = contents;
    if (opened != null) {
      return opened;
    }
    Path root = path.resolve(CURRENT);
    try {
      if (FileTrees.isMissing(root)) {
        createContents("");
      }
      // A killed process may have left the rename of the contents unsynced.
      FileTrees.syncPath(path);
      createStoreRepair().finishReplacement();
      ReserveFiles.releaseForStart(new LocalDirectory(root.resolve(LOG), false), settings);
      runPendingRepair();
      int version = FormatFile.readVersion(root);
      if (version == 0) {
        throw new CorruptionException("both format files in " + root + " are missing or damaged");
      }
      // An older release would overlook the tables that this one adds.
      formatVersion = Math.max(version, DataFormat.MIN_WRITTEN_VERSION);
      if (!FormatFile.hasVersion(root, formatVersion)) {
        FormatFile.writeVersion(root, formatVersion);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open data directory " + path + ": " + e, e);
    }
    RedundantFile metadata =
        RedundantFile.open(
            new MonitoredDirectory(new LocalDirectory(root, false), monitor),
            METADATA,
            MAX_METADATA_BYTES);
    RocksStore store =
        new RocksStore(root.resolve(STORE), settings.storeMemoryBytes(), RocksStore.Mode.OPEN);
    try {
      BlockDirectory logDirectory =
          new MonitoredDirectory(new LocalDirectory(root.resolve(LOG), true), monitor);
      // A full compaction needs space for a second copy of the store. A running one already has
      // the space of its output, which must not count again.
      LongSupplier sampleStore =
          () -> {
            retainedCopies = listRetainedCopies();
            long directoryBytes = RocksStore.sumTableFileBytes(root.resolve(STORE));
            long liveBytes = store.getFileBytes();
            storeBytes = liveBytes;
            return Math.clamp(2 * liveBytes - directoryBytes, 0, liveBytes);
          };
      opened =
          new Contents(
              metadata,
              store,
              new MonitoredStore(store, root.resolve(STORE), monitor),
              new LogDriver(logDirectory, settings, sampleStore, threadStarter, failureHandler));
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    contents = opened;
    return opened;
  }

  private List<String> listRetainedCopies() {
    return Stream.of(
            FileTrees.streamCopyNames(QUARANTINED),
            FileTrees.streamCopyNames(CURRENT + "/" + STORE + StoreRepair.DAMAGED_SUFFIX),
            Stream.of(FORKED))
        .flatMap(names -> names)
        .filter(name -> path.resolve(name).toFile().isDirectory())
        .toList();
  }

  private void createContents(String label) throws IOException {
    Path root = path.resolve(INCOMPLETE);
    FileTrees.deleteTree(root);
    // Records are not encrypted, so another local user could read them without a token.
    Files.createDirectory(root, PosixFilePermissions.asFileAttribute(FileTrees.OWNER_ONLY));
    Files.createDirectories(root.resolve(LOG));
    Files.createDirectories(root.resolve(STORE));
    FormatFile.writeVersion(root, DataFormat.MIN_WRITTEN_VERSION);

    LabelFile.writeLabel(root, label);
    new RocksStore(root.resolve(STORE), settings.storeMemoryBytes(), RocksStore.Mode.CREATE)
        .close();
    SegmentedLog.create(
        new LocalDirectory(root.resolve(LOG), true), settings, new SecureRandom().nextLong());
    // Last, because it also syncs the entries of the root.
    RedundantFile.create(
        new LocalDirectory(root, false), METADATA, MAX_METADATA_BYTES, new byte[0]);
    FileTrees.renameDurably(root, CURRENT);
  }

  private void closeContents() {
    Contents current = contents;
    contents = null;
    if (current != null) {
      try {
        current.driver().close();
      } finally {
        current.store().close();
      }
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("data directory " + path + " is closed");
    }
  }
}
