package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.HistoryClaim;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Timelines;
import java.util.function.Consumer;

/** Decides whether the records that a client has seen are those that a stream now has. */
record ClaimChecker(LoopContext context, PartitionState state) {
  private static final long UNKNOWN_TIMESTAMP = -1;

  /** Passes the answer to {@code callback}, at once unless it needs the stored index. */
  void checkClaim(Stream stream, HistoryClaim claim, Consumer<Boolean> callback) {
    Timelines timelines = state.getTimelines();
    byte streamEpoch = (byte) stream.getEpoch();
    if (claim.matchesHistory(timelines.epoch(), streamEpoch, timelines.id())) {
      callback.accept(true);
      return;
    }
    Timelines.Ancestor ancestor = timelines.findAncestor(claim, streamEpoch);
    if (ancestor == null || claim.endOffset() > stream.getNextOffset()) {
      callback.accept(false);
    } else if (claim.endOffset() <= 0 || claim.endOffset() < stream.getFirstOffset()) {
      // The client has seen nothing, or gets OFFSET_TRIMMED.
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
    IndexChunk recent = state.findRecent(stream, offset, offset + 1);
    if (recent.getFirstOffset() <= offset) {
      callback.accept(recent.getTimestamp(offset) <= ancestor.ceiling());
      return;
    }
    context
        .loop()
        .runBlocking(
            Priority.DELIVERY,
            () -> readTimestamp(stream, offset),
            timestamp ->
                callback.accept(timestamp != UNKNOWN_TIMESTAMP && timestamp <= ancestor.ceiling()));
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
