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

  private final Consumer<ArchiveUpload> onLastingWait;

  /** Null unless the first upload's object is unreadable, and no later ones have its records. */
  private @Nullable Wait wait;

  private boolean isRunning;
  private boolean isClosed;

  /** {@code unreadableRepeatCount} later uploads have its records, and are unreadable too. */
  record Wait(ArchiveUpload upload, int unreadableRepeatCount) {}

  /** {@code onLastingWait} gets the upload of a wait at each retry with the longest delay. */
  UploadIndexer(
      ArchiveService service,
      ArchiveState state,
      int partitionId,
      Consumer<ArchiveUpload> onLastingWait) {
    this.onLastingWait = onLastingWait;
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

  @Nullable Wait getWait() {
    return wait;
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
    service.verifier.verifyObject(
        entry.upload(),
        () -> writeExtents(new ExtentWriter(context.store(), partitionId, entry)),
        failure ->
            readTables(
                () -> new UploadCoverage(context.store(), partitionId, entry),
                coverage -> {
                  if (isUnreadable(failure, failureCount) || coverage.isComplete()) {
                    extendCoverage(entry, coverage, failureCount, /* unreadableRepeatCount= */ 0);
                  } else {
                    retryUpload(entry, failureCount);
                  }
                }));
  }

  private void retryUpload(UploadTable.Entry entry, int failureCount) {
    service.scheduleRetry(failureCount, () -> verifyUpload(entry, failureCount + 1));
  }

  private static boolean isUnreadable(RuntimeException failure, int failureCount) {
    return ArchiveService.concernsObject(failure)
        || ObjectVerifier.hasFailedRepeatedly(failure, failureCount);
  }

  private void extendCoverage(
      UploadTable.Entry entry,
      UploadCoverage coverage,
      int failureCount,
      int unreadableRepeatCount) {
    if (coverage.isComplete()) {
      writeExtents(new ExtentWriter(context.store(), partitionId, entry, coverage.listExtents()));
      return;
    }
    readTables(
        coverage::findNextUpload,
        (Optional<ArchiveUpload> later) -> {
          if (later.isEmpty()) {
            wait = new Wait(entry.upload(), unreadableRepeatCount);
            if (failureCount >= ArchiveService.MAX_BACKOFF_LEVEL && !isClosed) {
              onLastingWait.accept(entry.upload());
            }
            retryUpload(entry, failureCount);
            return;
          }
          service.verifier.verifyObject(
              later.get(),
              () -> {
                coverage.addUpload(later.get());
                extendCoverage(entry, coverage, failureCount, unreadableRepeatCount);
              },
              failure -> {
                if (isUnreadable(failure, failureCount)) {
                  extendCoverage(entry, coverage, failureCount, unreadableRepeatCount + 1);
                } else {
                  retryUpload(entry, failureCount);
                }
              });
        });
  }

  private void writeExtents(ExtentWriter writer) {
    wait = null;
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
