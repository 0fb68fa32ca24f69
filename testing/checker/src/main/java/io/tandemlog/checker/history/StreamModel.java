package io.tandemlog.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What is known about one stream, and the values that a linearizable read of it could return. */
final class StreamModel {
  final String name;
  final SeenState finalState;

  /** The owner of each offset that was seen or acknowledged. Trimmed ones may be missing. */
  final TreeMap<Long, Commit> commitsByOffset = new TreeMap<>();

  /** Every commit that appends to the stream or has a cursor on it, by timestamp. */
  final List<Commit> commits = new ArrayList<>();

  /** Transactions on the stream that may have committed without leaving any evidence. */
  final List<Content> undeterminedContents = new ArrayList<>();

  final List<History.Truncation> truncations = new ArrayList<>();
  final List<TimedState> seenStates = new ArrayList<>();
  private final long retentionStartTime;

  StreamModel(SeenState finalState, long retentionStartTime) {
    this.finalState = finalState;
    this.retentionStartTime = retentionStartTime;
    name = finalState.stream();
  }

  boolean hasUnseenOffsets() {
    return commitsByOffset.size() < finalState.nextOffset();
  }

  /** Returns whether a record of {@code commit} could be at an offset that nobody saw. */
  boolean hasUnseenOffsetFor(Commit commit) {
    long expectedOffset = 0;
    for (Map.Entry<Long, Commit> entry : commitsByOffset.entrySet()) {
      if (entry.getKey() > expectedOffset && !commit.isAfter(entry.getValue())) {
        return true;
      } else if (entry.getValue().isAfter(commit)) {
        return false;
      }
      expectedOffset = entry.getKey() + 1;
    }
    return expectedOffset < finalState.nextOffset();
  }

  /** Returns the lowest next offset for a read that starts at {@code time}. */
  long getMinNextOffset(long time) {
    long offset = getOffsetAfterLast(commit -> commit.knownTime < time);
    for (TimedState seen : seenStates) {
      offset = seen.time < time ? Math.max(offset, seen.state.nextOffset()) : offset;
    }
    return offset;
  }

  /** Returns the offset after the last record that was acknowledged before {@code time}. */
  long getAcknowledgedOffset(long time) {
    return getOffsetAfterLast(commit -> commit.acknowledgedTime < time);
  }

  /** Returns the highest next offset for a read that ends at {@code time}. */
  long getMaxNextOffset(long time) {
    for (Map.Entry<Long, Commit> entry : commitsByOffset.entrySet()) {
      if (entry.getValue().getFirstSubmitTime() > time) {
        return entry.getKey();
      }
    }
    return finalState.nextOffset();
  }

  long getMinFirstOffset(long time) {
    long offset = 0;
    for (TimedState seen : seenStates) {
      offset = seen.time < time ? Math.max(offset, seen.state.firstOffset()) : offset;
    }
    return offset;
  }

  long getMaxFirstOffset(long time) {
    long offset = retentionStartTime < time ? Long.MAX_VALUE : 0;
    for (History.Truncation truncation : truncations) {
      offset =
          truncation.request().startTime < time ? Math.max(offset, truncation.offset()) : offset;
    }
    return Math.min(offset, getMaxNextOffset(time));
  }

  boolean isCertainlyDeleted(long time) {
    return seenStates.stream().anyMatch(seen -> seen.time < time && seen.state.isDeleted());
  }

  boolean isPossiblyDeleted(long time) {
    return truncations.stream()
        .anyMatch(truncation -> truncation.isDelete() && truncation.request().startTime < time);
  }

  /**
   * Returns the values that a cursor can have for an operation that ends at {@code endTime}, and
   * that must see the commits which satisfy {@code isVisible}.
   */
  Set<Long> getCursorValues(String cursorName, Predicate<Commit> isVisible, long endTime) {
    return findCursorValues(cursorName, isVisible, commit -> commit.getFirstSubmitTime() < endTime);
  }

  /** Returns the values that a cursor can have in the snapshot at {@code timestamp}. */
  Set<Long> getCursorValuesAt(String cursorName, long timestamp) {
    Predicate<Commit> isIncluded = commit -> commit.timestamp <= timestamp;
    return findCursorValues(cursorName, isIncluded, isIncluded);
  }

  private Set<Long> findCursorValues(
      String cursorName, Predicate<Commit> isVisible, Predicate<Commit> mayBeVisible) {
    List<Commit> candidates = new ArrayList<>();
    boolean isInitialValuePossible = true;
    for (Commit commit : commits) {
      if (findNewValue(commit.content, cursorName) != null && mayBeVisible.test(commit)) {
        if (isVisible.test(commit)) {
          // A commit without records has no known id, so its order at an equal timestamp is open.
          candidates.removeIf(commit::isAfter);
          isInitialValuePossible = false;
        }
        candidates.add(commit);
      }
    }
    Set<Long> values = new TreeSet<>(isInitialValuePossible ? List.of(0L) : List.of());
    candidates.forEach(commit -> values.add(findNewValue(commit.content, cursorName)));
    values.addAll(getUndeterminedValues(cursorName));
    return values;
  }

  Set<String> listCursorNames(SeenState state) {
    Set<String> cursorNames = new TreeSet<>(state.cursors().keySet());
    for (Commit commit : commits) {
      commit.content.cursors().forEach(cursor -> cursorNames.add(cursor.name()));
    }
    return cursorNames;
  }

  List<Long> getUndeterminedValues(String cursorName) {
    List<Long> values = new ArrayList<>();
    for (Content content : undeterminedContents) {
      Long value = findNewValue(content, cursorName);
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  private @Nullable Long findNewValue(Content content, String cursorName) {
    for (Content.CursorOperation cursor : content.cursors()) {
      if (cursor.stream().equals(name) && cursor.name().equals(cursorName)) {
        return cursor.newValue();
      }
    }
    return null;
  }

  private long getOffsetAfterLast(Predicate<Commit> predicate) {
    for (Map.Entry<Long, Commit> entry : commitsByOffset.descendingMap().entrySet()) {
      if (predicate.test(entry.getValue())) {
        return entry.getKey() + 1;
      }
    }
    return 0;
  }

  /** A state, and the time at which its request returned. */
  record TimedState(long time, SeenState state) {}
}
