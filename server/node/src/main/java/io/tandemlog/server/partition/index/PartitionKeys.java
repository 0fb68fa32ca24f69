package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tables of a partition in the node's store, and their keys. */
public final class PartitionKeys {
  /** One value: clock, clients and transactions. It holds no log position. */
  public static final int STATE_TABLE = StoreKeys.FIRST_STATE_MACHINE_TABLE;

  /** One value: where the payloads of the unpublished transactions are in the log. */
  public static final int PAYLOAD_TABLE = STATE_TABLE + 1;

  /** Stream name to its state; see {@link StreamValueCodec}. */
  public static final int STREAM_TABLE = STATE_TABLE + 2;

  /** Stream name, a zero byte and end offset to {@link IndexChunk}. It sorts like the names. */
  public static final int CHUNK_TABLE = STATE_TABLE + 3;

  /**
   * Sender, a zero byte and idempotency key to the original result. Only read, until it expires.
   */
  public static final int VERSION_1_KEY_TABLE = STATE_TABLE + 4;

  /** Two values: the generations of idempotency keys, and those of archived clients. */
  public static final int KEY_GENERATION_TABLE = STATE_TABLE + 5;

  /** Generation, bucket and ordinal to a page of idempotency keys with their results. */
  public static final int KEY_PAGE_TABLE = STATE_TABLE + 6;

  /** Generation, 0 and ordinal to the hashes of idempotency keys. */
  public static final int KEY_HASH_TABLE = STATE_TABLE + 7;

  /** The first id after the tables that a snapshot copies. */
  public static final int END_TABLE = STATE_TABLE + 8;

  /** The retention index, which each replica derives from its own streams and chunks. */
  public static final int RETENTION_TABLE = END_TABLE;

  /** See {@link UploadTable}. A snapshot copies it too, and both children of a split get it. */
  public static final int UPLOAD_TABLE = RETENTION_TABLE + 1;

  private static final int CHUNK_SUFFIX_BYTES = 1 + Long.BYTES;

  private PartitionKeys() {}

  public static byte[] getKey(int partitionId, int tableId, byte[] suffix) {
    return StoreKeys.allocateKey(partitionId, tableId, suffix.length).put(suffix).array();
  }

  public static int getTable(byte[] key) {
    return key[StoreKeys.PREFIX_BYTES - 1];
  }

  /**
   * Returns whether the child of a split gets {@code key}. A result names no stream, and a page of
   * idempotency keys mixes senders, so both children get all of those until they expire.
   *
   * @param ownerTest whether the child owns the stream with a name
   */
  public static boolean isInherited(byte[] key, Predicate<byte[]> ownerTest) {
    return switch (getTable(key)) {
      case STREAM_TABLE -> ownerTest.test(getSuffix(key));
      case CHUNK_TABLE -> ownerTest.test(getChunkStream(key).getBytes());
      case UPLOAD_TABLE -> true;
      default -> getTable(key) < END_TABLE;
    };
  }

  public static byte[] getSuffix(byte[] key) {
    return Arrays.copyOfRange(key, StoreKeys.PREFIX_BYTES, key.length);
  }

  public static byte[] getStreamKey(int partitionId, StreamName name) {
    return getKey(partitionId, STREAM_TABLE, name.getBytes());
  }

  public static byte[] getChunkKey(int partitionId, StreamName name, long endOffset) {
    byte[] bytes = name.getBytes();
    return StoreKeys.allocateKey(partitionId, CHUNK_TABLE, bytes.length + CHUNK_SUFFIX_BYTES)
        .put(bytes)
        .put((byte) 0)
        .putLong(endOffset)
        .array();
  }

  public static StreamName getChunkStream(byte[] chunkKey) {
    return new StreamName(
        Arrays.copyOfRange(chunkKey, StoreKeys.PREFIX_BYTES, chunkKey.length - CHUNK_SUFFIX_BYTES));
  }

  public static long getChunkEndOffset(byte[] chunkKey) {
    return ByteBuffer.wrap(chunkKey).getLong(chunkKey.length - Long.BYTES);
  }

  /**
   * Passes the stream's stored chunks that end above {@code offset}, until the visitor declines.
   */
  public static void scanChunks(
      KeyValueReader store,
      int partitionId,
      StreamName name,
      long offset,
      Predicate<IndexChunk> visitor) {
    store.scan(
        getChunkKey(partitionId, name, offset + 1),
        getChunkKey(partitionId, name, Long.MAX_VALUE),
        (key, value) -> visitor.test(IndexChunk.decode(getChunkEndOffset(key), value)));
  }

  /** Returns the stored chunk that has the record at {@code offset}, if any. */
  public static @Nullable IndexChunk findChunk(
      KeyValueReader store, int partitionId, StreamName name, long offset) {
    List<IndexChunk> found = new ArrayList<>(1);
    scanChunks(store, partitionId, name, offset, chunk -> !found.add(chunk));
    return !found.isEmpty() && found.getFirst().containsOffset(offset) ? found.getFirst() : null;
  }

  /** Returns the lowest partition above {@code partitionId} that has any table, or -1. Blocks. */
  public static int findNextPartition(KeyValueReader store, int partitionId) {
    int[] nextId = {-1};
    store.scan(
        StoreKeys.getTableStart(partitionId + 1, 0),
        StoreKeys.getTableStart(MessageTargets.CONTROLLER_GROUP, 0),
        (key, _) -> {
          nextId[0] = StoreKeys.getGroupId(key);
          return false;
        });
    return nextId[0];
  }

  /** Returns the stream's first offset as of its last checkpoint. */
  public static long readFirstOffset(KeyValueReader store, int partitionId, StreamName name) {
    byte[] value = store.get(getStreamKey(partitionId, name));
    return value == null ? 0 : StreamValueCodec.decode(value).getFirstOffset();
  }
}
