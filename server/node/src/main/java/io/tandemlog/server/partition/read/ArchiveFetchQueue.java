package io.tandemlog.server.partition.read;

import static java.util.Objects.requireNonNull;

import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one loop's fetches from the archive, on threads that nothing else needs.
 *
 * <p>A fetch holds a share of its gateway's budget, so it cannot wait long for the store. A job
 * that is <em>late</em> answers with what it has, or with a refusal. It goes on in a budget of its
 * own, and keeps its records for the gateway's next fetch. An object that was late or has failed is
 * <em>suspect</em>: only one job at a time reads it, and no fetch waits for that job.
 */
final class ArchiveFetchQueue {
  static final ErrorDetail UNAVAILABLE =
      ErrorDetail.of(ErrorCode.UNAVAILABLE, "the archive cannot be read");

  /** For each of the two budgets. A request occupies a thread and a connection. */
  private static final int MAX_REQUEST_COUNT = 128;

  private static final int MAX_SUSPECT_COUNT = 4096;
  private static final long BASE_LATE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LATE_NANOS_PER_BYTE = 500;

  /** A gateway repeats a refused fetch within about a second, unless many follows wait. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LoopContext context;
  private final Budget budget;
  private final Budget lateBudget;
  private final Consumer<DiskFetch> completionHandler;
  private final BiConsumer<Integer, RuntimeException> failureListener;

  /** The sources take turns, in this order. */
  private final LinkedHashMap<Source, ArrayDeque<DiskFetch>> waitingFetches = new LinkedHashMap<>();

  private final Map<FirstRecord, Job> lateJobs = new HashMap<>();

  /** Oldest first. */
  private final LinkedHashSet<ArchivedObject> suspectObjects = new LinkedHashSet<>();

  private final Set<ArchivedObject> probedObjects = new HashSet<>();

  /** The late jobs for which {@link #lateBudget} had no room. No fetch may queue behind them. */
  private int blockingJobCount;

  /** A read has a timeout, so it must not wait behind all follows of its gateway. */
  private record Source(int nodeId, int loopIndex, boolean isRead) {}

  private record FirstRecord(ArchivedObject object, int position) {
    static FirstRecord of(DiskFetch fetch) {
      return new FirstRecord(fetch.listObjects().getFirst(), fetch.getFirstObjectPosition());
    }
  }

  /** {@code failureListener} gets the partition's id. */
  ArchiveFetchQueue(
      LoopContext context,
      long budgetBytes,
      Consumer<DiskFetch> completionHandler,
      BiConsumer<Integer, RuntimeException> failureListener) {
    this.context = context;
    this.completionHandler = completionHandler;
    this.failureListener = failureListener;
    budget = Budget.createRoot(budgetBytes, /* reserveBytes= */ 0).joinPool(context.memory());
    lateBudget =
        Budget.createRoot(budgetBytes / 2, /* reserveBytes= */ 0).joinPool(context.memory());
  }

  void add(DiskFetch fetch) {
    if (!tryAnswerAtOnce(fetch)) {
      Source source =
          new Source(
              fetch.request.responder.nodeId(),
              fetch.request.responder.loopIndex(),
              fetch.request.acceptsTrimmed);
      waitingFetches.computeIfAbsent(source, _ -> new ArrayDeque<>()).add(fetch);
      startJobs();
    }
  }

  /** Returns false if the fetch needs a job of its own. */
  private boolean tryAnswerAtOnce(DiskFetch fetch) {
    if (fetch.listObjects().isEmpty()) {
      completionHandler.accept(fetch);
      return true;
    }
    FirstRecord first = FirstRecord.of(fetch);
    Job late = lateJobs.get(first);
    if (late != null && !late.unreadObjects.isEmpty()) {
      refuseFetch(fetch);
      return true;
    } else if (late != null) {
      boolean isAdopted = fetch.adoptParts(requireNonNull(late.fetch));
      late.releaseRecords();
      context.loop().execute(this::startJobs);
      if (isAdopted) {
        completionHandler.accept(fetch);
        return true;
      }
    }
    if (!suspectObjects.contains(first.object)) {
      return false;
    }
    fetch.splitAtObject(object -> !object.equals(first.object));
    if (canCharge(lateBudget, fetch) && probedObjects.add(first.object)) {
      new Job(fetch).startProbe();
    }
    refuseFetch(fetch);
    return true;
  }

  private void startJobs() {
    while (!waitingFetches.isEmpty()) {
      boolean hasRoom = canCharge(budget, waitingFetches.firstEntry().getValue().element());
      if (!hasRoom && blockingJobCount == 0) {
        return;
      }
      Map.Entry<Source, ArrayDeque<DiskFetch>> next = waitingFetches.pollFirstEntry();
      DiskFetch fetch = next.getValue().remove();
      if (!next.getValue().isEmpty()) {
        waitingFetches.put(next.getKey(), next.getValue());
      }
      if (!hasRoom) {
        refuseFetch(fetch);
      } else if (!tryAnswerAtOnce(fetch)) {
        fetch.splitAtObject(suspectObjects::contains);
        new Job(fetch).startJob();
      }
    }
  }

  private void markSuspect(ArchivedObject object) {
    suspectObjects.add(object);
    if (suspectObjects.size() > MAX_SUSPECT_COUNT) {
      suspectObjects.removeFirst();
    }
  }

  private static void refuseFetch(DiskFetch fetch) {
    fetch.request.responder.sendError(UNAVAILABLE);
  }

  private static boolean canCharge(Budget target, DiskFetch fetch) {
    return target.getUsedBytes() == 0 || computeCharge(target, fetch) <= target.getFreeBytes();
  }

  private static long computeCharge(Budget target, DiskFetch fetch) {
    return Math.max(
        2L * fetch.getPlannedBytes(),
        fetch.listObjects().size() * Math.ceilDiv(target.getLimitBytes(), MAX_REQUEST_COUNT));
  }

  private final class Job {
    /** One entry for each running request. */
    final List<ArchivedObject> unreadObjects = new ArrayList<>();

    /** The parts that no answer has had. Null after the job, so that no timer keeps the records. */
    @Nullable DiskFetch fetch;

    private final int partitionId;
    private final Set<ArchivedObject> failedObjects = new HashSet<>();
    private Budget chargedBudget = budget;
    private long chargedBytes;
    private boolean isProbe;
    private boolean isBlocking;

    /** Set once the job is late. */
    private @Nullable FirstRecord lateKey;

    Job(DiskFetch fetch) {
      this.fetch = fetch;
      partitionId = fetch.request.responder.partitionId();
    }

    void startJob() {
      startReads(budget);
      int byteCount = requireNonNull(fetch).getPlannedBytes();
      context.loop().schedule(BASE_LATE_NANOS + LATE_NANOS_PER_BYTE * byteCount, this::becomeLate);
    }

    void startProbe() {
      isProbe = true;
      startReads(lateBudget);
      registerAsLate();
    }

    private void startReads(Budget target) {
      moveCharge(target);
      for (ArchivedRecordBatch.Read read :
          requireNonNull(fetch).listArchiveReads(context.cluster().getCluster())) {
        unreadObjects.add(read.object());
        context
            .loop()
            .runTransfer(
                _ -> read.runWith(context.loop().getArchive()),
                failure -> finishRead(read.object(), failure));
      }
    }

    private void moveCharge(Budget target) {
      chargedBudget.releaseBytes(chargedBytes);
      chargedBudget = target;
      chargedBytes = computeCharge(target, requireNonNull(fetch));
      target.chargeBytes(chargedBytes);
    }

    private void becomeLate() {
      if (fetch == null) {
        return;
      }
      unreadObjects.forEach(ArchiveFetchQueue.this::markSuspect);
      fetch = sendAnswer(fetch);
      registerAsLate();
      if (canCharge(lateBudget, fetch)) {
        moveCharge(lateBudget);
      } else {
        isBlocking = true;
        blockingJobCount++;
      }
      startJobs();
    }

    private void registerAsLate() {
      lateKey = FirstRecord.of(requireNonNull(fetch));
      lateJobs.putIfAbsent(lateKey, this);
    }

    /** Answers with the parts that have been read, and returns the others. */
    private DiskFetch sendAnswer(DiskFetch unanswered) {
      DiskFetch rest =
          unanswered.splitAtObject(
              object -> unreadObjects.contains(object) || failedObjects.contains(object));
      completionHandler.accept(unanswered);
      return rest;
    }

    private void finishRead(ArchivedObject object, Optional<RuntimeException> failure) {
      unreadObjects.remove(object);
      if (failure.isEmpty()) {
        suspectObjects.remove(object);
      } else if (failure.get() instanceof ObjectStoreException) {
        failedObjects.add(object);
        markSuspect(object);
        failureListener.accept(partitionId, failure.get());
      } else {
        throw failure.get();
      }
      if (!unreadObjects.isEmpty()) {
        return;
      } else if (isProbe) {
        probedObjects.remove(object);
      }
      DiskFetch result = requireNonNull(fetch);
      if (lateKey == null) {
        sendAnswer(result);
        releaseRecords();
      } else if (failedObjects.contains(lateKey.object)) {
        releaseRecords();
      } else {
        result.splitAtObject(failedObjects::contains);
        context.loop().schedule(RETENTION_NANOS, this::expireRecords);
      }
      startJobs();
    }

    private void expireRecords() {
      if (fetch != null) {
        releaseRecords();
        startJobs();
      }
    }

    void releaseRecords() {
      fetch = null;
      chargedBudget.releaseBytes(chargedBytes);
      if (lateKey != null) {
        lateJobs.remove(lateKey, this);
        blockingJobCount -= isBlocking ? 1 : 0;
      }
    }
  }
}
