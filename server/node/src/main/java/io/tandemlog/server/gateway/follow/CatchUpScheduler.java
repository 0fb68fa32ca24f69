package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.gateway.output.OutputMonitor;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.FetchRefusal;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches records for one loop's follows that are behind and have credit. Connections take turns,
 * and so do the follows of a connection, within the {@link FetchBudgets}.
 */
final class CatchUpScheduler {

  /**
   * A follow has one fetch in flight, so this over the round trip must exceed the busiest stream's
   * rate.
   */
  private static final int MAX_FETCH_BYTES = 2 << 20;

  private static final int MAX_FETCH_RECORDS = 4096;
  static final int MIN_FETCH_BYTES = 4096;
  private static final int MARGIN_RECORDS = 8;

  /** A stream is busy if it gains one record while this many are fetched. */
  private static final int BUSY_STREAM_RATIO = 16;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_LEVEL = 4;

  final FetchBudgets budgets;
  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final OutputMonitor outputMonitor;

  /** The queues that wait for the output budget. They count as active. */
  private final ArrayDeque<CatchUpQueue> blockedQueues = new ArrayDeque<>();

  /** The queues that wait for the fetch budgets. They count as active. */
  private final ArrayDeque<CatchUpQueue> waitingQueues = new ArrayDeque<>();

  private final ArrayDeque<CatchUpQueue> activeQueues = new ArrayDeque<>();

  /** How many rounds of fetches each partition has refused since its last result. */
  private final Int2IntOpenHashMap backoffLevelsByPartition = new Int2IntOpenHashMap();

  private boolean isStartScheduled;
  private boolean prefersActiveConsumers;

  CatchUpScheduler(LoopContext context, UpstreamRequests upstream, OutputMonitor outputMonitor) {
    this.context = context;
    this.upstream = upstream;
    this.outputMonitor = outputMonitor;
    budgets = new FetchBudgets(context.cluster(), outputMonitor.getBudgetBytes());
    outputMonitor.setPollListener(this::retryBlockedQueues);
  }

  void enqueue(Follow follow, boolean isUrgent) {
    follow.setPhase(Follow.Phase.QUEUED);
    // A read has a timeout, so it cannot wait behind all follows of its connection.
    follow.owner.catchUpQueue.add(follow, isUrgent || follow.isSnapshot() || canGoLive(follow));
    activate(follow.owner.catchUpQueue);
  }

  /** Returns whether the follow of a busy stream has credit for all that it has missed. */
  private static boolean canGoLive(Follow follow) {
    return follow.getUrgentFetchBytes() > 0
        && follow.subscription != null
        && follow.subscription.tailOffset - follow.nextOffset <= follow.recordCredit;
  }

  /** Ends a follow, whose outstanding request is {@code request}. */
  void cancel(Follow follow, @Nullable UpstreamRequest<?, ?> request) {
    boolean wasQueued = follow.getPhase() == Follow.Phase.QUEUED;
    follow.setPhase(Follow.Phase.ENDED);
    if (wasQueued) {
      follow.owner.catchUpQueue.onFollowEnded(follow);
    }
    if (request instanceof Fetch fetch) {
      releaseBudget(fetch);
    }
  }

  /** Gives the queue turns again, if it has follows and capacity. */
  void activate(CatchUpQueue queue) {
    if (!queue.isActive && queue.canFetch()) {
      queue.isActive = true;
      activeQueues.add(queue);
    }
    if (!isStartScheduled && activeQueues.size() + waitingQueues.size() > 0) {
      isStartScheduled = true;
      context.loop().deferWork(this::startFetches);
    }
  }

  /**
   * Each stalled client keeps its memory until the stall timeout. So that a reader does not wait
   * behind all of them for every record, it goes first in every second admission.
   */
  private void retryBlockedQueues() {
    List<CatchUpQueue> queues = new ArrayList<>(blockedQueues);
    blockedQueues.clear();
    queues.sort(
        Comparator.comparing(
            queue -> queue.owner.output.hasConsumedOutput() != prefersActiveConsumers));
    queues.reversed().forEach(waitingQueues::addFirst);
    startFetches();
    if (!queues.isEmpty() && !queues.getFirst().equals(blockedQueues.peek())) {
      prefersActiveConsumers = !prefersActiveConsumers;
    }
  }

  private void startFetches() {
    isStartScheduled = false;
    while (!waitingQueues.isEmpty()) {
      activeQueues.addFirst(waitingQueues.removeLast());
    }
    while (!activeQueues.isEmpty()) {
      CatchUpQueue queue = activeQueues.remove();
      queue.isActive = queue.canFetch();
      if (!queue.isActive) {
        continue;
      }
      CatchUpQueue.Turn turn = queue.findTurn();
      if (turn == null) {
        waitingQueues.add(queue);
        continue;
      }
      int availableBytes =
          queue.owner.output.getAvailableBudgetBytes(budgets.getOutstandingBytes());
      if (availableBytes < Math.max(MIN_FETCH_BYTES, turn.follow().getLargeRecordBytes())) {
        // The connection's next follow may have smaller records.
        turn.partition().skipFollow(turn.isUrgent());
        blockedQueues.add(queue);
        outputMonitor.schedulePoll();
      } else {
        startFetch(turn, Math.min(availableBytes, turn.availableBytes()));
        activeQueues.add(queue);
      }
    }
  }

  private void startFetch(CatchUpQueue.Turn turn, int availableBytes) {
    Follow follow = turn.follow();
    Subscription subscription = follow.subscription;
    if (subscription != null
        && follow.nextOffset < subscription.tailOffset
        && follow.hasCredit()
        && context.cluster().getLeader(subscription.partitionId) != ClusterView.NO_NODE) {
      Fetch fetch = new Fetch(turn, subscription, availableBytes);
      turn.partition().takeFollow(turn.isUrgent(), fetch.maxBytes);
      follow.setPhase(Follow.Phase.FETCHING);
      follow.owner.submitRequest(follow, fetch);
      return;
    }
    turn.partition().takeFollow(turn.isUrgent(), /* maxBytes= */ 0);
    if (subscription != null) {
      // Without a leader the follow stays idle. The subscription's renewal advances it.
      follow.setPhase(Follow.Phase.IDLE);
      subscription.resumeFollow(follow);
      if (follow.nextOffset >= subscription.tailOffset) {
        follow.owner.advanceFollow(follow);
      }
    }
  }

  private void releaseBudget(Fetch fetch) {
    fetch.isOutstanding = false;
    fetch.partition.releaseBytes(fetch.maxBytes);
    activate(fetch.follow.owner.catchUpQueue);
  }

  private final class Fetch extends UpstreamRequest<FetchRequest, FetchResult> {
    final Follow follow;
    final Subscription subscription;
    final long offset;
    final int maxRecords;
    final int maxBytes;
    final long knownTailOffset;
    final boolean isUrgent;
    final CatchUpQueue.PartitionQueue partition;
    final int backoffLevel;
    boolean isOutstanding = true;

    Fetch(CatchUpQueue.Turn turn, Subscription subscription, int availableBytes) {
      super(subscription.partitionId, FetchRequest.TYPE);
      follow = turn.follow();
      partition = turn.partition();
      this.subscription = subscription;
      isUrgent = turn.isUrgent() && !follow.isSnapshot();
      backoffLevel = backoffLevelsByPartition.get(subscription.partitionId);
      knownTailOffset = subscription.tailOffset;
      offset = follow.nextOffset;
      // The smallest fetch can hold many more records than a small credit lets through.
      int usefulRecords =
          follow.isHeadersOnly || follow.byteCredit >= MIN_FETCH_BYTES
              ? MAX_FETCH_RECORDS
              : MARGIN_RECORDS
                  + follow.byteCredit / Math.max(1, follow.owner.catchUpQueue.estimatedRecordBytes);
      maxRecords = Math.min(follow.recordCredit, usefulRecords);
      // The margin covers larger records, and the few that the stream gains meanwhile.
      long backlog = Math.min(subscription.tailOffset - offset, maxRecords);
      long recordCount = backlog + Math.min(backlog, MARGIN_RECORDS + backlog / 4);
      long estimatedBytes =
          Math.max(
              recordCount * follow.owner.catchUpQueue.estimatedRecordBytes,
              canGoLive(follow) ? follow.getUrgentFetchBytes() : 0);
      long limit =
          follow.isHeadersOnly ? MAX_FETCH_BYTES : Math.min(follow.byteCredit, MAX_FETCH_BYTES);
      maxBytes =
          Math.clamp(
              Math.min(limit, estimatedBytes),
              Math.max(MIN_FETCH_BYTES, follow.getLargeRecordBytes()),
              availableBytes);
    }

    @Override
    protected FetchRequest createBody() {
      return new FetchRequest(
          subscription,
          offset,
          maxRecords,
          maxBytes,
          isUrgent,
          follow.acceptsTrimmed(),
          StoredRecord.UNKNOWN_CHECKSUM);
    }

    /**
     * The fetch keeps its budget during the backoff, which limits the rate of refused fetches. Its
     * follow then queues again, so that a stream that is always refused blocks no other.
     */
    @Override
    protected boolean tryHandleRefusal(ErrorDetail error) {
      if (error.equals(FetchRefusal.IRREPARABLE) && follow.nextOffset == offset) {
        follow.owner.end(follow, ErrorDetail.ofDamaged(subscription.toString(), offset));
        return true;
      }
      backoffLevelsByPartition.put(
          subscription.partitionId, Math.min(backoffLevel + 1, MAX_BACKOFF_LEVEL));
      context.loop().schedule(MIN_BACKOFF_NANOS << backoffLevel, this::endBackoff);
      return true;
    }

    private void endBackoff() {
      if (isOutstanding) {
        upstream.cancel(this);
        follow.owner.completeRequest(follow);
        releaseBudget(this);
        follow.setPhase(Follow.Phase.IDLE);
        if (isUrgent) {
          enqueue(follow, /* isUrgent= */ true);
        } else {
          follow.owner.advanceFollow(follow);
        }
      }
    }

    @Override
    protected void onResult(FetchResult result) {
      ConnectionFollows owner = follow.owner;
      owner.completeRequest(follow);
      releaseBudget(this);
      backoffLevelsByPartition.remove(subscription.partitionId);
      if (owner.service.acceptHistory(subscription, result.timelineId(), result.epoch())
          && follow.getPhase() == Follow.Phase.FETCHING) {
        deliverResult(result);
      }
      if (follow.getPhase() == Follow.Phase.FETCHING) {
        follow.setPhase(Follow.Phase.IDLE);
        subscription.resumeFollow(follow);
        if (follow.nextOffset < subscription.tailOffset && isNextTurnUrgent()) {
          enqueue(follow, /* isUrgent= */ true);
        } else {
          owner.advanceFollow(follow);
        }
      }
    }

    private void deliverResult(FetchResult result) {
      long firstOffset = result.firstOffset();
      boolean hasRecords = result.records().isReadable();
      long meanRecordBytes = offerRecords(result);
      if (!hasRecords && !result.isDeleted() && follow.nextOffset < firstOffset) {
        follow.owner.end(
            follow, ErrorDetail.ofTrimmed(subscription.toString(), follow.nextOffset, firstOffset));
      }
      subscription.updateTail(result.nextOffset(), result.isDeleted());
      // The tail moves during a fetch, so a fetch for the known backlog would never reach it.
      long gainedCount = subscription.tailOffset - knownTailOffset;
      long expectedCount = subscription.tailOffset - follow.nextOffset + 2 * gainedCount;
      follow.setUrgentFetchBytes(
          gainedCount > 0 && isNextTurnUrgent()
              ? Math.clamp(expectedCount * meanRecordBytes, 0, MAX_FETCH_BYTES)
              : 0);
    }

    /**
     * A follow that lacks only the records of the last round trip is about to go live, and one of a
     * busy stream accumulates lag while it waits. Behind all others, neither would ever catch up.
     */
    private boolean isNextTurnUrgent() {
      return follow.nextOffset >= knownTailOffset
          || (subscription.tailOffset - knownTailOffset) * BUSY_STREAM_RATIO
              > follow.nextOffset - offset;
    }

    /**
     * Returns the records' mean size. The last one is only a timestamp and a length, if it exceeded
     * {@code maxBytes}.
     */
    private long offerRecords(FetchResult result) {
      int recordCount = 0;
      long totalBytes = 0;
      int length = 0;
      int refusedBytes = 0;
      for (FetchResult.RecordCursor cursor = result.openCursor(); cursor.advance(); recordCount++) {
        length = cursor.getLength();
        totalBytes += length;
        if (cursor.hasRecord()) {
          follow.owner.offerRecord(
              follow, offset + recordCount, cursor.getTimestamp(), result.records(), length);
          follow.owner.fetchedBytes += length;
          if (follow.nextOffset == offset + recordCount) {
            // Decompressed, the record may need more of the output budget than its fetch did.
            refusedBytes = follow.owner.getSentLength(follow, result.records(), length);
          }
        }
      }
      follow.setLargeRecordBytes(Math.max(length, refusedBytes));
      if (recordCount == 0) {
        return 0;
      }
      CatchUpQueue queue = follow.owner.catchUpQueue;
      long meanBytes = Math.min(totalBytes / recordCount, MAX_FETCH_BYTES);
      queue.estimatedRecordBytes = (int) ((3L * queue.estimatedRecordBytes + meanBytes) / 4);
      return meanBytes;
    }
  }
}
