package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.LoopContext;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one loop's fetches from the archive, on threads that nothing else needs.
 * While the store hangs it refuses them, because each one holds a share of its gateway's budget.
 */
final class ArchiveFetchQueue {
  static final ErrorDetail UNAVAILABLE =
      ErrorDetail.of(ErrorCode.UNAVAILABLE, "the archive cannot be read");

  private static final int MAX_JOB_COUNT = 32;
  private static final long BASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Allows for 2 Mbit/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 4_000;

  private final LoopContext context;
  private final BudgetQueue jobs;
  private final Consumer<DiskFetch> completionHandler;
  private final BiConsumer<Integer, RuntimeException> failureListener;
  private int runningCount;

  /** Whether a fetch has timed out, and none has succeeded since. */
  private boolean isStoreStalled;

  ArchiveFetchQueue(
      LoopContext context,
      long budgetBytes,
      Consumer<DiskFetch> completionHandler,
      BiConsumer<Integer, RuntimeException> failureListener) {
    this.context = context;
    this.completionHandler = completionHandler;
    this.failureListener = failureListener;
    jobs = new BudgetQueue(context.memory(), budgetBytes);
  }

  void add(DiskFetch fetch) {
    Job job = new Job(fetch);
    if (isStoreStalled && runningCount > 0) {
      job.refuse();
      return;
    }
    int byteCount = fetch.getPlannedBytes();
    context.loop().schedule(BASE_TIMEOUT_NANOS + TIMEOUT_NANOS_PER_BYTE * byteCount, job::timeOut);
    jobs.submitJob(Math.max(2L * byteCount, jobs.getLimitBytes() / MAX_JOB_COUNT), job::start);
  }

  private final class Job {
    /** Null once it is answered, so that the timer does not keep its records. */
    private @Nullable DiskFetch unanswered;

    Job(DiskFetch fetch) {
      unanswered = fetch;
    }

    void start(Runnable releaseBytes) {
      DiskFetch fetch = unanswered;
      if (fetch == null) {
        context.loop().execute(releaseBytes);
        return;
      }
      runningCount++;
      ClusterIdentity cluster = context.cluster().getCluster();
      context
          .loop()
          .runTransfer(
              _ -> fetch.readArchivedParts(context.loop().getArchive(), cluster),
              failure -> {
                runningCount--;
                isStoreStalled &= failure.isPresent();
                failure.ifPresent(
                    cause -> failureListener.accept(fetch.request.responder.partitionId(), cause));
                if (unanswered != null) {
                  unanswered = null;
                  completionHandler.accept(fetch);
                }
                releaseBytes.run();
              });
    }

    void timeOut() {
      isStoreStalled |= unanswered != null;
      refuse();
    }

    void refuse() {
      if (unanswered != null) {
        unanswered.request.responder.sendError(UNAVAILABLE);
        unanswered = null;
      }
    }
  }
}
