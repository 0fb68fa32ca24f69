package io.tandemlog.storage.memory;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BlockDirectory} in memory, with the weakest crash behavior that the interface allows:
 * each unsynced block is kept, lost or torn, and each unsynced directory change is kept or lost,
 * independently of the others.
 */
public final class MemoryDirectory implements BlockDirectory {
  /** Smaller than a real block, so that a simulated sync copies little padding. */
  static final int BLOCK_BYTES = 256;

  /** A creation (no old name), a deletion (no new name) or a rename. */
  private record Change(@Nullable String oldName, @Nullable String newName, MemoryFile file) {
    void applyTo(Map<String, MemoryFile> entries) {
      if (oldName != null) {
        entries.remove(oldName, file);
      }
      if (newName != null) {
        entries.values().remove(file);
        entries.put(newName, file);
      }
    }
  }

  private final TreeMap<String, MemoryFile> files = new TreeMap<>();
  private final TreeMap<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private long capacityBytes = 1L << 40;
  private LongSupplier otherBytes = () -> 0;
  private long operationsUntilFailure = Long.MAX_VALUE;
  private long readBytes;
  private long readCount;
  private long operationCount;
  private long bufferedReadBytes;
  private boolean failsNextSync;
  private Runnable discardListener = () -> {};

  /** Sets what runs at the end of {@link #discardMemory}, as a concurrent thread could. */
  public void setDiscardListener(Runnable listener) {
    discardListener = listener;
  }

  /** Loses power. Every open file must be abandoned. */
  public synchronized void crash(SplittableRandom random) {
    for (Change change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.crash(random));
    clearFailures();
  }

  /** Flips two bits of a random block that has been written. Returns false if there is none. */
  public synchronized boolean flipBits(SplittableRandom random) {
    int blockCount = files.values().stream().mapToInt(MemoryFile::countWrittenBlocks).sum();
    int remaining = blockCount == 0 ? 0 : random.nextInt(blockCount);
    for (MemoryFile file : files.values()) {
      if (remaining < file.countWrittenBlocks()) {
        int bitIndex = random.nextInt(BLOCK_BYTES * 8);
        file.flipBits(file.findWrittenBlock(remaining), bitIndex / 8, 0b11 << (bitIndex & 0b110));
        return true;
      }
      remaining -= file.countWrittenBlocks();
    }
    return false;
  }

  /** Flips the bits of {@code mask} in the byte at {@code offset}. */
  public synchronized void flipBits(String name, long offset, int mask) {
    getFile(name).flipBits((int) (offset / BLOCK_BYTES), (int) (offset % BLOCK_BYTES), mask);
  }

  /** Makes reads of the block that contains {@code offset} fail, until it is written again. */
  public synchronized void makeUnreadable(String name, long offset) {
    getFile(name).makeUnreadable((int) (offset / BLOCK_BYTES));
  }

  /** Undoes every {@link #makeUnreadable}. */
  public synchronized void clearReadErrors() {
    files.values().forEach(MemoryFile::clearReadErrors);
  }

  /** Overwrites the block that contains {@code targetOffset} by that of {@code sourceOffset}. */
  public synchronized void copyBlock(
      String sourceName, long sourceOffset, String targetName, long targetOffset) {
    getFile(targetName)
        .copyBlock(
            getFile(sourceName),
            (int) (sourceOffset / BLOCK_BYTES),
            (int) (targetOffset / BLOCK_BYTES));
  }

  /** Undoes the last write to the block that contains {@code offset}. */
  public synchronized void revertBlock(String name, long offset) {
    getFile(name).revertBlock((int) (offset / BLOCK_BYTES));
  }

  /** Returns an independent directory in which the current contents are all synced. */
  public synchronized MemoryDirectory copy() {
    MemoryDirectory copy = new MemoryDirectory();
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.durableFiles.putAll(copy.files);
    copy.capacityBytes = capacityBytes;
    return copy;
  }

  /** Returns the contents of all files, as a power loss or a reader could find them. */
  public synchronized List<byte[]> listContents() {
    return Stream.concat(files.values().stream(), durableFiles.values().stream())
        .distinct()
        .map(MemoryFile::getContents)
        .toList();
  }

  public synchronized long getBufferedReadBytes() {
    return bufferedReadBytes;
  }

  /** Returns the number of changes and syncs so far. */
  public synchronized long getOperationCount() {
    return operationCount;
  }

  public synchronized long getReadCount() {
    return readCount;
  }

  /** Returns the total size of all reads so far. */
  public synchronized long getReadBytes() {
    return readBytes;
  }

  /** Sets the size of the disk. Creating a file beyond it fails. */
  public synchronized void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Sets the source of the space that other files of the disk take. */
  public synchronized void setOtherBytes(LongSupplier source) {
    otherBytes = source;
  }

  /** Makes the next sync of a file fail, and drop the file's unsynced writes as Linux may. */
  public synchronized void failNextSync() {
    failsNextSync = true;
  }

  /** Lets {@code count} more changes or syncs succeed, and fails all later ones. */
  public synchronized void failAfter(long count) {
    operationsUntilFailure = count;
  }

  /** Cancels {@link #failNextSync} and {@link #failAfter}. */
  public synchronized void clearFailures() {
    operationsUntilFailure = Long.MAX_VALUE;
    failsNextSync = false;
  }

  @Override
  public int getBlockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public void discardMemory(ByteBuffer part) {
    part.put(new byte[part.remaining()]);
    discardListener.run();
  }

  @Override
  public ByteBuffer allocateBuffer(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public synchronized NavigableMap<String, Long> listFiles() {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    files.forEach((name, file) -> sizes.put(name, file.getSize()));
    return sizes;
  }

  @Override
  public synchronized BlockFile createFile(String name, long bytes) {
    if (bytes > getFreeBytes()) {
      throw createFailure("no space left on the device for file " + name);
    }
    applyChange(new Change(null, name, new MemoryFile((int) (bytes / BLOCK_BYTES))));
    return openFile(name);
  }

  @Override
  public synchronized BlockFile openFile(String name) {
    return new OpenFile(getFile(name));
  }

  @Override
  public synchronized BlockFile openBufferedFile(String name) {
    OpenFile file = (OpenFile) openFile(name);
    file.isBuffered = true;
    return file;
  }

  @Override
  public void dropCachedPages(String name) {}

  @Override
  public synchronized void renameFile(String oldName, String newName) {
    applyChange(new Change(oldName, newName, getFile(oldName)));
  }

  @Override
  public synchronized void deleteFile(String name) {
    if (files.containsKey(name)) {
      applyChange(new Change(name, null, getFile(name)));
    }
  }

  @Override
  public synchronized void sync() {
    countOperation();
    unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges.clear();
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, getRemainingBytes());
  }

  /** Returns the free space, which is negative if other files have outgrown the disk. */
  synchronized long getRemainingBytes() {
    long freeBytes = capacityBytes - otherBytes.getAsLong();
    for (MemoryFile file : files.values()) {
      freeBytes -= file.getSize();
    }
    return freeBytes;
  }

  private MemoryFile getFile(String name) {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw new CorruptionException("file " + name + " is missing");
    }
    return file;
  }

  private void applyChange(Change change) {
    countOperation();
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private void countOperation() {
    operationCount++;
    if (--operationsUntilFailure < 0) {
      throw createFailure("injected I/O error");
    }
  }

  private static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(new IOException(message));
  }

  private final class OpenFile implements BlockFile {
    private final MemoryFile file;
    private boolean isBuffered;

    OpenFile(MemoryFile file) {
      this.file = file;
    }

    @Override
    public void read(long offset, ByteBuffer buffer) {
      synchronized (MemoryDirectory.this) {
        readCount++;
        bufferedReadBytes += isBuffered ? buffer.remaining() : 0;
        readBytes += buffer.remaining();
        file.read(offset, buffer);
      }
    }

    @Override
    public void write(long offset, ByteBuffer buffer) {
      synchronized (MemoryDirectory.this) {
        countOperation();
        file.write(offset, buffer);
      }
    }

    @Override
    public void sync() {
      synchronized (MemoryDirectory.this) {
        countOperation();
        if (failsNextSync) {
          failsNextSync = false;
          file.dropUnsyncedWrites();
          throw createFailure("injected fsync error");
        }
        file.sync();
      }
    }

    @Override
    public void close() {}
  }
}
