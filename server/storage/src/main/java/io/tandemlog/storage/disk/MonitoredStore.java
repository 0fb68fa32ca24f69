package io.tandemlog.storage.disk;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.Verifier;
import io.tandemlog.storage.disk.OperationMonitor.Operation;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Registers the operations of a store with an {@link OperationMonitor}. A scan makes progress with
 * each entry. A write or flush waits for RocksDB's threads, and makes progress while they write.
 */
final class MonitoredStore implements KeyValueStore {
  private final KeyValueStore store;
  private final Path path;
  private final OperationMonitor monitor;
  private final Set<Operation> runningWrites = ConcurrentHashMap.newKeySet();
  private long sampledTableBytes;

  MonitoredStore(KeyValueStore store, Path path, OperationMonitor monitor) {
    this.store = store;
    this.path = path;
    this.monitor = monitor;
  }

  /** Called periodically by one thread. If it blocks, the running writes record no progress. */
  void sampleWriteProgress() {
    if (runningWrites.isEmpty()) {
      return;
    }
    long tableBytes = RocksStore.sumTableFileBytes(path);
    if (tableBytes != sampledTableBytes) {
      sampledTableBytes = tableBytes;
      runningWrites.forEach(Operation::recordProgress);
    }
  }

  @Override
  public void write(Consumer<Batch> writer) {
    // The writer may run for long without blocking, and its own reads are monitored.
    Operation[] started = new Operation[1];
    try {
      store.write(
          batch -> {
            writer.accept(batch);
            started[0] = startWrite();
          });
    } finally {
      if (started[0] != null) {
        finishWrite(started[0]);
      }
    }
  }

  @Override
  public void flush() {
    Operation operation = startWrite();
    try {
      store.flush();
    } finally {
      finishWrite(operation);
    }
  }

  @Override
  public Future<?> startCompaction() {
    return store.startCompaction();
  }

  @Override
  public long estimateBytes(byte[] startKey, byte[] endKey) {
    try (var _ = monitor.startOperation()) {
      return store.estimateBytes(startKey, endKey);
    }
  }

  @Override
  public void backUpRange(byte[] startKey, byte[] endKey) {
    try (var _ = monitor.startOperation()) {
      store.backUpRange(startKey, endKey);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readValue(store, key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    scanRange(store, startKey, endKey, visitor);
  }

  @Override
  public Snapshot openSnapshot() {
    Snapshot snapshot = store.openSnapshot();
    return new Snapshot() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return readValue(snapshot, key);
      }

      @Override
      public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
        scanRange(snapshot, startKey, endKey, visitor);
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }

  @Override
  public Verifier openVerifier() {
    return store.openVerifier();
  }

  private Operation startWrite() {
    Operation operation = monitor.startOperation();
    runningWrites.add(operation);
    return operation;
  }

  private void finishWrite(Operation operation) {
    runningWrites.remove(operation);
    operation.close();
  }

  private byte @Nullable [] readValue(KeyValueReader reader, byte[] key) {
    try (var _ = monitor.startOperation()) {
      return reader.get(key);
    }
  }

  private void scanRange(
      KeyValueReader reader, byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    try (Operation operation = monitor.startOperation()) {
      reader.scan(
          startKey,
          endKey,
          (key, value) -> {
            operation.recordProgress();
            return visitor.test(key, value);
          });
    }
  }
}
