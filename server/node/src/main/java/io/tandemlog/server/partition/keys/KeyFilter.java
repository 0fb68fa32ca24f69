package io.tandemlog.server.partition.keys;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * A Bloom filter of 64-bit hashes in which a hash has one bit in each word of one 64-byte block. At
 * 20 bits per key, about one absent hash in 4,000 passes.
 *
 * <p>One thread adds while another tests. Bits are only set, so a test that happens after an add
 * always passes.
 */
final class KeyFilter {
  static final int BLOCK_BYTES = 64;

  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;
  private static final int BIT_INDEX_BITS = 6;

  /** Off the heap, which would otherwise have to grow in a pause. The collector frees it. */
  private final LongBuffer words;

  KeyFilter(int blockCount) {
    words =
        ByteBuffer.allocateDirect((blockCount + 1) * BLOCK_BYTES)
            .alignedSlice(BLOCK_BYTES)
            .order(ByteOrder.nativeOrder())
            .asLongBuffer()
            .limit(blockCount * BLOCK_WORDS);
  }

  /** Maps a hash to one of {@code count} equal ranges, in the order of its upper half. */
  static int getRange(long hash, int count) {
    return (int) (((hash >>> Integer.SIZE) * count) >>> Integer.SIZE);
  }

  int getBlockCount() {
    return words.limit() / BLOCK_WORDS;
  }

  void add(long hash) {
    int start = getRange(hash, getBlockCount()) * BLOCK_WORDS;
    long bitIndexes = getBitIndexes(hash);
    for (int i = 0; i < BLOCK_WORDS; i++, bitIndexes >>>= BIT_INDEX_BITS) {
      words.put(start + i, words.get(start + i) | 1L << bitIndexes);
    }
  }

  /** Has no branch on the contents, so that the cache misses of several filters overlap. */
  boolean mayContain(long hash) {
    int start = getRange(hash, getBlockCount()) * BLOCK_WORDS;
    long bitIndexes = getBitIndexes(hash);
    long match = 1;
    for (int i = 0; i < BLOCK_WORDS; i++, bitIndexes >>>= BIT_INDEX_BITS) {
      match &= words.get(start + i) >>> bitIndexes;
    }
    return match != 0;
  }

  /** Returns a smaller filter of the same hashes. {@code blockCount} divides the present count. */
  KeyFilter fold(int blockCount) {
    KeyFilter folded = new KeyFilter(blockCount);
    int ratio = getBlockCount() / blockCount;
    for (int i = 0; i < words.limit(); i++) {
      int target = i / BLOCK_WORDS / ratio * BLOCK_WORDS + i % BLOCK_WORDS;
      folded.words.put(target, folded.words.get(target) | words.get(i));
    }
    return folded;
  }

  private static long getBitIndexes(long hash) {
    return (hash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BLOCK_WORDS * BIT_INDEX_BITS);
  }
}
