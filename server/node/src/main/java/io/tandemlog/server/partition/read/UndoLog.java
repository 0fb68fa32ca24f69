package io.tandemlog.server.partition.read;

import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of one property of a partition's streams, each with the value that it
 * replaced. The timestamps of one stream's changes never decrease.
 */
final class UndoLog<V> {
  /**
   * The estimated heap memory of a change, without its value and the bytes of its stream's name.
   */
  private static final int CHANGE_BYTES = 160;

  private final UndoQueue queue;
  private final DiscardListener<V> discardListener;
  private final Map<StreamName, Change> newestChanges = new Object2ObjectOpenHashMap<>();

  private final NameHorizons discarded = new NameHorizons();

  /** Every change with a higher timestamp is in this log, or counts in {@code discarded}. */
  private long horizonTimestamp;

  private long newestTimestamp;

  interface DiscardListener<V> {
    /** {@code nextValue} is the previous value of the stream's next change, if it has one. */
    void onDiscarded(StreamName name, V previousValue, @Nullable V nextValue);
  }

  final class Change {
    final long timestamp;
    final V previousValue;
    @Nullable Change older;
    private @Nullable Change newer;
    private final StreamName name;

    private Change(StreamName name, long timestamp, V previousValue) {
      this.name = name;
      this.timestamp = timestamp;
      this.previousValue = previousValue;
    }

    /** Removes this change, which is the oldest of its stream. */
    void discard() {
      discarded.addTimestamp(name.getBytes(), timestamp);
      discardListener.onDiscarded(name, previousValue, newer == null ? null : newer.previousValue);
      if (newer == null) {
        newestChanges.remove(name);
      } else {
        newer.older = null;
      }
    }
  }

  /** No change so far has a timestamp above {@code startTimestamp}. */
  UndoLog(UndoQueue queue, long startTimestamp) {
    this(queue, startTimestamp, (_, _, _) -> {});
  }

  UndoLog(UndoQueue queue, long startTimestamp, DiscardListener<V> discardListener) {
    this.discardListener = discardListener;
    this.queue = queue;
    horizonTimestamp = startTimestamp;
  }

  /**
   * Prepares for a change of {@code stream} at {@code timestamp}, and returns the timestamp to log.
   * If a higher one is logged already, no earlier state is known any more.
   */
  long orderChange(StreamName stream, long timestamp) {
    Change newest = newestChanges.get(stream);
    if (newest == null || newest.timestamp <= timestamp) {
      return timestamp;
    }
    discarded.addTimestamp(stream.getBytes(), newest.timestamp);
    return newest.timestamp;
  }

  void addChange(StreamName stream, long timestamp, V previousValue, int valueBytes) {
    newestTimestamp = Math.max(newestTimestamp, timestamp);
    Change older = newestChanges.get(stream);
    // A Stream as the key would keep its cursors in memory after its eviction.
    StreamName name = older == null ? new StreamName(stream.getBytes()) : older.name;
    Change change = new Change(name, timestamp, previousValue);
    if (older != null) {
      change.older = older;
      older.newer = change;
    }
    newestChanges.put(name, change);
    queue.add(change, CHANGE_BYTES + name.getBytes().length + valueBytes);
  }

  /** Records that a change at {@code timestamp} is not in this log. */
  void omitChange(long timestamp) {
    horizonTimestamp = Math.max(horizonTimestamp, timestamp);
  }

  /** Like {@link #omitChange(long)}, for a change of {@code stream}. */
  void omitChange(StreamName stream, long timestamp) {
    discarded.addTimestamp(stream.getBytes(), timestamp);
  }

  /** Covers the streams from {@code firstName} to {@code lastName}, inclusive. */
  boolean hasAllChangesAfter(byte[] firstName, byte[] lastName, long timestamp) {
    return timestamp >= horizonTimestamp
        && !discarded.mayHaveTimestampAbove(firstName, lastName, timestamp);
  }

  /** Returns the streams with a change above {@code timestamp}. */
  List<StreamName> listChangedAfter(long timestamp) {
    return newestTimestamp <= timestamp
        ? List.of()
        : newestChanges.values().stream()
            .filter(change -> change.timestamp > timestamp)
            .map(change -> change.name)
            .toList();
  }

  @Nullable Change findNewestChange(StreamName stream) {
    return newestChanges.get(stream);
  }
}
