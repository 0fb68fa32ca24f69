package io.tandemlog.storage.memory;

import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} in memory. A crash keeps a random prefix of the unflushed writes. */
public final class MemoryStore implements KeyValueStore {
  /** Restores one key to its value before a write; null means absent. */
  private static final class Undo {
    final byte[] key;
    final byte @Nullable [] value;

    Undo(byte[] key, byte @Nullable [] value) {
      this.key = key;
      this.value = value;
    }
  }

  private NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  /** The open snapshots that refer to {@link #entries}. A write clones the map if there are any. */
  private int referenceCount;

  private final List<List<Undo>> unflushedWrites = new ArrayList<>();
  private final List<Damage> damages = new CopyOnWriteArrayList<>();
  private Map<byte[], byte[]> backup = Map.of();
  private long operationCount;
  private long liveBytes;

  /** What deleted and overwritten entries take until the next compaction. */
  private long garbageBytes;

  @SuppressWarnings("ArrayRecordComponent")
  private record Damage(byte[] startKey, byte[] endKey, boolean isLatent) {}

  /** Loses a random number of the latest unflushed writes. */
  public synchronized void crash(SplittableRandom random) {
    int keptCount = random.nextInt(unflushedWrites.size() + 1);
    while (unflushedWrites.size() > keptCount) {
      unflushedWrites.removeLast().reversed().forEach(undo -> setValue(undo.key, undo.value));
    }
    unflushedWrites.clear();
  }

  /**
   * Makes the keys from {@code startKey} to {@code endKey} (exclusive) unreadable, as damage beyond
   * the parity does. Latent damage is hidden by a cache from all but a {@link Verifier} and a
   * repair.
   */
  public void addDamage(byte[] startKey, byte[] endKey, boolean isLatent) {
    damages.add(new Damage(startKey, endKey, isLatent));
  }

  /** Returns the number of writes and flushes. */
  public synchronized long getOperationCount() {
    return operationCount;
  }

  /** Returns the space that a store on disk would take. */
  synchronized long getFileBytes() {
    return liveBytes + garbageBytes;
  }

  public boolean isDamaged() {
    return !damages.isEmpty();
  }

  /** Returns this store if it is intact, and otherwise its replacement. */
  MemoryStore repairStore(NodeStorage.Salvager salvager) {
    if (!isDamaged()) {
      return this;
    }
    damages.replaceAll(damage -> new Damage(damage.startKey, damage.endKey, false));
    MemoryStore target = new MemoryStore();
    target.backup = backup;
    backup.forEach(target::setValue);
    salvager.copyIntactParts(this, target);
    target.flush();
    return target;
  }

  /** Returns an independent store in which the current contents are all flushed. */
  public synchronized MemoryStore copy() {
    MemoryStore copy = new MemoryStore();
    copy.entries = new TreeMap<>(entries);
    copy.damages.addAll(damages);
    copy.backup = backup;
    copy.liveBytes = liveBytes;
    return copy;
  }

  @Override
  public void write(Consumer<Batch> writer) {
    // Changes are collected first, so that a writer that throws changes nothing.
    PendingBatch batch = new PendingBatch();
    writer.accept(batch);
    synchronized (this) {
      batch.changes.forEach(Runnable::run);
      operationCount++;
      unflushedWrites.add(batch.undoLog);
      // RocksDB compacts by itself after enough writes, and not after a deletion alone.
      if (garbageBytes > liveBytes && batch.hasPut) {
        garbageBytes = 0;
      }
    }
  }

  @Override
  public synchronized void flush() {
    operationCount++;
    unflushedWrites.clear();
  }

  @Override
  public synchronized Future<?> startCompaction() {
    flush();
    garbageBytes = 0;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized long estimateBytes(byte[] startKey, byte[] endKey) {
    return selectRange(entries, startKey, endKey).entrySet().stream()
        .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
        .sum();
  }

  @Override
  public synchronized void backUpRange(byte[] startKey, byte[] endKey) {
    checkIntact(startKey, endKey);
    backup = new TreeMap<>(entries.subMap(startKey, endKey));
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    referenceCount++;
    return new MemorySnapshot(entries);
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return readValue(entries, key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scan(startKey, endKey, visitor);
    }
  }

  @Override
  public Verifier openVerifier() {
    return new Verifier() {
      private long remainingBytes = 1;

      @Override
      public long getRemainingBytes() {
        return remainingBytes;
      }

      @Override
      public long verifyNextPart() {
        if (isDamaged()) {
          throw new StoreDamageException("the verifier found injected damage in the store");
        }
        remainingBytes = 0;
        return 1;
      }
    };
  }

  private byte @Nullable [] setValue(byte[] key, byte @Nullable [] value) {
    if (referenceCount > 0) {
      entries = new TreeMap<>(entries);
      referenceCount = 0;
    }
    byte[] oldValue = value == null ? entries.remove(key) : entries.put(key, value);
    long oldBytes = oldValue == null ? 0 : key.length + oldValue.length;
    liveBytes += (value == null ? 0 : key.length + value.length) - oldBytes;
    garbageBytes += oldBytes;
    return oldValue;
  }

  private byte @Nullable [] readValue(NavigableMap<byte[], byte[]> source, byte[] key) {
    checkIntact(key, getSuccessor(key));
    byte[] value = source.get(key);
    return value == null ? null : value.clone();
  }

  private void checkIntact(byte[] startKey, byte[] endKey) {
    for (Damage damage : damages) {
      if (!damage.isLatent
          && Arrays.compareUnsigned(startKey, damage.endKey) < 0
          && Arrays.compareUnsigned(damage.startKey, endKey) < 0) {
        throw new StoreDamageException("a read met injected damage in the store");
      }
    }
  }

  private static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static Map<byte[], byte[]> selectRange(
      NavigableMap<byte[], byte[]> source, byte[] startKey, byte[] endKey) {
    return source.subMap(
        startKey, Arrays.compareUnsigned(startKey, endKey) < 0 ? endKey : startKey);
  }

  private final class PendingBatch implements Batch {
    final List<Runnable> changes = new ArrayList<>();
    final List<Undo> undoLog = new ArrayList<>();
    boolean hasPut;

    @Override
    public void put(byte[] key, byte[] value) {
      hasPut = true;
      addChange(key.clone(), value.clone());
    }

    @Override
    public void delete(byte[] key) {
      addChange(key.clone(), null);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      byte[] start = startKey.clone();
      byte[] end = endKey.clone();
      changes.add(
          () ->
              List.copyOf(selectRange(entries, start, end).keySet())
                  .forEach(key -> applyChange(key, null)));
    }

    private void addChange(byte[] key, byte @Nullable [] value) {
      changes.add(() -> applyChange(key, value));
    }

    private void applyChange(byte[] key, byte @Nullable [] value) {
      undoLog.add(new Undo(key, setValue(key, value)));
    }
  }

  private final class MemorySnapshot implements Snapshot {
    private final NavigableMap<byte[], byte[]> view;
    private boolean isClosed;

    MemorySnapshot(NavigableMap<byte[], byte[]> view) {
      this.view = view;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      checkOpen();
      return readValue(view, key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
      checkOpen();
      for (Map.Entry<byte[], byte[]> entry : selectRange(view, startKey, endKey).entrySet()) {
        checkIntact(startKey, getSuccessor(entry.getKey()));
        if (!visitor.test(entry.getKey().clone(), entry.getValue().clone())) {
          return;
        }
      }
      checkIntact(startKey, endKey);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A write replaces the map that it shares.
    public void close() {
      synchronized (MemoryStore.this) {
        if (!isClosed && view == entries) {
          referenceCount--;
        }
        isClosed = true;
      }
    }

    private void checkOpen() {
      if (isClosed) {
        throw new IllegalStateException("the snapshot is closed");
      }
    }
  }
}
