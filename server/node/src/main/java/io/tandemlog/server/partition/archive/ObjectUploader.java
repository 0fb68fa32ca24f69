package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.ArchiveState;
import io.tandemlog.server.replication.api.LogReleasedException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the objects of a leader's passes, one at a time, and logs a row for each. Once its term
 * has ended it logs none, so a sweep may delete what it has uploaded since its last row.
 */
final class ObjectUploader {
  private static final int MAX_OBJECT_BYTES = 8 << 20;

  /** The runs, their encoding, and a buffer of the store's client. */
  private static final int OBJECT_COPY_COUNT = 3;

  private final ArchiveService service;
  private final LoopContext context;
  private final ObjectStore archive;
  private final ExportReader reader;
  private final EntryWriter entries;
  private final ClusterIdentity cluster;
  private final int maxObjectBytes;

  /** The object that is being uploaded, until its row is applied. */
  private @Nullable ArchivedObject pendingObject;

  private boolean isClosed;

  ObjectUploader(
      ArchiveService service, ObjectStore archive, ExportReader reader, EntryWriter entries) {
    this.service = service;
    this.archive = archive;
    this.reader = reader;
    this.entries = entries;
    context = service.context;
    cluster = context.cluster().getCluster();
    maxObjectBytes =
        Math.clamp(service.uploads.getLimitBytes() / OBJECT_COPY_COUNT, 1, MAX_OBJECT_BYTES);
  }

  @Nullable ArchivedObject getPendingObject() {
    return pendingObject;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  /** {@code onFinished} learns whether the pass has reached its end, unless the term ends first. */
  void runPass(ArchivePass pass, Consumer<Boolean> onFinished) {
    if (pass.isFinished()) {
      onFinished.accept(true);
    } else {
      service.uploads.submitJob(
          (long) OBJECT_COPY_COUNT * maxObjectBytes,
          release -> new Upload(pass, onFinished, release).selectRecords());
    }
  }

  /** The steps of one object. It holds its memory until it is stored or abandoned. */
  private final class Upload {
    private final ArchivePass pass;
    private final Consumer<Boolean> onPassFinished;
    private final Runnable releaseMemory;
    private final ArchiveObjectBuilder builder =
        new ArchiveObjectBuilder(reader, cluster, maxObjectBytes);

    Upload(ArchivePass pass, Consumer<Boolean> onPassFinished, Runnable releaseMemory) {
      this.pass = pass;
      this.onPassFinished = onPassFinished;
      this.releaseMemory = releaseMemory;
    }

    void selectRecords() {
      if (isClosed) {
        endUpload(() -> {});
        return;
      }
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              () ->
                  pass.selectPage(builder)
                      ? Optional.<List<Runnable>>empty()
                      : Optional.of(builder.takeLogReads()),
              reads ->
                  reads.ifPresentOrElse(
                      jobs -> context.readPacer().runJobs(jobs, this::onLogRead),
                      this::selectRecords));
    }

    private void onLogRead(Optional<RuntimeException> failure) {
      if (failure.isPresent() && !(failure.get() instanceof LogReleasedException)) {
        throw failure.get();
      } else if (failure.isPresent() || isClosed) {
        // The cleaner has freed a record that was trimmed after its selection.
        endUpload(() -> onPassFinished.accept(false));
      } else if (builder.isEmpty()) {
        endUpload(this::continuePass);
      } else {
        encodeObject();
      }
    }

    private void encodeObject() {
      HashRange range = context.cluster().getPartitions().getRange(reader.partitionId());
      ArchivedObject object =
          ArchivedObject.newBuilder()
              .setIncarnationId(cluster.incarnationId())
              .setHashStart(range.start())
              .setHashEnd(range.end())
              .setId(context.loop().getRandom().nextLong())
              .setCreatedMicros(context.cluster().getClusterMicros())
              .build();
      ObjectSummary summary =
          ObjectSummary.newBuilder()
              .setClusterId(cluster.toString())
              .setPartitionId(reader.partitionId())
              .setTimestamp(object.getCreatedMicros())
              .build();
      service.callStore(
          () -> {
            builder.readArchivedRecords(archive);
            return builder.encodeObject(summary, object);
          },
          encoded -> {
            pass.skipStreams(builder.getDamagedStreams());
            encoded.ifPresentOrElse(
                result -> storeObject(result, 0), () -> endUpload(this::continuePass));
          },
          () ->
              endUpload(
                  () -> service.scheduleRetry(ArchiveService.MAX_BACKOFF_LEVEL, this::failPass)));
    }

    private void storeObject(ArchiveObjectBuilder.Result result, int failureCount) {
      if (isClosed) {
        endUpload(() -> {});
        return;
      }
      ArchiveUpload upload = result.upload();
      pendingObject = upload.getObject();
      service.callStore(
          () -> {
            archive.putObject(ArchiveNames.getName(cluster, upload.getObject()), result.content());
            return upload;
          },
          _ -> endUpload(() -> logUpload(upload)),
          () -> service.scheduleRetry(failureCount, () -> storeObject(result, failureCount + 1)));
    }

    private void logUpload(ArchiveUpload upload) {
      context.counters().increment("archive.object_uploaded");
      ArchiveState.writeRow(entries.addRow(), upload);
      entries.commitRows(
          () -> {
            pendingObject = null;
            continuePass();
          });
    }

    private void continuePass() {
      runPass(pass, onPassFinished);
    }

    private void failPass() {
      onPassFinished.accept(false);
    }

    /** Releases the memory, and runs {@code nextStep} unless the term has ended. */
    private void endUpload(Runnable nextStep) {
      context.loop().execute(releaseMemory);
      if (!isClosed) {
        nextStep.run();
      }
    }
  }
}
