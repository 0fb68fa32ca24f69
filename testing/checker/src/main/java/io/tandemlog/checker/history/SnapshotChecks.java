package io.tandemlog.checker.history;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks that the states of one read, stat or listing belong to one timestamp. */
final class SnapshotChecks {
  private final Model model;
  private final Request request;

  SnapshotChecks(Model model, Request request) {
    this.model = model;
    this.request = request;
  }

  void checkRequest() {
    if (request.readResult != null) {
      listDifferences(request.readResult.timestamp()).forEach(this::reportDifference);
    } else if (request.listing != null) {
      checkListing(request.listing);
    } else if (request.states.size() > 1) {
      checkStat();
    }
  }

  /** A stat does not return its timestamp, so that of any commit to its streams may explain it. */
  private void checkStat() {
    long minTimestamp = 0;
    TreeSet<Long> timestamps = new TreeSet<>(List.of(0L));
    for (SeenState state : request.states) {
      StreamModel stream = model.getStream(state.stream());
      stream.commits.forEach(commit -> timestamps.add(commit.timestamp));
      var included = stream.commitsByOffset.lowerEntry(state.nextOffset());
      minTimestamp = Math.max(minTimestamp, included == null ? 0 : included.getValue().timestamp);
    }
    if (timestamps.tailSet(minTimestamp).stream()
        .noneMatch(timestamp -> listDifferences(timestamp).isEmpty())) {
      listDifferences(minTimestamp).forEach(this::reportDifference);
    }
  }

  private void checkListing(Request.Listing listing) {
    List<String> names = request.states.stream().map(SeenState::stream).toList();
    if (!names.equals(List.copyOf(new TreeSet<>(names)))) {
      model.report(Kind.NOT_CONTIGUOUS, "the listing %s does not ascend", names);
    }
    for (SeenState state : request.states) {
      findMissingCommit(listing.timestamp(), state).ifPresent(this::reportDifference);
      findLaterChange(listing.timestamp(), state).ifPresent(this::reportDifference);
    }
    for (StreamModel stream : model.streams.values()) {
      if (!names.contains(stream.name)
          && (listing.isComplete() || stream.name.compareTo(names.getLast()) < 0)
          && !stream.isPossiblyDeleted(request.endTime)) {
        findMissingCommit(listing.timestamp(), new SeenState(stream.name, 0, 0, false, Map.of()))
            .ifPresent(this::reportDifference);
        if (stream.getMinNextOffset(request.startTime) > 0) {
          model.report(Kind.STALE_READ, "the listing %s lacks %s", names, stream.name);
        }
      }
    }
  }

  private List<String> listDifferences(long timestamp) {
    return request.states.stream()
        .flatMap(
            state ->
                Stream.of(
                    findLaterChange(timestamp, state),
                    findMissingCommit(timestamp, state),
                    findWrongCursor(timestamp, state)))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> findLaterChange(long timestamp, SeenState state) {
    if (state.firstOffset() > state.nextOffset()) {
      return Optional.of("%s at %d has a later trim".formatted(state, timestamp));
    }
    return Optional.ofNullable(
            model.getStream(state.stream()).commitsByOffset.lowerEntry(state.nextOffset()))
        .filter(included -> included.getValue().timestamp > timestamp)
        .map(included -> "%s at %d includes %s".formatted(state, timestamp, included.getValue()));
  }

  private Optional<String> findMissingCommit(long timestamp, SeenState state) {
    return Optional.ofNullable(
            model.getStream(state.stream()).commitsByOffset.ceilingEntry(state.nextOffset()))
        .filter(excluded -> excluded.getValue().timestamp <= timestamp)
        .map(excluded -> "%s at %d lacks %s".formatted(state, timestamp, excluded.getValue()));
  }

  private Optional<String> findWrongCursor(long timestamp, SeenState state) {
    StreamModel stream = model.getStream(state.stream());
    for (String name : stream.listCursorNames(state)) {
      Set<Long> values = stream.getCursorValuesAt(name, timestamp);
      if (!values.contains(state.cursors().getOrDefault(name, 0L))) {
        return Optional.of(
            "%s at %d, expected cursor %s at %s".formatted(state, timestamp, name, values));
      }
    }
    return Optional.empty();
  }

  private void reportDifference(String description) {
    model.report(Kind.TORN_SNAPSHOT, "%s", description);
  }
}
