package io.tandemlog.storage.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of aligned chunks of the synced log, which never change. Direct I/O has no
 * page cache, so without it a catch-up over small records pays one disk read for each. A chunk is
 * loaded only on its second read, which keeps scattered reads as small as their records.
 * Thread-safe.
 */
final class ChunkCache {
  private static final int BLOCKS_PER_CHUNK = 16;

  private static final class Slot {
    long chunkStart = -1;
    boolean isLoaded;
    @Nullable ByteBuffer bytes;
  }

  private final SegmentReader reader;
  private final int chunkBytes;
  private final Slot[] slots;

  ChunkCache(SegmentReader reader, int blockBytes, int segmentBytes, int capacityBytes) {
    this.reader = reader;
    // A chunk lies in one segment, so it is either stored or released as a whole.
    this.chunkBytes = Math.min(BLOCKS_PER_CHUNK * blockBytes, segmentBytes);
    this.slots = new Slot[Math.max(1, capacityBytes / chunkBytes)];
    Arrays.setAll(slots, _ -> new Slot());
  }

  /** Passes the range to {@code sink} in pieces, caching nothing above {@code syncedPosition}. */
  void readRange(long position, int length, long syncedPosition, Consumer<ByteBuffer> sink) {
    long chunkStart = position & -chunkBytes;
    long chunkEnd = chunkStart + chunkBytes;
    if (position + length <= chunkEnd && chunkEnd <= syncedPosition) {
      Slot slot = slots[(int) (chunkStart / chunkBytes % slots.length)];
      synchronized (slot) {
        if (slot.chunkStart == chunkStart) {
          sink.accept(loadChunk(slot).slice((int) (position - chunkStart), length));
          return;
        }
        slot.chunkStart = chunkStart;
        slot.isLoaded = false;
      }
    }
    reader.readRange(position, length, sink);
  }

  private ByteBuffer loadChunk(Slot slot) {
    if (slot.bytes == null) {
      slot.bytes = reader.allocateBuffer(chunkBytes);
    }
    if (!slot.isLoaded) {
      slot.isLoaded = reader.readBlocks(slot.chunkStart, slot.bytes) == SegmentReader.ALL_READABLE;
    }
    return slot.bytes;
  }
}
