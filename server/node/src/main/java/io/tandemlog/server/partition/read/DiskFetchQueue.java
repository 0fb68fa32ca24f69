package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.ReadPacer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs one loop's disk fetches as a bounded number of jobs, in order of arrival. Urgent fetches go
 * first, and only the others are paced. See {@code journal/decisions/catch-up-convergence.md}.
 */
final class DiskFetchQueue {
  private static final int MAX_JOB_COUNT = ReadPacer.MAX_JOB_COUNT;

  /** A job's reads are serial, so it takes no further fetch once it has this many records. */
  private static final int TARGET_JOB_RECORDS = 16;

  /** While fetches wait, paced jobs are this large, so that few of them keep the disk busy. */
  private static final int MAX_PACED_JOB_RECORDS = 256;

  private static final int MAX_JOB_BYTES = 256 << 10;

  /** The estimated heap memory of a fetch that waits for a job. */
  private static final int QUEUED_FETCH_BYTES = 512;

  private final LoopContext context;
  private final Budget queueBudget;
  private final ReadPacer.Share pacedJobs;
  private final Consumer<DiskFetch> completionHandler;
  private final ArrayDeque<Fetch> urgentFetches = new ArrayDeque<>();
  private final ArrayDeque<Fetch> otherFetches = new ArrayDeque<>();
  private int jobCount;

  /** The most that the results of the running jobs can hold. */
  private final Budget jobBudget;

  /** The part of {@link #jobBudget} that holds, or waits for, the budget of large reads. */
  private long largeJobBytes;

  private boolean isStartScheduled;

  DiskFetchQueue(LoopContext context, long budgetBytes, Consumer<DiskFetch> completionHandler) {
    this.context = context;
    queueBudget = Budget.createRoot(budgetBytes, 0).joinPool(context.memory());
    jobBudget = Budget.createRoot(budgetBytes, 0).joinPool(context.memory());
    this.completionHandler = completionHandler;
    pacedJobs = context.readPacer().createShare();
  }

  boolean isFull() {
    return queueBudget.getFreeBytes() < 0;
  }

  void add(Fetch fetch) {
    (fetch.isUrgent ? urgentFetches : otherFetches).add(fetch);
    queueBudget.chargeBytes(QUEUED_FETCH_BYTES);
    scheduleJobs();
  }

  private void scheduleJobs() {
    if (!isStartScheduled) {
      isStartScheduled = true;
      context.loop().deferWork(this::startJobs);
    }
  }

  private void startJobs() {
    isStartScheduled = false;
    while (hasJobCapacity() && !urgentFetches.isEmpty()) {
      new Job(urgentFetches, Priority.DELIVERY, TARGET_JOB_RECORDS).start();
    }
    while (hasJobCapacity() && !otherFetches.isEmpty()) {
      int freeJobCount = pacedJobs.getFreeJobCount();
      if (freeJobCount == 0) {
        context.counters().increment("follow.fetch_throttled");
        return;
      }
      int targetRecords =
          otherFetches.size() > freeJobCount * TARGET_JOB_RECORDS
              ? MAX_PACED_JOB_RECORDS
              : TARGET_JOB_RECORDS;
      new Job(otherFetches, Priority.CATCH_UP, targetRecords).start();
    }
  }

  /**
   * Large reads start in order of arrival, so jobs beyond their budget wait here. Each read of a
   * replica would otherwise wait for up to {@link #MAX_JOB_COUNT} of them.
   */
  private boolean hasJobCapacity() {
    return jobCount < MAX_JOB_COUNT
        && jobBudget.getFreeBytes() > 0
        && largeJobBytes < context.largeReads().getLimitBytes();
  }

  /** A batch of small fetches, of which the last may be large. */
  private final class Job {
    private final List<DiskFetch> fetches = new ArrayList<>();
    private final Priority priority;
    private final boolean isPaced;

    /** Whether it reads its parts serially, because other fetches use the allowed jobs. */
    private final boolean isThrottled;

    private int maxBytes;
    private int unreadPartCount;
    private Runnable releaseMemory = () -> {};

    Job(ArrayDeque<Fetch> queue, Priority priority, int targetRecords) {
      this.priority = priority;
      isPaced = priority == Priority.CATCH_UP;
      long recordCount = 0;
      while (maxBytes < MAX_JOB_BYTES && recordCount < targetRecords && !queue.isEmpty()) {
        Fetch fetch = queue.remove();
        queueBudget.releaseBytes(QUEUED_FETCH_BYTES);
        fetches.add(new DiskFetch(fetch));
        recordCount += fetch.getEndOffset() - fetch.offset;
        maxBytes += fetch.maxBytes;
      }
      isThrottled = isPaced && (!queue.isEmpty() || pacedJobs.getFreeJobCount() == 1);
    }

    void start() {
      jobBudget.chargeBytes(maxBytes);
      largeJobBytes += getLargeBytes();
      jobCount++;
      if (isPaced) {
        pacedJobs.onJobStarted();
      }
      context
          .largeReads()
          .submitJob(
              maxBytes,
              release -> {
                releaseMemory = release;
                context.loop().runBlocking(priority, this::readSerially, this::readInParallel);
              });
    }

    private int getLargeBytes() {
      return context.largeReads().isLarge(maxBytes) ? maxBytes : 0;
    }

    /** Returns the parts that it left for other workers. Blocks. */
    private List<DiskFetch.Part> readSerially() {
      List<DiskFetch.Part> unreadParts = new ArrayList<>();
      for (DiskFetch fetch : fetches) {
        List<DiskFetch.Part> parts = fetch.planParts(context.store());
        boolean isLarge = fetch.request.getEndOffset() - fetch.request.offset > TARGET_JOB_RECORDS;
        if (isLarge && parts.size() > 1 && !isThrottled) {
          unreadParts.addAll(parts);
        } else {
          parts.forEach(part -> part.readRecords(context.log(), context.store()));
        }
      }
      return unreadParts;
    }

    private void readInParallel(List<DiskFetch.Part> parts) {
      unreadPartCount = parts.size();
      for (DiskFetch.Part part : parts) {
        context.counters().increment("follow.fetch_part_in_parallel");
        context
            .loop()
            .runBlocking(
                priority,
                () -> part.readRecords(context.log(), context.store()),
                _ -> {
                  unreadPartCount--;
                  finishIfRead();
                });
      }
      if (parts.isEmpty()) {
        finishIfRead();
      }
    }

    private void finishIfRead() {
      if (unreadPartCount == 0) {
        releaseMemory.run();
        fetches.forEach(completionHandler);
        jobBudget.releaseBytes(maxBytes);
        largeJobBytes -= getLargeBytes();
        jobCount--;
        if (isPaced) {
          pacedJobs.onJobFinished();
        }
        scheduleJobs();
      }
    }
  }
}
