package io.tandemlog.checker.history;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.List;
import java.util.Set;

/** Checks that stats, reads and follows are linearizable, atomic and contiguous. */
final class ReadChecks {
  private final Model model;

  ReadChecks(Model model) {
    this.model = model;
  }

  void checkAll() {
    for (Request request : model.history.requests) {
      for (SeenState state : request.states) {
        checkState(request, state);
        if (request.readResult != null) {
          checkReadRecords(request, request.readResult, state);
        }
      }
      new SnapshotChecks(model, request).checkRequest();
    }
    model.history.truncations.forEach(this::checkTruncation);
    model.history.follows.forEach(this::checkFollow);
  }

  private void checkState(Request request, SeenState state) {
    StreamModel stream = model.getStream(state.stream());
    long startTime = request.startTime;
    long endTime = request.endTime;
    checkRange(
        state,
        state.nextOffset(),
        stream.getMinNextOffset(startTime),
        stream.getMaxNextOffset(endTime));
    checkRange(
        state,
        state.firstOffset(),
        stream.getMinFirstOffset(startTime),
        stream.getMaxFirstOffset(endTime));
    if (!state.isDeleted() && stream.isCertainlyDeleted(startTime)) {
      model.report(Kind.STALE_READ, "%s follows the stream's delete", state);
    } else if (state.isDeleted() && !stream.isPossiblyDeleted(endTime)) {
      model.report(Kind.FUTURE_READ, "%s precedes every delete", state);
    }
    Commit last = stream.commitsByOffset.get(state.nextOffset() - 1);
    if (last != null && last.equals(stream.commitsByOffset.get(state.nextOffset()))) {

      model.report(Kind.HALF_VISIBLE, "%s ends inside %s", state, last);
    }
    if (request.listing != null) {
      return;
    }
    for (String name : stream.listCursorNames(state)) {
      checkCursorValue(
          state, stream, name, state.cursors().getOrDefault(name, 0L), startTime, endTime);
    }
  }

  private void checkCursorValue(
      Object subject, StreamModel stream, String name, long value, long startTime, long endTime) {
    Set<Long> values =
        stream.getCursorValues(name, commit -> commit.knownTime < startTime, endTime);
    if (!values.contains(value)) {
      model.report(
          Kind.STALE_READ, "%s has cursor %s at %d, expected %s", subject, name, value, values);
    }
  }

  private void checkRange(Object subject, long offset, long minOffset, long maxOffset) {
    if (offset < minOffset || offset > maxOffset) {
      Kind kind = offset < minOffset ? Kind.STALE_READ : Kind.FUTURE_READ;
      model.report(
          kind, "%s has offset %d, expected %d to %d", subject, offset, minOffset, maxOffset);
    }
  }

  private void checkReadRecords(Request request, Request.ReadResult read, SeenState state) {
    long startOffset =
        switch (read.start()) {
          case Start.Offset start -> start.offset();
          case Start.Earliest _ -> state.firstOffset();
          case Start.Last start ->
              Math.max(state.firstOffset(), state.nextOffset() - start.recordCount());
          case Start.Cursor start -> state.cursors().getOrDefault(start.name(), 0L);
        };
    List<SeenRecord> records =
        request.records.stream().filter(record -> record.stream().equals(state.stream())).toList();
    long expectedCount = Math.clamp(state.nextOffset() - startOffset, 0, read.limitPerStream());
    if (records.size() != expectedCount) {
      model.report(
          Kind.NOT_CONTIGUOUS,
          "%s of %s has %d records, expected %d",
          read,
          state,
          records.size(),
          expectedCount);
    }
    checkRecords(read, model.getStream(state.stream()), request.startTime, startOffset, records);
  }

  private void checkRecords(
      Object subject,
      StreamModel stream,
      long startTime,
      long startOffset,
      List<SeenRecord> records) {
    if (!records.isEmpty() && startOffset < stream.getMinFirstOffset(startTime)) {
      model.report(Kind.TRIMMED_BUT_VISIBLE, "%s returned %s", subject, records.getFirst());
    }
    for (int i = 0; i < records.size(); i++) {
      SeenRecord record = records.get(i);
      if (record.offset() != startOffset + i || !record.stream().equals(stream.name)) {
        model.report(
            Kind.NOT_CONTIGUOUS, "%s has %s, expected offset %d", subject, record, startOffset + i);
        return;
      }
    }
  }

  private void checkTruncation(History.Truncation truncation) {
    if (truncation.request().isNotFound) {
      return;
    }
    for (SeenState state : truncation.request().states) {
      long finalNextOffset = model.getStream(state.stream()).finalState.nextOffset();
      if (truncation.isDelete() && state.nextOffset() == 0 && state.cursors().isEmpty()) {
        model.report(Kind.UNUSED_NAME_DELETED, "%s returned %s", truncation, state);
      }
      if (truncation.isDelete()
          ? !state.isDeleted() || state.firstOffset() != finalNextOffset
          : state.firstOffset() < truncation.offset()) {
        model.report(Kind.TRIMMED_BUT_VISIBLE, "%s returned %s", truncation, state);
      }
    }
  }

  private void checkFollow(FollowLog follow) {
    StreamModel stream = model.getStream(follow.stream);
    if (follow.openedTime != History.NEVER) {
      checkFollowStart(follow, stream);
    }
    checkRecords(follow, stream, follow.startTime, follow.openedOffset, follow.records);
    if (follow.caughtUpOffset < stream.getMinNextOffset(follow.startTime)) {
      model.report(Kind.STALE_READ, "%s caught up at offset %d", follow, follow.caughtUpOffset);
    }
    if (follow.isDemandExceeded) {
      model.report(Kind.DEMAND_EXCEEDED, "%s got records that it had not requested", follow);
    }
    if (follow.reportedFirstOffset >= 0
        && (follow.reportedFirstOffset <= follow.getNextOffset()
            || follow.reportedFirstOffset > stream.getMaxFirstOffset(follow.endTime))) {
      model.report(
          Kind.FALSE_ERROR, "%s was told of first offset %d", follow, follow.reportedFirstOffset);
    }
    if (follow.isDeleteReported && !stream.isPossiblyDeleted(follow.endTime)) {
      model.report(Kind.FALSE_ERROR, "%s was told of a delete that nobody had requested", follow);
    }
    if (follow.isDeleteReported && follow.getNextOffset() < stream.finalState.nextOffset()) {
      model.report(
          Kind.NOT_CONTIGUOUS,
          "%s ended as complete before the end of %s",
          follow,
          stream.finalState);
    }
    boolean isRelativeStart =
        follow.start instanceof Start.Earliest || follow.start instanceof Start.Last;
    if (isRelativeStart && follow.reportedFirstOffset >= 0 && follow.openedTime == History.NEVER) {
      model.report(Kind.FALSE_ERROR, "%s was told that its start is trimmed", follow);
    }
    if (!follow.isComplete(stream.finalState)) {
      model.report(Kind.NO_PROGRESS, "%s did not reach the end of %s", follow, stream.finalState);
    }
  }

  private void checkFollowStart(FollowLog follow, StreamModel stream) {
    long offset = follow.openedOffset;
    long minFirstOffset = stream.getMinFirstOffset(follow.startTime);
    long maxFirstOffset = stream.getMaxFirstOffset(follow.openedTime);
    switch (follow.start) {
      case Start.Offset start -> checkRange(follow, offset, start.offset(), start.offset());
      case Start.Earliest _ -> checkRange(follow, offset, minFirstOffset, maxFirstOffset);
      case Start.Last start ->
          checkRange(
              follow,
              offset,
              Math.max(
                  minFirstOffset, stream.getMinNextOffset(follow.startTime) - start.recordCount()),
              Math.max(
                  maxFirstOffset,
                  stream.getMaxNextOffset(follow.openedTime) - start.recordCount()));
      case Start.Cursor start ->
          checkCursorValue(
              follow, stream, start.name(), offset, follow.startTime, follow.openedTime);
    }
  }
}
