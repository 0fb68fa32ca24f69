package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.replication.api.LogReleasedException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the records of one {@link ArchivePass}, and uploads them object by object. */
final class PassRunner {
  private final ArchiveService service;
  private final LoopContext context;
  private final ExportReader reader;
  private final Runnable onMissingObject;
  private final ObjectDestination uploader;
  private final ArchivePass pass;
  private final Consumer<Boolean> onFinished;

  /**
   * {@code onFinished} learns whether the pass has reached its end, unless {@code uploader} closes
   * first.
   */
  PassRunner(
      ArchiveService service,
      ExportReader reader,
      Runnable onMissingObject,
      ObjectDestination uploader,
      ArchivePass pass,
      Consumer<Boolean> onFinished) {
    this.service = service;
    this.reader = reader;
    this.onMissingObject = onMissingObject;
    this.uploader = uploader;
    this.pass = pass;
    this.onFinished = onFinished;
    context = service.context;
  }

  void continuePass() {
    if (pass.isFinished()) {
      onFinished.accept(true);
    } else {
      service.encoder.reserveMemory(release -> new ObjectJob(release).selectRecords());
    }
  }

  private void onUploadFinished(boolean isArchived) {
    if (isArchived) {
      continuePass();
    } else {
      failPass();
    }
  }

  private void failPass() {
    if (!uploader.isClosed()) {
      onFinished.accept(false);
    }
  }

  /** The steps that read the records of one object. */
  private final class ObjectJob {
    private final Runnable releaseMemory;
    private final ArchiveObjectBuilder builder =
        new ArchiveObjectBuilder(
            reader, context.cluster().getCluster(), service.encoder.getMaxObjectBytes());

    ObjectJob(Runnable releaseMemory) {
      this.releaseMemory = releaseMemory;
    }

    void selectRecords() {
      if (uploader.isClosed()) {
        releaseMemory.run();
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
      } else if (failure.isPresent() || uploader.isClosed()) {
        // The cleaner has freed a record that was trimmed after its selection.
        releaseMemory.run();
        failPass();
      } else {
        context
            .loop()
            .runComputation(
                builder::listArchiveReads,
                reads ->
                    new ParallelReads(
                            context.loop(),
                            reads,
                            service.encoder.getMaxObjectBytes(),
                            this::onArchiveRead)
                        .startReads());
      }
    }

    /** A missing object must not keep the records of all others from moving. */
    private void onArchiveRead(Map<ArchivedObject, RuntimeException> failures) {
      for (RuntimeException failure : failures.values()) {
        if (!(failure instanceof ObjectStoreException)) {
          throw failure;
        } else if (!(failure instanceof MissingObjectException)) {
          service.reportFailure(failure);
          pass.setFailedObjects(failures.keySet());
          releaseMemory.run();
          service.scheduleRetry(ArchiveService.MAX_BACKOFF_LEVEL, PassRunner.this::failPass);
          return;
        }
        onMissingObject.run();
      }
      boolean allowsGaps = uploader.allowsGaps();
      if (!allowsGaps) {
        pass.skipStreams(builder.listIncompleteStreams());
      }
      context
          .loop()
          .runComputation(
              () -> builder.listIntactRuns(failures.keySet(), allowsGaps),
              runs -> uploader.uploadRuns(runs, releaseMemory, PassRunner.this::onUploadFinished));
    }
  }
}
