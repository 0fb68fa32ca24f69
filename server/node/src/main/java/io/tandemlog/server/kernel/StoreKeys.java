package io.tandemlog.server.kernel;

import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The key space of a node's {@code KeyValueStore}. A key starts with a 3-byte group id and a 1-byte
 * table id, so that one range holds all of a group's state.
 */
public final class StoreKeys {
  public static final int PREFIX_BYTES = 4;

  /** The group id of node-wide state. */
  public static final int NODE_GROUP = MessageTargets.CONTROLLER_GROUP + 1;

  /** Tables below this id belong to replication, and the others to the group's state machine. */
  public static final int FIRST_STATE_MACHINE_TABLE = 16;

  /** In the node's group: the end of the record copies in the log. A store's repair omits it. */
  public static final int COPY_END_TABLE = FIRST_STATE_MACHINE_TABLE - 1;

  /** In the node's group: the cleaner's temporary lists of records. No later run reads them. */
  public static final int MOVE_PLAN_TABLE = COPY_END_TABLE - 1;

  /**
   * In the node's group: the streams whose trimmed records the cleaner has to drop from the index.
   */
  public static final int TRIM_QUEUE_TABLE = MOVE_PLAN_TABLE - 1;

  /** In the node's group: the bytes of records in each segment of the log that erasure has read. */
  public static final int CENSUS_TABLE = TRIM_QUEUE_TABLE - 1;

  /** In the node's group: the times of the deletions that are not erased yet. */
  public static final int DELETION_TIME_TABLE = CENSUS_TABLE - 1;

  private StoreKeys() {}

  public static int getGroupId(byte[] key) {
    return ByteBuffer.wrap(key).getInt() >>> Byte.SIZE;
  }

  /** Returns a buffer that holds the prefix and has room for {@code suffixBytes} more. */
  public static ByteBuffer allocateKey(int groupId, int tableId, int suffixBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + suffixBytes).putInt(groupId << 8 | tableId);
  }

  /** Returns the lowest of the node-wide keys outside replication, such as the cluster metadata. */
  public static byte[] getNodeValuesStart() {
    return getTableStart(NODE_GROUP, FIRST_STATE_MACHINE_TABLE);
  }

  public static byte[] getNodeValuesEnd() {
    return getTableStart(NODE_GROUP + 1, 0);
  }

  /** Makes the node-wide values durable, also in a backup: a member cannot start without them. */
  public static void flushNodeValues(KeyValueStore store) {
    store.backUpRange(getNodeValuesStart(), getNodeValuesEnd());
    store.flush();
  }

  /** Empties a table of the node's group. Blocks. */
  public static void deleteNodeTable(KeyValueStore store, int tableId) {
    byte[] startKey = getTableStart(NODE_GROUP, tableId);
    byte[] endKey = getTableStart(NODE_GROUP, tableId + 1);
    if (store.containsAny(startKey, endKey)) {
      store.write(Exemption.REPLACEMENT, batch -> batch.deleteRange(startKey, endKey));
    }
  }

  /** Returns the lowest key of a table, which is also the exclusive end of the preceding table. */
  public static byte[] getTableStart(int groupId, int tableId) {
    return allocateKey(groupId, tableId, 0).array();
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
