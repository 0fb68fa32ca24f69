package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Repeats a few idempotency keys on a stream with an age limit, and checks against the simulator's
 * true time that no record, key or retry horizon expires early. An age counts from the call of the
 * commit, which no node's clock can influence.
 */
public final class ExpiryWorkload {
  private static final String STREAM = "expiry/sender";
  private static final Duration MAX_AGE = Duration.ofSeconds(2);
  private static final int KEY_COUNT = 24;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient client;

  private final List<Commit> commits = new ArrayList<>();
  private long firstOffset;
  private int historyEpoch;
  private long recoveryNanos;
  private boolean isStopped;
  private boolean isFinished;

  private record Commit(long callNanos, String key, long offset, long timestamp) {}

  private ExpiryWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    scheduler = cluster.getScheduler();
    calls = new CallHandler(scheduler);
    random = scheduler.splitRandom();
    client = cluster.addClient().client();
  }

  /** Sets the age limit, and starts a workload that adds its events to {@code counts}. */
  public static ExpiryWorkload startWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    ExpiryWorkload workload = new ExpiryWorkload(cluster, counts);
    workload.changeRule(
        "\"max_age_s\":" + MAX_AGE.toSeconds() + ArchiveWorkload.formatRuleArguments(cluster));
    workload.runRound();
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  /** Runs the simulation until every record has expired, although clocks may still be wrong. */
  public void finish() {
    cluster.waitUntil("the expiry of all records of " + STREAM, () -> isFinished);
    changeRule("\"remove\":true");
    client.close();
  }

  private void changeRule(String field) {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"" + STREAM + "\"," + field + "}"));
  }

  /**
   * The windows never fall below the first ones, so the checks hold whether or not this succeeds.
   */
  private void changeWindows() {
    DataSettings data = cluster.getSettings().data();
    String arguments =
        "{\"key_window_ms\":%d,\"retry_window_ms\":%d}"
            .formatted(
                data.keyWindow().toMillis() + random.nextInt(2000),
                data.retryWindow().toMillis() + random.nextInt(2000));
    var _ =
        client
            .admin("windows", arguments)
            .thenRun(() -> counts.merge("workload.windows_changed", 1L, Long::sum));
  }

  private void runRound() {
    checkHorizons();
    if (!isStopped) {
      if (random.nextInt(20) == 0) {
        changeWindows();
      }
      commitRandomKey(this::checkFirstOffset);
    } else if (!commits.isEmpty() && firstOffset <= commits.getLast().offset) {
      checkFirstOffset();
    } else {
      isFinished = true;
    }
  }

  private void commitRandomKey(Runnable next) {
    long callNanos = scheduler.getNanos();
    String key = "key-" + random.nextInt(KEY_COUNT);
    Transaction transaction =
        Transaction.builder()
            .append(STREAM, key)
            .append("expiry/" + key, key)
            .idempotencyKey(key)
            .build();
    client.discardFailed(STREAM);
    calls.handleResult(
        client.commit(transaction), result -> recordResult(callNanos, key, result), next);
  }

  private void recordResult(long callNanos, String key, CommitResult result) {
    if (!result.isDuplicate()) {
      checkAge("key", cluster.getSettings().data().keyWindow(), commit -> commit.key.equals(key));
      commits.add(new Commit(callNanos, key, result.getOffset(0), result.getTimestamp()));
    }
  }

  private void checkFirstOffset() {
    calls.handleResult(
        client.stat(STREAM),
        state -> {
          firstOffset = state.firstOffset();
          checkAge("record", MAX_AGE, commit -> commit.offset < firstOffset);
        },
        () -> scheduler.schedule(random.nextLong(200 * MILLISECOND), this::runRound));
  }

  /** A commit's timestamp is the submit time of a client that has just learned the cluster time. */
  private void checkHorizons() {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isServing()) {
        if (cluster.hasNewHistory(STREAM)) {
          recordRecovery(node);
        }
        long horizonMicros =
            node.getDataPlane(cluster.getPartitionId(STREAM))
                .getHorizonMicros(cluster.getPartitionId(STREAM));
        checkAge(
            "id",
            cluster.getSettings().data().retryWindow(),
            commit -> commit.timestamp < horizonMicros && commit.callNanos > recoveryNanos);
      }
    }
  }

  /** A history epoch that an operator has started expires the ids of all earlier commits. */
  private void recordRecovery(SimulatedNode node) {
    for (ReplicaStatus status : node.getReplicaStatuses()) {
      int epoch = RecoveryNumbers.getNumber(status.term());
      if (cluster
              .getPartitions()
              .getSplits()
              .listOverlappingIds(cluster.getPartitionId(STREAM))
              .contains(status.groupId())
          && epoch > historyEpoch) {
        historyEpoch = epoch;
        recoveryNanos = scheduler.getNanos();
      }
    }
  }

  /**
   * Checks that the latest commit whose {@code subject} has expired is at least {@code limit} old.
   */
  private void checkAge(String subject, Duration limit, Predicate<Commit> hasExpired) {
    Commit latest = commits.reversed().stream().filter(hasExpired).findFirst().orElse(null);
    if (latest == null) {
      return;
    }
    counts.merge("workload.expired_" + subject + "_checked", 1L, Long::sum);
    Duration age = Duration.ofNanos(scheduler.getNanos() - latest.callNanos);
    if (age.compareTo(limit) < 0) {
      throw new AssertionError(
          "the %s of %s expired after %s, expected at least %s"
              .formatted(subject, latest, age, limit));
    }
  }
}
