package io.tandemlog.server.partition.archive;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import java.util.Optional;

/**
 * Finds out whether a copy's partition refers to objects of its original, on a leader without
 * {@code archive-url}, which has no {@link ObjectSearch}. It includes the uploads that are not
 * indexed yet, so no such reference appears later, and it ends once it finds none. One instance
 * lives as long as its replica.
 */
final class ForeignObjectCheck {
  private final ArchiveService service;
  private final LoopContext context;
  private final ReplicaArchive owner;
  private final int partitionId;
  private Result result = Result.UNKNOWN;
  private boolean isLeading;
  private boolean isRunning;

  private enum Result {
    UNKNOWN,
    FOUND,
    NONE
  }

  ForeignObjectCheck(ArchiveService service, ReplicaArchive owner) {
    this.service = service;
    this.owner = owner;
    partitionId = owner.partitionId;
    context = service.context;
  }

  void onLeaderStart() {
    isLeading = true;
    if (context.cluster().getCluster().incarnationId() == ClusterIdentity.FIRST_INCARNATION) {
      result = Result.NONE;
    } else if (!isRunning) {
      startScan();
    }
  }

  void onLeaderStop() {
    isLeading = false;
  }

  /** Returns a predicate about the partition. A copy without any archive gets no warning. */
  Optional<String> findProblem() {
    boolean hasArchive =
        context.cluster().getRetentionPolicy().hasArchiveRule()
            || !context.cluster().getArchiveId().equals(ArchiveId.NONE);
    return isLeading && (result == Result.FOUND || (result == Result.UNKNOWN && hasArchive))
        ? Optional.of(
            "may still need objects of the original cluster, which its leader cannot copy; keep its subdirectory in the archive, and set archive-url on node "
                + context.cluster().getLocalNodeId())
        : Optional.empty();
  }

  private void startScan() {
    isRunning = isLeading && result != Result.NONE;
    if (isRunning && !owner.storeUploads()) {
      context.loop().schedule(service.intervalNanos, this::startScan);
    } else if (isRunning) {
      scanPage(
          new ObjectInventory(
              context.store(),
              partitionId,
              context.cluster().getCluster(),
              context.cluster().getPartitions().getRange(partitionId)));
    }
  }

  private void scanPage(ObjectInventory inventory) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            inventory::scanPage,
            hasMore -> {
              if (!isLeading) {
                // The tables of a follower can be replaced during the scan.
                isRunning = false;
              } else if (inventory.hasForeignReferences()) {
                result = Result.FOUND;
                long pauseNanos = inventory.getChunkCount() * Archiver.PAUSE_NANOS_PER_CHUNK;
                context
                    .loop()
                    .schedule(service.getSweepIntervalNanos() + pauseNanos, this::startScan);
              } else if (hasMore) {
                scanPage(inventory);
              } else {
                result = Result.NONE;
                isRunning = false;
              }
            });
  }
}
