package io.tandemlog.checker.digest;

import java.util.concurrent.atomic.AtomicLongArray;

/** The count and hash sum of the records acknowledged in each stream. Thread-safe. */
public final class AcknowledgedRecords {
  // A stream's fields are adjacent, so an update touches one cache line in most cases.
  private static final int COUNT_FIELD = 0;
  private static final int HASH_SUM_FIELD = 1;
  private static final int END_OFFSET_FIELD = 2;
  private static final int FIELD_COUNT = 3;

  private final AtomicLongArray fields;

  public AcknowledgedRecords(int streamCount) {
    fields = new AtomicLongArray(Math.multiplyExact(streamCount, FIELD_COUNT));
  }

  public void addRecord(int stream, long offset, long timestamp, long recordId, int length) {
    int base = stream * FIELD_COUNT;
    fields.incrementAndGet(base + COUNT_FIELD);
    fields.addAndGet(
        base + HASH_SUM_FIELD, Hashes.hashRecord(stream, offset, timestamp, recordId, length));
    fields.accumulateAndGet(base + END_OFFSET_FIELD, offset + 1, Math::max);
  }

  public int getStreamCount() {
    return fields.length() / FIELD_COUNT;
  }

  /** Returns the offset after the highest acknowledged one: the lowest a new record may get. */
  public long getEndOffset(int stream) {
    return fields.get(stream * FIELD_COUNT + END_OFFSET_FIELD);
  }

  public long getRecordCount(int stream) {
    return fields.get(stream * FIELD_COUNT + COUNT_FIELD);
  }

  long getHashSum(int stream) {
    return fields.get(stream * FIELD_COUNT + HASH_SUM_FIELD);
  }
}
