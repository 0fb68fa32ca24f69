package io.tandemlog.server.replication.store;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.state.GroupCheckpoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.state.ScanStart;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replication's keys and values in the store. Every method blocks. */
public final class ReplicationTables {
  // The values of a group's loss mark in the store.
  public static final byte NO_MARK = 0;
  public static final byte NEEDS_REPLAY = 1;
  public static final byte NEEDS_PROOF = 2;

  /** In the node's group: the replay position, and under each group id its checkpoint. */
  private static final int CHECKPOINT_TABLE = 0;

  /** In each group: the locations of applied entries, in chunks keyed by their last index. */
  private static final int LOCATION_TABLE = 1;

  /** In each group: {@link GroupState#importPosition} and its last snapshot's index, if any. */
  private static final int IMPORT_TABLE = 2;

  /** In each group: its loss mark and {@link GroupState#lastEntryBeforeDamage}, if it has them. */
  private static final int LOSS_TABLE = 3;

  private static final int ENTRIES_PER_CHUNK = 1024;

  private ReplicationTables() {}

  public static long readReplayPosition(KeyValueReader store) {
    byte[] value = store.get(getReplayPositionKey());
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public static void putReplayPosition(KeyValueStore.Batch batch, long position) {
    batch.put(getReplayPositionKey(), ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }

  public static void scanCheckpoints(
      KeyValueReader store, BiConsumer<Integer, GroupCheckpoint> visitor) {
    store.scan(
        getCheckpointKey(0),
        getCheckpointKey(StoreKeys.NODE_GROUP),
        (key, value) -> {
          visitor.accept(
              ByteBuffer.wrap(key).getInt(StoreKeys.PREFIX_BYTES), GroupCheckpoint.decode(value));
          return true;
        });
  }

  public static GroupCheckpoint readCheckpoint(KeyValueReader store, int groupId) {
    byte[] value = store.get(getCheckpointKey(groupId));
    if (value == null) {
      throw new IllegalStateException("group " + groupId + " has no checkpoint");
    }
    return GroupCheckpoint.decode(value);
  }

  public static void putCheckpoint(
      KeyValueStore.Batch batch, int groupId, GroupCheckpoint checkpoint) {
    batch.put(getCheckpointKey(groupId), checkpoint.encode());
  }

  public static long readImportPosition(KeyValueReader store, int groupId) {
    byte[] value = store.get(StoreKeys.getTableStart(groupId, IMPORT_TABLE));
    return value == null ? GroupState.NO_IMPORT : ByteBuffer.wrap(value).getLong();
  }

  public static void putImportPosition(KeyValueStore.Batch batch, int groupId, long position) {
    batch.put(
        StoreKeys.getTableStart(groupId, IMPORT_TABLE),
        ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }

  static void deleteImportPosition(KeyValueStore.Batch batch, int groupId) {
    batch.delete(StoreKeys.getTableStart(groupId, IMPORT_TABLE));
  }

  /** Returns the index of the snapshot that the group's tables came from, or 0. */
  public static long readSnapshotIndex(KeyValueReader store, int groupId) {
    byte[] value = store.get(getSnapshotIndexKey(groupId));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public static void putSnapshotIndex(KeyValueStore.Batch batch, int groupId, long index) {
    batch.put(getSnapshotIndexKey(groupId), ByteBuffer.allocate(Long.BYTES).putLong(index).array());
  }

  public static byte readLossMark(KeyValueReader store, int groupId) {
    byte[] value = store.get(StoreKeys.getTableStart(groupId, LOSS_TABLE));
    return value == null ? ReplicationTables.NO_MARK : value[0];
  }

  public static void putLossMark(KeyValueStore.Batch batch, int groupId, byte mark) {
    batch.put(StoreKeys.getTableStart(groupId, LOSS_TABLE), new byte[] {mark});
  }

  /** Returns what {@link #putScanStart} has added to the group's loss mark, or null. */
  public static @Nullable ScanStart readScanStart(KeyValueReader store, int groupId) {
    byte[] value = store.get(StoreKeys.getTableStart(groupId, LOSS_TABLE));
    if (value == null || value.length == 1) {
      return null;
    }
    ByteBuf input = Unpooled.wrappedBuffer(value).skipBytes(1);
    return new ScanStart(input.readLong(), input.readInt());
  }

  /** Returns the {@code lossPosition} of {@link #putScanStart}, which must have been called. */
  public static long readLossPosition(KeyValueReader store, int groupId) {
    byte[] value = requireNonNull(store.get(StoreKeys.getTableStart(groupId, LOSS_TABLE)));
    return ByteBuffer.wrap(value).getLong(value.length - Long.BYTES);
  }

  /** {@code lossPosition} is the end that the log had when the group lost its tables. */
  public static void putScanStart(
      KeyValueStore.Batch batch, int groupId, ScanStart start, long lossPosition) {
    ByteBuf value = Unpooled.buffer().writeByte(ReplicationTables.NEEDS_PROOF);
    value.writeLong(start.position()).writeInt(start.recoveryNumber()).writeLong(lossPosition);
    batch.put(StoreKeys.getTableStart(groupId, LOSS_TABLE), ByteBufUtil.getBytes(value));
  }

  public static void deleteLossMark(KeyValueStore.Batch batch, int groupId) {
    batch.delete(StoreKeys.getTableStart(groupId, LOSS_TABLE));
  }

  public static @Nullable EntryId readEntryBeforeDamage(KeyValueReader store, int groupId) {
    byte[] value = store.get(getEntryBeforeDamageKey(groupId));
    if (value == null) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    return new EntryId(input.getLong(), input.getLong());
  }

  /** Deletes the value if {@code entry} is null. Release 0.3.0 never reads its key. */
  public static void putEntryBeforeDamage(
      KeyValueStore.Batch batch, int groupId, @Nullable EntryId entry) {
    if (entry == null) {
      batch.delete(getEntryBeforeDamageKey(groupId));
    } else {
      batch.put(
          getEntryBeforeDamageKey(groupId),
          ByteBuffer.allocate(2 * Long.BYTES).putLong(entry.term()).putLong(entry.index()).array());
    }
  }

  public static boolean hasStateMachineTables(KeyValueReader store, int groupId) {
    return store.containsAny(
        StoreKeys.getTableStart(groupId, StoreKeys.FIRST_STATE_MACHINE_TABLE),
        StoreKeys.getTableStart(groupId + 1, 0));
  }

  /**
   * Deletes the group's entry locations and the tables of its state machine. Its loss mark stays.
   */
  public static void deleteGroupTables(KeyValueStore.Batch batch, int groupId) {
    batch.deleteRange(
        StoreKeys.getTableStart(groupId, 0), StoreKeys.getTableStart(groupId, LOSS_TABLE));
    batch.deleteRange(
        StoreKeys.getTableStart(groupId, LOSS_TABLE + 1), StoreKeys.getTableStart(groupId + 1, 0));
  }

  public static void putLocations(
      KeyValueStore.Batch batch, int groupId, EntryLocations locations) {
    ByteBuf output = Unpooled.buffer();
    for (long start = locations.getFirstIndex();
        start < locations.getEndIndex();
        start += ENTRIES_PER_CHUNK) {
      long end = Math.min(start + ENTRIES_PER_CHUNK, locations.getEndIndex());
      locations.copyRange(start, end).write(output.clear());
      batch.put(getLocationKey(groupId, end - 1), ByteBufUtil.getBytes(output));
    }
  }

  /** Returns the stored chunk that contains {@code index}, or an empty one. */
  public static EntryLocations readLocations(KeyValueReader store, int groupId, long index) {
    List<EntryLocations> chunks = new ArrayList<>();
    scanLocations(
        store,
        groupId,
        index,
        chunk -> {
          chunks.add(chunk);
          return false;
        });
    return chunks.isEmpty() || chunks.getFirst().getFirstIndex() > index
        ? new EntryLocations(index)
        : chunks.getFirst();
  }

  /** Returns the location of the entry that contains {@code position}, or none at index 0. */
  public static EntryLocations findLocation(KeyValueReader store, int groupId, long position) {
    List<EntryLocations> matches = new ArrayList<>();
    scanLocations(
        store,
        groupId,
        0,
        chunk -> {
          for (long index = chunk.getFirstIndex(); index < chunk.getEndIndex(); index++) {
            long offset = position - chunk.getPosition(index);
            if (offset >= 0 && offset < chunk.getLength(index)) {
              matches.add(chunk.copyRange(index, index + 1));
            }
          }
          return matches.isEmpty();
        });
    return matches.isEmpty() ? new EntryLocations(0) : matches.getFirst();
  }

  /** Returns the keys of the chunks whose entries are all below {@code logStartPosition}. */
  public static List<byte[]> findReleasedLocations(
      KeyValueReader store, int groupId, long logStartPosition) {
    List<byte[]> keys = new ArrayList<>();
    scanLocations(
        store,
        groupId,
        0,
        chunk -> {
          long lastIndex = chunk.getEndIndex() - 1;
          boolean isReleased = chunk.getPosition(lastIndex) < logStartPosition;
          if (isReleased) {
            keys.add(getLocationKey(groupId, lastIndex));
          }
          return isReleased;
        });
    return keys;
  }

  private static void scanLocations(
      KeyValueReader store, int groupId, long startIndex, Predicate<EntryLocations> visitor) {
    store.scan(
        getLocationKey(groupId, startIndex),
        StoreKeys.getTableStart(groupId, LOCATION_TABLE + 1),
        (_, value) -> visitor.test(EntryLocations.read(Unpooled.wrappedBuffer(value))));
  }

  private static byte[] getSnapshotIndexKey(int groupId) {
    return StoreKeys.getSuccessor(StoreKeys.getTableStart(groupId, IMPORT_TABLE));
  }

  private static byte[] getEntryBeforeDamageKey(int groupId) {
    return StoreKeys.getSuccessor(StoreKeys.getTableStart(groupId, LOSS_TABLE));
  }

  private static byte[] getReplayPositionKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, CHECKPOINT_TABLE);
  }

  static byte[] getCheckpointKey(int groupId) {
    return StoreKeys.allocateKey(StoreKeys.NODE_GROUP, CHECKPOINT_TABLE, Integer.BYTES)
        .putInt(groupId)
        .array();
  }

  private static byte[] getLocationKey(int groupId, long lastIndex) {
    return StoreKeys.allocateKey(groupId, LOCATION_TABLE, Long.BYTES).putLong(lastIndex).array();
  }
}
