package io.tandemlog.server.partition.index;

import io.tandemlog.protocol.RecordStamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index entries of one partition's records since its last checkpoint.
 *
 * <p>Entries are numbered in order of publication and live in pooled blocks, so an append allocates
 * nothing and the collector has nothing to trace or copy. For reads, each entry links back to its
 * stream's preceding record, and to the last one whose offset is a multiple of {@link
 * #SKIP_INTERVAL}. For checkpoints, which visit all entries, it holds a small number for its
 * stream.
 */
public final class RecentIndex {
  /** The entry number that stands for no entry. */
  public static final long NO_ENTRY = -1;

  public static final int SKIP_INTERVAL = 256;
  public static final int ENTRY_BYTES = 4 * Long.BYTES + Integer.BYTES;

  private static final int POSITION = 0;
  private static final int TIMESTAMP = 1;
  private static final int SLOT_AND_LENGTH = 2;
  private static final int LINKS = 3;
  private static final int CHECKSUM = 4;
  private static final int BLOCK_ENTRIES = BlockPool.BLOCK_BYTES / ENTRY_BYTES;

  private final BlockPool pool;
  private final ArrayList<ByteBuffer> blocks;
  private long firstEntry;
  private long endEntry;

  /** The block that the next entry goes to, or null if it needs a new one. */
  private @Nullable ByteBuffer openBlock;

  public RecentIndex(BlockPool pool) {
    this.pool = pool;
    blocks = new ArrayList<>();
  }

  private RecentIndex(RecentIndex source) {
    pool = source.pool;
    blocks = new ArrayList<>(source.blocks);
    firstEntry = source.firstEntry;
    endEntry = source.endEntry;
  }

  /** The entries of a view, grouped by the slot of their stream. */
  public final class SlotGroups {
    // The entries of a slot begin at its element of starts. One array of all fields would be
    // large enough to take whole regions from the collector's reserve.
    private final long[] positions = new long[Math.toIntExact(getEntryCount())];
    private final long[] timestamps = new long[positions.length];
    private final int[] lengths = new int[positions.length];
    private final int[] checksums = new int[positions.length];
    private final int[] starts;

    /** A counting sort reads the entries sequentially. Following links would miss the cache. */
    private SlotGroups(int slotCount) {
      starts = new int[slotCount + 1];
      for (long entry = firstEntry; entry < endEntry; entry++) {
        starts[getSlot(entry)]++;
      }
      for (int slot = 1; slot <= slotCount; slot++) {
        starts[slot] += starts[slot - 1];
      }
      for (long entry = endEntry - 1; entry >= firstEntry; entry--) {
        int index = --starts[getSlot(entry)];
        positions[index] = get(entry, POSITION);
        timestamps[index] = get(entry, TIMESTAMP);
        lengths[index] = (int) get(entry, SLOT_AND_LENGTH);
        checksums[index] = getChecksum(entry);
      }
    }

    /** Returns the stamp after a slot's entries, from the stamp before them. */
    public RecordStamp getLastStamp(int slot, RecordStamp start) {
      long timestamp = start.timestamp();
      int ordinal = start.ordinal();
      int checksum = start.checksum();
      for (int index = starts[slot]; index < starts[slot + 1]; index++) {
        ordinal = RecordStamp.getNextOrdinal(timestamp, ordinal, timestamps[index]);
        timestamp = timestamps[index];
        checksum = checksums[index];
      }
      return new RecordStamp(timestamp, ordinal, checksum);
    }

    public int getRecordCount(int slot) {
      return starts[slot + 1] - starts[slot];
    }

    /**
     * Returns the entries from {@code fromOffset} on of a stream that ends at {@code nextOffset}.
     */
    public IndexChunk getChunk(int slot, long fromOffset, long nextOffset) {
      int count = (int) Math.min(getRecordCount(slot), nextOffset - fromOffset);
      IndexChunk chunk = new IndexChunk(nextOffset - count, count);
      for (int i = count; i > 0; i--) {
        int index = starts[slot + 1] - i;
        chunk.set(
            nextOffset - i, positions[index], lengths[index], checksums[index], timestamps[index]);
      }
      return chunk;
    }
  }

  /** Returns a view of the present entries, which a worker may read until {@link #discard}. */
  public RecentIndex createView() {
    return new RecentIndex(this);
  }

  /** Drops the entries of {@code view}, which are in the store now. */
  public void discard(RecentIndex view) {
    boolean isEmptied = view.endEntry == endEntry;
    List<ByteBuffer> released =
        blocks.subList(0, isEmptied ? blocks.size() : getBlockIndex(view.endEntry));
    released.forEach(pool::releaseBlock);
    released.clear();
    openBlock = isEmptied ? null : openBlock;
    firstEntry = view.endEntry;
  }

  public long getFirstEntry() {
    return firstEntry;
  }

  public long getEntryCount() {
    return endEntry - firstEntry;
  }

  /** Adds an entry, and returns its number. A {@code slot} names one stream within one view. */
  public long append(
      int slot,
      long position,
      int length,
      int checksum,
      long timestamp,
      long previousEntry,
      long skipEntry) {
    ByteBuffer block = openBlock;
    if (block == null) {
      block = pool.acquireBlock();
      blocks.add(block);
      openBlock = block;
    }
    block.putLong(getByteIndex(endEntry, POSITION), position);
    block.putLong(getByteIndex(endEntry, TIMESTAMP), timestamp);
    block.putLong(getByteIndex(endEntry, SLOT_AND_LENGTH), (long) slot << Integer.SIZE | length);
    block.putLong(
        getByteIndex(endEntry, LINKS),
        getDistance(previousEntry) << Integer.SIZE | getDistance(skipEntry));
    block.putInt(getByteIndex(endEntry, CHECKSUM), checksum);
    if ((endEntry + 1) % BLOCK_ENTRIES == 0) {
      openBlock = null;
    }
    return endEntry++;
  }

  /** Groups all entries, whose slots are below {@code slotCount}. */
  public SlotGroups groupBySlot(int slotCount) {
    return new SlotGroups(slotCount);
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
          toOffset - i,
          get(entry, POSITION),
          (int) get(entry, SLOT_AND_LENGTH),
          getChecksum(entry),
          get(entry, TIMESTAMP));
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

  public int getLength(long entry) {
    return (int) get(entry, SLOT_AND_LENGTH);
  }

  public int getSlot(long entry) {
    return (int) (get(entry, SLOT_AND_LENGTH) >>> Integer.SIZE);
  }

  private int getChecksum(long entry) {
    return blocks.get(getBlockIndex(entry)).getInt(getByteIndex(entry, CHECKSUM));
  }

  private long get(long entry, int field) {
    return blocks.get(getBlockIndex(entry)).getLong(getByteIndex(entry, field));
  }

  private int getBlockIndex(long entry) {
    return (int) (entry / BLOCK_ENTRIES - firstEntry / BLOCK_ENTRIES);
  }

  private static int getByteIndex(long entry, int field) {
    return (int) (entry % BLOCK_ENTRIES) * ENTRY_BYTES + field * Long.BYTES;
  }
}
