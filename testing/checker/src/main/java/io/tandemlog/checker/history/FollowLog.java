package io.tandemlog.checker.history;

import java.util.ArrayList;
import java.util.List;

/** The events of one follow, as its handler received them. */
public final class FollowLog {
  final long clientId;
  final String stream;
  final Start start;
  final long startTime;
  final List<SeenRecord> records = new ArrayList<>();
  long openedTime = History.NEVER;
  long openedOffset = -1;
  long caughtUpOffset = Long.MAX_VALUE;
  long demand;
  boolean isDemandExceeded;
  boolean isClosed;
  long endTime = History.NEVER;
  long reportedFirstOffset = -1;
  boolean isDeleteReported;
  private final History history;

  FollowLog(History history, long clientId, String stream, Start start, long demand) {
    this.history = history;
    this.clientId = clientId;
    this.stream = stream;
    this.start = start;
    this.demand = demand;
    startTime = history.advanceTime();
  }

  public void markOpened(long offset) {
    openedOffset = offset;
    openedTime = history.advanceTime();
  }

  /** Records the caught-up event of a follow that has never been resumed. */
  public void markCaughtUp() {
    caughtUpOffset = getNextOffset();
  }

  public void addRecord(SeenRecord record) {
    records.add(record);
    isDemandExceeded |= records.size() > demand;
    history.addObservation(clientId, record);
  }

  public void addDemand(long recordCount) {
    demand += recordCount;
  }

  public void markTrimmed(long firstOffset) {
    reportedFirstOffset = firstOffset;
    endTime = history.advanceTime();
  }

  public void markDeleted() {
    isDeleteReported = true;
    endTime = history.advanceTime();
  }

  /** Records that the application closed the follow, or that its client ended. */
  public void markClosed() {
    isClosed = true;
  }

  /** Returns whether the follow owes no further event, given the stream's {@code state}. */
  public boolean isComplete(SeenState state) {
    if (isClosed || endTime != History.NEVER) {
      return true;
    }
    boolean isStalled = records.size() >= demand;
    return isStalled
        || (!state.isDeleted() && openedOffset >= 0 && getNextOffset() >= state.nextOffset());
  }

  public String getStream() {
    return stream;
  }

  long getNextOffset() {
    return openedOffset + records.size();
  }

  @Override
  public String toString() {
    return "follow of %s from %s by client %x at time %d (opened at offset %d, %d records)"
        .formatted(stream, start, clientId, startTime, openedOffset, records.size());
  }
}
