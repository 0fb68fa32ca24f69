package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamOverlay;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a transaction's streams, expected offsets and cursors against the overlay. A check never
 * waits: a clash with a write whose outcome is not logged is a retryable no vote.
 */
final class Conditions {
  /** Bounds the queue behind a transaction in doubt. */
  private static final int MAX_PENDING_PER_STREAM = 100_000;

  private static final String OFFSET_CONDITION = "expected_offset";

  /**
   * By stream, the number of deletes and expiries that wait for pending writes, or for their row to
   * commit.
   */
  final Map<StreamName, Integer> deletingStreams = new HashMap<>();

  private final ContendedValues contendedValues;

  private final LeaderMemory memory;

  Conditions(ContendedValues contendedValues, LeaderMemory memory) {
    this.contendedValues = contendedValues;
    this.memory = memory;
  }

  /** Returns why {@code writes} cannot be prepared, or null. A final reason has precedence. */
  @Nullable ErrorDetail checkWrites(PendingWrite[] writes, long nowNanos) {
    contendedValues.dropExpired(nowNanos);
    ErrorDetail error = null;
    for (int i = 0; error == null && i < writes.length; i++) {
      error = findFailure(writes[i]);
    }
    if (error != null) {
      for (PendingWrite write : writes) {
        contendedValues.recordFailure(write, nowNanos);
      }
      return error;
    }
    // Every write is examined, so that one attempt reserves all the values on which it clashes.
    for (PendingWrite write : writes) {
      ErrorDetail conflict = findConflict(write, nowNanos);
      error = error != null ? error : conflict;
    }
    for (int i = 0; error == null && i < writes.length; i++) {
      contendedValues.recordSuccess(writes[i], nowNanos);
    }
    return error;
  }

  /** A mismatch is final only if no open write changes the value. */
  private static @Nullable ErrorDetail findFailure(PendingWrite write) {
    Stream stream = write.stream;
    WriteConditions conditions = write.conditions;
    StreamOverlay overlay = stream.getOverlay();
    if (stream.hasDeleteRow()) {
      return ErrorDetail.ofDeleted(stream.toString());
    }
    if (write.recordCount > 0 && (stream.isClosed() || overlay.hasDecidedClose())) {
      return ErrorDetail.ofClosed(stream.toString());
    }
    if (conditions == null) {
      return null;
    }
    long nextOffset = getDecidedNextOffset(stream);
    if (conditions.checksOffset()
        && !overlay.hasOpenAppend()
        && conditions.expectedOffset() != nextOffset) {
      return createMismatch(
          stream, OFFSET_CONDITION, "next offset", conditions.expectedOffset(), nextOffset);
    }
    for (CursorChange cursor : conditions.cursors()) {
      StreamOverlay.CursorUses uses = overlay.getCursorUses(cursor.name());
      long value = uses.getDecidedValue(stream.getLoadedCursors().getOrDefault(cursor.name(), 0L));
      if (cursor.isCheck() && !uses.hasOpenSet() && cursor.expectedValue() != value) {
        String subject = "cursor \"" + cursor.name() + "\" at";
        return createMismatch(
            stream, getConditionName(cursor), subject, cursor.expectedValue(), value);
      }
    }
    long trimOffset = conditions.changes().trimOffset();
    if (trimOffset > nextOffset && !overlay.hasOpenAppend()) {
      String problem =
          "cannot be trimmed to offset %d: its next offset is %d".formatted(trimOffset, nextOffset);
      return createError(ErrorCode.INVALID_REQUEST, stream, problem, "", nextOffset);
    }
    int count = countCursorsAfter(stream, conditions, Set.of());
    if (count > Limits.MAX_CURSORS_PER_STREAM && !overlay.hasPendingRemoval()) {
      String problem =
          "would have "
              + count
              + " cursors, which exceeds the limit of "
              + Limits.MAX_CURSORS_PER_STREAM;
      return createError(ErrorCode.LIMIT_EXCEEDED, stream, problem, "", count);
    }
    return null;
  }

  private @Nullable ErrorDetail findConflict(PendingWrite write, long nowNanos) {
    Stream stream = write.stream;
    StreamOverlay overlay = stream.getOverlay();
    if (overlay.getPendingCount() >= MAX_PENDING_PER_STREAM
        || memory.isQueueFull(stream, nowNanos)) {
      String problem = "has " + overlay.getPendingCount() + " unpublished transactions";
      return createError(ErrorCode.OVERLOADED, stream, problem, "", overlay.getPendingCount());
    }
    if (!deletingStreams.isEmpty() && deletingStreams.containsKey(stream)) {
      return createError(ErrorCode.ABORTED, stream, "is being deleted or expired", "", 0);
    }
    WriteConditions conditions = write.conditions;
    boolean hasOffsetClash =
        overlay.hasOpenOffsetCheck()
            || (conditions != null && conditions.clashesWithAppends() && overlay.hasOpenAppend());
    ErrorDetail conflict = null;
    if (write.usesNextOffset()
        && contendedValues.detectConflict(write, null, hasOffsetClash, nowNanos)) {
      conflict = createConflict(stream, OFFSET_CONDITION);
    }
    if (conditions == null) {
      return conflict;
    }
    for (CursorChange cursor : conditions.cursors()) {
      StreamOverlay.CursorUses uses = overlay.getCursorUses(cursor.name());
      boolean hasClash =
          (cursor.isSet() && uses.hasOpenCheck()) || (cursor.isCheck() && uses.hasOpenSet());
      if (contendedValues.detectConflict(write, cursor, hasClash, nowNanos) && conflict == null) {
        conflict = createConflict(stream, getConditionName(cursor));
      }
    }
    if (conflict == null && conditions.changes().trimOffset() > getDecidedNextOffset(stream)) {
      return createConflict(stream, "trim");
    }
    if (conflict == null
        && countCursorsAfter(stream, conditions, overlay.getCursorNames())
            > Limits.MAX_CURSORS_PER_STREAM) {
      return createConflict(stream, "cursor count");
    }
    return conflict;
  }

  private static long getDecidedNextOffset(Stream stream) {
    return stream.getNextOffset() + stream.getOverlay().getDecidedRecordCount();
  }

  /**
   * Returns an upper bound in any order of the pending writes, or 0 if {@code conditions} can add
   * no cursor.
   */
  private static int countCursorsAfter(
      Stream stream, WriteConditions conditions, Set<String> pendingNames) {
    Set<String> existing = stream.getLoadedCursors().keySet();
    Set<String> added = new HashSet<>();
    int removedCount = 0;
    boolean mayAdd = false;
    for (CursorChange cursor : conditions.cursors()) {
      boolean exists = existing.contains(cursor.name());
      if (cursor.isRemoval()) {
        removedCount += exists && !pendingNames.contains(cursor.name()) ? 1 : 0;
      } else if (cursor.isSet()) {
        mayAdd |= !exists || stream.getOverlay().hasPendingRemoval();
        if (!exists) {
          added.add(cursor.name());
        }
      }
    }
    if (!mayAdd) {
      return 0;
    }
    pendingNames.stream().filter(name -> !existing.contains(name)).forEach(added::add);
    return stream.getCursorCount() + added.size() - removedCount;
  }

  private static String getConditionName(CursorChange cursor) {
    return "cursor:" + cursor.name();
  }

  private static ErrorDetail createMismatch(
      Stream stream, String condition, String subject, long expectedValue, long actualValue) {
    String problem = "has " + subject + " " + actualValue + ", expected " + expectedValue;
    return createError(ErrorCode.CONDITION_FAILED, stream, problem, condition, actualValue);
  }

  private static ErrorDetail createConflict(Stream stream, String condition) {
    String problem = "has an unpublished or waiting transaction that clashes on " + condition;
    return createError(ErrorCode.CONFLICT, stream, problem, condition, 0);
  }

  private static ErrorDetail createError(
      ErrorCode code, Stream stream, String problem, String condition, long actualValue) {
    String name = stream.toString();
    return new ErrorDetail(
        code, "stream \"" + name + "\" " + problem, name, condition, actualValue);
  }
}
