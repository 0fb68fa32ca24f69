package io.tandemlog.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.ImportRequest;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.schema.RecordTotals;
import io.tandemlog.archive.schema.RestoreProgress;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.archive.store.UrlSigner;
import io.tandemlog.protocol.BackupRoute;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fills an empty cluster from a backup. Every partition stops serving before the first gets data,
 * and none serves again before all have theirs. A repeat completes an interrupted restore.
 */
public final class BackupRestore {
  private final BackupContext context;
  private final BackupManifest manifest;
  private final BackupResponse cluster;
  private final ClusterRules rules;
  private final TransferSlots slots;

  /** By partition id, its answer in the last round of calls. */
  private final Map<Integer, BackupResponse> answers = new TreeMap<>();

  private final long totalBytes;
  private long doneBytes;
  private int importCount;

  private BackupRestore(BackupContext context, BackupManifest manifest, BackupResponse cluster) {
    this.context = context;
    this.manifest = manifest;
    this.cluster = cluster;
    rules = new ClusterRules(context);
    slots = new TransferSlots(context.getTransferCount(cluster));
    totalBytes = BackupTarget.sumObjectBytes(manifest);
  }

  public static CompletableFuture<BackupManifest> restoreBackup(BackupContext context, int number) {
    Supplier<BackupManifest> reader =
        () -> {
          BackupManifest manifest = context.target().readManifest(number);
          context.target().checkObjectsExist(manifest);
          return manifest;
        };
    return context.startOnLoop(
        () ->
            context
                .runBlocking(reader)
                .thenCompose(
                    manifest ->
                        context.runAttempts(
                            "starting again",
                            cluster -> new BackupRestore(context, manifest, cluster).runSteps(),
                            () -> false)));
  }

  private CompletableFuture<BackupManifest> runSteps() {
    return callLeaders(createRequest().setReadRestore(true))
        .thenCompose(
            _ -> {
              long finishedCount = countInStage(RestoreStage.RESTORE_STAGE_FINISHED);
              if (finishedCount == answers.size()) {
                throw new BackupException(
                    "the cluster is not empty: this backup has been restored into it completely");
              }
              return finishedCount > 0 ? completedFuture(true) : fillPartitions();
            })
        .thenCompose(_ -> setStage(RestoreStage.RESTORE_STAGE_FINISHED))
        .thenApply(
            _ -> {
              checkTotals();
              return manifest;
            });
  }

  private CompletableFuture<Boolean> fillPartitions() {
    checkAvailable();
    return rules
        .checkNoOtherRules(manifest)
        .thenCompose(_ -> rules.raiseKeyWindow(manifest))
        .thenCompose(_ -> setStage(RestoreStage.RESTORE_STAGE_RUNNING))
        .thenCompose(_ -> cancelUnlessAllStarted())
        .thenCompose(_ -> rules.startArchiving(manifest, cluster.getHasArchive()))
        .thenCompose(
            _ ->
                TaskPool.runForEach(
                    // A large stream is imported in sequence, so it must start early.
                    manifest.getPartitionsList().stream()
                        .sorted(
                            Comparator.comparingLong(each -> -each.getTotals().getRecordBytes()))
                        .toList(),
                    context.getTransferCount(cluster),
                    this::importPartition))
        .thenCompose(_ -> callLeaders(createRequest().setReadRestore(true)))
        .thenRun(this::checkTotals)
        .thenCompose(_ -> rules.restoreRules(manifest, cluster.getHasArchive()))
        .thenCompose(_ -> rules.restoreQuotas(manifest))
        .thenApply(_ -> true);
  }

  private void checkAvailable() {
    answers.forEach(
        (partitionId, answer) -> {
          RestoreProgress progress = answer.getRestore();
          boolean isRunning = progress.getStage() == RestoreStage.RESTORE_STAGE_RUNNING;
          if (isRunning && progress.getBackupId() != manifest.getId()) {
            throw new BackupException(
                "the cluster has an unfinished restore of another backup; repeat that restore, or create a new cluster");
          } else if (!isRunning
              && (answer.getIsUsed() || progress.getStage() != RestoreStage.RESTORE_STAGE_NONE)) {
            throw new BackupException(
                "the cluster is not empty: partition "
                    + partitionId
                    + " has been written to; restore into a new cluster");
          }
        });
  }

  private CompletableFuture<?> cancelUnlessAllStarted() {
    if (countInStage(RestoreStage.RESTORE_STAGE_RUNNING) == answers.size()) {
      return completedFuture(true);
    }
    return setStage(RestoreStage.RESTORE_STAGE_NONE)
        .thenRun(
            () -> {
              throw new BackupException(
                  "the cluster is not empty: a client has just written to it; restore into a new cluster");
            });
  }

  private CompletableFuture<?> importPartition(PartitionBackup partition) {
    return TaskPool.runForEach(
        ImportOrder.listSteps(partition),
        1,
        step ->
            TaskPool.runForEach(
                step,
                context.getTransferCount(cluster),
                sequence ->
                    TaskPool.runForEach(
                        sequence,
                        1,
                        object ->
                            slots
                                .acquireSlot()
                                .thenCompose(
                                    _ -> slots.runInSlot(importObject(partition, object))))));
  }

  private CompletableFuture<?> importObject(PartitionBackup source, ObjectReference object) {
    ImportRequest.Builder request =
        ImportRequest.newBuilder()
            .setObject(object)
            .setExpiredKeyTimestamp(source.getExpiredKeyTimestamp());
    UrlSigner signer = context.getSigner();
    // Any loop of any node can divide an object, so they take turns.
    int partitionId = cluster.getPartitionIds(importCount++ % cluster.getPartitionIdsCount());
    int nodeId = signer == null ? BackupRoute.GATEWAY : BackupRoute.LEADER;
    return context
        .runBlocking(
            () ->
                signer == null
                    ? request.setContent(context.target().readContent(object))
                    : request.setDownloadUrl(signer.signDownload(object.getName())))
        .thenCompose(
            filled ->
                context.transferObject(
                    partitionId, nodeId, createRequest().setImportObject(filled)))
        .thenRun(
            () -> {
              doneBytes += object.getSize();
              context.progress().onProgress(doneBytes, totalBytes);
            });
  }

  private void checkTotals() {
    RecordTotals restored =
        RecordCounter.sumTotals(
            answers.values().stream().map(answer -> answer.getRestore().getTotals()));
    RecordTotals expected = BackupTarget.sumRecords(manifest);
    if (!restored.equals(expected)) {
      throw new BackupException(
          "the %d restored records differ from the %d that the manifest describes; see \"tandem backup verify\""
              .formatted(restored.getRecordCount(), expected.getRecordCount()));
    }
  }

  private long countInStage(RestoreStage stage) {
    return answers.values().stream()
        .map(BackupResponse::getRestore)
        .filter(
            progress -> progress.getStage() == stage && progress.getBackupId() == manifest.getId())
        .count();
  }

  private CompletableFuture<?> setStage(RestoreStage stage) {
    return callLeaders(createRequest().setSetRestoreStage(stage));
  }

  private CompletableFuture<?> callLeaders(BackupRequest.Builder request) {
    return TaskPool.runForEach(
        cluster.getPartitionIdsList(),
        BackupContext.MAX_PARALLEL_CALLS,
        id ->
            context
                .callNode(id, BackupRoute.LEADER, request)
                .thenAccept(answer -> answers.put(id, answer)));
  }

  private BackupRequest.Builder createRequest() {
    return BackupRequest.newBuilder()
        .setBackupId(manifest.getId())
        .setDoneBytes(doneBytes)
        .setTotalBytes(totalBytes)
        .setTimestamp(manifest.getTimestamp());
  }
}
