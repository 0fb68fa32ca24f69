package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.backup.BackupContext;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupRestore;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.backup.BackupVerifier;
import io.tandemlog.backup.ProgressListener;
import io.tandemlog.backup.RelayConnections;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One run of {@code tandem backup} on a host of its own, with the network's object store. */
public final class BackupOperator {
  private static final long STORE_DELAY_NANOS = MILLISECOND;

  private final SimulatedClient client;
  private final BackupContext context;

  public BackupOperator(SimulatedCluster cluster, boolean isRelayed, int objectBytes) {
    this(cluster, cluster.addClient(), isRelayed, objectBytes);
  }

  /** Uses {@code target}, which the nodes cannot reach, instead of the network's object store. */
  public BackupOperator(SimulatedCluster cluster, BackupTarget target) {
    this(cluster, cluster.addClient(), target, true, 1 << 20);
  }

  public BackupOperator(
      SimulatedCluster cluster, SimulatedClient client, boolean isRelayed, int objectBytes) {
    this(cluster, client, getTarget(cluster), isRelayed, objectBytes);
  }

  private BackupOperator(
      SimulatedCluster cluster,
      SimulatedClient client,
      BackupTarget target,
      boolean isRelayed,
      int objectBytes) {
    this.client = client;
    Scheduler scheduler = cluster.getScheduler();
    context =
        new BackupContext(
            new RelayConnections(List.of(client.client())),
            target,
            isRelayed,
            client.process().getLoop(0),
            work -> client.process().schedule(scheduler.drawDelay(STORE_DELAY_NANOS), work),
            objectBytes,
            new ProgressListener() {
              @Override
              public void onProgress(long doneBytes, long totalBytes) {
                if (doneBytes > totalBytes) {
                  throw new AssertionError("the progress is " + doneBytes + " of " + totalBytes);
                }
              }

              @Override
              public void onNotice(String message) {
                scheduler.trace(() -> "BACKUP " + message);
              }
            });
  }

  public static BackupTarget getTarget(SimulatedCluster cluster) {
    return new BackupTarget(cluster.getNetwork().getObjectStore());
  }

  public static List<String> verifyBackup(SimulatedCluster cluster, int number) {
    BackupTarget target = getTarget(cluster);
    return BackupVerifier.findProblems(
        target, target.readManifest(number), Runnable::run, (_, _) -> {});
  }

  public CompletableFuture<BackupCreation.Result> createBackup() {
    return BackupCreation.createBackup(context);
  }

  public CompletableFuture<BackupManifest> restoreBackup(int number) {
    return BackupRestore.restoreBackup(context, number);
  }

  /** Ends the process. An unfinished operation never completes. */
  public void kill() {
    client.process().crash();
  }
}
