package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.StreamWrite;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks expected offsets and cursors in a PREPARE. A check never waits: a clash is a no vote. */
final class Conditions {
  /** Bounds the queue behind a transaction in doubt. It is part of the replicated format. */
  private static final int MAX_PENDING_PER_STREAM = 100_000;

  /** Longer than a client's backoff, so that the retry of a refused set finds its intent. */
  private static final long INTENT_MICROS = 500_000;

  /** When a set of each cursor last clashed with a check. Until it expires, checks are refused. */
  final Map<String, Long> intents = new TreeMap<>();

  /** Returns why the write cannot be prepared, or null. */
  @Nullable ErrorDetail check(StreamWrite write, Stream stream, long clusterMicros) {
    if (stream.isSealed) {
      return ErrorDetail.ofDeleted(stream.toString());
    }
    PendingWrites pending = stream.pending;
    if (pending != null && pending.size() >= MAX_PENDING_PER_STREAM) {
      String problem = "has " + pending.size() + " unpublished transactions";
      return createError(ErrorCode.OVERLOADED, stream, problem, "", pending.size());
    }
    if (pending != null && pending.isReserved() && write.hasRecords()) {
      return createConflict(stream, "expected_offset");
    }
    if (!write.hasConditionsOrCursors()) {
      return null;
    }
    ErrorDetail error = checkOffset(write.expectedOffset(), stream);
    for (int i = 0; error == null && i < write.cursors().size(); i++) {
      error = checkCursor(write.cursors().get(i), stream, clusterMicros);
    }
    return error != null ? error : checkCursorCount(write, stream);
  }

  /** Drops the intents that a prepared write has fulfilled. */
  void clearIntents(StreamWrite write) {
    if (!intents.isEmpty()) {
      write.cursors().stream()
          .filter(CursorChange::isSet)
          .forEach(cursor -> intents.remove(getIntentKey(write.name(), cursor)));
    }
  }

  void expireIntents(long clusterMicros) {
    if (!intents.isEmpty()) {
      // The distance is absolute, so that a clock that jumps back does not extend an intent.
      intents.values().removeIf(micros -> Math.abs(clusterMicros - micros) > INTENT_MICROS);
    }
  }

  private static @Nullable ErrorDetail checkOffset(long expectedOffset, Stream stream) {
    if (expectedOffset == StreamWrite.ANY_OFFSET) {
      return null;
    }
    if (stream.pending != null && stream.pending.hasAppends()) {
      return createConflict(stream, "expected_offset");
    }
    return checkValue(stream, "expected_offset", "next offset", expectedOffset, stream.nextOffset);
  }

  private @Nullable ErrorDetail checkCursor(
      CursorChange cursor, Stream stream, long clusterMicros) {
    String condition = "cursor:" + cursor.name();
    PendingWrites pending = stream.pending;
    if (cursor.isCheck()) {
      if (pending != null && pending.isSet(cursor.name())) {
        return createConflict(stream, condition);
      }
      long value = stream.getCursors().getOrDefault(cursor.name(), 0L);
      String subject = "cursor \"" + cursor.name() + "\" at";
      ErrorDetail error = checkValue(stream, condition, subject, cursor.expectedValue(), value);
      if (error != null) {
        return error;
      }
      if (!cursor.isSet() && intents.containsKey(getIntentKey(stream, cursor))) {
        return createConflict(stream, condition);
      }
    }
    if (cursor.isSet() && pending != null && pending.isChecked(cursor.name())) {
      intents.put(getIntentKey(stream, cursor), clusterMicros);
      return createConflict(stream, condition);
    }
    return null;
  }

  private static @Nullable ErrorDetail checkCursorCount(StreamWrite write, Stream stream) {
    Set<String> existing = stream.getCursors().keySet();
    Set<String> added = new HashSet<>();
    for (CursorChange cursor : write.cursors()) {
      if (cursor.isSet() && !existing.contains(cursor.name())) {
        added.add(cursor.name());
      }
    }
    if (added.isEmpty()) {
      return null;
    }
    int limit = Limits.MAX_CURSORS_PER_STREAM;
    int count = existing.size() + added.size();
    if (count > limit) {
      String problem = "would have " + count + " cursors, which exceeds the limit of " + limit;
      return createError(ErrorCode.LIMIT_EXCEEDED, stream, problem, "", count);
    }
    if (stream.pending != null) {
      stream.pending.getCursorNames().stream()
          .filter(name -> !existing.contains(name))
          .forEach(added::add);
    }
    return existing.size() + added.size() > limit ? createConflict(stream, "cursor count") : null;
  }

  private static @Nullable ErrorDetail checkValue(
      Stream stream, String condition, String subject, long expectedValue, long actualValue) {
    if (expectedValue == actualValue) {
      return null;
    }
    String problem = "has " + subject + " " + actualValue + ", expected " + expectedValue;
    return createError(ErrorCode.CONDITION_FAILED, stream, problem, condition, actualValue);
  }

  private static ErrorDetail createConflict(Stream stream, String condition) {
    String problem = "has an unpublished transaction that clashes on " + condition;
    return createError(ErrorCode.CONFLICT, stream, problem, condition, 0);
  }

  private static ErrorDetail createError(
      ErrorCode code, Stream stream, String problem, String condition, long actualValue) {
    String name = stream.toString();
    return new ErrorDetail(
        code, "stream \"" + name + "\" " + problem, name, condition, actualValue);
  }

  private static String getIntentKey(StreamName stream, CursorChange cursor) {
    return stream + "\0" + cursor.name();
  }
}
