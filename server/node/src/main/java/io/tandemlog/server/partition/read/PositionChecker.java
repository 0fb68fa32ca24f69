package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.ResumePosition;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Timelines;
import java.util.function.Consumer;

/** Decides whether the records that a client has seen are those that a stream now has. */
record PositionChecker(LoopContext context, PartitionState state) {
  private static final long UNKNOWN_TIMESTAMP = -1;

  /** Passes the answer to {@code callback}, at once unless it needs the stored index. */
  void checkPosition(Stream stream, ResumePosition claim, Consumer<Boolean> callback) {
    Timelines timelines = state.getTimelines();
    byte streamEpoch = (byte) stream.getHistoryVersion();
    boolean isCurrent = claim.matchesHistory(timelines.epoch(), streamEpoch, timelines.id());
    Timelines.Ancestor ancestor = isCurrent ? null : timelines.findAncestor(claim, streamEpoch);
    // A revert of all machines with their memory removes records and starts no timeline.
    if (isCurrent
        ? claim.exceedsTail(stream.getNextOffset())
        : ancestor == null || claim.endOffset() > stream.getNextOffset()) {
      callback.accept(false);
    } else if (claim.lastTimestamp() != 0 && claim.endOffset() > stream.getFirstOffset()) {
      // The timestamp is unknown only if the record is trimmed during the lookup.
      findTimestamp(
          stream,
          claim.endOffset() - 1,
          timestamp ->
              callback.accept(
                  timestamp == UNKNOWN_TIMESTAMP ? isCurrent : timestamp == claim.lastTimestamp()));
    } else if (ancestor == null
        || claim.endOffset() <= 0
        || claim.endOffset() < stream.getFirstOffset()) {
      // The client is in the current timeline, has seen nothing, or gets OFFSET_TRIMMED.
      callback.accept(true);
    } else {
      checkRecord(stream, claim.endOffset() - 1, ancestor, callback);
    }
  }

  /** Checks that the record at {@code offset} existed by the end of {@code ancestor}. */
  private void checkRecord(
      Stream stream, long offset, Timelines.Ancestor ancestor, Consumer<Boolean> callback) {
    if (stream.isKnownToPrecedeEnd(offset, ancestor.id())) {
      callback.accept(true);
      return;
    }
    findTimestamp(
        stream,
        offset,
        timestamp ->
            callback.accept(timestamp != UNKNOWN_TIMESTAMP && timestamp <= ancestor.ceiling()));
  }

  private void findTimestamp(Stream stream, long offset, Consumer<Long> callback) {
    IndexChunk recent = state.findRecent(stream, offset, offset + 1);
    if (recent.getFirstOffset() <= offset) {
      callback.accept(recent.getTimestamp(offset));
    } else {
      context.loop().runBlocking(Priority.DELIVERY, () -> readTimestamp(stream, offset), callback);
    }
  }

  /** Blocks. The cleaner may have dropped the index entry of a trimmed record. */
  private long readTimestamp(StreamName name, long offset) {
    long[] timestamp = {UNKNOWN_TIMESTAMP};
    PartitionKeys.scanChunks(
        context.store(),
        state.getPartitionId(),
        name,
        offset,
        chunk -> {
          if (chunk.getFirstOffset() <= offset) {
            timestamp[0] = chunk.getTimestamp(offset);
          }
          return false;
        });
    return timestamp[0];
  }
}
