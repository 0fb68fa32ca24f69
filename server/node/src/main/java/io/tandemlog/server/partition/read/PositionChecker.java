package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.Timelines;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the records that a client has seen are those that a stream has. See {@code
 * journal/decisions/positions.md}.
 *
 * @param stamps has the stream's stamps at the offset and at the history's end
 */
record PositionChecker(
    long clusterId,
    HistoryBranch branch,
    Timelines timelines,
    Stream stream,
    long nextOffset,
    LongFunction<RecordStamp> stamps) {
  private static final String LOST_RECORD =
      "a restore or a recovery with data loss has removed a record before offset ";

  /** Returns the error for a client that has the records below {@code offset}, or null. */
  @Nullable ErrorDetail checkPosition(long offset, HistoryToken history) {
    if (history.getClusterId() != clusterId) {
      return createError(
          "the position is from cluster %016x, but this is cluster %016x"
              .formatted(history.getClusterId(), clusterId));
    }
    HistoryBranch seen = HistoryBranch.decode(history, branch);
    if (seen == null || seen.recoveryNumber() != branch.recoveryNumber()) {
      return createError("a recovery with data loss has affected its partition");
    } else if (offset == 0) {
      return null;
    }
    long endOffset = history.getEndOffset();
    RecordStamp expected = history.getStamp();
    RecordStamp actual = stamps.apply(endOffset);
    if (endOffset > nextOffset || expected.conflictsWith(actual)) {
      // Only the end of a timeline tells which of the records below endOffset are lost.
      if (endOffset <= offset || seen.timelineId() == branch.timelineId()) {
        return createError(LOST_RECORD + endOffset);
      }
    } else if (endOffset >= offset && isSameRecord(seen, expected, actual)) {
      return null;
    }
    return checkBranch(offset, seen, /* mayBePastTail= */ !expected.hasTimestamp());
  }

  /** Returns whether two stamps without a conflict are complete enough to name one record. */
  private boolean isSameRecord(HistoryBranch seen, RecordStamp expected, RecordStamp actual) {
    // Only a new history version moves a transaction's records to other offsets.
    boolean isSameOrdinal =
        (expected.hasOrdinal() && actual.hasOrdinal())
            || seen.historyVersion() == branch.historyVersion();
    return expected.hasTimestamp() && actual.hasTimestamp() && isSameOrdinal;
  }

  /** Checks a position whose history does not name the record before {@code offset}. */
  private @Nullable ErrorDetail checkBranch(
      long offset, HistoryBranch seen, boolean mayBePastTail) {
    if (offset > nextOffset) {
      return mayBePastTail && seen.equals(branch) ? null : createError(LOST_RECORD + offset);
    } else if (seen.equals(branch)) {
      return null;
    } else if (offset < stream.getFirstOffset()) {
      return stream.getStateWithoutCursors().checkStart(stream.toString(), offset, "");
    }
    Timelines.Ancestor ancestor = timelines.findAncestor(seen.timelineId());
    if (ancestor == null || seen.historyVersion() != branch.historyVersion()) {
      return createError(
          "the position's history is lost or too old, and does not identify the record before offset "
              + offset);
    }
    RecordStamp stamp = stamps.apply(offset);
    boolean isInAncestor =
        stamp.hasTimestamp()
            ? stamp.timestamp() <= ancestor.ceiling()
            : offset == stream.getFirstOffset()
                && stream.getTrimBoundary().maxTimelineNumber()
                    <= Timelines.getNumber(ancestor.id());
    return isInAncestor
        ? null
        : createError(
            "the record before offset " + offset + " is newer than the position's history");
  }

  private ErrorDetail createError(String cause) {
    return ErrorDetail.ofChangedHistory(stream.toString(), cause);
  }
}
