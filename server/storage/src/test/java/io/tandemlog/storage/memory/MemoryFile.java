package io.tandemlog.storage.memory;

import static io.tandemlog.storage.memory.MemoryDirectory.BLOCK_BYTES;

import io.tandemlog.storage.CorruptionException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The contents of a file in a {@link MemoryDirectory}. Blocks are immutable, so copies share them.
 */
final class MemoryFile {
  private static final byte[] UNWRITTEN = new byte[BLOCK_BYTES];

  private byte[][] blocks;
  private boolean isSizeDurable;
  private final BitSet unreadableBlocks = new BitSet();

  /** The durable contents of each block that has been written since the last sync. */
  private final TreeMap<Integer, byte[]> durableBlocks = new TreeMap<>();

  /** What each block held before its last write. */
  private byte[][] previousBlocks;

  MemoryFile(int blockCount) {
    blocks = new byte[blockCount][];
    Arrays.fill(blocks, UNWRITTEN);
    previousBlocks = blocks.clone();
  }

  long getSize() {
    return (long) blocks.length * BLOCK_BYTES;
  }

  byte[] getContents() {
    ByteBuffer contents = ByteBuffer.allocate((int) getSize());
    Arrays.stream(blocks).forEach(contents::put);
    return contents.array();
  }

  void read(long offset, ByteBuffer buffer) {
    if (offset + buffer.remaining() > getSize()) {
      throw new CorruptionException("a read at offset " + offset + " passes the end of the file");
    }
    for (int index = getFirstBlock(offset, buffer); buffer.hasRemaining(); index++) {
      if (unreadableBlocks.get(index)) {
        throw new CorruptionException("injected read error in block " + index);
      }
      buffer.put(blocks[index]);
    }
  }

  void write(long offset, ByteBuffer buffer) {
    for (int index = getFirstBlock(offset, buffer); buffer.hasRemaining(); index++) {
      durableBlocks.putIfAbsent(index, blocks[index]);
      previousBlocks[index] = blocks[index];
      blocks[index] = new byte[BLOCK_BYTES];
      buffer.get(blocks[index]);
      unreadableBlocks.clear(index);
    }
  }

  void sync() {
    durableBlocks.clear();
    isSizeDurable = true;
  }

  void dropUnsyncedWrites() {
    durableBlocks.forEach((index, block) -> blocks[index] = block);
    durableBlocks.clear();
  }

  void crash(SplittableRandom random) {
    // One rate per crash makes "all kept" and "all lost" likely even for a long write.
    double keepRate = Math.clamp(random.nextDouble(-0.3, 1.5), 0, 1);
    durableBlocks.forEach(
        (index, durable) -> {
          if (random.nextDouble() >= keepRate) {
            byte[] torn = durable.clone();
            int keptBytes = random.nextInt(4) == 0 ? random.nextInt(BLOCK_BYTES) : 0;
            System.arraycopy(blocks[index], 0, torn, 0, keptBytes);
            blocks[index] = torn;
          }
        });
    if (!isSizeDurable && random.nextBoolean()) {
      blocks = new byte[0][];
    }
    sync();
  }

  int countWrittenBlocks() {
    return (int) Arrays.stream(blocks).filter(MemoryFile::isWritten).count();
  }

  /** Returns the index of the written block with the given rank. */
  int findWrittenBlock(int rank) {
    for (int index = 0, remaining = rank; ; index++) {
      if (isWritten(blocks[index]) && remaining-- == 0) {
        return index;
      }
    }
  }

  void flipBits(int blockIndex, int byteIndex, int mask) {
    blocks[blockIndex] = blocks[blockIndex].clone();
    blocks[blockIndex][byteIndex] ^= (byte) mask;
  }

  void makeUnreadable(int blockIndex) {
    unreadableBlocks.set(blockIndex);
  }

  void clearReadErrors() {
    unreadableBlocks.clear();
  }

  void copyBlock(MemoryFile source, int sourceIndex, int targetIndex) {
    blocks[targetIndex] = source.blocks[sourceIndex];
  }

  void revertBlock(int blockIndex) {
    blocks[blockIndex] = previousBlocks[blockIndex];
  }

  MemoryFile copy() {
    MemoryFile copy = new MemoryFile(0);
    copy.blocks = blocks.clone();
    copy.previousBlocks = previousBlocks.clone();
    copy.isSizeDurable = true;
    copy.unreadableBlocks.or(unreadableBlocks);
    return copy;
  }

  @SuppressWarnings("ReferenceEquality") // A written block may hold zeros too.
  private static boolean isWritten(byte[] block) {
    return block != UNWRITTEN;
  }

  private static int getFirstBlock(long offset, ByteBuffer buffer) {
    if (offset % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "offset " + offset + " or length " + buffer.remaining() + " is not aligned to a block");
    }
    return (int) (offset / BLOCK_BYTES);
  }
}
