package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.LifeCycleModel.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Races closes, metadata, trims and removals of cursors with appends, follows, reads by time and
 * the expiry of streams, whose names it then uses again. A {@link LifeCycleModel} checks each
 * stream.
 */
public final class LifeCycleWorkload {
  private static final String PREFIX = "life/";
  private static final int STREAM_COUNT = 6;
  private static final int WRITER_COUNT = 3;
  private static final Duration MAX_IDLE = Duration.ofSeconds(1);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final List<TandemClient> clients = new ArrayList<>();
  private final TandemClient reader;
  private final Map<String, LifeCycleModel> models = new TreeMap<>();
  private final Map<String, StreamState> lastStates = new HashMap<>();
  private final List<Long> timestamps = new ArrayList<>(List.of(0L));
  private long nextId = 1;
  private int runningCount;
  private int followCount;
  private boolean isStopped;

  /** Whether a follow that ends at a close stays ended. */
  private boolean isFinishing;

  private LifeCycleWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    scheduler = cluster.getScheduler();
    calls = new CallHandler(scheduler);
    random = scheduler.splitRandom();
    reader = addClient();
    for (int index = 0; index < STREAM_COUNT; index++) {
      models.put(PREFIX + index, new LifeCycleModel(PREFIX + index, MAX_IDLE.toNanos()));
    }
  }

  /** Sets the idle limit, and starts a workload that adds its events to {@code counts}. */
  public static LifeCycleWorkload startWorkload(
      SimulatedCluster cluster, Map<String, Long> counts) {
    LifeCycleWorkload workload = new LifeCycleWorkload(cluster, counts);
    workload.changeRule(
        "\"max_idle_s\":" + MAX_IDLE.toSeconds() + ArchiveWorkload.formatRuleArguments(cluster));
    for (int index = 0; index < WRITER_COUNT; index++) {
      TandemClient writer = workload.addClient();
      workload.repeatUntilStopped(next -> workload.commitRandom(writer, next));
    }
    workload.repeatUntilStopped(workload::readStreams);
    workload.repeatUntilStopped(workload::listStreams);
    workload.models.values().forEach(workload::followStream);
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  /** Runs the simulation until every stream has expired, and every follow has seen a last close. */
  public void finish() {
    cluster.waitUntil("the calls of the life cycle workload", () -> runningCount == 0);
    CompletableFuture<Boolean> expired = new CompletableFuture<>();
    pollUntilExpired(expired);
    cluster.waitUntil("the expiry of " + PREFIX, expired::isDone);
    changeRule("\"remove\":true");
    isFinishing = true;
    Map<String, Change> closes = new TreeMap<>();
    models
        .keySet()
        .forEach(
            stream -> closes.put(stream, new Change(nextId, true, true, false, false, false, 0)));
    commitChanges(addClient(), closes, () -> {});
    cluster.waitUntil("the end of the follows of " + PREFIX, () -> followCount == 0);
    cluster.waitUntil(
        "the last close",
        () ->
            models.values().stream()
                .allMatch(
                    model ->
                        model.hasUnknownOutcome
                            || model.commits.stream()
                                .anyMatch(commit -> commit.change().id() == nextId)));
    for (LifeCycleModel model : models.values()) {
      // A recovery with data loss also affects the other streams of its transactions.
      if (!model.hasUnknownOutcome && models.keySet().stream().noneMatch(cluster::hasNewHistory)) {
        model.checkHistory();
        countEvent("life_cycle_checked");
      }
    }
    clients.forEach(TandemClient::close);
  }

  private TandemClient addClient() {
    clients.add(cluster.addClient(builder -> builder.commitTimeout(LONG_TIMEOUT)).client());
    return clients.getLast();
  }

  private void changeRule(String field) {
    cluster.waitFor(reader.admin("retention", "{\"prefix\":\"" + PREFIX + "\"," + field + "}"));
  }

  private void repeatUntilStopped(Consumer<Runnable> step) {
    if (!isStopped) {
      runningCount++;
      step.accept(
          () ->
              scheduler.schedule(
                  random.nextLong(MILLISECOND << random.nextInt(9)),
                  () -> {
                    runningCount--;
                    repeatUntilStopped(step);
                  }));
    }
  }

  /** Two streams are busy at a time, so the others become idle and are later used again. */
  private void commitRandom(TandemClient writer, Runnable next) {
    long id = nextId++;
    Map<String, Change> changes = new TreeMap<>();
    while (changes.isEmpty() || random.nextInt(3) == 0) {
      long index =
          scheduler.getNanos() / (700 * MILLISECOND)
              + random.nextInt(random.nextInt(100) == 0 ? STREAM_COUNT : 2);
      String stream = PREFIX + index % STREAM_COUNT;
      StreamState known = lastStates.get(stream);
      Change change =
          new Change(
              id,
              random.nextInt(4) != 0,
              random.nextInt(30) == 0,
              random.nextInt(4) == 0,
              random.nextInt(3) == 0,
              random.nextInt(4) == 0,
              known != null && random.nextInt(4) == 0
                  ? random.nextLong(known.firstOffset(), known.nextOffset() + 1)
                  : 0);
      if (!change.isEmpty()) {
        changes.put(stream, change);
      }
    }
    commitChanges(writer, changes, next);
  }

  private void commitChanges(TandemClient writer, Map<String, Change> changes, Runnable next) {
    Transaction.Builder builder = Transaction.builder().ordered(false);
    changes.forEach((stream, change) -> change.addTo(builder, stream));
    long callNanos = scheduler.getNanos();
    CompletableFuture<CommitResult> commit = writer.commit(builder.build());
    calls.handleResult(
        commit,
        result -> {
          timestamps.add(result.getTimestamp());
          int appendIndex = 0;
          for (Map.Entry<String, Change> entry : changes.entrySet()) {
            getModel(entry.getKey())
                .commits
                .add(
                    new LifeCycleModel.Commit(
                        endInterval(callNanos),
                        result.getTimestamp(),
                        writer.getClientId(),
                        result.getSequence(),
                        entry.getValue(),
                        entry.getValue().isAppend() ? result.getOffset(appendIndex++) : -1));
          }
        },
        () -> {
          if (commit.isCompletedExceptionally()) {
            recordFailure(
                TandemException.unwrap(commit.exceptionNow()), changes.keySet(), callNanos);
          }
          next.run();
        });
  }

  private void recordFailure(TandemException error, Set<String> streams, long callNanos) {
    if (!error.isOutcomeKnown()) {
      streams.forEach(stream -> getModel(stream).hasUnknownOutcome = true);
    } else if (error.getCode() == ErrorCode.STREAM_CLOSED) {
      getModel(error.getStream()).refusedAppends.add(endInterval(callNanos));
      countEvent("append_after_close");
    } else if (!error.isRetryable() && streams.stream().noneMatch(cluster::hasNewHistory)) {
      throw new AssertionError("a change of " + streams + " failed with " + error, error);
    }
  }

  private void readStreams(Runnable next) {
    long callNanos = scheduler.getNanos();
    long startTime = random.nextBoolean() ? 0 : pickTime();
    long endTime = random.nextBoolean() ? Long.MAX_VALUE : pickTime();
    List<StreamRecord> records = new ArrayList<>();
    calls.handleResult(
        reader.read(
            List.copyOf(models.keySet()),
            Position.time(startTime),
            Position.time(endTime),
            Long.MAX_VALUE,
            records::add),
        snapshot ->
            snapshot
                .states()
                .forEach(
                    (stream, state) -> {
                      lastStates.put(stream, state);
                      getModel(stream)
                          .reads
                          .add(
                              new LifeCycleModel.Read(
                                  endInterval(callNanos),
                                  snapshot.timestamp(),
                                  state,
                                  startTime,
                                  endTime,
                                  records.stream()
                                      .filter(record -> record.getStream().equals(stream))
                                      .toList()));
                      if (!isStopped && state.startOffset() > 0 && !state.isUnused()) {
                        countEvent("expired_name_reused");
                      }
                    }),
        next);
  }

  private void listStreams(Runnable next) {
    long callNanos = scheduler.getNanos();
    calls.handleResult(
        reader.listPage(PREFIX, "", STREAM_COUNT, ListingSnapshot.NEW),
        page ->
            models.forEach(
                (stream, model) ->
                    model.listings.add(
                        new LifeCycleModel.Listing(
                            endInterval(callNanos),
                            page.snapshot().timestamp(),
                            page.streams().stream()
                                .filter(summary -> summary.name().equals(stream))
                                .findFirst()))),
        next);
  }

  private long pickTime() {
    return timestamps.get(random.nextInt(timestamps.size())) + random.nextInt(2);
  }

  private void pollUntilExpired(CompletableFuture<Boolean> expired) {
    lastStates.clear();
    readStreams(
        () -> {
          if (!lastStates.isEmpty()
              && lastStates.values().stream().allMatch(StreamState::isUnused)) {
            expired.complete(true);
          } else {
            scheduler.schedule(200 * MILLISECOND, () -> pollUntilExpired(expired));
          }
        });
  }

  private void followStream(LifeCycleModel model) {
    followCount++;
    reader.follow(
        model.stream,
        FollowOptions.from(Position.earliest()),
        new FollowHandler() {
          private long nextOffset;

          @Override
          public void onOpened(String stream, long offset) {
            nextOffset = offset;
          }

          @Override
          public void onRecord(StreamRecord record) {
            model.followedRecords.add(record);
            nextOffset++;
          }

          @Override
          public void onError(String stream, TandemException error) {
            boolean isClosed = error.getCode() == ErrorCode.STREAM_CLOSED;
            if (isClosed) {
              model.closedOffsets.add(nextOffset);
            }
            boolean isLast = isClosed && isFinishing;
            scheduler.schedule(
                random.nextLong(500 * MILLISECOND),
                () -> {
                  followCount--;
                  if (!isLast) {
                    followStream(model);
                  }
                });
          }
        });
  }

  private LifeCycleModel getModel(String stream) {
    return requireNonNull(models.get(stream));
  }

  private LifeCycleModel.Interval endInterval(long callNanos) {
    return new LifeCycleModel.Interval(callNanos, scheduler.getNanos());
  }

  private void countEvent(String name) {
    counts.merge("workload." + name, 1L, Long::sum);
  }
}
