package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.replication.log.RecordType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node independent of the damaged ranges of its log, which are never rewritten. A round
 * checkpoints past them, searches the index for records in them, and has those fetched from other
 * replicas. Rounds repeat until one finds nothing. It runs on loop 0.
 */
final class LogRepair {
  private static final long MIN_ROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_ROUND_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Keeps the requests within what {@link RecordRepair} accepts at a time. */
  private static final int MAX_RUNNING_REPAIRS = 32;

  private static final int RECORDS_PER_READ_JOB = 128;

  private final LoopContext context;
  private final ScrubTarget target;
  private final Runnable onRepaired;
  private DamagedRanges nextRanges = new DamagedRanges();
  private long roundDelayNanos = MIN_ROUND_DELAY_NANOS;
  private long damagedRecordCount;
  private long previousFoundCount;
  private boolean isActive;

  LogRepair(LoopContext context, ScrubTarget target, Runnable onRepaired) {
    this.context = context;
    this.target = target;
    this.onRepaired = onRepaired;
  }

  void addRange(long start, long end) {
    nextRanges.addRange(start, end);
    if (!isActive) {
      isActive = true;
      context.loop().schedule(roundDelayNanos, this::startRound);
    }
  }

  boolean isActive() {
    return isActive;
  }

  long getDamagedRecordCount() {
    return damagedRecordCount;
  }

  private void startRound() {
    Round round = new Round(nextRanges);
    nextRanges = new DamagedRanges();
    long endPosition = round.ranges.getEndPosition();
    // A recovery that starts at the log's end reads the seal before it, which may be the damage.
    if (context.log().getEndPosition() <= endPosition) {
      context.log().append(Unpooled.wrappedBuffer(new byte[] {(byte) RecordType.FILLER}));
    }
    Runnable search =
        () -> {
          round.isCheckpointed =
              target.getRecoveryPosition() > endPosition
                  && target.getLowestImportPosition() >= endPosition;
          round.searchNextPartition(/* previousId= */ -1);
        };
    if (target.getRecoveryPosition() > endPosition) {
      search.run();
    } else {
      target.checkpointNode(search);
    }
  }

  private void finishRound(Round round) {
    // The count rises while the scrub reports new ranges, even if every repair succeeds.
    boolean hasProgress = round.foundCount != previousFoundCount;
    previousFoundCount = round.foundCount;
    damagedRecordCount = round.foundCount;
    if (round.foundCount > 0 || !round.isCheckpointed) {
      nextRanges.addAll(round.ranges);
      // The backoff is for records that no peer has, not for peers that are busy.
      roundDelayNanos =
          hasProgress
              ? MIN_ROUND_DELAY_NANOS
              : Math.min(2 * roundDelayNanos, MAX_ROUND_DELAY_NANOS);
    } else {
      roundDelayNanos = MIN_ROUND_DELAY_NANOS;
    }
    isActive = nextRanges.getRangeCount() > 0;
    if (isActive) {
      context.loop().schedule(roundDelayNanos, this::startRound);
    } else {
      onRepaired.run();
    }
  }

  private final class Round {
    final DamagedRanges ranges;

    /** Whether everything that refers to the ranges was in the index when the search began. */
    boolean isCheckpointed;

    long foundCount;
    private int runningCount;

    /** The rest of the search, while it waits for a repair to finish. */
    private @Nullable Runnable continuation;

    Round(DamagedRanges ranges) {
      this.ranges = ranges;
    }

    void searchNextPartition(int previousId) {
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              () -> PartitionKeys.findNextPartition(context.store(), previousId),
              partitionId -> {
                if (partitionId < 0) {
                  flushAndFinish();
                } else {
                  searchPage(partitionId, new DamageSearch(context, partitionId, ranges));
                }
              });
    }

    /** Without the flush, a crash would point the index at the damage again. */
    private void flushAndFinish() {
      context
          .loop()
          .runInStoreOrder(
              () -> {
                context.store().flush();
                return true;
              },
              _ -> finishRound(this));
    }

    private void searchPage(int partitionId, DamageSearch search) {
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              search::searchPage,
              page ->
                  verifyRecords(
                      page.records(),
                      damaged -> {
                        foundCount += damaged.size() + page.damagedPayloadCount();
                        damagedRecordCount = Math.max(damagedRecordCount, foundCount);
                        repairRecords(
                            partitionId,
                            damaged.iterator(),
                            page.hasMore()
                                ? () -> searchPage(partitionId, search)
                                : () -> searchNextPartition(partitionId));
                      }));
    }

    /**
     * Reads in parallel: a damaged entry can hold hundreds of records, and each is one disk read.
     */
    private void verifyRecords(
        List<DamageSearch.Candidate> candidates,
        Consumer<List<DamageSearch.Candidate>> onVerified) {
      List<DamageSearch.Candidate> damaged = new ArrayList<>();
      if (candidates.isEmpty()) {
        onVerified.accept(damaged);
        return;
      }
      int[] remainingJobCount = {Math.ceilDiv(candidates.size(), RECORDS_PER_READ_JOB)};
      for (int start = 0; start < candidates.size(); start += RECORDS_PER_READ_JOB) {
        var part =
            candidates.subList(start, Math.min(candidates.size(), start + RECORDS_PER_READ_JOB));
        context
            .loop()
            .runBlocking(
                Priority.CATCH_UP,
                () -> DamageSearch.selectDamagedRecords(context.log(), part),
                found -> {
                  damaged.addAll(found);
                  if (--remainingJobCount[0] == 0) {
                    onVerified.accept(damaged);
                  }
                });
      }
    }

    private void repairRecords(
        int partitionId, Iterator<DamageSearch.Candidate> records, Runnable onDone) {
      while (records.hasNext()) {
        if (runningCount == MAX_RUNNING_REPAIRS) {
          continuation = () -> repairRecords(partitionId, records, onDone);
          return;
        }
        DamageSearch.Candidate record = records.next();
        context.counters().increment("scrub.damaged_record");
        runningCount++;
        target.repairRecord(partitionId, record.name(), record.location(), this::onRepairFinished);
      }
      onDone.run();
    }

    private void onRepairFinished() {
      runningCount--;
      Runnable next = continuation;
      continuation = null;
      if (next != null) {
        next.run();
      }
    }
  }
}
