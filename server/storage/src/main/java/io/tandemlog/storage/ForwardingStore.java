package io.tandemlog.storage;

import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The base of a store that changes only the writes of another one. */
public abstract class ForwardingStore implements KeyValueStore {
  private final KeyValueStore target;

  protected ForwardingStore(KeyValueStore target) {
    this.target = target;
  }

  @Override
  public void flush() {
    target.flush();
  }

  @Override
  public Future<?> startCompaction() {
    return target.startCompaction();
  }

  @Override
  public long estimateBytes(byte[] startKey, byte[] endKey) {
    return target.estimateBytes(startKey, endKey);
  }

  @Override
  public void backUpRange(byte[] startKey, byte[] endKey) {
    target.backUpRange(startKey, endKey);
  }

  @Override
  public Snapshot openSnapshot() {
    return target.openSnapshot();
  }

  @Override
  public Verifier openVerifier() {
    return target.openVerifier();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return target.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    target.scan(startKey, endKey, visitor);
  }
}
