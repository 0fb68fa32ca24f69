package io.tandemlog.storage.memory;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DiskUsage;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.log.ReserveFiles;
import io.tandemlog.storage.log.SegmentedLog;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A simulated node's disk, for one thread. It outlives the node's processes: after a crash or
 * {@link #close}, the getters open a new log on the same contents. The caller drives the group
 * commit and injects the faults, whose details the seed determines.
 */
public final class MemoryStorage implements NodeStorage {
  private final StorageSettings settings;
  private final SplittableRandom random;
  private final Map<String, byte[]> forkFiles = new TreeMap<>();

  private MemoryDirectory directory = new MemoryDirectory();
  private MemoryStore store = new MemoryStore();
  private byte @Nullable [] metadata;
  private boolean isFileCopy;
  private String label = "";
  private boolean isLogCreated;
  private boolean isLogUnusable;
  private boolean hasInjectedLoss;
  private boolean isStoreOnDisk;
  private long capacityBytes = 1L << 40;
  private long operationDelayNanos;

  private @Nullable SegmentedLog log;
  private Runnable syncRequestListener = () -> {};

  public MemoryStorage(StorageSettings settings, long seed) {
    this.settings = settings;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the number of reads from the log's files so far. */
  public long getLogReadCount() {
    return directory.getReadCount();
  }

  /** Returns all bytes of the log's files, also those of released segments, as Latin-1 text. */
  public String readLogFiles() {
    return directory.listContents().stream()
        .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
        .collect(Collectors.joining());
  }

  /** Returns the number of changes and syncs of the log's files and of the store so far. */
  public long getOperationCount() {
    return directory.getOperationCount() + store.getOperationCount();
  }

  /** Sets what runs, inside {@link SharedLog#requestSync}, when a {@link #writeBatch} is needed. */
  public void setSyncRequestListener(Runnable listener) {
    syncRequestListener = listener;
  }

  /** See {@link SegmentedLog#writeBatch}. */
  public boolean writeBatch() {
    return log != null && log.writeBatch();
  }

  /** See {@link SegmentedLog#syncBatches}. */
  public void syncBatches() {
    if (log != null) {
      log.syncBatches();
    }
  }

  /** See {@link SegmentedLog#needsMark}. */
  public boolean needsMark() {
    return log != null && log.needsMark();
  }

  /** See {@link SegmentedLog#writeMark}. */
  public boolean writeMark() {
    return log != null && log.writeMark();
  }

  /** Writes, syncs and marks everything that has been appended. */
  public void commitAll() {
    writeBatch();
    syncBatches();
    writeMark();
    syncBatches();
  }

  /** Loses power: unsynced writes are lost or torn. */
  public void crash() {
    crashProcess();
    directory.crash(random);
  }

  /** Kills the process: written batches stay, still unsynced, and unflushed writes may be lost. */
  public void crashProcess() {
    if (log != null) {
      log.close();
      log = null;
    }
    directory.clearFailures();
    store.crash(random);
  }

  /**
   * Flips two adjacent bits in the log's files, possibly in padding or released data. A recovery
   * would correct one. Damage to the last batch while {@link #needsMark} is true looks like a torn
   * write, and loses that batch.
   */
  public boolean flipBits() {
    hasInjectedLoss = true;
    return directory.flipBits(random);
  }

  /**
   * Damages the byte of the log at {@code position}.
   *
   * @param isUnreadable whether reads of its block fail, instead of returning two flipped bits
   */
  public void damageLog(long position, boolean isUnreadable) {
    if (isUnreadable) {
      hasInjectedLoss = true;
      directory.makeUnreadable(getSegmentName(position), position % settings.segmentBytes());
    } else {
      flipLogBits(position, 0b11);
    }
  }

  /** Flips the bits of {@code mask} in the byte of the log at {@code position}. */
  public void flipLogBits(long position, int mask) {
    hasInjectedLoss = true;
    directory.flipBits(getSegmentName(position), position % settings.segmentBytes(), mask);
  }

  /** See {@link MemoryStore#addDamage}. */
  public void damageStore(byte[] startKey, byte[] endKey, boolean isLatent) {
    hasInjectedLoss = true;
    store.addDamage(startKey, endKey, isLatent);
  }

  /** Returns whether a caller has ever damaged, rolled back or erased this disk's synced data. */
  public boolean hasInjectedLoss() {
    return hasInjectedLoss;
  }

  /** Makes all unreadable blocks of the log readable again. */
  public void clearLogReadErrors() {
    directory.clearReadErrors();
  }

  /**
   * A misdirected write: the block of {@code sourcePosition} replaces that of {@code
   * targetPosition}.
   */
  public void copyLogBlock(long sourcePosition, long targetPosition) {
    hasInjectedLoss = true;
    directory.copyBlock(
        getSegmentName(sourcePosition),
        sourcePosition % settings.segmentBytes(),
        getSegmentName(targetPosition),
        targetPosition % settings.segmentBytes());
  }

  /** A lost write: the block of {@code position} has zeros, or a recycled segment's old records. */
  public void revertLogBlock(long position) {
    hasInjectedLoss = true;
    directory.revertBlock(getSegmentName(position), position % settings.segmentBytes());
  }

  private String getSegmentName(long position) {
    return "%016x.segment".formatted(position / settings.segmentBytes());
  }

  /** Deletes the log's manifest, without which none of the log can be read. */
  public void deleteLogManifest() {
    hasInjectedLoss = true;
    directory.deleteFile("manifest");
    directory.sync();
  }

  @Override
  public void writeForkFile(String fileName, long position, byte[] bytes) {
    byte[] file =
        Arrays.copyOf(forkFiles.getOrDefault(fileName, new byte[0]), (int) position + bytes.length);
    System.arraycopy(bytes, 0, file, (int) position, bytes.length);
    forkFiles.put(fileName, file);
  }

  public Map<String, byte[]> getForkFiles() {
    return forkFiles;
  }

  /** Returns a backup of the whole disk for {@link #restore}. */
  public MemoryStorage copy() {
    MemoryStorage backup = new MemoryStorage(settings, random.nextLong());
    backup.restore(this);
    return backup;
  }

  /** Kills the process and replaces the contents by those of {@code backup}. */
  public void restore(MemoryStorage backup) {
    hasInjectedLoss = true;
    crashProcess();
    directory = backup.directory.copy();
    directory.setCapacityBytes(capacityBytes);
    store = backup.store.copy();
    metadata = backup.metadata;
    label = backup.label;
    isFileCopy = backup.isFileCopy;
    isLogCreated = backup.isLogCreated;
  }

  /** Like {@link #restore}, which models a snapshot of the volume, but by a copy of the files. */
  public void restoreFiles(MemoryStorage backup) {
    restore(backup);
    isFileCopy = true;
  }

  /** Kills the process and replaces only the store by that of {@code backup}. */
  public void restoreStore(MemoryStorage backup) {
    hasInjectedLoss = true;
    crashProcess();
    store = backup.store.copy();
  }

  /** Kills the process and empties the disk. */
  public void wipe() {
    restore(new MemoryStorage(settings, 0));
  }

  /** Sets the size of the disk. A write that needs a segment beyond it fails. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
    directory.setCapacityBytes(bytes);
    if (log != null) {
      log.refreshFreeSpace();
    }
  }

  /** Makes the store take space on this disk. It must precede the first {@link #getLog}. */
  public void putStoreOnDisk() {
    isStoreOnDisk = true;
  }

  public boolean isStoreOnDisk() {
    return isStoreOnDisk;
  }

  /** Returns the space that is free, or that the log's reserve files take. It can be negative. */
  public long getFreeBytes() {
    return directory.getRemainingBytes()
        + directory.listFiles().subMap("reserve-", "reserve.").values().stream()
            .mapToLong(Long::longValue)
            .sum();
  }

  /** Measures the disk and the store, as a real log's maintenance thread does each second. */
  public void sampleSpace() {
    if (log != null) {
      log.getSpaceLedger().sampleSpace();
      log.refreshFreeSpace();
    }
  }

  private long getStoreBytes() {
    return isStoreOnDisk ? store.getFileBytes() : 0;
  }

  /** Takes all free space but {@code freeBytes}, as another program on the disk can. */
  public void limitFreeBytes(long freeBytes) {
    setCapacityBytes(capacityBytes - directory.getFreeBytes() + freeBytes);
  }

  /** Takes all free space, as another program on the disk can. */
  public void fillDisk() {
    limitFreeBytes(0);
  }

  /** Makes the next fsync throw {@link java.io.UncheckedIOException}. */
  public void failNextSync() {
    directory.failNextSync();
  }

  @Override
  public SharedLog getLog() {
    if (!isLogCreated) {
      SegmentedLog.create(directory, settings, random.nextLong());
      isLogCreated = true;
    }
    if (log == null) {
      directory.setOtherBytes(this::getStoreBytes);
      ReserveFiles.releaseForStart(directory, settings);
      ByteBuffer ringMemory = directory.allocateBuffer(settings.ringBytes());
      try {
        log = new SegmentedLog(directory, settings, ringMemory, () -> syncRequestListener.run());
        log.getSpaceLedger().setCompactionSampler(this::getStoreBytes);
        isLogUnusable = false;
      } catch (CorruptionException e) {
        isLogUnusable = true;
        throw e;
      }
    }
    return log;
  }

  @Override
  public MemoryStore getStore() {
    return store;
  }

  @Override
  public byte @Nullable [] readMetadata() {
    return metadata == null ? null : metadata.clone();
  }

  @Override
  public void writeMetadata(byte[] newMetadata) {
    NodeStorage.checkMetadataSize(newMetadata);
    metadata = newMetadata.clone();
  }

  @Override
  public String readLabel() {
    return label;
  }

  /** Does nothing, because no other build opens this storage. */
  @Override
  public void raiseFormat(int version) {}

  @Override
  public void writeLabel(String newLabel) {
    label = newLabel;
  }

  @Override
  public boolean isFileCopy() {
    return isFileCopy;
  }

  @Override
  public void acceptFileCopy() {
    isFileCopy = false;
  }

  @Override
  public void quarantine() {
    String keptLabel = label;
    wipe();
    label = keptLabel;
  }

  @Override
  public void repairStore(Salvager salvager) {
    crashProcess();
    store = store.repairStore(salvager);
  }

  @Override
  public DiskUsage getDiskUsage() {
    return log == null
        ? DiskUsage.UNKNOWN
        : log.getDiskUsage()
            .withRetainedCopies(forkFiles.isEmpty() ? List.of() : List.of(DIRECTORY_NAME));
  }

  @Override
  public void acceptReadErrors() {
    if (log != null) {
      log.acceptReadErrors();
    }
  }

  @Override
  public long getSyncDelayNanos(long nowNanos) {
    return log == null ? 0 : log.getSyncDelayNanos(nowNanos);
  }

  /** Sets the result of {@link #getOperationDelayNanos}. No operation of this storage blocks. */
  public void setOperationDelayNanos(long delayNanos) {
    operationDelayNanos = delayNanos;
  }

  @Override
  public long getOperationDelayNanos(long nowNanos) {
    return operationDelayNanos;
  }

  @Override
  public void close() {
    crashProcess();
  }

  /** Returns whether the last attempt to open the log met damage. */
  public boolean isLogUnusable() {
    return isLogUnusable;
  }
}
