package io.tandemlog.storage.log;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of record frames that have passed their checksum. It has a checksum of each of
 * their blocks, so that verifying another range of a large frame reads only that range's blocks.
 * Thread-safe.
 */
final class VerifiedFrames {
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final NavigableMap<Long, Frame> framesByStart = new TreeMap<>();
  private final ArrayDeque<Frame> evictionQueue = new ArrayDeque<>();
  private long availableBytes;

  /**
   * The payload of a frame, at the addresses from {@code start} to {@code end} (exclusive).
   *
   * @param blockChecksums the CRC32C of each whole block that the payload overlaps
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Frame(long start, long end, int[] blockChecksums) {
    int getHeapBytes() {
      return FRAME_OVERHEAD_BYTES + Integer.BYTES * blockChecksums.length;
    }
  }

  VerifiedFrames(long capacityBytes) {
    availableBytes = capacityBytes;
  }

  /** Returns the frame whose payload contains the addresses from {@code start} to {@code end}. */
  synchronized @Nullable Frame findFrame(long start, long end) {
    Map.Entry<Long, Frame> entry = framesByStart.floorEntry(start);
    return entry != null && end <= entry.getValue().end ? entry.getValue() : null;
  }

  synchronized void addFrame(Frame frame) {
    if (framesByStart.put(frame.start, frame) == null) {
      evictionQueue.add(frame);
      availableBytes -= frame.getHeapBytes();
    }
    while (availableBytes < 0) {
      Frame evicted = evictionQueue.remove();
      framesByStart.remove(evicted.start);
      availableBytes += evicted.getHeapBytes();
    }
  }
}
