package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The light load of a {@link RolloutRun}, which remembers every acknowledged record. */
final class RolloutLoad {
  static final List<String> STREAMS =
      IntStream.range(0, 24).mapToObj(index -> "rollout-" + index).toList();

  private static final long INTERVAL_NANOS = 500 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Set<String> acknowledgedRecords = new TreeSet<>();
  private int commitCount;
  private boolean isStopped;

  RolloutLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Commits to each stream alone, so that an unavailable partition leaves no other stream in doubt.
   */
  void start() {
    TandemClient client = cluster.addClient().client();
    STREAMS.forEach(stream -> commitRepeatedly(client, stream));
  }

  long getAcknowledgedCount() {
    return acknowledgedRecords.size();
  }

  /** Runs until a new client has committed to all of {@code streams}, or throws. */
  void awaitCommit(List<String> streams) {
    try (TandemClient client = cluster.addClient().client()) {
      List<String> remaining = new ArrayList<>(streams);
      cluster.waitUntilNoProblem(
          () -> {
            List<CompletableFuture<Boolean>> commits =
                List.copyOf(remaining).stream()
                    .map(
                        stream ->
                            startCommit(client, stream)
                                .thenApply(
                                    isAcknowledged -> isAcknowledged && remaining.remove(stream)))
                    .toList();
            commits.forEach(cluster::waitFor);
            return remaining.isEmpty() ? null : "a commit to " + remaining;
          });
    }
  }

  /** Ends the load, and throws if an acknowledged record is missing. */
  void checkRecords() {
    isStopped = true;
    awaitCommit(STREAMS);
    Set<String> missingRecords = new TreeSet<>(acknowledgedRecords);
    try (TandemClient client = cluster.addClient().client()) {
      cluster
          .waitFor(client.readAll(STREAMS, Position.earliest()))
          .forEach(record -> missingRecords.remove(new String(record.getData(), UTF_8)));
    }
    if (!missingRecords.isEmpty()) {
      throw new AssertionError("acknowledged records are lost: " + missingRecords);
    }
  }

  private void commitRepeatedly(TandemClient client, String stream) {
    if (!isStopped) {
      var _ =
          startCommit(client, stream)
              .thenRun(
                  () ->
                      cluster
                          .getScheduler()
                          .schedule(INTERVAL_NANOS, () -> commitRepeatedly(client, stream)));
    }
  }

  /** The result is whether the commit was acknowledged. */
  private CompletableFuture<Boolean> startCommit(TandemClient client, String stream) {
    String text = stream + "/" + commitCount++;
    return client
        .commit(Transaction.builder().sender(stream).append(stream, text.getBytes(UTF_8)).build())
        .handle((_, failure) -> failure == null && acknowledgedRecords.add(text));
  }
}
