package io.tandemlog.storage;

/** Counts the bytes that a writer adds to a batch. */
final class MeteredBatch implements KeyValueStore.Batch {
  private final KeyValueStore.Batch batch;
  private long addedBytes;

  MeteredBatch(KeyValueStore.Batch batch) {
    this.batch = batch;
  }

  long getAddedBytes() {
    return addedBytes;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addedBytes += key.length + value.length;
    batch.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    batch.delete(key);
  }

  @Override
  public void deleteEntry(byte[] key, byte[] storedValue) {
    batch.deleteEntry(key, storedValue);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    batch.deleteRange(startKey, endKey);
  }

  @Override
  public void markRangesAsCopies() {
    batch.markRangesAsCopies();
  }
}
