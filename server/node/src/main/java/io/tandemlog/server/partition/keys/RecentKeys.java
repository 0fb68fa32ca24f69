package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.partition.index.BlockPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys that were logged between two checkpoints, in pooled blocks. Followers only append. The
 * hash index is built by lookups, so only a leader pays for it.
 */
@SuppressWarnings("ByteBufferBackingArray") // All blocks are on the heap, and offsets are applied.
final class RecentKeys {
  private static final int MIN_SLOT_COUNT = 16;

  /** A key's address and its slots in the hash index. */
  private static final int INDEX_BYTES = 32;

  /** A checkpoint copies each key into a page, and the store copies all pages into one array. */
  private static final int BATCH_COPY_COUNT = 2;

  private final BlockPool pool;

  /** Each key is its hash and then its {@link KeyEntries entry}, within one block. */
  private final List<ByteBuffer> blocks = new ArrayList<>();

  /** Per key, {@code BLOCK_BYTES} times the index of its block, plus its index in the block. */
  private final IntArrayList addresses = new IntArrayList();

  private int blockEnd;
  private long heapBytes;
  private long lastTimestamp = Long.MIN_VALUE;

  /** Open addressing. A slot has the upper half of a hash and 1 plus a key's index, or is 0. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int indexedCount;

  RecentKeys(BlockPool pool) {
    this.pool = pool;
  }

  void add(byte[] scopedName, long hash, KeyResult result) {
    int bytes = Long.BYTES + KeyEntries.getMaxBytes(scopedName, result);
    heapBytes += (1L + BATCH_COPY_COUNT) * bytes + INDEX_BYTES;
    if (blocks.isEmpty() || blockEnd + bytes > BlockPool.BLOCK_BYTES) {
      blocks.add(
          bytes <= BlockPool.BLOCK_BYTES
              ? pool.acquireBlock()
              : ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN));
      blockEnd = 0;
    }
    ByteBuffer block = blocks.getLast().putLong(blockEnd, hash);

    addresses.add(Math.multiplyExact(blocks.size() - 1, BlockPool.BLOCK_BYTES) + blockEnd);
    blockEnd = KeyEntries.write(block, blockEnd + Long.BYTES, scopedName, result);
    lastTimestamp = Math.max(lastTimestamp, result.timestamp());
  }

  int getKeyCount() {
    return addresses.size();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getLastTimestamp() {
    return lastTimestamp;
  }

  long getHash(int keyIndex) {
    return getBlock(keyIndex).getLong(getBlockOffset(keyIndex));
  }

  void copyEntry(int keyIndex, ByteBuf output) {
    ByteBuffer block = getBlock(keyIndex);
    int offset = getBlockOffset(keyIndex) + Long.BYTES;
    output.writeBytes(block.array(), block.arrayOffset() + offset, block.getInt(offset));
  }

  void visitNames(Consumer<byte[]> visitor) {
    ByteBuf entry = Unpooled.buffer();
    for (int keyIndex = 0; keyIndex < getKeyCount(); keyIndex++) {
      copyEntry(keyIndex, entry.clear());
      KeyEntries.visitNames(entry, visitor);
    }
  }

  /** Returns the latest result for the key. */
  @Nullable KeyResult find(byte[] scopedName, long hash) {
    indexNewKeys();
    KeyResult result = null;
    int resultIndex = -1;
    for (int i = getFirstSlot(hash); slots[i] != 0; i = (i + 1) & (slots.length - 1)) {
      int keyIndex = (int) slots[i] - 1;
      if ((slots[i] ^ hash) >>> Integer.SIZE == 0 && keyIndex > resultIndex) {
        KeyResult match = readIfNamed(keyIndex, scopedName);
        result = match != null ? match : result;
        resultIndex = match != null ? keyIndex : resultIndex;
      }
    }
    return result;
  }

  /** Returns the memory to the pool. No call follows. */
  void release() {
    blocks.forEach(pool::releaseBlock);
    blocks.clear();
  }

  private @Nullable KeyResult readIfNamed(int keyIndex, byte[] scopedName) {
    ByteBuffer block = getBlock(keyIndex);
    int offset = getBlockOffset(keyIndex) + Long.BYTES;
    int start = block.arrayOffset() + offset;
    return KeyEntries.findLast(block.array(), start, start + block.getInt(offset), scopedName);
  }

  private void indexNewKeys() {
    if (2 * getKeyCount() > slots.length) {
      long[] oldSlots = slots;
      slots = new long[4 * Integer.highestOneBit(getKeyCount())];
      for (long slot : oldSlots) {
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
    for (; indexedCount < getKeyCount(); indexedCount++) {
      insertSlot(getHash(indexedCount) >>> Integer.SIZE << Integer.SIZE | (indexedCount + 1));
    }
  }

  private void insertSlot(long slot) {
    int i = getFirstSlot(slot);
    while (slots[i] != 0) {
      i = (i + 1) & (slots.length - 1);
    }
    slots[i] = slot;
  }

  /** Slots are in order of hash, so growing the table reads and writes it sequentially. */
  private int getFirstSlot(long hash) {
    return KeyFilter.getRange(hash, slots.length);
  }

  private ByteBuffer getBlock(int keyIndex) {
    return blocks.get(addresses.getInt(keyIndex) / BlockPool.BLOCK_BYTES);
  }

  private int getBlockOffset(int keyIndex) {
    return addresses.getInt(keyIndex) % BlockPool.BLOCK_BYTES;
  }
}
