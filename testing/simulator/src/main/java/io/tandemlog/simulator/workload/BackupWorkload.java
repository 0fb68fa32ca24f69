package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/**
 * Takes backups into one target during the faults, with an unreliable store and interrupted
 * commands. Afterwards it restores one into another cluster, also under faults, and checks that.
 */
public final class BackupWorkload {
  private static final int WRITER_COUNT = 3;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient client;
  private final BackupModel model;
  private final List<Backup> backups = new ArrayList<>();
  private long nextId;
  private int runningCount = WRITER_COUNT + 1;
  private boolean isStopped;

  private record Backup(BackupManifest manifest, long startNanos, long endNanos) {}

  private BackupWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    DataSettings data = cluster.getSettings().data();
    model = new BackupModel(Windows.of(data.retryWindow(), data.keyWindow()));
    scheduler = cluster.getScheduler();
    calls = new CallHandler(scheduler);
    random = scheduler.splitRandom();
    client = cluster.addClient(builder -> builder.commitTimeout(Duration.ofHours(1))).client();
  }

  /** Runs until {@link #stop}, and adds what it has checked to {@code counts}. */
  public static BackupWorkload startWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    BackupWorkload workload = new BackupWorkload(cluster, counts);
    for (int index = 0; index < WRITER_COUNT; index++) {
      workload.commitNext();
    }
    workload.createNextBackup();
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  /** Requires a cluster without faults. */
  public void finish() {
    cluster.waitUntil("the end of the backups and their writers", () -> runningCount == 0);
    cluster.getNetwork().getObjectStore().setFailurePercent(0);
    long startNanos = scheduler.getNanos();
    BackupOperator operator = createOperator(cluster);
    BackupManifest manifest = cluster.waitFor(operator.createBackup()).manifest();
    backups.add(new Backup(manifest, startNanos, scheduler.getNanos()));
    BackupTarget target = BackupOperator.getTarget(cluster);
    target.pruneBackups(1 + random.nextInt(2 * backups.size()));
    List<Integer> keptNumbers = target.listBackups();
    for (int number : keptNumbers) {
      List<String> problems = BackupOperator.verifyBackup(cluster, number);
      BackupModel.check(problems.isEmpty(), "%s", problems);
    }
    backups.removeIf(backup -> !keptNumbers.contains(backup.manifest.getNumber()));
    restoreAndCheck(backups.get(random.nextInt(backups.size())));
    operator.kill();
    client.close();
  }

  private void commitNext() {
    if (isStopped) {
      runningCount--;
      return;
    }
    List<String> shuffled = new ArrayList<>(BackupModel.STREAMS);
    Collections.shuffle(shuffled, random);
    List<String> streams = shuffled.subList(0, random.nextInt(1, 4));
    long id = nextId++;
    long callNanos = scheduler.getNanos();
    int callEpoch =
        cluster.getPartitions().getIds().intStream().map(cluster::getServedEpoch).max().orElse(0);
    calls.handleResult(
        client.commit(BackupModel.createTransaction(id, streams)),
        result -> {
          model.commits.add(
              new BackupModel.Commit(
                  id, streams, result, callNanos, scheduler.getNanos(), callEpoch));
          if (random.nextInt(16) == 0) {
            trimStream(streams.getFirst(), random.nextLong(result.getOffset(0) + 2));
          }
        },
        () -> scheduler.schedule(random.nextLong(40 * MILLISECOND), this::commitNext));
  }

  private void trimStream(String stream, long offset) {
    model.trims.add(new BackupModel.Trim(stream, offset, scheduler.getNanos(), false));
    calls.handleResult(
        client.trim(stream, offset),
        _ -> model.trims.add(new BackupModel.Trim(stream, offset, scheduler.getNanos(), true)),
        () -> {});
  }

  private void createNextBackup() {
    if (isStopped) {
      runningCount--;
      return;
    }
    long startNanos = scheduler.getNanos();
    cluster.getNetwork().getObjectStore().setFailurePercent(random.nextInt(4) == 0 ? 3 : 0);
    BackupOperator operator = createOperator(cluster);
    CompletableFuture<BackupCreation.Result> creation = operator.createBackup();
    scheduler.schedule(
        random.nextLong((200 * MILLISECOND) << random.nextInt(6)),
        () -> {
          operator.kill();
          if (creation.state() == Future.State.SUCCESS) {
            backups.add(
                new Backup(creation.resultNow().manifest(), startNanos, scheduler.getNanos()));
          }
          recordOutcome("backup", creation);
          createNextBackup();
        });
  }

  private void recordOutcome(String operation, CompletableFuture<?> future) {
    counts.merge(
        "workload." + operation + "_" + future.state().name().toLowerCase(Locale.ROOT),
        1L,
        Long::sum);
    if (future.isCompletedExceptionally()) {
      Throwable failure = future.exceptionNow();
      boolean isExpected =
          failure instanceof ObjectStoreException
              || (failure instanceof TandemException error && error.getCode().isRetryable());
      if (!isExpected) {
        throw new AssertionError("a " + operation + " failed with " + failure, failure);
      }
    }
  }

  private BackupOperator createOperator(SimulatedCluster operated) {
    return new BackupOperator(operated, random.nextBoolean(), 1024 << random.nextInt(6));
  }

  private void restoreAndCheck(Backup backup) {
    ClusterSettings settings = ClusterSettings.createRandom(random, random.nextInt(3, 6));
    // The check of the keys needs their default window.
    while (settings.data().keyWindow().toHours() == 0) {
      settings = ClusterSettings.createRandom(random, settings.nodeCount());
    }
    SimulatedCluster restored = cluster.startOtherCluster("restored", settings);
    restoreUnderFaults(restored, backup.manifest.getNumber());
    TandemClient reader = restored.addClient().client();
    compareOtherStreams(restored, reader, backup.manifest.getTimestamp());
    model.checkRestore(restored, reader, backup.manifest, backup.startNanos, backup.endNanos);
    restored.waitUntilReplicated();
    restored.waitUntilQuiescent();
    reader.close();
    restored.getNodes().forEach(restored::retireNode);
    counts.merge("workload.restore_checked", 1L, Long::sum);
  }

  private void restoreUnderFaults(SimulatedCluster restored, int number) {
    for (int count = random.nextInt(4); count > 0; count--) {
      cluster.getNetwork().getObjectStore().setFailurePercent(random.nextInt(3));
      if (random.nextInt(3) == 0) {
        startSplit(restored);
      }
      BackupOperator operator = createOperator(restored);
      CompletableFuture<?> restore = tolerateRepeat(operator.restoreBackup(number));
      scheduler.runFor(random.nextLong((10 * MILLISECOND) << random.nextInt(8)));
      SimulatedNode node = restored.getNode(random.nextInt(restored.getNodes().size()));
      List<SimulatedNode> failedNodes =
          random.nextInt(4) == 0 ? restored.getNodes() : List.of(node);
      failedNodes.forEach(random.nextBoolean() ? SimulatedNode::kill : SimulatedNode::powerOff);
      scheduler.runFor(random.nextLong(2 * SECOND));
      failedNodes.forEach(SimulatedNode::start);
      operator.kill();
      recordOutcome("restore", restore);
      restored.waitUntilReplicated();
    }
    cluster.getNetwork().getObjectStore().setFailurePercent(0);
    BackupOperator operator = createOperator(restored);
    CompletableFuture<?> restore = tolerateRepeat(operator.restoreBackup(number));
    // Thousands of tiny objects can each wait for a slow disk.
    scheduler.runUntil(restore::isDone, 10 * SimulatedCluster.TIMEOUT_NANOS);
    restored.waitFor(restore);
    operator.kill();
  }

  /** The split can precede the restore, overlap its start, or wait for its end. */
  private void startSplit(SimulatedCluster restored) {
    TandemClient administrator = restored.addClient().client();
    calls.handleResult(
        administrator.admin("split", "{\"partition\":" + restored.pickPartitionId(random) + "}"),
        _ -> {},
        administrator::close);
    scheduler.runFor(random.nextLong(SECOND));
  }

  private static CompletableFuture<Boolean> tolerateRepeat(
      CompletableFuture<BackupManifest> restore) {
    return restore
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                failure.toString().contains("restored into it completely")
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  /** The other workloads have larger records, headers and deleted streams. */
  private void compareOtherStreams(SimulatedCluster restored, TandemClient reader, long timestamp) {
    for (StreamSummary stream : cluster.waitFor(client.listStreams("", "", 40))) {
      try {
        List<StreamRecord> original = readStream(cluster, client, stream.name());
        List<StreamRecord> copied = readStream(restored, reader, stream.name());
        // Retention goes on in both clusters.
        long firstOffset =
            Math.max(
                original.isEmpty() ? Long.MAX_VALUE : original.getFirst().getOffset(),
                restored.waitFor(reader.stat(stream.name())).firstOffset());
        List<String> expected = describeRecords(original, firstOffset, timestamp);
        List<String> actual = describeRecords(copied, firstOffset, Long.MAX_VALUE);
        BackupModel.check(
            actual.equals(expected), "%s has %s, expected %s", stream, actual, expected);
      } catch (TandemException e) {
        if (e.getCode() != ErrorCode.OFFSET_TRIMMED) {
          throw e;
        }
      }
    }
  }

  private static List<StreamRecord> readStream(
      SimulatedCluster source, TandemClient reader, String stream) {
    return source.waitFor(reader.readAll(List.of(stream), Position.earliest()));
  }

  private static List<String> describeRecords(
      List<StreamRecord> records, long firstOffset, long maxTimestamp) {
    return records.stream()
        .filter(
            record -> record.getOffset() >= firstOffset && record.getTimestamp() <= maxTimestamp)
        .map(
            record ->
                List.of(
                        record.getOffset(),
                        record.getTimestamp(),
                        record.getTransactionId(),
                        record.getSender(),
                        record.getHeaders(),
                        Arrays.hashCode(record.getData()))
                    .toString())
        .toList();
  }
}
