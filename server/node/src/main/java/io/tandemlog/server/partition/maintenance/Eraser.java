package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Removes deleted records from a node's disk within a deadline. A round starts half of the deadline
 * after the first deletion, and covers all deletions up to its start. It makes attempts until no
 * segment of the log that it had then holds anything but indexed records. Runs on loop 0.
 */
final class Eraser {
  /** A deletion and a round each wait for a few checks of the cleaner. */
  private static final int EARLY_START_INTERVAL_COUNT = 4;

  /** The delay between attempts doubles, up to this share of the deadline. */
  private static final int RETRY_DIVISOR = 32;

  /** An attempt lets a running split go on for this share of the deadline. */
  private static final int SPLIT_GRACE_DIVISOR = 16;

  private static final long MIN_SPLIT_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Even a late attempt waits for this many graces, in which a split can free its tables. */
  private static final int MIN_WAIT_GRACE_COUNT = 3;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int FILLER_BYTES = 64 << 10;
  private static final int FILLERS_PER_SYNC = 16;

  private final LoopContext context;
  private final NodeLoop loop;
  private final SharedLog log;
  private final CountingStore store;
  private final Cleaner.LogOwner logOwner;
  private final LogReleaser releaser;
  private final StoreCompactor compactor;
  private final long deadlineNanos;
  private final long startDelayNanos;
  private final long intervalNanos;
  private final long splitGraceNanos;
  private final RunStarter runStarter;
  private final Age erasingAge = new Age();
  private final Age waitingAge = new Age();

  /** The start of the first segment that the round does not cover, or 0 between rounds. */
  private long endPosition;

  private boolean isAttemptRunning;
  private boolean hadOverlappingTables;
  private long copyDeletionCount;
  private long roundStartNanos;
  private long nextAttemptNanos;

  /** The cleaner. */
  interface RunStarter {
    /** Frees the segments that {@code census} selects, as far as one run can. */
    void requestRun(SegmentCensus census, Consumer<CleanerRun.Result> onFinished);
  }

  /**
   * The time since a deletion. It counts a suspension, and a wall clock that is set back does not
   * lower it.
   */
  private final class Age {
    private long deletionMicros = DeletionTimes.NONE;
    private long deletionNanos;

    /** Returns -1 for {@link DeletionTimes#NONE}. */
    long getNanos(long newDeletionMicros) {
      if (newDeletionMicros == DeletionTimes.NONE) {
        return -1;
      }
      long ageNanos =
          TimeUnit.MICROSECONDS.toNanos(Math.max(0, loop.getWallMicros() - newDeletionMicros));
      if (deletionMicros == newDeletionMicros) {
        ageNanos = Math.max(ageNanos, loop.getNanos() - deletionNanos);
      }
      deletionMicros = newDeletionMicros;
      deletionNanos = loop.getNanos() - ageNanos;
      return ageNanos;
    }
  }

  Eraser(
      LoopContext context,
      Cleaner.LogOwner logOwner,
      LogReleaser releaser,
      StoreCompactor compactor,
      Cleaner.Settings settings,
      RunStarter runStarter) {
    this.context = context;
    this.logOwner = logOwner;
    this.compactor = compactor;
    store = logOwner.getCountingStore();
    this.releaser = releaser;
    this.runStarter = runStarter;
    loop = context.loop();
    log = context.log();
    deadlineNanos = settings.eraseDeadlineNanos();
    intervalNanos = settings.intervalNanos();
    splitGraceNanos = Math.max(MIN_SPLIT_GRACE_NANOS, deadlineNanos / SPLIT_GRACE_DIVISOR);
    startDelayNanos = Math.max(0, deadlineNanos / 2 - EARLY_START_INTERVAL_COUNT * intervalNanos);
  }

  /** Returns how long ago the oldest record that may still be on the disk was deleted, or -1. */
  long getPendingNanos() {
    DeletionTimes times = store.getDeletionTimes();
    return Math.max(
        erasingAge.getNanos(times.erasingMicros()), waitingAge.getNanos(times.waitingMicros()));
  }

  /** Schedules a round, unless the store already has the times of its deletions. */
  void assumeDeletion() {
    if (!store.hadDeletionTimes()) {
      long wallMicros = loop.getWallMicros();
      changeTimes(times -> times.withDeletion(wallMicros), () -> {});
    }
  }

  void startAttemptIfDue() {
    DeletionTimes times = store.getDeletionTimes();
    boolean isRoundDue = waitingAge.getNanos(times.waitingMicros()) >= startDelayNanos;
    boolean isRoundRunning = erasingAge.getNanos(times.erasingMicros()) >= 0;
    if (isAttemptRunning) {
      return;
    }
    // A new round also takes over from one that is stuck, or that a restart has interrupted.
    if (isRoundDue || (isRoundRunning && endPosition == 0)) {
      isAttemptRunning = true;
      changeTimes(DeletionTimes::withStartedRound, this::startRound);
    } else if (isRoundRunning && loop.getNanos() - nextAttemptNanos >= 0) {
      isAttemptRunning = true;
      fillLastSegment();
    }
  }

  private void startRound() {
    context.counters().increment("erasure.round_started");
    roundStartNanos = loop.getNanos();
    endPosition = Math.ceilDiv(log.getEndPosition(), log.getSegmentBytes()) * log.getSegmentBytes();
    fillLastSegment();
  }

  /** Only a complete segment can be released, and an idle node would never complete it. */
  private void fillLastSegment() {
    if (log.getSyncedPosition() >= endPosition || log.isReserveLow()) {
      awaitDistinctTables(loop.getNanos());
      return;
    }
    int fillerBytes = Math.min(FILLER_BYTES, log.getSegmentBytes() / FILLERS_PER_SYNC);
    byte[] filler = new byte[fillerBytes];
    filler[0] = (byte) RecordType.FILLER;
    long maxPosition =
        Math.min(endPosition, log.getSyncedPosition() + (long) FILLERS_PER_SYNC * fillerBytes);
    while (log.getEndPosition() < maxPosition) {
      if (log.append(Unpooled.wrappedBuffer(filler)) == SharedLog.BUFFER_FULL) {
        break;
      }
    }
    log.requestSync();
    loop.schedule(POLL_NANOS, this::fillLastSegment);
  }

  /**
   * While a split has the tables of a parent and its children, the index counts records twice, and
   * a sealed parent still lists those that the children have deleted. A split gets {@link
   * #splitGraceNanos} to finish, and must then free those tables. If it cannot, a late attempt
   * frees what it can, and does not finish the round.
   */
  private void awaitDistinctTables(long startNanos) {
    checkOverlap(
        hasOverlap -> {
          long waitNanos = loop.getNanos() - startNanos;
          hadOverlappingTables = hasOverlap;
          copyDeletionCount = store.getCopyDeletionCount();
          logOwner.setErasing(!hasOverlap || waitNanos >= splitGraceNanos);
          if (hasOverlap && !(isLate() && waitNanos >= MIN_WAIT_GRACE_COUNT * splitGraceNanos)) {
            loop.schedule(intervalNanos, () -> awaitDistinctTables(startNanos));
          } else {
            countRecords();
          }
        });
  }

  private void checkOverlap(Consumer<Boolean> onChecked) {
    SplitTable splits = context.cluster().getPartitions().getSplits();
    loop.runBlocking(Priority.MAINTENANCE, () -> logOwner.hasOverlappingTables(splits), onChecked);
  }

  private boolean isLate() {
    return getPendingNanos() >= deadlineNanos / 4 * 3;
  }

  private void countRecords() {
    loop.runBlocking(
        Priority.MAINTENANCE,
        () -> new SegmentCensus(log, context.store(), endPosition),
        census ->
            runParts(
                census::countNextPart,
                () -> {
                  for (int count = census.getReadSegmentCount(); count > 0; count--) {
                    context.counters().increment("erasure.segment_read");
                  }
                  runStarter.requestRun(census, this::finishRun);
                }));
  }

  private void finishRun(CleanerRun.Result result) {
    if (result.hasMoreToFree() && hasStoredSegment(result.segmentsToErase())) {
      countRecords();
      return;
    }
    checkOverlap(
        hasOverlap -> {
          logOwner.setErasing(false);
          finishAttempt(
              result.segmentsToErase(),
              !hadOverlappingTables
                  && !hasOverlap
                  && copyDeletionCount == store.getCopyDeletionCount());
        });
  }

  private void finishAttempt(List<Long> selectedSegments, boolean isSelectionExact) {
    // Lagging replicas and exports get three quarters of the deadline, and then start again.
    releaser.releasePinnedRanges(
        isLate() ? endPosition : 0,
        () -> {
          boolean isComplete = isSelectionExact && !hasStoredSegment(selectedSegments);
          runParts(log.openEraser(), isComplete ? this::compactStore : this::scheduleRetry);
        });
  }

  private void compactStore() {
    compactor.compactStore(
        isCompacted -> {
          if (isCompacted) {
            changeTimes(DeletionTimes::withFinishedRound, this::finishRound);
          } else {
            scheduleRetry();
          }
        });
  }

  private boolean hasStoredSegment(List<Long> segments) {
    LogRanges ranges = LogRanges.copyOf(log.listStoredRanges());
    long segmentBytes = log.getSegmentBytes();
    return segments.stream()
        .anyMatch(segment -> ranges.overlaps(segment * segmentBytes, (segment + 1) * segmentBytes));
  }

  private void scheduleRetry() {
    context.counters().increment("erasure.attempt_incomplete");
    long nowNanos = loop.getNanos();
    nextAttemptNanos =
        nowNanos + Math.min(nowNanos - roundStartNanos, deadlineNanos / RETRY_DIVISOR);
    isAttemptRunning = false;
  }

  private void finishRound() {
    context.counters().increment("erasure.round_finished");
    endPosition = 0;
    isAttemptRunning = false;
  }

  /** Repeats the blocking {@code part} until it returns false, for at most half of the time. */
  private void runParts(BooleanSupplier part, Runnable onDone) {
    long startNanos = loop.getNanos();
    loop.runBlocking(
        Priority.MAINTENANCE,
        part::getAsBoolean,
        hasMore -> {
          if (hasMore) {
            loop.schedule(loop.getNanos() - startNanos, () -> runParts(part, onDone));
          } else {
            onDone.run();
          }
        });
  }

  private void changeTimes(UnaryOperator<DeletionTimes> change, Runnable onDone) {
    loop.runInStoreOrder(() -> store.changeDeletionTimes(change), _ -> onDone.run());
  }
}
