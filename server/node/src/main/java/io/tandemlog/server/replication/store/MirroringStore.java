package io.tandemlog.server.replication.store;

import io.tandemlog.storage.ForwardingStore;
import io.tandemlog.storage.KeyValueStore;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A store that repeats each write, in the same batch, in the tables of the {@link TableMirror}s.
 */
public final class MirroringStore extends ForwardingStore {
  private final KeyValueStore store;
  private final List<TableMirror> mirrors = new CopyOnWriteArrayList<>();
  private final AtomicLong finishedMirrorCount = new AtomicLong();

  public MirroringStore(KeyValueStore store) {
    super(store);
    this.store = store;
  }

  /** Called on the store worker. */
  public void addMirror(TableMirror mirror) {
    mirrors.add(mirror);
  }

  /**
   * Stops {@code mirror}, and returns whether it has had every write. Called on the store worker.
   */
  public boolean finishMirror(TableMirror mirror) {
    finishedMirrorCount.incrementAndGet();
    return mirrors.remove(mirror) && !mirror.isCancelled();
  }

  /** Returns how often a copy of tables has stopped to follow its original. Thread-safe. */
  public long getFinishedMirrorCount() {
    return finishedMirrorCount.get();
  }

  @Override
  public void write(Consumer<Batch> writer) {
    mirrors.removeIf(TableMirror::isCancelled);
    List<TableMirror> active = List.copyOf(mirrors);
    store.write(
        active.isEmpty() ? writer : batch -> writer.accept(new MirroringBatch(batch, active)));
  }

  private record MirroringBatch(Batch batch, List<TableMirror> mirrors) implements Batch {
    @Override
    public void put(byte[] key, byte[] value) {
      forEachCopy(key, copy -> batch.put(copy, value));
    }

    @Override
    public void delete(byte[] key) {
      forEachCopy(key, batch::delete);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      batch.deleteRange(startKey, endKey);
      mirrors.forEach(mirror -> mirror.deleteRange(startKey, endKey, batch));
    }

    @Override
    public void markRangesAsCopies() {
      batch.markRangesAsCopies();
    }

    private void forEachCopy(byte[] key, Consumer<byte[]> action) {
      action.accept(key);
      for (TableMirror mirror : mirrors) {
        byte[] childKey = mirror.mapKey(key);
        if (childKey != null) {
          action.accept(childKey);
        }
      }
    }
  }
}
