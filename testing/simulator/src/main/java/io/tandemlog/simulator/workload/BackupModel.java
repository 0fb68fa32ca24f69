package io.tandemlog.simulator.workload;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What a {@link BackupWorkload} has done, and so what a restored cluster must have. */
final class BackupModel {
  static final List<String> STREAMS =
      IntStream.range(0, 6).mapToObj(index -> "backup/" + index).toList();

  private static final String CURSOR = "last";

  /** The keys of this many commits near the timestamp are checked, and of every 16th other. */
  private static final int CHECKED_KEY_COUNT = 24;

  final List<Commit> commits = new ArrayList<>();
  final List<Trim> trims = new ArrayList<>();
  private final long minKeyLifetimeNanos;

  /** {@code callEpoch} is the highest epoch in which a partition had served before the call. */
  record Commit(
      long id,
      List<String> streams,
      CommitResult result,
      long callNanos,
      long answerNanos,
      int callEpoch) {}

  /** One element is added at the call, and another at the answer. */
  record Trim(String stream, long offset, long nanos, boolean isAnswer) {}

  BackupModel(Windows firstWindows) {
    minKeyLifetimeNanos =
        TimeUnit.MICROSECONDS.toNanos(firstWindows.keyMicros() + firstWindows.getKeyGraceMicros());
  }

  /** Appends {@code id} to each stream, and sets a cursor there to it. */
  static Transaction createTransaction(long id, List<String> streams) {
    Transaction.Builder builder = Transaction.builder().ordered(false).idempotencyKey("key-" + id);
    streams.forEach(
        stream -> builder.append(stream, Long.toString(id)).setCursor(stream, CURSOR, id));
    return builder.build();
  }

  /** Checks the restore of a backup that ran between {@code startNanos} and {@code endNanos}. */
  void checkRestore(
      SimulatedCluster cluster,
      TandemClient client,
      BackupManifest backup,
      long startNanos,
      long endNanos) {
    long timestamp = backup.getTimestamp();
    checkHasEarlierCommits(startNanos, timestamp, "the start of the backup");
    for (String stream : STREAMS) {
      StreamState state = cluster.waitFor(client.stat(stream));
      List<StreamRecord> records =
          cluster.waitFor(client.readAll(List.of(stream), Position.earliest()));
      if (!records.isEmpty()) {
        StreamRecord last = records.getLast();
        check(
            last.getTimestamp() <= timestamp
                && state.cursors().equals(Map.of(CURSOR, Long.parseLong(last.getText()))),
            "%s ends with %s at %d, and has %s",
            stream,
            last,
            timestamp,
            state);
      }
      checkTrims(stream, state.firstOffset(), startNanos, timestamp);
      commits.stream()
          .filter(commit -> commit.streams.contains(stream))
          .forEach(commit -> checkRecord(commit, stream, state, records, timestamp));
    }
    long expiredTimestamp =
        backup.getPartitionsList().stream()
            .mapToLong(PartitionBackup::getExpiredKeyTimestamp)
            .max()
            .orElseThrow();
    commits.stream()
        .filter(commit -> commit.result.getTimestamp() > expiredTimestamp)
        // The manifest reflects the last windows, and the first ones may have been shorter.
        .filter(commit -> endNanos - commit.callNanos < minKeyLifetimeNanos)
        .sorted(
            Comparator.comparingLong(
                commit ->
                    commit.id % 16 == 0 ? 0 : Math.abs(commit.result.getTimestamp() - timestamp)))
        .limit(CHECKED_KEY_COUNT + commits.size() / 16L)
        .forEach(
            commit ->
                cluster
                    .waitFor(repeatCommit(client, commit, backup))
                    .ifPresent(repeated -> checkKey(commit, repeated, timestamp)));
  }

  /** A key from before a recovery in the source gets no offsets, as it does there. */
  private static CompletableFuture<Optional<CommitResult>> repeatCommit(
      TandemClient client, Commit commit, BackupManifest backup) {
    boolean mayBePartlyLost =
        commit.result.getTimestamp() <= backup.getTimestamp()
            && backup.getPartitionsList().stream()
                .anyMatch(
                    partition -> partition.getHistory().getRecoveryNumber() > commit.callEpoch);
    return client
        .commit(createTransaction(commit.id, commit.streams))
        .handle(
            (result, failure) -> {
              if (failure == null) {
                return Optional.of(result);
              }
              check(
                  mayBePartlyLost
                      && TandemException.unwrap(failure).getCode() == ErrorCode.HISTORY_CHANGED,
                  "a repeat of %s failed with %s",
                  commit,
                  failure);
              return Optional.empty();
            });
  }

  private static void checkRecord(
      Commit commit, String stream, StreamState state, List<StreamRecord> records, long timestamp) {
    long offset = commit.result.getOffset(commit.streams.indexOf(stream));
    check(
        (offset < state.nextOffset()) == (commit.result.getTimestamp() <= timestamp),
        "%s has %s at %d, despite %s",
        stream,
        state,
        timestamp,
        commit);
    if (offset >= state.firstOffset() && offset < state.nextOffset()) {
      StreamRecord record = records.get((int) (offset - state.firstOffset()));
      check(
          Long.parseLong(record.getText()) == commit.id
              && record.getTimestamp() == commit.result.getTimestamp(),
          "%s differs from %s",
          record,
          commit);
    }
  }

  private static void checkKey(Commit commit, CommitResult repeated, long timestamp) {
    check(
        commit.result.getTimestamp() <= timestamp
            ? repeated.isDuplicate()
                && repeated.getTimestamp() == commit.result.getTimestamp()
                && Arrays.equals(repeated.getOffsets(), commit.result.getOffsets())
            : !repeated.isDuplicate() && repeated.getTimestamp() > timestamp,
        "a repeat of %s got %s after a backup at %d",
        commit,
        repeated,
        timestamp);
  }

  private void checkTrims(String stream, long firstOffset, long startNanos, long timestamp) {
    List<Trim> streamTrims = trims.stream().filter(trim -> trim.stream.equals(stream)).toList();
    for (Trim trim : streamTrims) {
      check(
          !trim.isAnswer || trim.nanos >= startNanos || trim.offset <= firstOffset,
          "%s is missing",
          trim);
      check(
          !trim.isAnswer
              || trim.offset <= firstOffset
              || commits.stream()
                  .noneMatch(
                      commit ->
                          commit.callNanos > trim.nanos
                              && commit.result.getTimestamp() <= timestamp),
          "%s is missing, but a later commit of its client is not",
          trim);
    }
    if (firstOffset > 0) {
      Trim cause =
          streamTrims.stream().filter(trim -> trim.offset == firstOffset).findFirst().orElseThrow();
      checkHasEarlierCommits(cause.nanos, timestamp, cause.toString());
    }
  }

  private void checkHasEarlierCommits(long nanos, long timestamp, String event) {
    for (Commit commit : commits) {
      check(
          commit.answerNanos >= nanos || commit.result.getTimestamp() <= timestamp,
          "%s is above %d, but was answered before %s",
          commit,
          timestamp,
          event);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void check(boolean isCorrect, String format, Object... arguments) {
    if (!isCorrect) {
      throw new AssertionError("wrong backup: " + format.formatted(arguments));
    }
  }
}
