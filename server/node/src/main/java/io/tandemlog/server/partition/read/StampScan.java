package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link RecordStamp} at one offset of a stream, by walking the index backward to the
 * first record with that timestamp. The constructor reads memory, and a worker may read the rest.
 */
final class StampScan {
  /** The record itself, and one that usually has a lower timestamp. */
  private static final int MIN_RECORD_COUNT = 2;

  private final StreamName name;
  private final long endOffset;
  private final long firstOffset;
  private final RecordStamp trimmedStamp;

  /** The records from this offset to {@code endOffset} have {@code timestamp}. */
  private long startOffset;

  private long timestamp;
  private int checksum;
  private @Nullable RecordStamp result;

  /** {@code endOffset} must not exceed the next offset of the loaded {@code stream}. */
  StampScan(PartitionState state, Stream stream, long endOffset) {
    name = stream;
    this.endOffset = endOffset;
    startOffset = endOffset;
    firstOffset = stream.getFirstOffset();
    trimmedStamp = stream.getTrimBoundary().getStamp();
    result =
        isAtTrimBoundary()
            ? trimmedStamp
            : endOffset == 0 ? RecordStamp.START : stream.findLastStamp(endOffset);
    for (long count = MIN_RECORD_COUNT; !isComplete(); count *= 2) {
      if (!addChunk(state.findRecent(stream, Math.max(0, startOffset - count), startOffset))) {
        break;
      }
    }
  }

  boolean isComplete() {
    return result != null;
  }

  /** Returns what the scan has found. The cleaner drops the index entries of trimmed records. */
  RecordStamp getStamp() {
    if (result != null) {
      return result;
    }
    return startOffset == endOffset ? RecordStamp.UNKNOWN : new RecordStamp(timestamp, 0, checksum);
  }

  /** Continues in the stored index. Blocks. */
  void readStore(KeyValueReader store, int partitionId) {
    for (boolean hasAdvanced = true; hasAdvanced && !isComplete(); ) {
      List<IndexChunk> chunks = new ArrayList<>();
      PartitionKeys.scanChunks(
          store,
          partitionId,
          name,
          Math.max(0, startOffset - MIN_RECORD_COUNT),
          chunk -> chunks.add(chunk) && chunk.getEndOffset() < startOffset);
      hasAdvanced = false;
      for (IndexChunk chunk : chunks.reversed()) {
        hasAdvanced |= addChunk(chunk);
      }
    }
  }

  /** Returns whether {@code chunk} has lowered {@code startOffset}. */
  private boolean addChunk(IndexChunk chunk) {
    long previousStartOffset = startOffset;
    while (!isComplete()
        && startOffset > chunk.getFirstOffset()
        && startOffset <= chunk.getEndOffset()) {
      if (startOffset == endOffset) {
        timestamp = chunk.getTimestamp(endOffset - 1);
        checksum = chunk.getChecksum(endOffset - 1);
      }
      boolean isEqual = chunk.getTimestamp(startOffset - 1) == timestamp;
      if (isEqual) {
        startOffset--;
      }
      if (isAtTrimBoundary()) {
        result = trimmedStamp.addRecords(timestamp, endOffset - startOffset, checksum);
      } else if (!isEqual || startOffset == 0) {
        result = new RecordStamp(timestamp, Math.toIntExact(endOffset - startOffset), checksum);
      }
    }
    return startOffset < previousStartOffset;
  }

  private boolean isAtTrimBoundary() {
    return startOffset == firstOffset && trimmedStamp.hasTimestamp();
  }
}
