package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Since when a node's disk has held records that its index no longer lists, by the wall clock. The
 * value is stored with the deletion itself, so no restart postpones an erasure.
 *
 * @param erasingMicros the first deletion that the running round of the {@link Eraser} covers, or
 *     {@link #NONE}
 * @param waitingMicros the first deletion after that round's start, or {@link #NONE}
 */
record DeletionTimes(long erasingMicros, long waitingMicros) {
  static final long NONE = Long.MAX_VALUE;

  /** Returns null if the store has never had a deletion. Blocks. */
  static @Nullable DeletionTimes readTimes(KeyValueReader store) {
    byte[] value = store.get(getKey());
    if (value == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    return new DeletionTimes(input.getLong(), input.getLong());
  }

  void storeTimes(KeyValueStore.Batch batch) {
    batch.put(
        getKey(),
        ByteBuffer.allocate(2 * Long.BYTES).putLong(erasingMicros).putLong(waitingMicros).array());
  }

  DeletionTimes withDeletion(long wallMicros) {
    return new DeletionTimes(erasingMicros, Math.min(waitingMicros, wallMicros));
  }

  DeletionTimes withStartedRound() {
    return new DeletionTimes(Math.min(erasingMicros, waitingMicros), NONE);
  }

  DeletionTimes withFinishedRound() {
    return new DeletionTimes(NONE, waitingMicros);
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.DELETION_TIME_TABLE);
  }
}
