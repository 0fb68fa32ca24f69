package io.tandemlog.backup;

import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.ObjectReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A backup at one timestamp. It fails if a node loses a pin, and its objects of records remain. */
final class BackupAttempt {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  final TransferSlots slots;

  private final BackupContext context;
  private final BackupResponse cluster;
  private final Inventory inventory;
  private final LongConsumer storedBytesListener;
  private final List<PartitionExport> partitions = new ArrayList<>();

  /** The manifest without its partitions. */
  private BackupManifest header;

  private long doneBytes;
  private long totalBytes;
  private boolean isTotalKnown;
  private boolean hasFailed;
  private boolean hasEnded;

  BackupAttempt(
      BackupContext context,
      BackupResponse cluster,
      int number,
      Inventory inventory,
      LongConsumer storedBytesListener) {
    this.context = context;
    this.cluster = cluster;
    slots = new TransferSlots(context.getTransferCount(cluster));
    this.inventory = inventory;
    this.storedBytesListener = storedBytesListener;
    header =
        BackupManifest.newBuilder()
            .setNumber(number)
            .setId(context.loop().getRandom().nextLong())
            .setClusterId(cluster.getClusterId())
            // The clocks of idle partitions would date the backup to the last commit.
            .setTimestamp(cluster.getClock())
            .setKeyWindowMillis(cluster.getKeyWindowMillis())
            .build();
  }

  /** Returns the manifest to write. Each phase ends in all partitions before the next starts. */
  CompletableFuture<BackupManifest> runPhases() {
    cluster
        .getPartitionIdsList()
        .forEach(id -> partitions.add(new PartitionExport(context, this, id)));
    scheduleRenewal();
    int callCount = BackupContext.MAX_PARALLEL_CALLS;
    int transferCount = context.getTransferCount(cluster);
    return runPhase(callCount, PartitionExport::pinCheckpoint)
        // The first round only pauses the trims and deletes of clients.
        .thenCompose(_ -> runPhase(callCount, PartitionExport::readClock))
        .thenCompose(
            _ -> runPhase(callCount, each -> each.readClock().thenAccept(this::raiseTimestamp)))
        .thenCompose(_ -> runPhase(callCount, each -> each.sealPin(inventory)))
        .thenCompose(_ -> new ClusterRules(context).addRules(header))
        .thenAccept(withRules -> header = withRules)
        .thenCompose(_ -> runPhase(transferCount, PartitionExport::exportStreams))
        .thenRun(() -> isTotalKnown = true)
        // Otherwise the end could wait for one node alone.
        .thenRun(() -> partitions.sort(Comparator.comparingLong(each -> -each.getUncoveredBytes())))
        .thenCompose(_ -> runPhase(transferCount, PartitionExport::exportRecordsAndKeys))
        .thenApply(_ -> buildManifest())
        .whenComplete(
            (_, _) -> {
              hasEnded = true;
              partitions.forEach(PartitionExport::releasePin);
            });
  }

  BackupManifest getHeader() {
    return header;
  }

  BackupRequest.Builder createRequest() {
    return BackupRequest.newBuilder()
        .setBackupId(header.getId())
        .setDoneBytes(doneBytes)
        .setTotalBytes(totalBytes)
        .setTimestamp(header.getTimestamp());
  }

  /** Returns the bytes of records that the target lacks, or {@link Long#MAX_VALUE} if unknown. */
  long getRemainingBytes() {
    return isTotalKnown ? totalBytes - doneBytes : Long.MAX_VALUE;
  }

  /** Returns whether a partition has failed, so that the others should stop. */
  boolean hasFailed() {
    return hasFailed;
  }

  void onFailure() {
    hasFailed = true;
  }

  void addProgress(long addedDoneBytes, long addedTotalBytes) {
    doneBytes += addedDoneBytes;
    totalBytes += addedTotalBytes;
    context.progress().onProgress(doneBytes, totalBytes);
  }

  void onObjectStored(ObjectReference object) {
    storedBytesListener.accept(object.getSize());
    addProgress(object.getSummary().getRecordBytes(), 0);
  }

  private CompletableFuture<?> runPhase(
      int parallelism, Function<PartitionExport, CompletableFuture<?>> step) {
    return TaskPool.runForEach(
        partitions,
        parallelism,
        partition ->
            step.apply(partition).whenComplete((_, failure) -> hasFailed |= failure != null));
  }

  private void raiseTimestamp(long clock) {
    header = header.toBuilder().setTimestamp(Math.max(header.getTimestamp(), clock)).build();
  }

  private BackupManifest buildManifest() {
    return header.toBuilder()
        .addAllPartitions(
            partitions.stream()
                .sorted(Comparator.comparingInt(each -> each.partitionId))
                .map(PartitionExport::getResult)
                .toList())
        .build();
  }

  private void scheduleRenewal() {
    context
        .loop()
        .schedule(
            RENEWAL_INTERVAL.toNanos(),
            () -> {
              if (!hasEnded) {
                partitions.forEach(PartitionExport::renewPin);
                scheduleRenewal();
              }
            });
  }
}
