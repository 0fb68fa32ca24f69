package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A partition's committed uploads that its stored index does not refer to yet, in the order of
 * their rows. The methods block.
 */
public record UploadTable(KeyValueReader store, int partitionId) {
  /** {@code number} rises with the partition's entries, of which each has at most one upload. */
  public record Entry(long number, ArchiveUpload upload) {}

  public boolean isEmpty() {
    return !store.containsAny(getKey(0), getEndKey());
  }

  /** Visits the entries from {@code minNumber} on, until {@code visitor} declines. */
  public void scanEntries(long minNumber, Predicate<Entry> visitor) {
    store.scan(
        getKey(minNumber),
        getEndKey(),
        (key, value) ->
            visitor.test(
                new Entry(
                    ByteBuffer.wrap(key).getLong(StoreKeys.PREFIX_BYTES),
                    Protos.parse(ArchiveUpload.parser(), value, 0))));
  }

  public Optional<Entry> readFirstEntry() {
    List<Entry> entries = new ArrayList<>(1);
    scanEntries(0, entry -> !entries.add(entry));
    return entries.stream().findFirst();
  }

  public void putEntry(KeyValueStore.Batch batch, Entry entry) {
    batch.put(getKey(entry.number), entry.upload.toByteArray());
  }

  public void deleteEntry(KeyValueStore.Batch batch, Entry entry) {
    batch.delete(getKey(entry.number));
  }

  private byte[] getKey(long number) {
    return StoreKeys.allocateKey(partitionId, PartitionKeys.UPLOAD_TABLE, Long.BYTES)
        .putLong(number)
        .array();
  }

  private byte[] getEndKey() {
    return StoreKeys.getTableStart(partitionId, PartitionKeys.UPLOAD_TABLE + 1);
  }
}
