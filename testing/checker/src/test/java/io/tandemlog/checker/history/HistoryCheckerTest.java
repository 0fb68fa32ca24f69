package io.tandemlog.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test builds a small history with one planted fault, on the streams "a" and "b". */
class HistoryCheckerTest {
  private static final long CLIENT = 1;
  private static final long OTHER_CLIENT = 2;
  private static final long READER = 3;
  private static final long KEY_WINDOW_MICROS = 1000;
  private static final long UNLIMITED = Long.MAX_VALUE;

  private long nowMicros;
  private final History history = new History(KEY_WINDOW_MICROS, () -> nowMicros);
  private final Map<String, List<SeenRecord>> streams =
      new TreeMap<>(Map.of("a", new ArrayList<>(), "b", new ArrayList<>()));
  private final Map<String, Long> cursorsOfA = new TreeMap<>();
  private long firstOffsetOfA;
  private boolean isADeleted;
  private int nextContentId = 1;
  private long highestTimestamp;

  @Test
  void correctHistoryHasNoViolation() {
    FollowLog follow = openFollow(new Start.Offset(0), 0);
    Content keyed = createKeyed("key", "a", "b");
    Outcome.Committed result = commit(CLIENT, keyed, 10);
    history
        .startCommit(OTHER_CLIENT, keyed)
        .finish(new Outcome.Committed(10, result.offsets(), true));
    history.startCommit(CLIENT, createKeyed("key", "a")).finish(new Outcome.KeyMismatch(10));
    history.startCommit(CLIENT, createContent("a")).finish(new Outcome.Refused("overloaded"));
    commit(CLIENT, createWithCursor(0L, 5L), 20);
    cursorsOfA.put("cursor", 5L);
    publish(CLIENT, submit(CLIENT, createContent("b", "a", "a")), 30);
    streams.get("a").forEach(follow::addRecord);
    assertThat(findKinds()).isEmpty();
  }

  @Test
  void acknowledgedRecordThatDisappearsIsLost() {
    commit(CLIENT, createContent("a"), 10);
    streams.get("a").clear();
    assertThat(findKinds()).contains(Kind.LOST);
  }

  @Test
  void acknowledgedRecordThatIsOverwrittenIsLost() {
    commit(CLIENT, createContent("a"), 10);
    streams.get("a").clear();
    commit(CLIENT, createContent("a"), 20);
    assertThat(findKinds()).contains(Kind.LOST);
  }

  @Test
  void secondCopyIsDuplicated() {
    Content content = createContent("a");
    commit(CLIENT, content, 10);
    publish(CLIENT, content, 10);
    assertThat(findKinds()).contains(Kind.DUPLICATED);
  }

  @Test
  void keyCommitsTwiceOnlyAfterTheKeyWindow() {
    commit(CLIENT, createKeyed("key", "a"), 10);
    nowMicros += KEY_WINDOW_MICROS;
    commit(OTHER_CLIENT, createKeyed("key", "a"), 10 + KEY_WINDOW_MICROS);
    assertThat(findKinds()).isEmpty();
    nowMicros += KEY_WINDOW_MICROS;
    commit(OTHER_CLIENT, createKeyed("key", "a"), 20 + KEY_WINDOW_MICROS);
    assertThat(findKinds()).containsExactly(Kind.DUPLICATED);
  }

  @Test
  void slowTimestampsDoNotShortenTheKeyWindow() {
    history.allowSlowTimestamps();
    commit(CLIENT, createKeyed("key", "a"), 10);
    nowMicros += KEY_WINDOW_MICROS;
    commit(OTHER_CLIENT, createKeyed("key", "a"), 10 + KEY_WINDOW_MICROS / 2);
    assertThat(findKinds()).isEmpty();
    nowMicros += KEY_WINDOW_MICROS - 1;
    commit(OTHER_CLIENT, createKeyed("key", "a"), 10 + 2 * KEY_WINDOW_MICROS);
    assertThat(findKinds()).containsExactly(Kind.DUPLICATED);
  }

  @Test
  void transactionInOneOfTwoStreamsIsHalfVisible() {
    publish(CLIENT, submit(CLIENT, createContent("a", "b")), 10);
    streams.get("b").clear();
    assertThat(findKinds()).containsExactly(Kind.HALF_VISIBLE);
  }

  @Test
  void recordThatWasTrimmedUnseenIsNotHalfVisible() {
    publish(CLIENT, submit(CLIENT, createContent("a", "b")), 10);
    trimA(1);
    assertThat(findKinds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 5, true", "1, 0, false", "0, 5, false"})
  void statHasBothTheRecordAndTheCursorOfATransactionOrNeither(
      long nextOffset, long cursor, boolean isValid) {
    Request stat = history.startRequest(READER);
    Content record = createContent("b");
    commit(
        CLIENT,
        new Content(
            record.id(), "b", true, null, record.appends(), createWithCursor(0L, 5L).cursors()),
        10);
    cursorsOfA.put("cursor", 5L);
    stat.finish(
        List.of(
            new SeenState("a", 0, 0, false, Map.of("cursor", cursor)),
            new SeenState("b", 0, nextOffset, false, Map.of())));
    assertThat(findKinds()).isEqualTo(isValid ? List.of() : List.of(Kind.TORN_SNAPSHOT));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "2, false"})
  void laterPageOfAListingHasExactlyTheTransactionsOfItsTimestamp(
      long nextOffset, boolean isValid) {
    Request listing = history.startRequest(READER);
    commit(CLIENT, createContent("a", "b"), 10);
    commit(CLIENT, createContent("a", "b"), 20);
    List<SeenState> states =
        List.of(
            new SeenState("a", 0, 1, false, Map.of()),
            new SeenState("b", 0, nextOffset, false, Map.of()));
    listing.finishListing(10, true, states.subList(0, nextOffset == 0 ? 1 : 2));
    assertThat(findKinds()).isEqualTo(isValid ? List.of() : List.of(Kind.TORN_SNAPSHOT));
  }

  @Test
  void changedDataIsCorrupted() {
    commit(CLIENT, createContent("a"), 10);
    streams.get("a").set(0, new SeenRecord("a", 0, 10, CLIENT, 1, "a", 1, 0, 8, -1));
    assertThat(findKinds()).containsExactly(Kind.CORRUPTED);
  }

  @Test
  void differentTimestampsInOneTransactionMismatch() {
    publish(CLIENT, submit(CLIENT, createContent("a", "b")), 10);
    streams.get("b").set(0, new SeenRecord("b", 0, 11, CLIENT, 1, "a", 1, 1, 8, 1));
    assertThat(findKinds()).containsExactly(Kind.TIMESTAMP_MISMATCH);
  }

  @Test
  void equalTimestampsMustSortByTransactionId() {
    Content first = submit(CLIENT, createContent("a"));
    publish(OTHER_CLIENT, submit(OTHER_CLIENT, createContent("a")), 10);
    publish(CLIENT, first, 10);
    assertThat(findKinds()).containsExactly(Kind.UNSORTED_STREAM);
  }

  @Test
  void pipelinedTransactionsMustKeepSenderOrder() {
    Content first = submit(CLIENT, createContent("a"));
    publish(CLIENT, submit(CLIENT, createContent("a")), 10);
    publish(CLIENT, first, 20);
    assertThat(findKinds()).containsExactly(Kind.SENDER_ORDER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "refusal at the call", "final error", "discard"})
  void retryMustKeepItsPositionUnlessItIsReleased(String releasedBy) {
    Content first = createContent("a");
    Submission dropped = history.startCommit(CLIENT, first);
    dropped.setTransaction("object", !releasedBy.equals("refusal at the call"));
    dropped.finish(new Outcome.Refused("unavailable"));
    if (releasedBy.equals("final error")) {
      dropped.markFinalError();
    }
    history.addDiscard(CLIENT, releasedBy.equals("discard") ? "a" : "b");
    commit(CLIENT, createContent("a"), 10);
    history.startCommit(CLIENT, first).setTransaction("object", true);
    publish(CLIENT, first, 20);
    assertThat(findKinds())
        .isEqualTo(releasedBy.equals("nothing") ? List.of(Kind.SENDER_ORDER) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalErrorOfAnEarlierCallReleasesOnlyThePositionOfCallsBeforeIt(boolean isErrorFirst) {
    Content first = createContent("a");
    Submission waiting = history.startCommit(CLIENT, first);
    waiting.setTransaction("object", true);
    waiting.markFinalError();
    if (isErrorFirst) {
      waiting.finish(new Outcome.Refused("condition failed"));
    }
    Submission repeated = history.startCommit(CLIENT, first);
    repeated.setTransaction("object", true);
    repeated.finish(new Outcome.Refused("unavailable"));
    if (!isErrorFirst) {
      waiting.finish(new Outcome.Refused("condition failed"));
    }
    commit(CLIENT, createContent("a"), 10);
    history.startCommit(CLIENT, first).setTransaction("object", true);
    publish(CLIENT, first, 20);
    assertThat(findKinds()).isEqualTo(isErrorFirst ? List.of(Kind.SENDER_ORDER) : List.of());
  }

  @Test
  void transactionMustFollowWhatItsClientSaw() {
    commit(CLIENT, createContent("a"), 20);
    openFollow(new Start.Offset(0), 0).addRecord(streams.get("a").getFirst());
    commit(READER, createContent("b"), 10);
    assertThat(findKinds()).containsExactly(Kind.CAUSAL_ORDER);
  }

  @Test
  void transactionMustFollowAcknowledgedOneOnSharedStream() {
    commit(CLIENT, createWithCursor(0L, null), 20);
    commit(OTHER_CLIENT, createContent("a"), 10);
    assertThat(findKinds()).containsExactly(Kind.REAL_TIME_ORDER);
  }

  @Test
  void failedTransactionMustNotAppear() {
    Content content = createContent("a");
    history.startCommit(CLIENT, content).finish(new Outcome.Refused("aborted"));
    publish(CLIENT, content, 10);
    assertThat(findKinds()).containsExactly(Kind.FAILED_BUT_VISIBLE);
  }

  @Test
  void readMustIncludeTransactionSeenInAnotherStream() {
    SeenState emptyB = getState("b");
    publish(CLIENT, submit(CLIENT, createContent("a", "b")), 10);
    openFollow(new Start.Offset(0), 0).addRecord(streams.get("a").getFirst());
    history.startRequest(OTHER_CLIENT).finish(List.of(emptyB));
    assertThat(findKinds()).containsExactly(Kind.STALE_READ);
  }

  @Test
  void readMustNotPrecedeSubmission() {
    history.startRequest(READER).finish(List.of(new SeenState("a", 0, 1, false, Map.of())));
    commit(CLIENT, createContent("a"), 10);
    assertThat(findKinds()).containsExactly(Kind.FUTURE_READ);
  }

  @Test
  void snapshotMustNotSplitTransaction() {
    SeenState emptyB = getState("b");
    Request read = history.startRequest(READER);
    commit(CLIENT, createContent("a", "b"), 10);
    read.addRecord(streams.get("a").getFirst());
    read.finishRead(new Start.Earliest(), UNLIMITED, 10, List.of(getState("a"), emptyB));
    assertThat(findKinds()).containsExactly(Kind.TORN_SNAPSHOT);
  }

  @Test
  void snapshotMustNotHaveALaterCursor() {
    Request read = history.startRequest(READER);
    commit(CLIENT, createWithCursor(null, 8L), 20);
    cursorsOfA.put("cursor", 8L);
    read.finishRead(new Start.Earliest(), UNLIMITED, 10, List.of(getState("a")));
    assertThat(findKinds()).containsExactly(Kind.TORN_SNAPSHOT);
  }

  @Test
  void snapshotMustNotHaveALaterTrim() {
    commit(CLIENT, createContent("a"), 10);
    Request read = history.startRequest(READER);
    commit(CLIENT, createContent("a"), 20);
    commit(CLIENT, createContent("a"), 30);
    trimA(2);
    read.finishRead(
        new Start.Last(1), UNLIMITED, 10, List.of(new SeenState("a", 2, 2, false, Map.of())));
    assertThat(findKinds()).containsExactly(Kind.TORN_SNAPSHOT);
  }

  @Test
  void deleteMustNotCompleteAFollowThatIsBehind() {
    commit(CLIENT, createContent("a"), 10);
    FollowLog trimmed = openFollow(new Start.Offset(0), 0);
    FollowLog completed = openFollow(new Start.Offset(0), 0);
    isADeleted = true;
    firstOffsetOfA = 1;
    history.startDelete(CLIENT, "a").finish(List.of(getState("a")));
    trimmed.markTrimmed(1);
    completed.markDeleted();
    assertThat(findKinds()).containsExactly(Kind.NOT_CONTIGUOUS);
  }

  @Test
  void deleteMustFindExactlyTheStreamsThatExist() {
    history.startDelete(CLIENT, "b").finishNotFound("b", true);
    commit(CLIENT, createContent("b"), 10);
    assertThat(findKinds()).isEmpty();
    history.startDelete(CLIENT, "b").finishNotFound("b", true);
    isADeleted = true;
    history.startDelete(CLIENT, "a").finish(List.of(getState("a")));
    assertThat(findKinds()).containsExactlyInAnyOrder(Kind.STALE_READ, Kind.UNUSED_NAME_DELETED);
  }

  @Test
  void followMustNotSkipOrRepeat() {
    commit(CLIENT, createContent("a", "a"), 10);
    FollowLog skipping = openFollow(new Start.Offset(0), 0);
    skipping.addRecord(streams.get("a").getLast());
    skipping.markClosed();
    FollowLog repeating = openFollow(new Start.Offset(0), 0);
    repeating.addRecord(streams.get("a").getFirst());
    repeating.addRecord(streams.get("a").getFirst());
    assertThat(findKinds()).containsExactly(Kind.NOT_CONTIGUOUS, Kind.NOT_CONTIGUOUS);
  }

  @Test
  void tailFollowMustNotStartAfterLaterRecords() {
    openFollow(new Start.Last(0), 1);
    commit(CLIENT, createContent("a"), 10);
    assertThat(findKinds()).containsExactly(Kind.FUTURE_READ);
  }

  @Test
  void trimmedOffsetMustBeAnError() {
    commit(CLIENT, createContent("a"), 10);
    trimA(1);
    history.startFollow(READER, "a", new Start.Offset(0), UNLIMITED).markTrimmed(1);
    assertThat(findKinds()).isEmpty();
    openFollow(new Start.Offset(0), 0).addRecord(streams.get("a").getFirst());
    assertThat(findKinds()).containsExactly(Kind.TRIMMED_BUT_VISIBLE);
  }

  @Test
  void followMustReachTheTailUnlessStalled() {
    history.startFollow(READER, "a", new Start.Offset(0), 0).markOpened(0);
    commit(CLIENT, createContent("a"), 10);
    assertThat(findKinds()).isEmpty();
    openFollow(new Start.Offset(0), 0);
    assertThat(findKinds()).containsExactly(Kind.NO_PROGRESS);
  }

  @Test
  void followMustNotCatchUpBeforeAnAcknowledgedRecord() {
    commit(CLIENT, createContent("a"), 10);
    FollowLog follow = openFollow(new Start.Offset(0), 0);
    follow.addRecord(streams.get("a").getFirst());
    follow.markCaughtUp();
    assertThat(findKinds()).isEmpty();

    FollowLog early = openFollow(new Start.Offset(0), 0);
    early.markCaughtUp();
    early.addRecord(streams.get("a").getFirst());
    assertThat(findKinds()).containsExactly(Kind.STALE_READ);
  }

  @Test
  void followMustNotExceedDemand() {
    commit(CLIENT, createContent("a"), 10);
    FollowLog follow = history.startFollow(READER, "a", new Start.Offset(0), 0);
    follow.markOpened(0);
    follow.addRecord(streams.get("a").getFirst());
    assertThat(findKinds()).containsExactly(Kind.DEMAND_EXCEEDED);
  }

  @Test
  void expectedOffsetMustHold() {
    commit(CLIENT, createContent("a"), 10);
    commit(CLIENT, createExpecting(0), 20);
    assertThat(findKinds()).containsExactly(Kind.CONDITION_IGNORED);
  }

  @Test
  void twoTransactionsMustNotConsumeOneCursorValue() {
    commit(CLIENT, createWithCursor(0L, 1L), 10);
    commit(OTHER_CLIENT, createWithCursor(0L, 1L), 20);
    cursorsOfA.put("cursor", 1L);
    assertThat(findKinds()).containsExactly(Kind.CONDITION_IGNORED);
  }

  @Test
  void setsWithOneTimestampAndUnknownIdsLeaveEitherValueButNotBoth() {
    commit(CLIENT, createWithCursor(null, 1L), 10);
    commit(OTHER_CLIENT, createWithCursor(null, 2L), 10);
    commit(CLIENT, createWithCursor(1L, null), 20);
    cursorsOfA.put("cursor", 1L);
    assertThat(findKinds()).isEmpty();

    commit(CLIENT, createWithCursor(2L, null), 30);
    assertThat(findKinds()).containsExactly(Kind.CONDITION_IGNORED);
  }

  @Test
  void acknowledgedCursorValueMustRemain() {
    commit(CLIENT, createWithCursor(null, 1L), 10);
    assertThat(findKinds()).containsExactly(Kind.STALE_READ, Kind.TORN_SNAPSHOT);
  }

  @Test
  void errorsMustBeTrue() {
    history
        .startCommit(CLIENT, createExpecting(0))
        .finish(new Outcome.ConditionFailed("a", null, 3));
    history.startCommit(CLIENT, createContent("a")).finish(new Outcome.StreamDeleted("a"));
    openFollow(new Start.Offset(0), 0).markTrimmed(1);
    assertThat(findKinds()).containsExactly(Kind.FALSE_ERROR, Kind.FALSE_ERROR, Kind.FALSE_ERROR);
  }

  @Test
  void repeatOfKeyMustBeMarkedAndMustNotMismatch() {
    Content content = createKeyed("key", "a");
    Outcome.Committed result = commit(CLIENT, content, 10);
    history.startCommit(OTHER_CLIENT, content).finish(result);
    history.startCommit(READER, content).finish(new Outcome.KeyMismatch(10));
    assertThat(findKinds()).containsExactly(Kind.WRONG_KEY_RESULT, Kind.WRONG_KEY_RESULT);
  }

  @Test
  void deletedStreamMustRefuseAppends() {
    isADeleted = true;
    history.startDelete(CLIENT, "a").finish(List.of(getState("a")));
    commit(CLIENT, createContent("a"), 10);
    assertThat(findKinds()).contains(Kind.APPEND_AFTER_DELETE);
  }

  @Test
  void minorityMustNotAcknowledge() {
    long startTime = history.advanceTime();
    commit(CLIENT, createContent("a"), 10);
    history.endMinorityPeriod(CLIENT, startTime);
    assertThat(findKinds()).containsExactly(Kind.MINORITY_ACKNOWLEDGED);
  }

  @Test
  void secondConnectionIsTooMany() {
    history.addConnectionCount("client", 1);
    history.addConnectionCount("node pair", 2);
    assertThat(findKinds()).containsExactly(Kind.TOO_MANY_CONNECTIONS);
  }

  private Content createContent(String... streamNames) {
    return createKeyed(null, streamNames);
  }

  private Content createKeyed(String key, String... streamNames) {
    List<Content.Append> appends =
        Arrays.stream(streamNames).map(name -> new Content.Append(name, 8, 1, null)).toList();
    return new Content(nextContentId++, streamNames[0], true, key, appends, List.of());
  }

  private Content createExpecting(long offset) {
    List<Content.Append> appends = List.of(new Content.Append("a", 8, 1, offset));
    return new Content(nextContentId++, "a", true, null, appends, List.of());
  }

  private Content createWithCursor(Long expectedValue, Long newValue) {
    var cursor = new Content.CursorOperation("a", "cursor", expectedValue, newValue);
    return new Content(nextContentId++, "a", true, null, List.of(), List.of(cursor));
  }

  private Content submit(long clientId, Content content) {
    history.startCommit(clientId, content);
    return content;
  }

  private Outcome.Committed commit(long clientId, Content content, long timestamp) {
    Submission submission = history.startCommit(clientId, content);
    var result = new Outcome.Committed(timestamp, publish(clientId, content, timestamp), false);
    submission.finish(result);
    return result;
  }

  private List<Long> publish(long clientId, Content content, long timestamp) {
    highestTimestamp = Math.max(highestTimestamp, timestamp);
    List<Long> offsets = new ArrayList<>();
    for (Content.Append append : content.appends()) {
      List<SeenRecord> records = streams.get(append.stream());
      long offset = records.size();
      records.add(
          new SeenRecord(
              append.stream(),
              offset,
              timestamp,
              clientId,
              content.id(),
              content.sender(),
              content.id(),
              offsets.size(),
              append.dataLength(),
              append.dataHash()));
      offsets.add(offset);
    }
    return offsets;
  }

  private FollowLog openFollow(Start start, long offset) {
    FollowLog follow = history.startFollow(READER, "a", start, UNLIMITED);
    follow.markOpened(offset);
    return follow;
  }

  private void trimA(long offset) {
    firstOffsetOfA = offset;
    history.startTrim(CLIENT, "a", offset).finish(List.of(getState("a")));
  }

  private SeenState getState(String stream) {
    int nextOffset = streams.get(stream).size();
    return stream.equals("a")
        ? new SeenState(stream, firstOffsetOfA, nextOffset, isADeleted, Map.copyOf(cursorsOfA))
        : new SeenState(stream, 0, nextOffset, false, Map.of());
  }

  private List<Kind> findKinds() {
    Request read = history.startRequest(READER + 100 + nextContentId++);
    streams.get("a").stream().skip(firstOffsetOfA).forEach(read::addRecord);
    streams.get("b").forEach(read::addRecord);

    read.finishRead(
        new Start.Earliest(), UNLIMITED, highestTimestamp, List.of(getState("a"), getState("b")));
    return HistoryChecker.findViolations(history, read).stream().map(Violation::kind).toList();
  }
}
