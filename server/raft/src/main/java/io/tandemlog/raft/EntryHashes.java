package io.tandemlog.raft;

import java.util.Arrays;

/** The hashes of the last entries of a log, oldest first. See {@link EntryDigest#hash}. */
public final class EntryHashes {
  private int[] hashes = new int[1];
  private int count;

  /** Returns {@code count} repetitions of {@code hash}. */
  public static EntryHashes ofRepeatedHash(long hash, int count) {
    EntryHashes result = new EntryHashes();
    while (result.count < count) {
      result.addHash(hash);
    }
    return result;
  }

  public int getCount() {
    return count;
  }

  public long getHash(int offset) {
    return Integer.toUnsignedLong(hashes[offset]);
  }

  public void addHash(long hash) {
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, count + count / 2 + 1);
    }
    hashes[count++] = (int) hash;
  }

  void removeLast(long removedCount) {
    count = (int) Math.max(0, count - removedCount);
  }

  EntryHashes copyLast(long maxCount) {
    EntryHashes copy = new EntryHashes();
    copy.count = (int) Math.min(count, maxCount);
    copy.hashes = Arrays.copyOfRange(hashes, count - copy.count, count);
    return copy;
  }

  @Override
  public String toString() {
    return count + " hashes";
  }
}
