package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.TrimBoundary;
import io.tandemlog.server.partition.keys.KeyResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The publications, removals and idempotency keys that a replica applies after one of its
 * checkpoints. Once it is detached from its state, any thread may read it.
 */
public final class ChangeLog {
  /** The objects of one element, and its entry in an index by stream. */
  private static final int ELEMENT_BYTES = 240;

  private static final int RECORD_BYTES = 3 * Long.BYTES;

  private final Budget budget;
  private final List<Publication> publications = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();
  private long chargedBytes;
  private boolean isOverflowed;

  /** Null unless the backup is fixing its timestamp. */
  private @Nullable Long pauseEndNanos;

  private long firstLateRemovalTimestamp = Long.MAX_VALUE;

  /**
   * One stream's part of a transaction, or its trim, delete or expiry.
   *
   * @param attributes the stream's afterwards
   * @param trimOffset the offset of {@code trimBoundary}, or {@link StreamChanges#NO_TRIM}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Publication(
      byte[] stream,
      long timestamp,
      IndexChunk records,
      List<CursorChange> cursors,
      StreamAttributes attributes,
      long trimOffset,
      TrimBoundary trimBoundary,
      boolean isExpiry) {
    /** Applies this to a stream's {@code value}, whose cursors are in {@code cursorValues}. */
    public void applyTo(StreamValue.Builder value, Map<String, Long> cursorValues) {
      if (isExpiry) {
        cursorValues.clear();
      }
      for (CursorChange change : cursors) {
        if (change.isSet()) {
          cursorValues.compute(
              change.name(), (_, _) -> change.isRemoval() ? null : change.newValue());
        }
      }
      attributes.writeFields(value.setNextOffset(records.getEndOffset()));
      if (trimOffset > value.getFirstOffset()) {
        trimBoundary.writeFields(
            value
                .setFirstOffset(trimOffset)
                .clearTrimmedTimestamp()
                .clearTrimmedOrdinal()
                .clearTrimmedChecksum());
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  public record Key(byte[] scopedName, KeyResult result) {}

  public ChangeLog(Budget budget) {
    this.budget = budget;
  }

  public List<Publication> getPublications() {
    return publications;
  }

  public List<Key> getKeys() {
    return keys;
  }

  /** Returns whether changes are missing, because the budget was exhausted. */
  public boolean isOverflowed() {
    return isOverflowed;
  }

  /**
   * Makes clients' trims and deletes wait until {@link #resumeRemovals}, or at most until {@code
   * endNanos}. A repeated call does not prolong that.
   */
  public void pauseRemovals(long endNanos) {
    pauseEndNanos = pauseEndNanos != null ? pauseEndNanos : Long.valueOf(endNanos);
  }

  public void resumeRemovals() {
    pauseEndNanos = null;
  }

  /** Returns whether a client's removal at or below {@code timestamp} has outlasted the pause. */
  public boolean hasLateRemoval(long timestamp) {
    return firstLateRemovalTimestamp <= timestamp;
  }

  boolean areRemovalsPaused(long nowNanos) {
    return pauseEndNanos != null && nowNanos - pauseEndNanos < 0;
  }

  void onClientRemoval(long timestamp) {
    if (pauseEndNanos != null) {
      firstLateRemovalTimestamp = Math.min(firstLateRemovalTimestamp, timestamp);
    }
  }

  public void releaseBudget() {
    budget.releaseBytes(chargedBytes);
    chargedBytes = 0;
  }

  void addPublication(Publication publication) {
    IndexChunk records = publication.records;
    long bytes =
        publication.stream.length
            + publication.attributes.getHeapBytes()
            + RECORD_BYTES * (records.getEndOffset() - records.getFirstOffset());
    for (CursorChange cursor : publication.cursors) {
      bytes += ELEMENT_BYTES + cursor.name().length();
    }
    if (tryCharge(bytes)) {
      publications.add(publication);
    }
  }

  /** {@code stream} has its state after the trim, the delete or the expiry. */
  void addRemoval(Stream stream, long timestamp, boolean isExpiry) {
    addPublication(
        new Publication(
            stream.getBytes(),
            timestamp,
            new IndexChunk(stream.nextOffset, 0),
            List.of(),
            stream.attributes,
            stream.firstOffset,
            stream.trimBoundary,
            isExpiry));
  }

  void addKey(byte[] scopedName, KeyResult result) {
    if (tryCharge(scopedName.length + 2L * Long.BYTES * result.offsets().length)) {
      keys.add(new Key(scopedName, result));
    }
  }

  private boolean tryCharge(long bytes) {
    isOverflowed |= ELEMENT_BYTES + bytes > budget.getFreeBytes();
    if (!isOverflowed) {
      budget.chargeBytes(ELEMENT_BYTES + bytes);
      chargedBytes += ELEMENT_BYTES + bytes;
    }
    return !isOverflowed;
  }
}
