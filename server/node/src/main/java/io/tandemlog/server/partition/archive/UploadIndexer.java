package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.state.ArchiveState;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a replica's stored uploads to its index, in their order, which gives up the local records.
 * The index comes to refer only to objects that this node has verified.
 */
final class UploadIndexer {
  private final ArchiveService service;
  private final LoopContext context;
  private final ArchiveState state;
  private final int partitionId;

  /** The first upload, while the archive answers that its object is missing or damaged. */
  private @Nullable ArchiveUpload unreadableUpload;

  private boolean isRunning;
  private boolean isClosed;

  UploadIndexer(ArchiveService service, ArchiveState state, int partitionId) {
    this.service = service;
    this.state = state;
    this.partitionId = partitionId;
    context = service.context;
  }

  void startIfDue() {
    if (!isRunning && state.pollStoredUploads()) {
      isRunning = true;
      readNextUpload();
    }
  }

  boolean isRunning() {
    return isRunning;
  }

  @Nullable ArchiveUpload getUnreadableUpload() {
    return unreadableUpload;
  }

  void close() {
    isClosed = true;
  }

  private void readNextUpload() {
    readTables(
        new UploadTable(context.store(), partitionId)::readFirstEntry,
        entry ->
            entry.ifPresentOrElse(
                first -> verifyUpload(first, 0),
                () -> {
                  isRunning = false;
                  startIfDue();
                }));
  }

  private void verifyUpload(UploadTable.Entry entry, int failureCount) {
    if (isClosed) {
      return;
    }
    Runnable retry =
        () -> service.scheduleRetry(failureCount, () -> verifyUpload(entry, failureCount + 1));
    service.verifier.verifyObject(
        entry.upload(),
        () -> writeExtents(new ExtentWriter(context.store(), partitionId, entry)),
        failure -> {
          boolean isUnreadable = ArchiveService.concernsObject(failure);
          readTables(
              () -> new UploadCoverage(context.store(), partitionId, entry),
              coverage -> {
                if (isUnreadable || coverage.isComplete()) {
                  extendCoverage(entry, coverage, retry);
                } else {
                  retry.run();
                }
              });
        });
  }

  private void extendCoverage(UploadTable.Entry entry, UploadCoverage coverage, Runnable retry) {
    if (coverage.isComplete()) {
      writeExtents(new ExtentWriter(context.store(), partitionId, entry, coverage.listExtents()));
      return;
    }
    Runnable nextStep = () -> extendCoverage(entry, coverage, retry);
    readTables(
        coverage::findNextUpload,
        (Optional<ArchiveUpload> later) -> {
          if (later.isEmpty()) {
            unreadableUpload = entry.upload();
            retry.run();
            return;
          }
          service.verifier.verifyObject(
              later.get(),
              () -> {
                coverage.addUpload(later.get());
                nextStep.run();
              },
              failure -> (ArchiveService.concernsObject(failure) ? nextStep : retry).run());
        });
  }

  private void writeExtents(ExtentWriter writer) {
    unreadableUpload = null;
    if (isClosed) {
      return;
    }
    context
        .loop()
        .runInStoreOrder(
            writer::writePage,
            hasMore -> {
              if (hasMore) {
                writeExtents(writer);
              } else {
                context.counters().increment("archive.object_indexed");
                Cleaner.reportGarbage(context);
                readNextUpload();
              }
            });
  }

  private <T> void readTables(Supplier<T> work, Consumer<T> nextStep) {
    if (!isClosed) {
      context.loop().runBlocking(Priority.MAINTENANCE, work, nextStep);
    }
  }
}
