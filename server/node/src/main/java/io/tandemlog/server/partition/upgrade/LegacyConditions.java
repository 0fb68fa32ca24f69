package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.state.Stream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Computes the vote on one write. The limits are copies, because they are part of the format. */
final class LegacyConditions {
  private static final int MAX_PENDING_PER_STREAM = 100_000;
  private static final int MAX_CURSORS_PER_STREAM = 1024;
  private static final long INTENT_MICROS = 500_000;

  /** When a set of each cursor last clashed with a check. Until it expires, checks are refused. */
  final Map<String, Long> intents = new TreeMap<>();

  private long entryMicros;

  void startEntry(long clusterMicros) {
    entryMicros = clusterMicros;
    intents.values().removeIf(micros -> Math.abs(clusterMicros - micros) > INTENT_MICROS);
  }

  /** Returns whether the vote is yes. The checks' order decides which intent is recorded. */
  boolean checkWrite(LegacyWrite write, Stream stream, WriteQueue queue) {
    WriteConditions conditions = write.conditions();
    if (stream.hasDeleteRow()
        || queue.getSize() >= MAX_PENDING_PER_STREAM
        || (queue.hasOffsetCheck() && write.hasRecords())
        || (conditions.checksOffset()
            && (queue.hasAppend() || conditions.expectedOffset() != stream.getNextOffset()))) {
      return false;
    }
    for (CursorChange cursor : conditions.cursors()) {
      if (!checkCursor(cursor, stream, queue)) {
        return false;
      }
    }
    return checkCursorCount(conditions, stream, queue);
  }

  /** Drops the intents that a prepared write has fulfilled. */
  void clearIntents(LegacyWrite write) {
    for (CursorChange cursor : write.conditions().cursors()) {
      if (cursor.isSet()) {
        intents.remove(getIntentKey(write.name(), cursor));
      }
    }
  }

  private boolean checkCursor(CursorChange cursor, Stream stream, WriteQueue queue) {
    if (cursor.isCheck()
        && (queue.getSetCursors().contains(cursor.name())
            || cursor.expectedValue() != stream.getCursors().getOrDefault(cursor.name(), 0L)
            || (!cursor.isSet() && intents.containsKey(getIntentKey(stream, cursor))))) {
      return false;
    }
    if (cursor.isSet() && queue.getCheckedCursors().contains(cursor.name())) {
      intents.put(getIntentKey(stream, cursor), entryMicros);
      return false;
    }
    return true;
  }

  private static boolean checkCursorCount(
      WriteConditions conditions, Stream stream, WriteQueue queue) {
    Set<String> names = new HashSet<>();
    for (CursorChange cursor : conditions.cursors()) {
      if (cursor.isSet() && !stream.getCursors().containsKey(cursor.name())) {
        names.add(cursor.name());
      }
    }
    if (!names.isEmpty()) {
      names.addAll(stream.getCursors().keySet());
      names.addAll(queue.getCheckedCursors());
      names.addAll(queue.getSetCursors());
    }
    return names.size() <= MAX_CURSORS_PER_STREAM;
  }

  private static String getIntentKey(StreamName stream, CursorChange cursor) {
    return stream + "\0" + cursor.name();
  }
}
