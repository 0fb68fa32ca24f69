package io.tandemlog.bench.driver;

import io.tandemlog.checker.digest.DeliveredRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One client of the system under test. It retries by itself. Thread-safe. */
public interface DriverClient extends AutoCloseable {
  /** The start of a follow that begins at the first retained offset. */
  long EARLIEST = -1;

  /** The start of a follow that begins after the last record. */
  long TAIL = -2;

  /** The record limit of a follow that never stalls. */
  long UNLIMITED = Long.MAX_VALUE;

  /** One record of a transaction. The first append's stream is the sender. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Append(String stream, byte[] data) {}

  /** The result of a transaction, with one offset per append. */
  @SuppressWarnings("ArrayRecordComponent") // Compared field by field.
  record Acknowledgement(long timestamp, long[] offsets, boolean isDuplicate) {}

  /** The retained offsets of a stream: {@code firstOffset} up to, excluding, {@code nextOffset}. */
  record OffsetRange(long firstOffset, long nextOffset) {}

  /** Receives exactly one call for each accepted submission. */
  interface CommitListener {
    void onCommitted(Acknowledgement acknowledgement);

    /** With {@code isOutcomeKnown}, nothing was or will be written. */
    void onFailed(boolean isOutcomeKnown, String message);
  }

  /** Receives the events of one follow, one at a time. */
  interface FollowListener {
    void onOpened(long offset);

    void onRecord(DeliveredRecord record);

    /** Reports the end of the follow, unless the follow or its client was closed. */
    void onEnded(boolean isTrimmed, String message);
  }

  /** An open follow. */
  interface FollowHandle {
    void close();
  }

  /** Completes once the client can reach the cluster. */
  CompletableFuture<Void> whenConnected();

  /** Returns false if {@link #trySubmit} would refuse, so the caller need not create payloads. */
  boolean isWritable();

  /** Returns whether under half of the buffer is in use. */
  default boolean isMostlyEmpty() {
    return isWritable();
  }

  /** Submits one transaction, or returns false at once if the client's buffer is full. */
  boolean trySubmit(List<Append> appends, @Nullable String idempotencyKey, CommitListener listener);

  /**
   * Follows {@code stream}.
   *
   * @param start an offset, {@link #EARLIEST} or {@link #TAIL}
   * @param recordLimit after how many records the follow grants no more credit
   */
  FollowHandle follow(String stream, long start, long recordLimit, FollowListener listener);

  CompletableFuture<List<OffsetRange>> stat(List<String> streams);

  /** Stops or resumes reading from the socket. */
  void setReading(boolean isReading);

  void reconnect();

  /** Ends the client as if its process had died: the cluster gets no further message. */
  void crash();

  @Override
  void close();
}
