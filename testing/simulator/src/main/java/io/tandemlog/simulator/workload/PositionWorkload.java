package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.workload.PositionRecorder.StoredPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Appends to, trims and deletes a few streams, one call at a time, and resumes from the positions
 * of their records. It knows each stream's records, so exactly one answer is right for each
 * position.
 */
public final class PositionWorkload {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final int STREAM_COUNT = 3;
  private static final int MAX_TRANSACTION_RECORDS = 4;

  private final SimulatedCluster cluster;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final Map<String, StreamModel> streams = new TreeMap<>();
  private final TandemClient follower;
  private final PositionRecorder recorder;

  /** The streams whose follows have ended, as expected, in a state that was then discarded. */
  private final Set<String> checkedStreams = new TreeSet<>();

  private TandemClient client;
  private int recordCount;
  private boolean isStopped;
  private boolean isRunning;

  /** What a stream contains. After a failed call that is unknown. */
  private record StreamModel(
      List<String> texts, int firstOffset, boolean isDeleted, boolean isKnown) {}

  /** Creates a workload on streams that start with {@code prefix}. */
  public PositionWorkload(SimulatedCluster cluster, String prefix, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    calls = new CallHandler(cluster.getScheduler());
    random = cluster.getScheduler().splitRandom();
    client = addClient(cluster);
    follower = addClient(cluster);
    for (int index = 0; index < STREAM_COUNT; index++) {
      streams.put(prefix + index, new StreamModel(List.of(), 0, false, true));
    }
    recorder = PositionRecorder.followStreams(follower, List.copyOf(streams.keySet()));
  }

  /** Alternates between changes and resumptions, until {@link #stop}. */
  public void start() {
    isRunning = !isStopped;
    if (isRunning) {
      changeRandomStream(
          () ->
              resumeRandomPosition(
                  () ->
                      cluster
                          .getScheduler()
                          .schedule(random.nextLong(400 * MILLISECOND), this::start)));
    }
  }

  public void stop() {
    isStopped = true;
  }

  /** Runs the simulation until {@code changeCount} changes have finished. */
  public void changeStreams(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      changeRandomStream(() -> completion.complete(null));
      cluster.waitUntil("a change of " + streams.keySet(), completion::isDone);
    }
  }

  /**
   * Returns the action that makes this workload expect the streams' present state again. It runs
   * just before the restore.
   */
  public Runnable createRestorer() {
    Map<String, StreamModel> saved = Map.copyOf(streams);
    return () -> {
      cluster.waitUntilNoProblem(this::findFollowProblem);
      streams.keySet().stream()
          .filter(stream -> recorder.getError(stream) != null)
          .forEach(checkedStreams::add);
      streams.putAll(saved);
      client.abort();
      client = addClient(cluster);
    };
  }

  /** Checks every stored position and the running follows, and closes the clients. */
  public void finish() {
    cluster.waitUntil("the last call on " + streams.keySet(), () -> !isRunning);
    cluster.waitUntilNoProblem(this::findFollowProblem);
    recorder.resumeAll(cluster, client, this::checkOutcome);
    client.close();
    follower.close();
  }

  private static TandemClient addClient(SimulatedCluster cluster) {
    return cluster
        .addClient(builder -> builder.requestTimeout(LONG_TIMEOUT).commitTimeout(LONG_TIMEOUT))
        .client();
  }

  private void changeRandomStream(Runnable next) {
    String stream = List.copyOf(streams.keySet()).get(random.nextInt(STREAM_COUNT));
    StreamModel model = requireNonNull(streams.get(stream));
    List<String> texts = new ArrayList<>(model.texts);
    int choice = random.nextInt(24);
    if (model.isDeleted || !model.isKnown) {
      next.run();
    } else if (choice == 0 && !texts.isEmpty()) {
      awaitChange(
          stream, client.delete(stream), new StreamModel(texts, texts.size(), true, true), next);
    } else if (choice < 7) {
      int offset = random.nextInt(model.firstOffset, texts.size() + 1);
      awaitChange(
          stream, client.trim(stream, offset), new StreamModel(texts, offset, false, true), next);
    } else {
      Transaction.Builder transaction = Transaction.builder();
      for (int count = random.nextInt(MAX_TRANSACTION_RECORDS); count >= 0; count--) {
        texts.add("r" + recordCount++);
        transaction.append(stream, texts.getLast());
      }
      awaitChange(
          stream,
          client.commit(transaction.build()),
          new StreamModel(texts, model.firstOffset, false, true),
          next);
    }
  }

  private void awaitChange(
      String stream, CompletableFuture<?> call, StreamModel changed, Runnable next) {
    streams.put(stream, new StreamModel(List.of(), 0, false, /* isKnown= */ false));
    calls.handleResult(call, _ -> streams.put(stream, changed), next);
  }

  private void resumeRandomPosition(Runnable next) {
    List<StoredPosition> positions = recorder.getPositions();
    if (positions.isEmpty()) {
      next.run();
    } else {
      StoredPosition position = positions.get(random.nextInt(positions.size()));
      calls.handleResult(
          position.resumeFollow(client), outcome -> checkOutcome(position, outcome), next);
    }
  }

  private void checkOutcome(StoredPosition position, Optional<ErrorCode> outcome) {
    StreamModel model = requireNonNull(streams.get(position.stream()));
    if (!isExpectedOutcome(position.stream(), position.offset(), outcome.orElse(null))) {
      throw new AssertionError("a follow from %s got %s in %s".formatted(position, outcome, model));
    }
    counts.merge(
        "workload.position." + outcome.map(ErrorCode::name).orElse("resumed"), 1L, Long::sum);
  }

  private boolean isExpectedOutcome(String stream, int offset, @Nullable ErrorCode code) {
    StreamModel model = requireNonNull(streams.get(stream));
    boolean isLost = !recorder.isPrefixOf(model.texts, stream, offset);
    if (code == ErrorCode.HISTORY_CHANGED) {
      return cluster.hasNewHistory(stream) || (model.isKnown && isLost);
    }
    return !model.isKnown
        || switch (code) {
          case null -> !isLost && offset >= model.firstOffset;
          case OFFSET_TRIMMED -> offset < model.firstOffset;
          case STREAM_DELETED -> !isLost && model.isDeleted && offset == model.firstOffset;
          default -> false;
        };
  }

  private @Nullable String findFollowProblem() {
    for (Map.Entry<String, StreamModel> entry : streams.entrySet()) {
      List<String> texts = recorder.getTexts(entry.getKey());
      TandemException error = recorder.getError(entry.getKey());
      StreamModel model = entry.getValue();
      if (error == null
          ? model.isKnown && (model.isDeleted || !texts.equals(model.texts))
          : !checkedStreams.contains(entry.getKey())
              && !isExpectedOutcome(entry.getKey(), texts.size(), error.getCode())) {
        return "a follow has delivered %s and ended with %s in %s".formatted(texts, error, entry);
      }
    }
    return null;
  }
}
