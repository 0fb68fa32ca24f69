package io.tandemlog.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One stat, listing, trim, delete or read. A request that fails is simply never finished. */
public final class Request {
  final long startTime;
  final List<SeenRecord> records = new ArrayList<>();
  long endTime = History.NEVER;
  List<SeenState> states = List.of();
  @Nullable ReadResult readResult;
  @Nullable Listing listing;
  boolean isNotFound;
  private final History history;
  private final long clientId;

  Request(History history, long clientId) {
    this.history = history;
    this.clientId = clientId;
    startTime = history.advanceTime();
  }

  public void addRecord(SeenRecord record) {
    records.add(record);
    history.addObservation(clientId, record);
  }

  /** Finishes a stat, trim or delete. */
  public void finish(List<SeenState> states) {
    this.states = states;
    endTime = history.advanceTime();
  }

  /**
   * Finishes a delete that found no {@code stream}. With a known outcome, it never takes effect.
   */
  public void finishNotFound(String stream, boolean isOutcomeKnown) {
    isNotFound = true;
    finish(List.of(new SeenState(stream, 0, 0, false, Map.of())));
    if (isOutcomeKnown) {
      history.truncations.removeIf(truncation -> equals(truncation.request()));
    }
  }

  /** Finishes a read whose snapshot has the given timestamp and states. */
  public void finishRead(Start start, long limitPerStream, long timestamp, List<SeenState> states) {
    readResult = new ReadResult(start, limitPerStream, timestamp);
    finish(states);
  }

  /**
   * Finishes a listing from the first stream on, whose pages all have {@code timestamp}.
   *
   * @param isComplete whether no stream follows {@code states}
   */
  public void finishListing(long timestamp, boolean isComplete, List<SeenState> states) {
    listing = new Listing(timestamp, isComplete);
    finish(states);
  }

  record Listing(long timestamp, boolean isComplete) {}

  record ReadResult(Start start, long limitPerStream, long timestamp) {}
}
