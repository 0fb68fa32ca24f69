package io.tandemlog.server.partition.index;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One loop's recycled memory for data that lives from its write until the next checkpoint.
 *
 * <p>Blocks are slices of large arrays, which the collector allocates outside the young generation
 * and never copies. See {@code journal/decisions/checkpoints.md}.
 */
public final class BlockPool {
  public static final int BLOCK_BYTES = 16 << 10;

  /** With its object header, an array of this many blocks just fits into 4 MiB. */
  private static final int MAX_SLAB_BLOCKS = 255;

  /** Oldest first. The oldest are used first, so that the others empty when the load falls. */
  private final List<Slab> slabs = new ArrayList<>();

  private record Slab(ByteBuffer memory, ArrayDeque<ByteBuffer> freeBlocks) {
    int getBlockCount() {
      return memory.capacity() / BLOCK_BYTES;
    }
  }

  /** Returns a block with undefined contents, in little-endian order. */
  public ByteBuffer acquireBlock() {
    int blockCount = 0;
    for (Slab slab : slabs) {
      if (!slab.freeBlocks.isEmpty()) {
        return slab.freeBlocks.pop();
      }
      blockCount += slab.getBlockCount();
    }
    return addSlab(Math.clamp(blockCount, 1, MAX_SLAB_BLOCKS)).freeBlocks.pop();
  }

  /** Takes back a block that no thread uses any more. */
  @SuppressWarnings({
    "ByteBufferBackingArray",
    "ReferenceEquality"
  }) // The array only identifies the slab.
  public void releaseBlock(ByteBuffer block) {
    for (int i = 0; i < slabs.size(); i++) {
      Slab slab = slabs.get(i);
      if (slab.memory.array() == block.array()) {
        slab.freeBlocks.push(block);
        if (slab.freeBlocks.size() == slab.getBlockCount()) {
          slabs.remove(i);
        }
        return;
      }
    }
  }

  /**
   * Leaves all present blocks to the collector. For a user that ends while a worker may still read
   * its blocks, and so cannot release them.
   */
  public void abandonBlocks() {
    slabs.clear();
  }

  long getAllocatedBytes() {
    return slabs.stream().mapToLong(slab -> slab.memory.capacity()).sum();
  }

  private Slab addSlab(int blockCount) {
    Slab slab =
        new Slab(ByteBuffer.allocate(blockCount * BLOCK_BYTES), new ArrayDeque<>(blockCount));
    for (int i = 0; i < blockCount; i++) {
      slab.freeBlocks.add(
          slab.memory.slice(i * BLOCK_BYTES, BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN));
    }
    slabs.add(slab);
    return slab;
  }
}
