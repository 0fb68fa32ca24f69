package io.tandemlog.storage.log;

import static io.tandemlog.storage.ReadOutageException.MAX_DAMAGED_BLOCK_COUNT;

import io.tandemlog.storage.ReadOutageException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The failed reads of one recovery. What a recovery skips is never replayed again, so they count as
 * damage only if they are local and repeatable. Otherwise a method throws {@link
 * ReadOutageException}.
 */
final class RecoveryReadErrors {
  private final Set<Long> completeSegments;
  private final int segmentBytes;
  private final int blockBytes;
  private final NavigableSet<Long> positions = new TreeSet<>();

  /** Ignores all but {@code completeSegments}: a missing or short file does not come back. */
  RecoveryReadErrors(Set<Long> completeSegments, int segmentBytes, int blockBytes) {
    this.completeSegments = completeSegments;
    this.segmentBytes = segmentBytes;
    this.blockBytes = blockBytes;
  }

  void addUnreadableBlock(long position) {
    if (completeSegments.contains(position / segmentBytes)) {
      positions.add(position);
      long runStart = position - (long) MAX_DAMAGED_BLOCK_COUNT * blockBytes;
      if (positions.subSet(runStart, position).size() == MAX_DAMAGED_BLOCK_COUNT) {
        throw createException(runStart);
      }
    }
  }

  /** Reads each unreadable block again, and throws if that succeeds. */
  void checkRepeatable(SegmentReader reader) {
    ByteBuffer block = reader.allocateBuffer(blockBytes);
    for (long position : List.copyOf(positions)) {
      if (reader.readBlocks(position, block.clear()) == SegmentReader.ALL_READABLE) {
        throw createException(position);
      }
    }
  }

  private ReadOutageException createException(long position) {
    return new ReadOutageException(
        SegmentFiles.getFileName(position / segmentBytes), position % segmentBytes);
  }
}
