package io.tandemlog.server.partition.maintenance;

import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Divides the segments that are worth freeing into steps, the emptiest first. A step consists of
 * whole batches, because a checksum needs all of its frame.
 */
final class StepSelector {
  /** Copies take space before any is freed, and the log buffer needs the rest of the reserve. */
  private static final int FREE_BYTES_PER_TARGET_BYTE = 8;

  private static final int HEADROOM_BYTES_PER_TARGET_BYTE = 4;

  /** The hard limit, for a single segment or for large batches at the edges of the segments. */
  static final int FREE_BYTES_PER_COPIED_BYTE = 2;

  /**
   * Listing the records to move takes a scan of the whole index. With enough free space, that waits
   * until it frees one of this many segments, so its cost per freed byte is bounded.
   */
  private static final int SEGMENTS_PER_FREED_SEGMENT = 4;

  /** The selected ranges that have no record to move. */
  final LogRanges emptyRanges = new LogRanges();

  final List<CleaningStep> steps = new ArrayList<>();

  /** Whether the limits of one run have left segments that are worth freeing. */
  boolean hasMoreToFree;

  boolean hasPinnedGarbage;

  private final SharedLog log;
  private final LogUsage usage;
  private final LogRanges storedRanges;
  private final LogRanges selectedRanges = new LogRanges();

  /** What the run may still copy. That also bounds the size of its {@link MovePlan}. */
  private long remainingBytes;

  /** The segments that are worth freeing, and that no step has yet. */
  private List<Long> candidates = List.of();

  StepSelector(SharedLog log, LogUsage usage) {
    this.log = log;
    this.usage = usage;
    storedRanges = LogRanges.copyOf(log.listStoredRanges());
  }

  /** Finds the segments that are worth freeing, outside {@code pinnedRanges}. */
  void findCandidates(LogRanges pinnedRanges, double spacePressure) {
    int candidateCount = usage.listCandidates(spacePressure).size();
    pinnedRanges.listRanges().forEach(range -> usage.pinRange(range.start(), range.end()));
    candidates = usage.listCandidates(spacePressure);
    hasPinnedGarbage = candidates.size() < candidateCount;
  }

  /** Returns whether the candidates pay for a scan of the index. */
  boolean isWorthMoving(boolean isShortOfSpace) {
    return !candidates.isEmpty()
        && (isShortOfSpace
            || candidates.stream().anyMatch(usage::isRequired)
            || candidates.size() * SEGMENTS_PER_FREED_SEGMENT >= usage.getSegmentCount());
  }

  /** Selects only {@link #emptyRanges}. Blocks. */
  void selectEmptyRanges() {
    addSteps(usage.limitCandidates(candidates, 0, 0), Long.MAX_VALUE, 1);
    hasMoreToFree = false;
  }

  /** Also selects steps of about {@code stepBytes} to copy. Blocks. */
  void selectSteps(long stepBytes, int maxStepCount) {
    long targetBytes = Math.min(stepBytes, log.getFreeBytes() / FREE_BYTES_PER_TARGET_BYTE);
    if (!log.isNearlyFull()) {
      // The copies of one step must not be what makes the node refuse commits.
      targetBytes = Math.min(targetBytes, log.getHeadroomBytes() / HEADROOM_BYTES_PER_TARGET_BYTE);
    }
    remainingBytes = log.getFreeBytes() / FREE_BYTES_PER_COPIED_BYTE;
    while (!candidates.isEmpty() && steps.size() < maxStepCount) {
      List<Long> segments = usage.limitCandidates(candidates, targetBytes, remainingBytes);
      if (segments.isEmpty()) {
        break;
      }
      addSteps(segments, Math.max(targetBytes, log.getHeadroomBytes() / 2), maxStepCount);
      candidates = candidates.subList(segments.size(), candidates.size());
    }
    hasMoreToFree |= !candidates.isEmpty();
  }

  /**
   * The batches at the edges of {@code segments} can have several times their live bytes. So a step
   * ends at {@code targetBytes} of whole batches, or its copies could use up the headroom.
   */
  private void addSteps(List<Long> segments, long targetBytes, int maxStepCount) {
    Iterator<LogRange> mergedRanges = usage.mergeSegments(segments).iterator();
    while (mergedRanges.hasNext()) {
      boolean isLastStep = steps.size() + 1 >= maxStepCount;
      LogRanges ranges = new LogRanges();
      long bytesBefore = remainingBytes;
      do {
        addBatches(mergedRanges.next(), ranges);
      } while (mergedRanges.hasNext()
          && (isLastStep || bytesBefore - remainingBytes < targetBytes));
      addStep(ranges, bytesBefore - remainingBytes, usage.getLiveFraction(segments.getFirst()));
    }
  }

  private void addStep(LogRanges ranges, long liveBytes, double liveFraction) {
    selectedRanges.listRanges().forEach(range -> ranges.removeRange(range.start(), range.end()));
    List<LogRange> liveRanges = new ArrayList<>();
    for (LogRange range : ranges.listRanges()) {
      selectedRanges.addRange(range.start(), range.end());
      if (usage.estimateLiveBytes(range) == 0) {
        emptyRanges.addRange(range.start(), range.end());
      } else {
        liveRanges.add(range);
      }
    }
    if (!liveRanges.isEmpty()) {
      steps.add(new CleaningStep(liveRanges, liveBytes, liveFraction));
    }
  }

  /** Drops segments from {@code segments} until their batches are unpinned and worth copying. */
  private void addBatches(LogRange segments, LogRanges ranges) {
    for (long start = segments.start(), end = segments.end(); start < end; ) {
      LogRange batches = log.extendToBatches(start, end);
      long liveBytes = usage.estimateLiveBytes(batches);
      if (liveBytes <= remainingBytes
          && !usage.isPinned(batches.start(), batches.end())
          && usage.isWorthCompacting(batches, storedRanges)) {
        ranges.addRange(batches.start(), batches.end());
        remainingBytes -= liveBytes;
        return;
      }
      hasMoreToFree |= liveBytes > remainingBytes;
      if (getEdgeCost(batches.start(), start) > getEdgeCost(end, batches.end())) {
        start += log.getSegmentBytes();
      } else {
        end -= log.getSegmentBytes();
      }
    }
  }

  private long getEdgeCost(long start, long end) {
    return start < end && usage.isPinned(start, end)
        ? Long.MAX_VALUE
        : usage.estimateLiveBytes(new LogRange(start, end));
  }
}
