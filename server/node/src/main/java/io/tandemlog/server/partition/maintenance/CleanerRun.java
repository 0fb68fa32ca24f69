package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;

/**
 * One run of the cleaner. It scans the index to find the emptiest segments, and again to list their
 * records. It then moves those records and releases the segments, step by step. A record that fails
 * its verification stays, and so does its segment: the read error may pass, or the file may be
 * restored, and no other replica need have the record.
 *
 * <p>Only the changes of the index run in store order, a page at a time.
 */
final class CleanerRun {
  /** A flush costs a file of the store, so steps share one while they free little of the space. */
  private static final int HEADROOM_BYTES_PER_UNRELEASED_BYTE = 8;

  /**
   * The space that a run frees lowers its limit of the live fraction. It goes on up to this far
   * above that limit, so that its scans pay for a share of the log and not for a single step.
   */
  private static final double LIVE_FRACTION_MARGIN = 1.0 / 8;

  private static final int SEGMENT_BYTES_PER_PAGE_BYTE = 1024;

  private final LoopContext context;
  private final SharedLog log;
  private final Cleaner.LogOwner logOwner;
  private final LogReleaser releaser;
  private final long stepBytes;
  private final long maxBatchBytes;
  private final int pageBytes;
  private final Listener listener;
  private final CleanerReader reader;
  private final UsageScan usageScan;
  private final long tableCopyCount;

  /** What the steps have compacted since the last release. */
  private LogRanges unreleasedRanges = new LogRanges();

  private double startPressure;
  private boolean needsRepeat;
  private boolean hasMoreToFree;
  private boolean hasCompactedRange;

  interface Listener {
    /**
     * Reports the end of a run.
     *
     * @param needsRepeat whether garbage has stayed, and may be freed without another trim
     * @param hasMoreToFree whether the run has freed segments, and its copy limit has left others
     */
    void onFinished(
        long chunkCount, boolean needsRepeat, boolean hasMoreToFree, Long2LongMap damagePositions);
  }

  CleanerRun(
      LoopContext context,
      Cleaner.LogOwner logOwner,
      RecentTrims recentTrims,
      boolean isShortOfSpace,
      LogReleaser releaser,
      long endPosition,
      long stepBytes,
      Long2LongMap previousDamagePositions,
      Listener listener) {
    this.context = context;
    this.log = context.log();
    this.logOwner = logOwner;
    this.releaser = releaser;
    this.stepBytes = stepBytes;
    tableCopyCount = logOwner.getTableCopyCount();
    this.listener = listener;
    maxBatchBytes = Math.min(4 * stepBytes, context.largeReads().getMaxSmallBytes());
    pageBytes = Math.ceilDiv(log.getSegmentBytes(), SEGMENT_BYTES_PER_PAGE_BYTE);
    reader = new CleanerReader(log);
    LogUsage usage =
        new LogUsage(releaser.listReferencedRanges(endPosition), log.getSegmentBytes());
    usage.pinRange(endPosition, Long.MAX_VALUE);
    usageScan =
        new UsageScan(context, usage, recentTrims, isShortOfSpace, reader, previousDamagePositions);
  }

  void start() {
    runJob(
        () -> usageScan.addUnappliedRanges(logOwner.listUnappliedRanges()),
        new IndexScan(context, usageScan, this::selectSteps)::start);
  }

  private void selectSteps() {
    StepSelector selector = new StepSelector(log, usageScan.usage);
    startPressure = log.getSpacePressure();
    // The open pages of the steps take no more heap than a batch.
    int maxStepCount = Math.clamp(maxBatchBytes / pageBytes / 2, 1, Integer.MAX_VALUE);
    runJob(
        () -> {
          MovePlan.deletePages(context.store());
          selector.selectSteps(usageScan.unindexedRanges, startPressure, stepBytes, maxStepCount);
        },
        () -> {
          needsRepeat = selector.hasPinnedGarbage;
          hasMoreToFree = selector.hasMoreToFree;
          unreleasedRanges = selector.emptyRanges;
          releaseRanges(selector.steps.isEmpty() ? this::finish : () -> planMoves(selector.steps));
        });
  }

  private void planMoves(List<CleaningStep> steps) {
    MovePlan plan = new MovePlan(context.store(), steps, pageBytes);
    new IndexScan(
            context,
            (partitionId, name, chunk, liveOffset) ->
                plan.addRecords(
                    partitionId, name, chunk, usageScan.getRetainedOffset(name, chunk, liveOffset)),
            () -> runStep(steps, plan, 0))
        .start();
  }

  private void runStep(List<CleaningStep> steps, MovePlan plan, int stepIndex) {
    if (stepIndex == steps.size()
        || hasMissedTables()
        || (stepIndex > 0 && !shouldRunStep(steps.get(stepIndex)))) {
      needsRepeat |= stepIndex < steps.size();
      runJob(() -> MovePlan.deletePages(context.store()), () -> releaseRanges(this::finish));
      return;
    }
    new SegmentCompaction(
            context,
            steps.get(stepIndex),
            plan.getMoves(stepIndex),
            reader,
            maxBatchBytes,
            ranges -> finishStep(ranges, () -> runStep(steps, plan, stepIndex + 1)))
        .moveNextBatch();
  }

  private boolean shouldRunStep(CleaningStep step) {
    double pressure = log.getSpacePressure();
    if (pressure < startPressure
        && step.liveFraction() > LogUsage.getMaxLiveFraction(pressure) + LIVE_FRACTION_MARGIN) {
      hasMoreToFree = false;
      return false;
    }
    return step.liveBytes() <= log.getFreeBytes() / StepSelector.FREE_BYTES_PER_COPIED_BYTE;
  }

  private void finishStep(List<LogRange> compactedRanges, Runnable onFinished) {
    compactedRanges.forEach(range -> unreleasedRanges.addRange(range.start(), range.end()));
    if (unreleasedRanges.countBytes(0, Long.MAX_VALUE)
        >= log.getHeadroomBytes() / HEADROOM_BYTES_PER_UNRELEASED_BYTE) {
      releaseRanges(onFinished);
    } else {
      onFinished.run();
    }
  }

  private void releaseRanges(Runnable onReleased) {
    List<LogRange> ranges = unreleasedRanges.listRanges();
    unreleasedRanges = new LogRanges();
    needsRepeat |= hasMissedTables();
    if (ranges.isEmpty() || hasMissedTables()) {
      onReleased.run();
    } else {
      hasCompactedRange = true;
      runJob(context.store()::flush, () -> releaser.releaseRanges(ranges, onReleased));
    }
  }

  /** The scans may have passed a split's child before it had its parent's records, or its moves. */
  private boolean hasMissedTables() {
    return logOwner.getTableCopyCount() != tableCopyCount;
  }

  private void finish() {
    Long2LongMap damagePositions = reader.getDamagePositions();
    if (!damagePositions.isEmpty()) {
      context.counters().increment("cleaner.stopped_at_damage");
      LogRange damagedRange = reader.getDamagedRange();
      Scrubber.reportDamage(context, damagedRange.start(), damagedRange.end());
    }
    listener.onFinished(
        usageScan.chunkCount,
        needsRepeat || usageScan.hasRecentlyTrimmedRecords || !damagePositions.isEmpty(),
        hasMoreToFree && hasCompactedRange,
        damagePositions);
  }

  private void runJob(Runnable work, Runnable completion) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            () -> {
              work.run();
              return true;
            },
            _ -> completion.run());
  }
}
