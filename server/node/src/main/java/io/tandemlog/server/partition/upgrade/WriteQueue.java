package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.messages.operation.CursorChange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A stream's unpublished writes in the order of publication, and what conditions clash with. */
final class WriteQueue {
  private final NavigableSet<QueuedWrite> writes =
      new TreeSet<>(
          Comparator.<QueuedWrite>comparingLong(write -> write.orderTimestamp)
              .thenComparing(write -> write.transaction.id));
  private final Map<String, Integer> checkCounts = new HashMap<>();
  private final Map<String, Integer> setCounts = new HashMap<>();
  private int appendCount;
  private int offsetCheckCount;

  int getSize() {
    return writes.size();
  }

  /** Returns the first write if it is committed, because no undecided write can then precede it. */
  @Nullable QueuedWrite findPublishable() {
    return !writes.isEmpty() && writes.first().transaction.isDecided() ? writes.first() : null;
  }

  boolean hasAppend() {
    return appendCount > 0;
  }

  boolean hasOffsetCheck() {
    return offsetCheckCount > 0;
  }

  Set<String> getCheckedCursors() {
    return checkCounts.keySet();
  }

  Set<String> getSetCursors() {
    return setCounts.keySet();
  }

  void addWrite(QueuedWrite write) {
    write.orderTimestamp = Math.max(write.transaction.outcome, write.transaction.proposal);
    writes.add(write);
    countUses(write.content, 1);
  }

  void removeWrite(QueuedWrite write) {
    writes.remove(write);
    countUses(write.content, -1);
  }

  private void countUses(LegacyWrite write, int delta) {
    appendCount += write.hasRecords() ? delta : 0;
    offsetCheckCount += write.conditions().checksOffset() ? delta : 0;
    for (CursorChange cursor : write.conditions().cursors()) {
      addToCount(checkCounts, cursor.name(), cursor.isCheck() ? delta : 0);
      addToCount(setCounts, cursor.name(), cursor.isSet() ? delta : 0);
    }
  }

  private static void addToCount(Map<String, Integer> counts, String name, int delta) {
    if (counts.merge(name, delta, Integer::sum) == 0) {
      counts.remove(name);
    }
  }
}
