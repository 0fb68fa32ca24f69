package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.state.ArchiveState;
import io.tandemlog.server.replication.api.Replica;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads a leader's objects, one at a time, and logs a row for each once it is verified. After its
 * term it logs none, so a sweep may delete what it has uploaded since its last row.
 */
final class ObjectUploader implements ObjectDestination {
  private final ArchiveService service;
  private final LoopContext context;
  private final Replica replica;
  private final EntryWriter entries;
  private final ClusterIdentity cluster;

  /** The object that is being uploaded, without its size, until its row is applied. */
  private @Nullable ArchivedObject pendingObject;

  /** Why {@link #pendingObject} has no row yet, if a step has failed. */
  private @Nullable String failure;

  private boolean isClosed;

  ObjectUploader(ArchiveService service, Replica replica, EntryWriter entries) {
    this.service = service;
    this.replica = replica;
    this.entries = entries;
    context = service.context;
    cluster = context.cluster().getCluster();
  }

  @Nullable ArchivedObject getPendingObject() {
    return pendingObject;
  }

  @Nullable String getFailure() {
    return failure;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  @Override
  public void uploadRuns(
      List<RecordRun> runs, Runnable releaseMemory, Consumer<Boolean> onFinished) {
    if (runs.isEmpty() || isClosed) {
      releaseMemory.run();
      finishUpload(onFinished, /* isArchived= */ true);
      return;
    }
    int partitionId = replica.getGroupId();
    pendingObject =
        service.encoder.createObject(partitionId, context.loop().getRandom().nextLong());
    service.encoder.encodeObject(
        partitionId,
        pendingObject,
        runs,
        encoded -> new Upload(encoded, releaseMemory, onFinished).storeObject());
  }

  /** At format level 1 the peers cannot be asked, and verify the object after its row. */
  private void askPeers(ArchiveUpload upload, int failureCount, Consumer<Boolean> onFinished) {
    if (isClosed) {
      return;
    } else if (context.cluster().getFormatLevel() < FormatLevel.RELEASE_0_3_1) {
      logUpload(upload, onFinished);
      return;
    }
    PeerVerification.startRound(
        service,
        replica,
        upload,
        isVerified -> {
          if (isVerified) {
            logUpload(upload, onFinished);
            return;
          }
          failure =
              "too few replicas of partition %d can read its leader's object %s"
                  .formatted(
                      replica.getGroupId(), ArchiveNames.getName(cluster, upload.getObject()));
          service.reportFailure(new ObjectStoreException(failure));
          service.scheduleRetry(
              failureCount,
              failureCount < ArchiveService.MAX_BACKOFF_LEVEL
                  ? () -> askPeers(upload, failureCount + 1, onFinished)
                  : () -> finishUpload(onFinished, /* isArchived= */ false));
        });
  }

  private void logUpload(ArchiveUpload upload, Consumer<Boolean> onFinished) {
    if (!isClosed) {
      context.counters().increment("archive.object_uploaded");
      ArchiveState.writeRow(entries.addRow(), upload);
      entries.commitRows(() -> finishUpload(onFinished, /* isArchived= */ true));
    }
  }

  private void finishUpload(Consumer<Boolean> onFinished, boolean isArchived) {
    pendingObject = null;
    failure = null;
    if (!isClosed) {
      onFinished.accept(isArchived);
    }
  }

  /**
   * The steps that need an object's content. They repeat until this node has verified it, or cannot
   * read it.
   */
  private final class Upload {
    private final RecordRuns.EncodedUpload encoded;
    private final Runnable releaseMemory;
    private final Consumer<Boolean> onFinished;
    private int failureCount;

    Upload(RecordRuns.EncodedUpload encoded, Runnable releaseMemory, Consumer<Boolean> onFinished) {
      this.encoded = encoded;
      this.releaseMemory = releaseMemory;
      this.onFinished = onFinished;
    }

    void storeObject() {
      String name = ArchiveNames.getName(cluster, encoded.upload().getObject());
      service.callArchive(
          store -> {
            store.putObject(name, encoded.content());
            return name;
          },
          _ -> verifyObject(),
          cause -> retryStep(cause, this::storeObject));
    }

    private void verifyObject() {
      service.verifier.verifyObject(
          encoded.upload(),
          () -> {
            releaseMemory.run();
            askPeers(encoded.upload(), 0, onFinished);
          },
          this::onVerificationFailed);
    }

    /** The next pass gives the records an object with another name. */
    private void onVerificationFailed(RuntimeException cause) {
      if (ObjectVerifier.hasFailedRepeatedly(cause, failureCount)) {
        releaseMemory.run();
        finishUpload(onFinished, /* isArchived= */ false);
      } else {
        retryStep(
            cause, ArchiveService.concernsObject(cause) ? this::storeObject : this::verifyObject);
      }
    }

    private void retryStep(RuntimeException cause, Runnable step) {
      failure = cause.getMessage();
      service.scheduleRetry(failureCount++, () -> (isClosed ? releaseMemory : step).run());
    }
  }
}
