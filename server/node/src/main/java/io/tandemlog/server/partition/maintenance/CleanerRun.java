package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.SpaceLedger.Job;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of the cleaner. It drops the trimmed records from the index, and releases the segments
 * that then have no live bytes. If others are worth freeing, it scans the index to list their
 * records, and moves those and releases the segments, step by step. A record that fails its
 * verification stays, and so does its segment: the read error may pass, or the file may be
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

  /** A step with a higher live fraction copies more than it frees. */
  private static final double DENSE_LIVE_FRACTION = 0.5;

  /**
   * A segment that has both copies and new entries must be compacted again. So steps append this
   * many segments of copies in a row, before the slow changes of the index let new entries in.
   */
  private static final int BURST_SEGMENT_COUNT = 8;

  private static final int SEGMENT_BYTES_PER_PAGE_BYTE = 1024;

  /**
   * A move takes up to about 16 times the size of its record, so two runs find a step that fits.
   */
  private static final int STEP_REDUCTION_FACTOR = 4;

  private static final int REDUCED_PLAN_DIVISOR = 4;

  private final LoopContext context;
  private final SharedLog log;
  private final Cleaner.LogOwner logOwner;
  private final LogReleaser releaser;
  private final SpaceForecast forecast;
  private final long maxBatchBytes;
  private final int pageBytes;
  private final Consumer<Result> listener;
  private final CleanerReader reader;
  private final RecordMover mover;
  private final Options options;
  private final IndexPruner pruner;
  private final long tableCopyCount;

  /** What the steps have compacted since the last release. */
  private LogRanges unreleasedRanges = new LogRanges();

  /** What those steps have copied. */
  private long burstBytes;

  /**
   * The end of the log from which no dense step starts. Other writes have then taken so much space
   * that a new run, which sees the trims since this one began, frees more for less.
   */
  private long denseEndPosition;

  private long nextStepBytes;
  private double startPressure;
  private boolean needsRepeat;
  private boolean hasMoreToFree;
  private boolean hasCompactedRange;

  /** The size of the index if this run has scanned it, and otherwise 0. */
  private long scannedChunkCount;

  private List<Long> segmentsToErase = List.of();

  /**
   * The end of a run.
   *
   * @param needsRepeat whether garbage has stayed, and may be freed without another trim
   * @param hasMoreToFree whether the run has freed segments, and its copy limit has left others
   * @param isExhausted whether the run has freed all that it can at the highest pressure
   * @param segmentsToErase what {@link Options#census} has selected, whether or not it was freed
   * @param nextStepBytes the {@link Options#stepBytes} for which the next run's moves should fit
   */
  record Result(
      long scannedChunkCount,
      boolean needsRepeat,
      boolean hasMoreToFree,
      boolean isExhausted,
      List<RecordMove> damagedRecords,
      List<Long> segmentsToErase,
      long nextStepBytes) {}

  /**
   * The start of a run.
   *
   * @param endPosition the position from which the log stays
   * @param stepBytes about what each step copies, which is at most {@code maxStepBytes}
   * @param allowsScan whether the run may read the whole index
   * @param damagedRecords the {@link Result#damagedRecords} of the preceding run
   * @param keepsTrimsForReads whether running reads keep recently trimmed records in the index
   * @param census if set, the run frees every segment that it selects
   */
  record Options(
      long endPosition,
      long stepBytes,
      long maxStepBytes,
      boolean isShortOfSpace,
      boolean allowsScan,
      List<RecordMove> damagedRecords,
      boolean keepsTrimsForReads,
      @Nullable SegmentCensus census) {}

  CleanerRun(
      LoopContext context,
      Cleaner.LogOwner logOwner,
      RecentTrims recentTrims,
      LogReleaser releaser,
      SpaceForecast forecast,
      Options options,
      Consumer<Result> listener) {
    this.context = context;
    this.log = context.log();
    this.logOwner = logOwner;
    this.releaser = releaser;
    this.forecast = forecast;
    this.options = options;
    tableCopyCount = logOwner.getTableCopyCount();
    this.listener = listener;
    maxBatchBytes = Math.min(4 * options.maxStepBytes, context.largeReads().getMaxSmallBytes());
    nextStepBytes = options.stepBytes;
    pageBytes = Math.ceilDiv(log.getSegmentBytes(), SEGMENT_BYTES_PER_PAGE_BYTE);
    reader = new CleanerReader(log);
    mover = new RecordMover(context);
    pruner =
        new IndexPruner(
            context,
            options.keepsTrimsForReads ? recentTrims::getReadableOffset : _ -> Long.MAX_VALUE);
  }

  void start() {
    CountingStore counts = logOwner.getCountingStore();
    if (counts.needsRecount() && options.allowsScan) {
      new IndexRecount(context, counts)
          .countRecords(
              chunkCount -> {
                scannedChunkCount = chunkCount;
                pruner.pruneRemainingPages(this::startSelection);
              });
    } else {
      pruner.pruneRemainingPages(this::startSelection);
    }
  }

  private void startSelection() {
    // A position passes from an unapplied entry to an unpublished payload and then to the index.
    // These reads follow that order, so they miss none that passes on meanwhile.
    LogRanges unindexedRanges = new LogRanges();
    runJob(
        () -> addUnindexedRanges(unindexedRanges),
        () ->
            context
                .loop()
                .runInStoreOrder(
                    logOwner.getCountingStore()::copyLiveBytes,
                    liveBytes -> finishSelection(unindexedRanges, liveBytes)));
  }

  private void finishSelection(LogRanges unindexedRanges, SegmentBytes liveBytes) {
    startPressure = forecast.getCompactionPressure();
    List<LogRange> referencedRanges = releaser.listReferencedRanges(options.endPosition);
    context
        .loop()
        .runBlocking(
            Cleaner.selectPriority(context.log()),
            () -> selectSteps(referencedRanges, unindexedRanges, liveBytes),
            selector -> {
              needsRepeat |= selector.hasPinnedGarbage;
              hasMoreToFree = selector.hasMoreToFree;
              unreleasedRanges = selector.emptyRanges;
              releaseRanges(
                  selector.steps.isEmpty() ? this::finish : () -> planMoves(selector.steps));
            });
  }

  private StepSelector selectSteps(
      List<LogRange> referencedRanges, LogRanges unindexedRanges, SegmentBytes liveBytes) {
    LogUsage usage = new LogUsage(referencedRanges, log.getSegmentBytes(), liveBytes);
    if (options.census != null) {
      segmentsToErase = options.census.listSegmentsToErase(liveBytes);
      segmentsToErase.forEach(usage::requireSegment);
    }
    usage.pinRange(options.endPosition, Long.MAX_VALUE);
    // Otherwise every run would select such a segment again, and free nothing.
    options.damagedRecords.stream()
        .filter(this::isStillDamaged)
        .forEach(move -> usage.pinRange(move.source().position(), move.source().position() + 1));
    MovePlan.deletePages(context.store());
    StepSelector selector = new StepSelector(log, usage);
    selector.findCandidates(unindexedRanges, startPressure);
    boolean isWorthMoving = selector.isWorthMoving(options.isShortOfSpace);
    if (isWorthMoving && options.allowsScan) {
      // The open pages of the steps take no more heap than a batch.
      selector.selectSteps(
          options.stepBytes, Math.clamp(maxBatchBytes / pageBytes / 2, 1, Integer.MAX_VALUE));
    } else {
      needsRepeat = isWorthMoving;
      selector.selectEmptyRanges();
    }
    return selector;
  }

  private void addUnindexedRanges(LogRanges ranges) {
    logOwner.listUnappliedRanges().forEach(range -> ranges.addRange(range.start(), range.end()));
    KeyValueStore store = context.store();
    for (int partitionId = PartitionKeys.findNextPartition(store, -1);
        partitionId >= 0;
        partitionId = PartitionKeys.findNextPartition(store, partitionId)) {
      for (PayloadLocation payload : PayloadLocation.load(store, partitionId)) {
        ranges.addRange(payload.position(), payload.position() + payload.length());
      }
    }
  }

  private boolean isStillDamaged(RecordMove move) {
    RecordLocation source = move.source();
    IndexChunk chunk =
        PartitionKeys.findChunk(context.store(), move.partitionId(), move.name(), source.offset());
    return chunk != null
        && chunk.getPosition(source.offset()) == source.position()
        && !reader.readRecord(move, Unpooled.buffer());
  }

  private void planMoves(List<CleaningStep> steps) {
    context.counters().increment("cleaner.listed_moves");
    MovePlan plan =
        new MovePlan(
            context.store(),
            log.getSpaceLedger().getAccount(Job.LOG_RELEASE),
            steps,
            pageBytes,
            getMaxPlanBytes());
    new IndexScan(
            context,
            context.store(),
            (partitionId, name, chunk, liveOffset) ->
                plan.addRecords(
                    partitionId,
                    name,
                    chunk,
                    options.isShortOfSpace ? liveOffset : chunk.getFirstOffset()),
            chunkCount -> {
              scannedChunkCount = chunkCount;
              denseEndPosition = log.getEndPosition() + Cleaner.getPauseBytes(log);
              adjustStepBytes(steps, plan);
              runStep(steps, plan, 0);
            })
        .scanRemainingPages();
  }

  /**
   * Steps are reduced only if names outweigh records. The index entries that a step rewrites then
   * take as much space as its moves, and the store counts twice.
   */
  private long getMaxPlanBytes() {
    long maxBytes = log.getFreeBytes() / StepSelector.FREE_BYTES_PER_COPIED_BYTE;
    return options.stepBytes < options.maxStepBytes ? maxBytes / REDUCED_PLAN_DIVISOR : maxBytes;
  }

  /** Otherwise every run would select and give up the same first step. */
  private void adjustStepBytes(List<CleaningStep> steps, MovePlan plan) {
    if (plan.getCompleteStepCount() == 0) {
      context.counters().increment("cleaner.step_abandoned");
      nextStepBytes =
          Math.ceilDiv(
              Math.min(options.stepBytes, steps.getFirst().liveBytes()), STEP_REDUCTION_FACTOR);
    } else if (plan.getCompleteStepCount() == steps.size()) {
      nextStepBytes =
          Math.clamp(STEP_REDUCTION_FACTOR * options.stepBytes, 1, options.maxStepBytes);
    }
  }

  private void runStep(List<CleaningStep> steps, MovePlan plan, int stepIndex) {
    if (stepIndex == plan.getCompleteStepCount()
        || hasMissedTables()
        || (stepIndex > 0 && !shouldRunStep(steps.get(stepIndex)))) {
      needsRepeat |= stepIndex < steps.size();
      hasMoreToFree |= stepIndex == plan.getCompleteStepCount() && stepIndex < steps.size();
      runJob(() -> MovePlan.deletePages(context.store()), () -> releaseRanges(this::finish));
      return;
    }
    denseEndPosition += steps.get(stepIndex).liveBytes();
    burstBytes += steps.get(stepIndex).liveBytes();
    SpaceLedger.Reservation reservation =
        log.getSpaceLedger().reserveForLogRelease(steps.get(stepIndex).liveBytes());
    new SegmentCompaction(
            context,
            steps.get(stepIndex),
            plan.getMoves(stepIndex),
            reader,
            mover,
            maxBatchBytes,
            ranges -> {
              reservation.close();
              needsRepeat |= ranges.isEmpty();
              forecast.recordCopies(steps.get(stepIndex).liveBytes());
              ranges.forEach(range -> unreleasedRanges.addRange(range.start(), range.end()));
              Runnable nextStep = () -> runStep(steps, plan, stepIndex + 1);
              if (stepIndex + 1 < steps.size() && canShareRelease(steps.get(stepIndex + 1))) {
                nextStep.run();
              } else {
                releaseRanges(nextStep);
              }
            })
        .moveNextBatch();
  }

  private boolean shouldRunStep(CleaningStep step) {
    if (options.census == null
        && step.liveFraction() > DENSE_LIVE_FRACTION
        && log.getEndPosition() > denseEndPosition) {
      hasMoreToFree = true;
      return false;
    }
    double pressure = forecast.getCompactionPressure();
    if (pressure < startPressure
        && options.census == null
        && step.liveFraction() > LogUsage.getMaxLiveFraction(pressure) + LIVE_FRACTION_MARGIN) {
      hasMoreToFree = false;
      return false;
    }
    return step.liveBytes() <= log.getFreeBytes() / StepSelector.FREE_BYTES_PER_COPIED_BYTE;
  }

  /** A burst ends before the space that it withholds reaches half of the headroom. */
  private boolean canShareRelease(CleaningStep nextStep) {
    long unreleasedBytes = unreleasedRanges.countBytes(0, Long.MAX_VALUE);
    long headroomBytes = log.getHeadroomBytes();
    return unreleasedBytes < headroomBytes / HEADROOM_BYTES_PER_UNRELEASED_BYTE
        || (burstBytes < (long) BURST_SEGMENT_COUNT * log.getSegmentBytes()
            && unreleasedBytes + nextStep.liveBytes() <= headroomBytes / 2);
  }

  private void releaseRanges(Runnable onReleased) {
    burstBytes = 0;
    mover.commit(() -> releaseCommittedRanges(onReleased));
  }

  private void releaseCommittedRanges(Runnable onReleased) {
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
    List<RecordMove> damagedRecords = reader.listDamagedRecords();
    if (!damagedRecords.isEmpty()) {
      context.counters().increment("cleaner.stopped_at_damage");
      LogRange damagedRange = reader.getDamagedRange();
      Scrubber.reportDamage(context, damagedRange.start(), damagedRange.end());
    }
    listener.accept(
        new Result(
            scannedChunkCount,
            needsRepeat
                || pruner.hasRetainedRecords
                || !damagedRecords.isEmpty()
                || logOwner.getCountingStore().needsRecount(),
            hasMoreToFree && hasCompactedRange,
            options.allowsScan && startPressure == 1 && !(hasMoreToFree && hasCompactedRange),
            damagedRecords,
            segmentsToErase,
            nextStepBytes));
  }

  private void runJob(Runnable work, Runnable completion) {
    context
        .loop()
        .runBlocking(
            Cleaner.selectPriority(context.log()),
            () -> {
              work.run();
              return true;
            },
            _ -> completion.run());
  }
}
