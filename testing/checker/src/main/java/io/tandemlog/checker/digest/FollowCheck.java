package io.tandemlog.checker.digest;

/**
 * Checks one follow's records as they arrive, and reduces them to a sum of hashes. Its size is
 * constant. Not thread-safe.
 */
public final class FollowCheck {
  private final int stream;
  private final Payloads payloads;
  private final Violations violations;
  private long startOffset = -1;
  private long nextOffset = -1;
  private long hashSum;
  private long lastHash;
  private long lastTimestamp = Long.MIN_VALUE;
  private long lastClientId;
  private long lastSequence;
  private long lastReceiptMicros = -1;

  public FollowCheck(int stream, Payloads payloads, Violations violations) {
    this.stream = stream;
    this.payloads = payloads;
    this.violations = violations;
  }

  /**
   * Records the offset at which the follow opened, or reopened.
   *
   * @param minOffset the lowest correct start offset
   * @param maxOffset the highest correct start offset
   */
  public void checkOpened(long offset, long minOffset, long maxOffset) {
    if (offset < minOffset || offset > maxOffset) {
      addViolation(
          Violations.Kind.CONTIGUITY,
          offset,
          "the follow opened here; expected " + minOffset + " to " + maxOffset);
    }
    if (!isOpened()) {
      startOffset = offset;
      nextOffset = offset;
    }
  }

  /** Checks the follow's next record, and returns the record id in its payload. */
  public long checkRecord(DeliveredRecord record) {
    long offset = record.offset();
    if (offset != nextOffset) {
      addViolation(Violations.Kind.CONTIGUITY, offset, "expected offset " + nextOffset);
    }
    if (compareToLast(record) <= 0) {
      addViolation(
          Violations.Kind.STREAM_ORDER,
          offset,
          "(timestamp, client id, sequence) is (%d, %d, %d), after (%d, %d, %d)"
              .formatted(
                  record.timestamp(),
                  record.clientId(),
                  record.sequence(),
                  lastTimestamp,
                  lastClientId,
                  lastSequence));
    }
    byte[] data = record.data();
    long recordId = Payloads.readRecordId(data, stream);
    if (payloads.isIntact(data, recordId, stream)) {
      checkSenderOrder(offset, recordId);
    } else {
      addViolation(
          Violations.Kind.CONTENT, offset, "the " + data.length + " bytes were never submitted");
    }
    nextOffset = offset + 1;
    lastTimestamp = record.timestamp();
    lastClientId = record.clientId();
    lastSequence = record.sequence();
    lastHash = Hashes.hashRecord(stream, offset, lastTimestamp, recordId, data.length);
    hashSum += lastHash;
    return recordId;
  }

  // A stream's receipts are exactly the transactions that it sent. Their order in other streams
  // follows, because every stream is sorted and all records of a transaction share a timestamp.
  private void checkSenderOrder(long offset, long recordId) {
    if (!RecordIds.isReceipt(recordId) || RecordIds.isResubmitted(recordId)) {
      return;
    }
    long intendedMicros = RecordIds.getIntendedMicros(recordId);
    if (intendedMicros <= lastReceiptMicros) {
      addViolation(
          Violations.Kind.SENDER_ORDER,
          offset,
          "the receipt sent at " + intendedMicros + " us is after that of " + lastReceiptMicros);
    }
    lastReceiptMicros = intendedMicros;
  }

  private int compareToLast(DeliveredRecord record) {
    if (record.timestamp() != lastTimestamp) {
      return Long.compare(record.timestamp(), lastTimestamp);
    }
    return record.clientId() != lastClientId
        ? Long.compare(record.clientId(), lastClientId)
        : Long.compare(record.sequence(), lastSequence);
  }

  void addViolation(Violations.Kind kind, long offset, String description) {
    violations.add(kind, "stream " + stream + ", offset " + offset + ": " + description);
  }

  public int getStream() {
    return stream;
  }

  public boolean isOpened() {
    return startOffset >= 0;
  }

  /** Returns the first offset of the follow, or -1 before it has opened. */
  public long getStartOffset() {
    return startOffset;
  }

  /** Returns the offset after the last record, or -1 before the follow has opened. */
  public long getNextOffset() {
    return nextOffset;
  }

  public long getRecordCount() {
    return nextOffset - startOffset;
  }

  /** Returns whether the follow received the whole of a stream that ends at {@code endOffset}. */
  public boolean isComplete(long endOffset) {
    return startOffset == 0 && nextOffset >= endOffset;
  }

  long getHashSum() {
    return hashSum;
  }

  long getLastHash() {
    return lastHash;
  }
}
