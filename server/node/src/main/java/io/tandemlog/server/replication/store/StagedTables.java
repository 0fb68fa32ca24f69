package io.tandemlog.server.replication.store;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A second key range for each group, which holds a snapshot during its import, so that the group's
 * own tables stay whole. Every method blocks.
 */
public final class StagedTables {
  /** Above every bit of a group id. */
  private static final int STAGED_BIT = 1 << 22;

  private StagedTables() {}

  /** Returns the group id in the staged keys of {@code groupId}. */
  public static int getStagedId(int groupId) {
    return groupId | STAGED_BIT;
  }

  /** Returns a view of {@code batch} that changes staged keys instead of the groups' own. */
  public static KeyValueStore.Batch redirectBatch(KeyValueStore.Batch batch) {
    return new KeyValueStore.Batch() {
      @Override
      public void put(byte[] key, byte[] value) {
        batch.put(flipStagedBit(key), value);
      }

      @Override
      public void delete(byte[] key) {
        batch.delete(flipStagedBit(key));
      }

      @Override
      public void deleteRange(byte[] startKey, byte[] endKey) {
        batch.deleteRange(flipStagedBit(startKey), flipStagedBit(endKey));
      }
    };
  }

  /** Records that the staged tables hold all of the import that began at {@code importPosition}. */
  public static void markComplete(KeyValueStore.Batch batch, int groupId, long importPosition) {
    ReplicationTables.putImportPosition(batch, getStagedId(groupId), importPosition);
  }

  public static boolean isComplete(KeyValueReader store, int groupId, long importPosition) {
    return ReplicationTables.readImportPosition(store, getStagedId(groupId)) == importPosition;
  }

  public static byte[] getStartKey(int groupId) {
    return StoreKeys.getTableStart(getStagedId(groupId), 0);
  }

  /**
   * Moves one page of staged entries from {@code startKey} on to the group's own tables, and
   * returns the next start key. After the last page it ends the import, and returns null. The mark
   * of {@link #isComplete} stays until then, so a restart moves the remaining pages.
   */
  public static byte @Nullable [] installPage(
      KeyValueStore store, SpaceCharge charge, int groupId, byte[] startKey) {
    byte[] nextKey =
        PageCopier.copyPage(
            store, startKey, getStartKey(groupId + 1), store, charge, StagedTables::flipStagedBit);
    if (nextKey == null) {
      store.write(
          Exemption.REPLACEMENT,
          batch -> {
            deleteTables(batch, groupId);
            ReplicationTables.deleteImportPosition(batch, groupId);
          });
    } else {
      byte[] tablesKey =
          StoreKeys.getTableStart(getStagedId(groupId), StoreKeys.FIRST_STATE_MACHINE_TABLE);
      byte[] movedKey = Arrays.compareUnsigned(startKey, tablesKey) < 0 ? tablesKey : startKey;
      store.write(Exemption.REPLACEMENT, batch -> batch.deleteRange(movedKey, nextKey));
    }
    return nextKey;
  }

  /** Deletes the remains of an unfinished import, if there are any. */
  public static void discardImport(KeyValueStore store, int groupId) {
    if (hasTables(store, groupId)) {
      store.write(Exemption.REPLACEMENT, batch -> deleteTables(batch, groupId));
    }
  }

  public static void deleteTables(KeyValueStore.Batch batch, int groupId) {
    batch.deleteRange(getStartKey(groupId), getStartKey(groupId + 1));
  }

  private static boolean hasTables(KeyValueReader store, int groupId) {
    return store.containsAny(getStartKey(groupId), getStartKey(groupId + 1));
  }

  private static byte[] flipStagedBit(byte[] key) {
    ByteBuffer copy = ByteBuffer.wrap(key.clone());
    return copy.putInt(0, copy.getInt(0) ^ (STAGED_BIT << Byte.SIZE)).array();
  }
}
