package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The streams whose index chunks may still list trimmed records, in pages of a node's store. An
 * entry only directs the cleaner to a stream, whose stored first offset decides what is dropped.
 */
public final class TrimQueue {
  private static final int PAGE_ENTRY_COUNT = 256;

  private TrimQueue() {}

  /** The chunks of the stream {@code name} may list trimmed records from {@code startOffset} on. */
  public record Entry(StreamName name, long startOffset) {}

  /** {@code entries} have different names, in ascending order. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Page(byte[] key, int partitionId, List<Entry> entries) {
    /** Replaces the stored entries of this page. */
    public void storeEntries(KeyValueStore.Batch batch, List<Entry> newEntries) {
      if (newEntries.isEmpty()) {
        batch.delete(key);
        return;
      }
      ByteBuf value = Unpooled.buffer();
      for (Entry entry : newEntries) {
        entry.name.writeName(value);
        Wire.writeVarint(value, entry.startOffset);
      }
      batch.put(key, ByteBufUtil.getBytes(value));
    }
  }

  /**
   * Adds {@code entries}, which have different names. A page's key has its first entry, which only
   * a recount and a checkpoint can both add.
   */
  public static void addEntries(
      KeyValueStore.Batch batch, int partitionId, List<Entry> entries, boolean isRecount) {
    entries.stream()
        .sorted(
            (left, right) -> Arrays.compareUnsigned(left.name.getBytes(), right.name.getBytes()))
        .gather(Gatherers.windowFixed(PAGE_ENTRY_COUNT))
        .forEach(
            pageEntries ->
                new Page(
                        getKey(partitionId, pageEntries.getFirst(), isRecount),
                        partitionId,
                        pageEntries)
                    .storeEntries(batch, pageEntries));
  }

  /** Empties the queue, before a recount fills it again. Blocks. */
  public static void deletePages(KeyValueStore store) {
    StoreKeys.deleteNodeTable(store, StoreKeys.TRIM_QUEUE_TABLE);
  }

  public static boolean isPageKey(byte[] key) {
    return StoreKeys.getGroupId(key) == StoreKeys.NODE_GROUP
        && PartitionKeys.getTable(key) == StoreKeys.TRIM_QUEUE_TABLE;
  }

  public static byte[] getStartKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.TRIM_QUEUE_TABLE);
  }

  /** Returns the first page from {@code startKey} on, if any. Blocks. */
  public static @Nullable Page readPage(KeyValueReader store, byte[] startKey) {
    List<Page> pages = new ArrayList<>(1);
    store.scan(
        startKey,
        StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.TRIM_QUEUE_TABLE + 1),
        (key, value) -> {
          List<Entry> entries = new ArrayList<>();
          for (ByteBuf input = Unpooled.wrappedBuffer(value); input.isReadable(); ) {
            entries.add(new Entry(StreamName.read(input), Wire.readVarint(input)));
          }
          pages.add(new Page(key, ByteBuffer.wrap(key).getInt(StoreKeys.PREFIX_BYTES), entries));
          return false;
        });
    return pages.isEmpty() ? null : pages.getFirst();
  }

  private static byte[] getKey(int partitionId, Entry first, boolean isRecount) {
    byte[] name = first.name.getBytes();
    return StoreKeys.allocateKey(
            StoreKeys.NODE_GROUP,
            StoreKeys.TRIM_QUEUE_TABLE,
            Integer.BYTES + 1 + Long.BYTES + name.length)
        .putInt(partitionId)
        .put((byte) (isRecount ? 1 : 0))
        .putLong(first.startOffset)
        .put(name)
        .array();
  }
}
