package io.tandemlog.server.follow;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.ClusterView;
import io.tandemlog.server.core.DataMessages;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.relay.UpstreamRequest;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches records for one loop's follows that are behind and have credit. Connections take turns,
 * and so do the follows of a connection, under a budget of outstanding bytes for each and for all.
 */
final class CatchUpScheduler {
  private static final int LOOP_BUDGET_BYTES = 8 << 20;
  private static final int CONNECTION_BUDGET_BYTES = 2 << 20;
  private static final int MAX_FETCH_BYTES = 512 << 10;
  private static final int MAX_FETCH_RECORDS = 4096;
  private static final int ESTIMATED_RECORD_BYTES = 4096;

  /** After this long a fetch stops counting, so that one silent partition delays no other. */
  private static final long BUDGET_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LoopContext context;
  private final ArrayDeque<Queue> activeQueues = new ArrayDeque<>();
  private final ObjectLinkedOpenHashSet<Fetch> countedFetches = new ObjectLinkedOpenHashSet<>();
  private int outstandingBytes;
  private boolean isStartScheduled;
  private boolean isTimerSet;

  /** One connection's follows that wait for a turn. */
  static final class Queue {
    private final ConnectionFollows owner;
    private ArrayDeque<Follow> follows = new ArrayDeque<>(0);
    private int endedCount;
    private int outstandingBytes;
    private boolean isActive;

    Queue(ConnectionFollows owner) {
      this.owner = owner;
    }

    /** An {@code ArrayDeque} never shrinks, so a drained one is replaced. */
    private Follow takeFollow() {
      Follow follow = follows.remove();
      follows = follows.isEmpty() ? new ArrayDeque<>(0) : follows;
      return follow;
    }

    private boolean canFetch() {
      return !follows.isEmpty()
          && outstandingBytes < Math.min(CONNECTION_BUDGET_BYTES, owner.getRoomBytes());
    }
  }

  CatchUpScheduler(LoopContext context) {
    this.context = context;
  }

  void enqueue(Follow follow) {
    follow.setPhase(Follow.Phase.QUEUED);
    follow.owner.catchUpQueue.follows.add(follow);
    activate(follow.owner.catchUpQueue);
  }

  /** Ends a follow, whose outstanding request is {@code request}. */
  void cancel(Follow follow, @Nullable UpstreamRequest request) {
    boolean wasQueued = follow.getPhase() == Follow.Phase.QUEUED;
    follow.setPhase(Follow.Phase.ENDED);
    Queue queue = follow.owner.catchUpQueue;
    if (wasQueued && ++queue.endedCount > queue.follows.size() / 2) {
      queue.follows.removeIf(queued -> queued.getPhase() == Follow.Phase.ENDED);
      queue.follows = new ArrayDeque<>(queue.follows);
      queue.endedCount = 0;
    }
    if (request instanceof Fetch fetch) {
      releaseBudget(fetch);
    }
  }

  /** Gives the queue turns again, if it has follows and room. */
  void activate(Queue queue) {
    if (!queue.isActive && queue.canFetch()) {
      queue.isActive = true;
      activeQueues.add(queue);
    }
    if (!isStartScheduled && !activeQueues.isEmpty()) {
      isStartScheduled = true;
      context.loop().deferWork(this::startFetches);
    }
  }

  private void startFetches() {
    isStartScheduled = false;
    while (outstandingBytes < LOOP_BUDGET_BYTES && !activeQueues.isEmpty()) {
      Queue queue = activeQueues.remove();
      queue.isActive = queue.canFetch();
      if (queue.isActive) {
        startFetch(queue, queue.takeFollow());
        activeQueues.add(queue);
      }
    }
    if (!isTimerSet && !countedFetches.isEmpty()) {
      isTimerSet = true;
      context.loop().schedule(BUDGET_TIMEOUT_NANOS, this::releaseSlowFetches);
    }
  }

  private void startFetch(Queue queue, Follow follow) {
    Subscription subscription = follow.subscription;
    if (subscription == null) {
      queue.endedCount--;
      return;
    }
    // Without a leader the follow stays idle. The subscription's renewal advances it.
    follow.setPhase(Follow.Phase.IDLE);
    if (follow.nextOffset >= subscription.tailOffset) {
      follow.owner.advance(follow);
    } else if (follow.hasCredit()
        && context.cluster().getLeader(subscription.partitionId) != ClusterView.NO_NODE) {
      Fetch fetch = new Fetch(follow, subscription);
      follow.setPhase(Follow.Phase.FETCHING);
      countedFetches.add(fetch);
      outstandingBytes += fetch.maxBytes;
      queue.outstandingBytes += fetch.maxBytes;
      follow.owner.submitRequest(follow, fetch);
    }
  }

  private void releaseBudget(Fetch fetch) {
    if (countedFetches.remove(fetch)) {
      Queue queue = fetch.follow.owner.catchUpQueue;
      outstandingBytes -= fetch.maxBytes;
      queue.outstandingBytes -= fetch.maxBytes;
      activate(queue);
    }
  }

  private void releaseSlowFetches() {
    isTimerSet = false;
    long nowNanos = context.loop().getNanos();
    while (!countedFetches.isEmpty()
        && nowNanos - countedFetches.first().startNanos >= BUDGET_TIMEOUT_NANOS) {
      context.counters().increment("follow.fetch_slow");
      releaseBudget(countedFetches.first());
    }
    startFetches();
  }

  private final class Fetch extends UpstreamRequest {
    final Follow follow;
    final Subscription subscription;
    final long offset;
    final int maxRecords;
    final int maxBytes;
    final long startNanos = context.loop().getNanos();

    Fetch(Follow follow, Subscription subscription) {
      super(subscription.partitionId, DataMessages.FETCH);
      this.follow = follow;
      this.subscription = subscription;
      offset = follow.nextOffset;
      maxRecords = Math.min(follow.recordCredit, MAX_FETCH_RECORDS);
      // The margin covers the records that a busy stream gains while the request travels.
      long backlog = 2 * Math.min(subscription.tailOffset - offset, maxRecords);
      long limit =
          follow.isHeadersOnly ? MAX_FETCH_BYTES : Math.min(follow.byteCredit, MAX_FETCH_BYTES);
      maxBytes =
          (int) Math.max(ESTIMATED_RECORD_BYTES, Math.min(limit, backlog * ESTIMATED_RECORD_BYTES));
    }

    @Override
    protected void writeBody(ByteBuf output) {
      subscription.writeName(output);
      Wire.writeVarint(output, offset);
      Wire.writeVarint(output, maxRecords);
      Wire.writeVarint(output, maxBytes);
    }

    @Override
    protected void onResult(ByteBuf result) {
      ConnectionFollows owner = follow.owner;
      owner.completeRequest(follow);
      releaseBudget(this);
      follow.setPhase(Follow.Phase.IDLE);
      long firstOffset = Wire.readVarint(result);
      long nextOffset = Wire.readVarint(result);
      boolean isDeleted = result.readBoolean();
      for (long recordOffset = offset; result.isReadable(); recordOffset++) {
        long timestamp = result.readLong();
        int length = Wire.readLength(result);
        owner.offerRecord(follow, recordOffset, timestamp, result, length);
        result.skipBytes(length);
      }
      if (!isDeleted && follow.nextOffset < firstOffset) {
        owner.end(
            follow, ErrorDetail.ofTrimmed(subscription.toString(), follow.nextOffset, firstOffset));
      }
      subscription.updateTail(nextOffset, isDeleted);
      owner.advance(follow);
    }
  }
}
