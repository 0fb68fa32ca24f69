package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.state.Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's recent trims, deletes and cursor changes, by which a read sees a stream as it was at
 * the read's timestamp. See {@code journal/decisions/snapshot-reads.md}.
 */
public final class StreamHistory {
  /** A gateway ends a request after this long without progress. */
  private static final long RECORDING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this long without a request, a partition has no short read. */
  private static final long READ_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The estimated heap memory of a {@link CursorValue}, without the characters of its name. */
  private static final int CURSOR_VALUE_BYTES = 80;

  private final NodeLoop loop;
  private final RecentTrims recentTrims;
  private final UndoLog<Long> firstOffsets;
  private final UndoLog<Boolean> deletedFlags;
  private final UndoLog<List<CursorValue>> cursors;

  /** Commits pay for the history of cursors only until this time. */
  private long recordingEndNanos;

  /** Trims hold back the cleaner only until this time. */
  private long readEndNanos;

  /** At or above the timestamp of every change and every snapshot of the partition's streams. */
  private long newestTimestamp;

  /** {@code value} is null for a cursor that did not exist. */
  private record CursorValue(String name, @Nullable Long value) {}

  public StreamHistory(NodeLoop loop, UndoQueue queue, long startTimestamp) {
    this.loop = loop;
    recentTrims = queue.recentTrims;
    firstOffsets = new UndoLog<>(queue, startTimestamp, recentTrims::expireOffset);
    deletedFlags = new UndoLog<>(queue, startTimestamp);
    cursors = new UndoLog<>(queue, startTimestamp);
    recordingEndNanos = loop.getNanos();
    readEndNanos = recordingEndNanos;
    newestTimestamp = startTimestamp;
  }

  /** Called with the timestamp of each resolved write and of each snapshot. */
  public void recordTimestamp(long timestamp) {
    newestTimestamp = Math.max(newestTimestamp, timestamp);
  }

  long getNewestTimestamp() {
    return newestTimestamp;
  }

  /** Called for each request of a read or a starting follow, whose records a trim may take. */
  void recordRead() {
    readEndNanos = loop.getNanos() + READ_IDLE_NANOS;
  }

  /** Prepares for a snapshot whose timestamp will be at or above {@link #getNewestTimestamp}. */
  void expectSnapshot() {
    recordingEndNanos = loop.getNanos() + RECORDING_NANOS;
  }

  /** Called before the first offset of {@code stream} rises. */
  public void recordTrim(Stream stream, long timestamp) {
    recordTimestamp(timestamp);
    if (firstOffsets.findNewestChange(stream) == null) {
      // An entry of an earlier term would expire before this trim does.
      recentTrims.removeStream(stream);
    }
    if (!stream.isDeleted() && loop.getNanos() - readEndNanos < 0) {
      recentTrims.addStream(stream, stream.getFirstOffset());
    }
    int valueBytes = 2 * Long.BYTES + RecentTrims.ENTRY_BYTES;
    firstOffsets.addChange(stream, timestamp, stream.getFirstOffset(), valueBytes);
  }

  /** Called before {@code stream} is deleted. */
  public void recordDelete(Stream stream, long timestamp) {
    recordTimestamp(timestamp);
    recentTrims.removeStream(stream);
    deletedFlags.addChange(stream, timestamp, false, 0);
  }

  /** Called before {@code changes} apply to {@code stream}. */
  public void recordCursorChanges(Stream stream, long timestamp, List<CursorChange> changes) {
    if (loop.getNanos() - recordingEndNanos >= 0) {
      cursors.omitChange(timestamp);
      return;
    }
    Map<String, Long> current = stream.getLoadedCursors();
    List<CursorValue> previousValues = new ArrayList<>(changes.size());
    int bytes = 0;
    for (CursorChange change : changes) {
      if (change.isSet()) {
        previousValues.add(new CursorValue(change.name(), current.get(change.name())));
        bytes += CURSOR_VALUE_BYTES + 2 * change.name().length();
      }
    }
    if (!previousValues.isEmpty()) {
      cursors.addChange(stream, timestamp, previousValues, bytes);
    }
  }

  /** Returns whether this history has every trim and delete above {@code timestamp}. */
  boolean hasAllRemovalsAfter(long timestamp) {
    return firstOffsets.hasAllChangesAfter(timestamp) && deletedFlags.hasAllChangesAfter(timestamp);
  }

  boolean hasAnyDeleteAfter(long timestamp) {
    return deletedFlags.hasAnyChangeAfter(timestamp);
  }

  boolean isDeletedAfter(StreamName name, long timestamp) {
    var deletion = deletedFlags.findNewestChange(name);
    return deletion != null && deletion.timestamp > timestamp;
  }

  /**
   * Returns {@code firstOffset} without the trims above {@code timestamp} that this history has.
   */
  long undoTrimsAfter(StreamName name, long firstOffset, long timestamp) {
    long pastFirstOffset = firstOffset;
    var trim = firstOffsets.findNewestChange(name);
    for (; trim != null && trim.timestamp > timestamp; trim = trim.older) {
      pastFirstOffset = trim.previousValue;
    }
    return pastFirstOffset;
  }

  /**
   * Returns the state of {@code stream} as of {@code timestamp}, but with its current next offset,
   * or null if this history does not reach back that far.
   */
  @Nullable StreamState undoChangesAfter(Stream stream, long timestamp) {
    if (!hasAllRemovalsAfter(timestamp) || !cursors.hasAllChangesAfter(timestamp)) {
      return null;
    }
    StreamState current = stream.getState();
    var change = cursors.findNewestChange(stream);
    Map<String, Long> values =
        change == null ? current.cursors() : new TreeMap<>(current.cursors());
    for (; change != null && change.timestamp > timestamp; change = change.older) {
      change.previousValue.forEach(cursor -> values.compute(cursor.name, (_, _) -> cursor.value));
    }
    return new StreamState(
        undoTrimsAfter(stream, current.firstOffset(), timestamp),
        current.nextOffset(),
        current.isDeleted() && !isDeletedAfter(stream, timestamp),
        values);
  }

  /** Returns whether the trim that passed {@code trimmedOffset} is in this history. */
  boolean isRecentlyTrimmed(Stream stream, long trimmedOffset) {
    var trim = firstOffsets.findNewestChange(stream);
    while (trim != null && trim.previousValue > trimmedOffset) {
      trim = trim.older;
    }
    return trim != null;
  }
}
