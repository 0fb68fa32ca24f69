package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.TrimBoundary;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of a stream beyond the applied rows: its unpublished writes, and the changes
 * of the publications whose rows are not applied yet. It exists only while there are any.
 *
 * <p>A write is <em>open</em> until its outcome is in a row. Conditions conflict with open writes,
 * and are checked against the effects of the committed others.
 */
public final class StreamOverlay extends WriteHeap {
  /** Stands for the overlay of a stream that has none. It never changes. */
  static final StreamOverlay EMPTY = new StreamOverlay();

  private int openAppendCount;
  private int openOffsetCheckCount;

  /** The records of the unpublished writes whose commit timestamp is logged. */
  private long decidedRecordCount;

  /** The leader's entry that has the timestamp of the last published record, or an applied one. */
  private long timestampEntry;

  private @Nullable Map<String, CursorUses> cursorUses;

  /** The publications with conditions whose rows are not applied. */
  private int unappliedConditionCount;

  /** The cursors after all publications, or null if none has set one. */
  @Nullable CursorMap cursors;

  /** Null until a write has {@link StreamChanges} or removes a cursor. */
  private @Nullable Changes changes;

  private static final class Changes {
    /** The unpublished closes whose commit timestamp is logged. */
    int decidedCloseCount;

    /** The unpublished writes that remove a cursor. */
    int removalCount;

    // The effects of the publications.
    @Nullable StreamAttributes attributes;
    long firstOffset;
    TrimBoundary trimBoundary = TrimBoundary.UNTRIMMED;
  }

  /** The unpublished writes that name one cursor. */
  public static final class CursorUses {
    private static final CursorUses NONE = new CursorUses();

    private int writeCount;
    private int openCheckCount;
    private int openSetCount;

    /** The last in the stream's order of the sets whose commit timestamp is logged. */
    private @Nullable TransactionId lastSet;

    private long lastSetTimestamp;

    private long lastSetValue;

    public boolean hasOpenCheck() {
      return openCheckCount > 0;
    }

    public boolean hasOpenSet() {
      return openSetCount > 0;
    }

    /** Returns the value after all writes that are not open. */
    public long getDecidedValue(long publishedValue) {
      return lastSet == null ? publishedValue : lastSetValue;
    }
  }

  /** Adds an open write to its stream's overlay. */
  public static void addWrite(PendingWrite write, long prepareMicros, long proposal) {
    Stream stream = write.stream;
    if (stream.overlay == null) {
      stream.overlay = new StreamOverlay();
    }
    write.prepareMicros = prepareMicros;
    write.timestamp = proposal;
    stream.overlay.pushWrite(write);
    stream.overlay.countCursorNames(write, 1);
    stream.overlay.countOpenWrite(write, 1);
  }

  public long getTimestampEntry() {
    return timestampEntry;
  }

  public void setTimestampEntry(long entryNumber) {
    timestampEntry = entryNumber;
  }

  public boolean hasOpenAppend() {
    return openAppendCount > 0;
  }

  public boolean hasOpenOffsetCheck() {
    return openOffsetCheckCount > 0;
  }

  public boolean hasDecidedClose() {
    return changes != null && changes.decidedCloseCount > 0;
  }

  public boolean hasPendingRemoval() {
    return changes != null && changes.removalCount > 0;
  }

  /** Returns the highest offset to which a publication has trimmed, or 0. */
  long getFirstOffset() {
    return changes == null ? 0 : changes.firstOffset;
  }

  TrimBoundary getTrimBoundary() {
    return requireNonNull(changes).trimBoundary;
  }

  StreamAttributes getAttributes(StreamAttributes applied) {
    return changes == null || changes.attributes == null ? applied : changes.attributes;
  }

  public long getDecidedRecordCount() {
    return decidedRecordCount;
  }

  public CursorUses getCursorUses(String name) {
    return cursorUses == null ? CursorUses.NONE : cursorUses.getOrDefault(name, CursorUses.NONE);
  }

  public Set<String> getCursorNames() {
    return cursorUses == null ? Set.of() : cursorUses.keySet();
  }

  /** Records that a row has the {@code outcome} of an open write. */
  public void closeWrite(PendingWrite write, long outcome) {
    countOpenWrite(write, -1);
    if (outcome == Vote.ABORT) {
      return;
    }
    decidedRecordCount += write.recordCount;
    if (write.conditions == null) {
      return;
    }
    if (write.conditions.changes().isClose()) {
      getOrCreateChanges().decidedCloseCount++;
    }
    for (CursorChange cursor : write.conditions.cursors()) {
      CursorUses uses = getCursorUses(cursor.name());
      if (cursor.isSet()
          && (uses.lastSet == null
              || outcome > uses.lastSetTimestamp
              || (outcome == uses.lastSetTimestamp
                  && write.transaction.compareTo(uses.lastSet) > 0))) {
        uses.lastSet = write.transaction;
        uses.lastSetTimestamp = outcome;
        uses.lastSetValue = cursor.newValue();
      }
    }
  }

  /** Removes a write that is not open. */
  public void discardWrite(PendingWrite write) {
    removeWrite(write);
    countCursorNames(write, -1);
    detachIfEmpty(write.stream);
  }

  /**
   * Gives the first write, which is not open, its offset, and applies its changes. A write with a
   * trim has a {@code trimBoundary}.
   */
  public void publishWrite(PendingWrite write, @Nullable TrimBoundary trimBoundary) {
    write.offset = write.stream.getNextOffset();
    write.stream.unappliedRecordCount += write.recordCount;
    decidedRecordCount -= write.recordCount;
    if (write.conditions != null) {
      unappliedConditionCount++;
      cursors =
          CursorMap.applyChanges(
              cursors != null ? cursors : write.stream.getCursorMap(), write.conditions.cursors());
      publishChanges(write, write.conditions.changes(), trimBoundary);
    }
    discardWrite(write);
  }

  /** Reads a field in each cache line of this object. */
  long prefetchFields() {
    return (hasCommitAbove(0) ? 1 : 0) + (cursors == null ? 0L : 1L);
  }

  /** Reports that the row of a publication with conditions has been applied to {@code stream}. */
  void onConditionsApplied(Stream stream) {
    unappliedConditionCount--;
    detachIfEmpty(stream);
  }

  private void publishChanges(
      PendingWrite write, StreamChanges published, @Nullable TrimBoundary trimBoundary) {
    if (published.isEmpty()) {
      return;
    }
    Changes current = getOrCreateChanges();
    current.decidedCloseCount -= published.isClose() ? 1 : 0;
    current.attributes =
        write.stream.getPublishedAttributes().withChanges(published, write.timestamp);
    long trimOffset = Math.min(published.trimOffset(), write.offset);
    if (trimOffset > current.firstOffset) {
      current.firstOffset = trimOffset;
      current.trimBoundary = requireNonNull(trimBoundary);
    }
  }

  private Changes getOrCreateChanges() {
    changes = changes != null ? changes : new Changes();
    return changes;
  }

  private void detachIfEmpty(Stream stream) {
    if (unappliedConditionCount == 0 && getPendingCount() == 0) {
      stream.overlay = null;
    }
  }

  private void countOpenWrite(PendingWrite write, int change) {
    openAppendCount += write.recordCount > 0 ? change : 0;
    if (write.conditions != null) {
      openOffsetCheckCount += write.conditions.clashesWithAppends() ? change : 0;
      for (CursorChange cursor : write.conditions.cursors()) {
        CursorUses uses = getCursorUses(cursor.name());
        uses.openCheckCount += cursor.isCheck() ? change : 0;
        uses.openSetCount += cursor.isSet() ? change : 0;
      }
    }
  }

  private void countCursorNames(PendingWrite write, int change) {
    if (write.conditions != null) {
      for (CursorChange cursor : write.conditions.cursors()) {
        cursorUses = cursorUses != null ? cursorUses : new HashMap<>();
        CursorUses uses = cursorUses.computeIfAbsent(cursor.name(), _ -> new CursorUses());
        uses.writeCount += change;
        if (cursor.isRemoval()) {
          getOrCreateChanges().removalCount += change;
        }
        if (uses.writeCount == 0) {
          cursorUses.remove(cursor.name());
        }
      }
    }
  }
}
