package io.tandemlog.simulator.workload;

import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks what a {@link LifeCycleWorkload} has seen of one stream. It replays the commits in the
 * order of their timestamps, and keeps every state that the unobserved expiries allow.
 */
final class LifeCycleModel {
  static final String CURSOR = "last";

  final String stream;
  final List<Commit> commits = new ArrayList<>();
  final List<Read> reads = new ArrayList<>();
  final List<Listing> listings = new ArrayList<>();
  final List<Interval> refusedAppends = new ArrayList<>();
  final List<StreamRecord> followedRecords = new ArrayList<>();

  /** The offsets at which follows have ended because of a close. */
  final List<Long> closedOffsets = new ArrayList<>();

  /** Whether a transaction's outcome is unknown, which makes every state possible. */
  boolean hasUnknownOutcome;

  private final long maxIdleNanos;

  /** The simulator's true time at a call and at its answer. */
  record Interval(long callNanos, long answerNanos) {}

  /** One stream's part of the transaction {@code id}. {@code trimOffset} is 0 for no trim. */
  record Change(
      long id,
      boolean isAppend,
      boolean isClose,
      boolean setsMetadata,
      boolean setsCursor,
      boolean removesCursor,
      long trimOffset) {
    boolean isEmpty() {
      return !(isAppend || isClose || setsMetadata || setsCursor || removesCursor)
          && trimOffset == 0;
    }

    void addTo(Transaction.Builder builder, String stream) {
      if (isAppend) {
        builder.append(stream, Long.toString(id));
      }
      if (isClose) {
        builder.close(stream);
      }
      if (setsMetadata) {
        builder.setMetadata(stream, createMetadata());
      }
      if (setsCursor) {
        builder.setCursor(stream, CURSOR, id);
      } else if (removesCursor) {
        builder.removeCursor(stream, CURSOR);
      }
      if (trimOffset > 0) {
        builder.trim(stream, trimOffset);
      }
    }

    StreamMetadata createMetadata() {
      return StreamMetadata.copyOf(Map.of("id", id + ".".repeat((int) (id % 3 * 100))));
    }
  }

  sealed interface Event {
    Interval interval();

    long timestamp();
  }

  /** {@code offset} is that of the change's record, if it has one. */
  record Commit(
      Interval interval, long timestamp, long clientId, long sequence, Change change, long offset)
      implements Event {}

  /** A snapshot read of the records from {@code startTime} to before {@code endTime}. */
  record Read(
      Interval interval,
      long timestamp,
      StreamState state,
      long startTime,
      long endTime,
      List<StreamRecord> records)
      implements Event {}

  /** {@code entry} is empty if the listing lacks the stream. */
  record Listing(Interval interval, long timestamp, Optional<StreamSummary> entry)
      implements Event {}

  LifeCycleModel(String stream, long maxIdleNanos) {
    this.stream = stream;
    this.maxIdleNanos = maxIdleNanos;
  }

  void checkHistory() {
    commits.sort(
        Comparator.comparingLong(Commit::timestamp)
            .thenComparingLong(Commit::clientId)
            .thenComparingLong(Commit::sequence));
    List<Commit> appends = commits.stream().filter(commit -> commit.change.isAppend).toList();
    checkStates();
    followedRecords.forEach(record -> checkRecord(record, appends));
    reads.forEach(read -> checkRead(read, appends));
    refusedAppends.forEach(refusal -> checkRefusal(refusal, appends));
    Set<Long> endOffsets = new HashSet<>();
    long nextOffset = 0;
    for (Commit commit : commits) {
      nextOffset += commit.change.isAppend ? 1 : 0;
      if (commit.change.isClose) {
        endOffsets.add(nextOffset);
      }
    }
    check(
        endOffsets.containsAll(closedOffsets),
        () -> "follows ended at " + closedOffsets + ", and closes were at " + endOffsets);
  }

  private void checkStates() {
    List<Event> events = new ArrayList<>(commits);
    events.addAll(reads);
    events.addAll(listings);
    events.sort(Comparator.comparingLong(Event::timestamp));
    Set<StreamState> states = new LinkedHashSet<>(List.of(new StreamState(0, 0, false, Map.of())));
    long lastChangeNanos = 0;
    for (Event event : events) {
      Set<StreamState> candidates = new LinkedHashSet<>(states);
      if (event.interval().answerNanos - lastChangeNanos >= maxIdleNanos) {
        states.forEach(
            state ->
                candidates.add(
                    new StreamState(
                        state.nextOffset(),
                        state.nextOffset(),
                        false,
                        Map.of(),
                        false,
                        StreamMetadata.EMPTY,
                        state.nextOffset())));
      }
      states.clear();
      switch (event) {
        case Read read -> candidates.stream().filter(read.state::equals).forEach(states::add);
        case Listing listing ->
            candidates.stream()
                .filter(state -> listing.entry.equals(getListedEntry(state)))
                .forEach(states::add);
        case Commit commit -> {
          candidates.stream()
              .filter(
                  state ->
                      !commit.change.isAppend
                          || (!state.isClosed() && state.nextOffset() == commit.offset))
              .forEach(state -> states.add(applyChange(state, commit.change)));
          lastChangeNanos = Math.max(lastChangeNanos, commit.interval.callNanos);
        }
      }
      check(!states.isEmpty(), () -> event + " follows none of " + candidates);
    }
  }

  private Optional<StreamSummary> getListedEntry(StreamState state) {
    return state.nextOffset() == state.startOffset()
        ? Optional.empty()
        : Optional.of(new StreamSummary(stream, state.firstOffset(), state.nextOffset()));
  }

  private static StreamState applyChange(StreamState state, Change change) {
    return new StreamState(
        Math.max(state.firstOffset(), change.trimOffset),
        state.nextOffset() + (change.isAppend ? 1 : 0),
        false,
        change.setsCursor
            ? Map.of(CURSOR, change.id)
            : change.removesCursor ? Map.of() : state.cursors(),
        state.isClosed() || change.isClose,
        change.setsMetadata ? change.createMetadata() : state.metadata(),
        state.startOffset());
  }

  private void checkRecord(StreamRecord record, List<Commit> appends) {
    Commit commit =
        record.getOffset() < appends.size() ? appends.get((int) record.getOffset()) : null;
    check(
        commit != null
            && commit.timestamp == record.getTimestamp()
            && record.getText().equals(Long.toString(commit.change.id)),
        () -> record + " differs from " + commit);
  }

  private void checkRead(Read read, List<Commit> appends) {
    read.records.forEach(record -> checkRecord(record, appends));
    List<Long> expectedOffsets =
        appends.subList((int) read.state.firstOffset(), (int) read.state.nextOffset()).stream()
            .filter(commit -> commit.timestamp >= read.startTime && commit.timestamp < read.endTime)
            .map(Commit::offset)
            .toList();
    check(
        read.records.stream().map(StreamRecord::getOffset).toList().equals(expectedOffsets),
        () -> read + " must have the offsets " + expectedOffsets);
    for (Commit commit : commits) {
      check(
          commit.interval.answerNanos >= read.interval.callNanos
              || commit.timestamp <= read.timestamp,
          () -> read + " misses " + commit);
    }
  }

  /** A close must precede the refusal, and no later append must have shown that it has expired. */
  private void checkRefusal(Interval refusal, List<Commit> appends) {
    long openTimestamp =
        appends.stream()
            .filter(append -> append.interval.answerNanos < refusal.callNanos)
            .mapToLong(Commit::timestamp)
            .max()
            .orElse(0);
    check(
        commits.stream()
            .anyMatch(
                commit ->
                    commit.change.isClose
                        && commit.timestamp >= openTimestamp
                        && commit.interval.callNanos <= refusal.answerNanos),
        () -> "an append got STREAM_CLOSED in " + refusal + ", while the stream was open");
  }

  private void check(boolean isCorrect, Supplier<String> problem) {
    if (!isCorrect) {
      throw new AssertionError("wrong life cycle of " + stream + ": " + problem.get());
    }
  }
}
