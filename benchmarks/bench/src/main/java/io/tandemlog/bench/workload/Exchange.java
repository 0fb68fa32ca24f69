package io.tandemlog.bench.workload;

import io.tandemlog.checker.digest.Payloads;
import io.tandemlog.checker.digest.RecordIds;

/**
 * One planned transaction. Append 0 is the sender's receipt; the others are results. It holds no
 * payload, because payloads are computed from the ids.
 */
public final class Exchange {
  private final long resultId;
  private final int[] streams;
  private final int[] lengths;
  private final long resubmitDelayMicros;

  Exchange(long resultId, int[] streams, int[] lengths, long resubmitDelayMicros) {
    this.resultId = resultId;
    this.streams = streams;
    this.lengths = lengths;
    this.resubmitDelayMicros = resubmitDelayMicros;
  }

  public long getIntendedMicros() {
    return RecordIds.getIntendedMicros(resultId);
  }

  /** Returns whether another client submits it again, {@link #getResubmitDelayMicros} later. */
  public boolean isResubmitted() {
    return RecordIds.isResubmitted(resultId);
  }

  /** Returns a copy that counts as affected by an outage. */
  public Exchange markAffected() {
    return new Exchange(RecordIds.markAffected(resultId), streams, lengths, resubmitDelayMicros);
  }

  public long getResultId() {
    return resultId;
  }

  public int getSender() {
    return streams[0];
  }

  public long getResubmitDelayMicros() {
    return resubmitDelayMicros;
  }

  public int getAppendCount() {
    return streams.length;
  }

  public int getStream(int appendIndex) {
    return streams[appendIndex];
  }

  public int getLength(int appendIndex) {
    return lengths[appendIndex];
  }

  public long getRecordId(int appendIndex) {
    return appendIndex == 0 ? RecordIds.toReceiptId(resultId) : resultId;
  }

  public byte[] createPayload(Payloads payloads, int appendIndex) {
    return payloads.createPayload(
        getRecordId(appendIndex), streams[appendIndex], lengths[appendIndex]);
  }

  public String getIdempotencyKey() {
    return "call-" + Long.toHexString(resultId);
  }

  @Override
  public String toString() {
    return "the exchange of stream " + streams[0] + " at " + getIntendedMicros() + " us";
  }
}
