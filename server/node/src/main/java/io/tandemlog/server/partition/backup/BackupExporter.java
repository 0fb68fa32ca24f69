package io.tandemlog.server.partition.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.ExportRequest;
import io.tandemlog.archive.schema.ExportResult;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.partition.archive.ParallelReads;
import io.tandemlog.server.partition.archive.RunBuilder;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.storage.CorruptionException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's part in backups: the three phases that fix a timestamp, and the export of objects. */
final class BackupExporter {
  /** A pin without a request for this long belongs to a command that has ended. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long LEASE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With one more record of the largest size, an object still fits into a request. */
  private static final int MAX_OBJECT_BYTES = 8 << 20;

  private final LoopContext context;
  private final DamageListener damageListener;
  private final BudgetQueue objects;
  private final Budget changeBudget;
  private final Map<PinId, CheckpointPin> pins = new HashMap<>();

  record PinId(long backupId, int partitionId) {}

  BackupExporter(LoopContext context, DamageListener damageListener, BudgetQueue objects) {
    this.context = context;
    this.damageListener = damageListener;
    this.objects = objects;
    changeBudget = Budget.createRoot(objects.getLimitBytes(), 0).joinPool(context.memory());
  }

  /** Phase 1. The confirmation puts every trim that was answered earlier into the checkpoint. */
  void pinCheckpoint(LeaderCall call, PinId id) {
    if (call.getState().getRestore().isBlocking()) {
      call.responder().sendError(ErrorDetail.RESTORE_RUNNING);
      return;
    } else if (call.refuseIfUnroutable()) {
      return;
    } else if (!call.getState().getTimelines().isVerified()) {
      call.refuseRetryably("has not been compared with all other partitions since a reboot");
      return;
    }
    if (!pins.containsKey(id)) {
      CheckpointPin created = new CheckpointPin(context, call.source(), changeBudget);
      pins.put(id, created);
      checkLease(id, created);
      call.source().getReplica().confirmLeadership(() -> call.source().requestCheckpoint(created));
    }
    pollPin(
        call,
        id,
        "a checkpoint",
        pin -> {
          if (pin.hasCheckpoint()) {
            call.responder()
                .sendResult(
                    BackupResponse.newBuilder().setNodeId(context.cluster().getLocalNodeId()));
          }
        });
  }

  /**
   * Phase 2, which runs twice. The second clock covers whatever was visible before any partition
   * has paused its removals.
   */
  void readClock(LeaderCall call, PinId id) {
    pollPin(call, id, "a majority of its replicas", CheckpointPin::pauseRemovals);
    call.source()
        .getReplica()
        .confirmLeadership(
            () ->
                call.responder()
                    .sendResult(
                        BackupResponse.newBuilder()
                            .setClock(call.commits().getDurableTimestamp())));
  }

  /** Phase 3. The entry's ceiling keeps later leaders from proposing at or below the timestamp. */
  void sealPin(LeaderCall call, PinId id, long timestamp, long expiredKeyTimestamp) {
    CommitDriver commits = call.commits();
    if (commits.getClock().checkSeenTimestamp(timestamp) != null) {
      call.refuseRetryably("has a clock that is far behind the backup's timestamp " + timestamp);
      return;
    }
    commits.getClock().raiseTo(timestamp);
    if (call.getState().getCeiling() < timestamp) {
      commits.getEntries().commitEntry(() -> {});
    }
    pollPin(
        call,
        id,
        "a transaction that is in doubt",
        pin -> {
          pin.setTimestamp(timestamp, commits.getEntries());
          PartitionImage image = pin.findImage();
          if (image != null) {
            call.responder()
                .sendResult(
                    BackupResponse.newBuilder()
                        .addAllHistory(pin.listHistory())
                        .setExpiredKeyTimestamp(expiredKeyTimestamp)
                        .setHasKeysBeforeRecovery(
                            image.recoveries.hasRecoveryAfter(expiredKeyTimestamp + 1)));
          } else if (pin.hasCheckpoint()
              && pin.areRemovalsApplied()
              && commits.isDurableThrough(timestamp)) {
            pin.sealAt(timestamp);
          }
        });
  }

  void exportObject(CallResponder responder, PinId id, ExportRequest request) {
    long limitBytes =
        Math.min(MAX_OBJECT_BYTES, objects.getLimitBytes() / (2 * BackupService.OBJECT_COPY_COUNT));
    int maxBytes = Math.clamp(request.getMaxBytes(), 1, (int) limitBytes);
    objects.submitJob(
        request.getIsPlan() ? 0 : (long) BackupService.OBJECT_COPY_COUNT * maxBytes,
        releaseBytes -> {
          CheckpointPin pin = renewPin(responder, id);
          PartitionImage image = pin == null ? null : pin.findImage();
          if (pin == null || image == null) {
            responder.sendError(ErrorCode.INVALID_REQUEST, "the backup has no timestamp yet");
            context.loop().execute(releaseBytes);
            return;
          }
          Runnable releaseReference = pin.addReference();
          ExportReader reader =
              new ExportReader(id.partitionId, context.store(), context.log(), damageListener);
          ObjectJob job =
              new ObjectJob(
                  context,
                  responder,
                  () -> {
                    releaseReference.run();
                    releaseBytes.run();
                  });
          ObjectBuilder builder =
              new ObjectBuilder(image, request, maxBytes, reader, context.cluster().getCluster());
          if (request.getIsPlan()) {
            job.runOnDiskWorker(
                builder::layOutObject,
                _ -> job.endWithResult(BackupResponse.newBuilder().setExported(builder.getPlan())));
          } else {
            context.counters().increment("backup.object_exported");
            readRecords(
                job,
                builder,
                maxBytes,
                () -> {
                  // The upload may stall for longer than the backup runs.
                  releaseReference.run();
                  job.runOnTransferWorker(
                      client -> storeObject(builder, client, request.getUploadUrl()),
                      job::endWithResult);
                });
          }
        });
  }

  /** Returns the pin, or answers with the error after which the backup takes a new timestamp. */
  @Nullable CheckpointPin renewPin(CallResponder responder, PinId id) {
    CheckpointPin pin = pins.get(id);
    String problem = pin == null ? "no longer has the backup's checkpoint" : pin.findProblem();
    if (pin != null && problem == null) {
      pin.lastUseNanos = context.loop().getNanos();
      return pin;
    }
    context.counters().increment("backup.pin_lost");
    responder.sendError(
        ErrorCode.EXPIRED,
        "node %d %s of partition %d"
            .formatted(context.cluster().getLocalNodeId(), problem, id.partitionId));
    return null;
  }

  boolean hasPin(long backupId) {
    return pins.keySet().stream().anyMatch(id -> id.backupId == backupId);
  }

  void releasePin(PinId id) {
    CheckpointPin pin = pins.remove(id);
    if (pin != null) {
      pin.close();
    }
  }

  private void readRecords(ObjectJob job, ObjectBuilder builder, int maxBytes, Runnable nextStep) {
    job.runOnDiskWorker(
        builder::layOutObject,
        reads ->
            context
                .readPacer()
                .runJobs(
                    reads,
                    failure ->
                        failure.ifPresentOrElse(
                            job::endWithFailure,
                            () ->
                                readArchivedRecords(job, builder.getRuns(), maxBytes, nextStep))));
  }

  private void readArchivedRecords(
      ObjectJob job, RunBuilder runs, int maxBytes, Runnable nextStep) {
    if (!runs.hasArchivedRecords()) {
      nextStep.run();
      return;
    }
    job.runOnDiskWorker(
        runs::listArchiveReads,
        reads ->
            new ParallelReads(
                    context.loop(),
                    reads,
                    // The object's other copies do not exist yet.
                    (BackupService.OBJECT_COPY_COUNT - 1L) * maxBytes,
                    failures ->
                        failures.values().stream()
                            .findFirst()
                            .ifPresentOrElse(
                                cause -> endWithArchiveFailure(job, runs, cause), nextStep))
                .startReads());
  }

  private static void endWithArchiveFailure(
      ObjectJob job, RunBuilder runs, RuntimeException cause) {
    switch (cause) {
      // No replica has a copy from which the record could be repaired.
      case CorruptionException _ ->
          job.endWithError(
              ErrorCode.RECORD_DAMAGED,
              cause.getMessage()
                  + " in the archive; put back an intact copy of its object, or trim the record");
      // A pin keeps the archive's objects only while its replica leads.
      case ObjectStoreException _ ->
          job.runOnDiskWorker(
              runs::areObjectsReferenced,
              areReferenced ->
                  job.endWithError(
                      areReferenced ? ErrorCode.UNAVAILABLE : ErrorCode.EXPIRED,
                      cause.getMessage()));
      default -> job.endWithFailure(cause);
    }
  }

  private static BackupResponse.Builder storeObject(
      ObjectBuilder builder, UrlClient client, String uploadUrl) {
    ArchiveFormat.EncodedObject object = builder.encodeObject();
    ExportResult.Builder result = builder.getResult();
    if (object != null) {
      result.setObject(object.reference());
      if (uploadUrl.isEmpty()) {
        result.setContent(UnsafeByteOperations.unsafeWrap(object.content()));
      } else {
        client.uploadObject(uploadUrl, object.content());
      }
    }
    return BackupResponse.newBuilder().setExported(result);
  }

  /** All three phases need one term, so no recovery or snapshot comes between them. */
  private void pollPin(LeaderCall call, PinId id, String awaited, Consumer<CheckpointPin> step) {
    CheckpointPin existing = pins.get(id);
    if (existing != null && existing.term != call.source().getReplica().getTerm()) {
      releasePin(id);
    }
    call.pollUntilAnswered(
        awaited,
        () -> {
          CheckpointPin pin = renewPin(call.responder(), id);
          if (pin != null) {
            step.accept(pin);
          }
        });
  }

  private void checkLease(PinId id, CheckpointPin pin) {
    if (pin.isClosed()) {
      return;
    }
    if (context.loop().getNanos() - pin.lastUseNanos > LEASE_NANOS) {
      context.counters().increment("backup.pin_abandoned");
      releasePin(id);
    } else {
      context.loop().schedule(LEASE_CHECK_NANOS, () -> checkLease(id, pin));
    }
  }
}
