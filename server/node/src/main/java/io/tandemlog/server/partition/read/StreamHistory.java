package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.state.Stream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's recent changes of streams other than appends, by which a read sees a stream as it was
 * at the read's timestamp. See {@code journal/decisions/snapshot-reads.md}.
 */
public final class StreamHistory {
  /** The pause between two pages of a listing that the history of its cursors outlasts. */
  private static final long RECORDING_NANOS = UndoQueue.MAX_AGE_NANOS;

  /** After this long without a request, a partition has no short read. */
  private static final long READ_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The estimated heap memory of a {@link CursorValue}, without the characters of its name. */
  private static final int CURSOR_VALUE_BYTES = 80;

  private static final int VALUE_BYTES = 24;

  private final NodeLoop loop;
  private final RecentTrims recentTrims;
  private final UndoLog<Long> firstOffsets;
  private final UndoLog<Removal> removals;
  private final UndoLog<Values> values;

  /** Commits pay for the history of {@code values} only until this time. */
  private long recordingEndNanos;

  /** Trims hold back the cleaner only until this time. */
  private long readEndNanos;

  /** At or above the timestamp of every change and every snapshot of the partition's streams. */
  private long newestTimestamp;

  /** {@code value} is null for a cursor that did not exist. */
  private record CursorValue(String name, @Nullable Long value) {}

  /** What a transaction or an expiry has replaced. {@code metadata} is null if it has stayed. */
  private record Values(
      List<CursorValue> cursors, boolean isClosed, @Nullable StreamMetadata metadata) {}

  /** A delete or an expiry, and the stream's start offset before it. */
  private record Removal(boolean isDelete, long startOffset) {}

  /**
   * No change so far is above {@code startTimestamp}, and no trim, delete or expiry is above {@code
   * removalTimestamp}.
   */
  public StreamHistory(NodeLoop loop, UndoQueue queue, long startTimestamp, long removalTimestamp) {
    long removalHorizon = Math.min(startTimestamp, removalTimestamp);
    this.loop = loop;
    recentTrims = queue.recentTrims;
    firstOffsets = new UndoLog<>(queue, removalHorizon, recentTrims::expireOffset);
    removals = new UndoLog<>(queue, removalHorizon);
    values = new UndoLog<>(queue, startTimestamp);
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

  /** Called before {@code stream} is trimmed to {@code firstOffset}. */
  public void recordTrim(Stream stream, long firstOffset, long trimTimestamp) {
    recordTimestamp(trimTimestamp);
    // A transaction's trim takes effect at its publication, and any other with its row.
    long timestamp = firstOffsets.orderChange(stream, trimTimestamp);
    if (firstOffset <= stream.getFirstOffset()) {
      return;
    }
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
    removals.addChange(stream, timestamp, new Removal(true, stream.getStartOffset()), VALUE_BYTES);
    if (!stream.hasOmittedMetadata() && stream.getMetadata().isEmpty()) {
      return;
    } else if (!isRecordingValues()) {
      values.omitChange(timestamp);
    } else if (stream.hasOmittedMetadata()) {
      values.omitChange(stream, timestamp);
    } else {
      addValues(stream, timestamp, List.of(), /* replacesMetadata= */ true);
    }
  }

  /** Called before {@code stream} expires. */
  public void recordExpiry(Stream stream, long timestamp) {
    recordTimestamp(timestamp);
    removals.addChange(stream, timestamp, new Removal(false, stream.getStartOffset()), VALUE_BYTES);
    if (!isRecordingValues()) {
      values.omitChange(timestamp);
    } else if (stream.hasOmittedCursors() || stream.hasOmittedMetadata()) {
      values.omitChange(stream, timestamp);
    } else {
      addValues(stream, timestamp, stream.getCursors().keySet(), /* replacesMetadata= */ true);
    }
  }

  /** Called before a write with {@code conditions} is published in {@code stream}. */
  public void recordChanges(Stream stream, long timestamp, WriteConditions conditions) {
    if (conditions.changes().hasTrim()) {
      recordTrim(
          stream, Math.min(conditions.changes().trimOffset(), stream.getNextOffset()), timestamp);
    }
    if (!isRecordingValues()) {
      values.omitChange(timestamp);
    } else if (conditions.changesState()) {
      List<String> cursorNames = new ArrayList<>(conditions.cursors().size());
      for (CursorChange change : conditions.cursors()) {
        if (change.isSet()) {
          cursorNames.add(change.name());
        }
      }
      addValues(stream, timestamp, cursorNames, conditions.changes().metadata() != null);
    }
  }

  private boolean isRecordingValues() {
    return loop.getNanos() - recordingEndNanos < 0;
  }

  private void addValues(
      Stream stream, long timestamp, Collection<String> cursorNames, boolean replacesMetadata) {
    Map<String, Long> current = stream.getLoadedCursors();
    List<CursorValue> previousValues = new ArrayList<>(cursorNames.size());
    StreamMetadata metadata = replacesMetadata ? stream.getMetadata() : null;
    int bytes = VALUE_BYTES + (metadata == null ? 0 : metadata.getEncoded().length);
    for (String name : cursorNames) {
      previousValues.add(new CursorValue(name, current.get(name)));
      bytes += CURSOR_VALUE_BYTES + 2 * name.length();
    }
    values.addChange(
        stream, timestamp, new Values(previousValues, stream.isClosed(), metadata), bytes);
  }

  /**
   * Returns whether this history has every trim, delete and expiry above {@code timestamp} of the
   * streams from {@code firstName} to {@code lastName}, inclusive.
   */
  boolean hasAllRemovalsAfter(byte[] firstName, byte[] lastName, long timestamp) {
    return firstOffsets.hasAllChangesAfter(firstName, lastName, timestamp)
        && removals.hasAllChangesAfter(firstName, lastName, timestamp);
  }

  /** Returns the streams that were deleted or have expired above {@code timestamp}. */
  List<StreamName> listRemovedAfter(long timestamp) {
    return removals.listChangedAfter(timestamp);
  }

  boolean isDeletedAfter(StreamName name, long timestamp) {
    var removal = removals.findNewestChange(name);
    return removal != null && removal.timestamp > timestamp && removal.previousValue.isDelete;
  }

  /**
   * Returns {@code startOffset} without the expiries above {@code timestamp} that this history has.
   */
  long undoExpiriesAfter(StreamName name, long startOffset, long timestamp) {
    var expiry = findExpiryAfter(name, timestamp);
    return expiry == null ? startOffset : expiry.startOffset;
  }

  /** Returns the stream's first expiry above {@code timestamp}. */
  private @Nullable Removal findExpiryAfter(StreamName name, long timestamp) {
    Removal expiry = null;
    var removal = removals.findNewestChange(name);
    for (; removal != null && removal.timestamp > timestamp; removal = removal.older) {
      expiry = removal.previousValue.isDelete ? expiry : removal.previousValue;
    }
    return expiry;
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
   * Returns the {@code current} state of {@code stream} as of {@code timestamp}, but with its
   * current next offset, or null if this history does not reach back that far.
   */
  @Nullable StreamState undoChangesAfter(Stream stream, StreamState current, long timestamp) {
    byte[] name = stream.getBytes();
    if (!hasAllRemovalsAfter(name, name, timestamp)
        || !values.hasAllChangesAfter(name, name, timestamp)) {
      return null;
    }
    var change = values.findNewestChange(stream);
    Map<String, Long> cursors =
        change == null ? current.cursors() : new TreeMap<>(current.cursors());
    boolean isClosed = current.isClosed();
    StreamMetadata metadata = current.metadata();
    for (; change != null && change.timestamp > timestamp; change = change.older) {
      change.previousValue.cursors.forEach(
          cursor -> cursors.compute(cursor.name, (_, _) -> cursor.value));
      isClosed = change.previousValue.isClosed;
      metadata = Objects.requireNonNullElse(change.previousValue.metadata, metadata);
    }
    return new StreamState(
        undoTrimsAfter(stream, current.firstOffset(), timestamp),
        current.nextOffset(),
        current.isDeleted() && !isDeletedAfter(stream, timestamp),
        cursors,
        isClosed,
        metadata,
        undoExpiriesAfter(stream, current.startOffset(), timestamp));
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
