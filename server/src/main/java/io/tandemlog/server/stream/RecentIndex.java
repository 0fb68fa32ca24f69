package io.tandemlog.server.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The index entries of one partition's records since its last checkpoint.
 *
 * <p>Entries are numbered in order of publication and live in primitive arrays, so an append
 * allocates nothing and the collector has no objects to trace. Each entry links back to its
 * stream's preceding record, and to the last one whose offset is a multiple of {@link
 * #SKIP_INTERVAL}.
 */
public final class RecentIndex {
  /** The entry number that stands for no entry. */
  public static final long NO_ENTRY = -1;

  public static final int SKIP_INTERVAL = 256;

  private static final int BLOCK_ENTRY_BITS = 9;
  private static final int BLOCK_ENTRIES = 1 << BLOCK_ENTRY_BITS;
  private static final int POSITION = 0;
  private static final int TIMESTAMP = 1;
  private static final int LENGTH = 2;
  private static final int LINKS = 3;
  private static final int ENTRY_LONGS = 4;

  private final ArrayList<long[]> blocks;
  private final ArrayDeque<long[]> spareBlocks = new ArrayDeque<>(0);
  private long firstEntry;
  private long endEntry;

  public RecentIndex() {
    blocks = new ArrayList<>();
  }

  private RecentIndex(RecentIndex source) {
    blocks = new ArrayList<>(source.blocks);
    firstEntry = source.firstEntry;
    endEntry = source.endEntry;
  }

  /** Returns a view of the present entries, which a worker may read until {@link #discard}. */
  public RecentIndex createView() {
    return new RecentIndex(this);
  }

  /** Drops the entries of {@code view}, which are in the store now. */
  public void discard(RecentIndex view) {
    List<long[]> released = blocks.subList(0, getBlockIndex(view.endEntry));
    spareBlocks.clear();
    spareBlocks.addAll(released);
    released.clear();
    firstEntry = view.endEntry;
  }

  public long getEntryCount() {
    return endEntry - firstEntry;
  }

  /** Adds an entry, and returns its number. */
  public long append(
      long position, int length, long timestamp, long previousEntry, long skipEntry) {
    if (getBlockIndex(endEntry) == blocks.size()) {
      long[] spare = spareBlocks.poll();
      blocks.add(spare != null ? spare : new long[BLOCK_ENTRIES * ENTRY_LONGS]);
    }
    long[] block = blocks.getLast();
    int index = getFieldIndex(endEntry);
    block[index + POSITION] = position;
    block[index + TIMESTAMP] = timestamp;
    block[index + LENGTH] = length;
    block[index + LINKS] = getDistance(previousEntry) << Integer.SIZE | getDistance(skipEntry);
    return endEntry++;
  }

  /**
   * Returns the entries of a stream that are here and lie in {@code [fromOffset, toOffset)}: always
   * the upper part of that range, and possibly none.
   *
   * @param lastEntry the entry of the stream's record at {@code nextOffset - 1}
   */
  public IndexChunk find(long lastEntry, long nextOffset, long fromOffset, long toOffset) {
    long entry = lastEntry;
    long offset = nextOffset - 1;
    while (entry >= firstEntry && offset >= toOffset) {
      long skipOffset = (offset - 1) / SKIP_INTERVAL * SKIP_INTERVAL;
      boolean canSkip = offset > 0 && skipOffset >= toOffset - 1;
      entry = canSkip ? followLink(entry, (int) get(entry, LINKS)) : getPrevious(entry);
      offset = canSkip ? skipOffset : offset - 1;
    }
    int count = 0;
    for (long next = entry; next >= firstEntry && toOffset - count > fromOffset; count++) {
      next = getPrevious(next);
    }
    IndexChunk chunk = new IndexChunk(toOffset - count, count);
    for (int i = 1; i <= count; i++, entry = getPrevious(entry)) {
      chunk.set(
          toOffset - i, get(entry, POSITION), (int) get(entry, LENGTH), get(entry, TIMESTAMP));
    }
    return chunk;
  }

  private long getDistance(long entry) {
    return entry < firstEntry ? 0 : Math.toIntExact(endEntry - entry);
  }

  private long getPrevious(long entry) {
    return followLink(entry, (int) (get(entry, LINKS) >>> Integer.SIZE));
  }

  private static long followLink(long entry, int distance) {
    return distance == 0 ? NO_ENTRY : entry - distance;
  }

  private long get(long entry, int field) {
    return blocks.get(getBlockIndex(entry))[getFieldIndex(entry) + field];
  }

  private int getBlockIndex(long entry) {
    return (int) ((entry >> BLOCK_ENTRY_BITS) - (firstEntry >> BLOCK_ENTRY_BITS));
  }

  private static int getFieldIndex(long entry) {
    return ((int) entry & (BLOCK_ENTRIES - 1)) * ENTRY_LONGS;
  }
}
