package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.WarmableSet;
import io.tandemlog.server.messages.FollowMessages;
import io.tandemlog.server.messages.FollowMessages.SubscribeResult;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's subscriptions at one partition. They go to its leader in batches, a few at a time, so
 * that renewing all of them after an election is cheap and fills no iteration of either loop.
 */
final class PartitionSubscriptions {
  private static final int MAX_BATCH_SIZE = 128;
  private static final int MAX_OUTSTANDING_BATCHES = 3;
  private static final long UNKNOWN_TIMELINE = -1;

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final RefusedSubscriptions refused;
  private final int partitionId;
  private final WarmableSet<Subscription> subscriptions =
      new WarmableSet<>(2, Hash.FAST_LOAD_FACTOR);

  /** May hold subscriptions that have ended since. */
  private final ObjectArrayFIFOQueue<Subscription> unsent = new ObjectArrayFIFOQueue<>();

  private final List<Batch> outstanding = new ArrayList<>();
  private boolean isSendDeferred;

  /** The partition's history epoch in which the follows opened. */
  private int historyEpoch;

  /** The timeline in the latest result from the partition's leader. */
  private long timelineId = UNKNOWN_TIMELINE;

  PartitionSubscriptions(
      LoopContext context,
      UpstreamRequests upstream,
      RefusedSubscriptions refused,
      int partitionId) {
    this.refused = refused;
    this.context = context;
    this.upstream = upstream;
    this.partitionId = partitionId;
    historyEpoch = context.cluster().getRecoveryNumber(partitionId);
  }

  @Nullable Subscription find(StreamName name) {
    return subscriptions.get(name);
  }

  boolean isEmpty() {
    return subscriptions.isEmpty();
  }

  void warmLookup(StreamName name, CacheWarmer warmer) {
    subscriptions.warmLookup(name.hashCode(), warmer);
  }

  /** Adds a subscription. The caller links a follow to it in the same task. */
  void add(Subscription subscription) {
    subscriptions.add(subscription);
    queueSend(subscription);
  }

  void queueSend(Subscription subscription) {
    // Without a leader it waits for the route reset, which renews all.
    if (context.cluster().getLeader(partitionId) != ClusterView.NO_NODE) {
      unsent.enqueue(subscription);
      deferSend();
    }
  }

  void remove(Subscription subscription) {
    subscriptions.remove(subscription);
    refused.remove(subscription);
    if (subscriptions.isEmpty()) {
      cancelRequests();
    } else if (unsent.size() > 2 * subscriptions.size() + MAX_BATCH_SIZE) {
      for (int remaining = unsent.size(); remaining > 0; remaining--) {
        Subscription queued = unsent.dequeue();
        if (!queued.isEnded()) {
          unsent.enqueue(queued);
        }
      }
    }
  }

  void discardHistoryIfRecovered() {
    int epoch = context.cluster().getRecoveryNumber(partitionId);
    if (epoch != historyEpoch) {
      historyEpoch = epoch;
      timelineId = UNKNOWN_TIMELINE;
      String cause = "a recovery with data loss has affected partition " + partitionId;
      for (Subscription subscription : List.copyOf(subscriptions)) {
        subscription.discardHistory(ErrorDetail.ofChangedHistory(subscription.toString(), cause));
      }
    }
  }

  long getTimelineId() {
    return timelineId;
  }

  /**
   * Returns whether a result from {@code reportedId} may be used. Otherwise every follow has ended
   * retryably, so that its position is checked against the new timeline when it opens again.
   */
  boolean acceptTimeline(long reportedId) {
    boolean isChanged = timelineId != UNKNOWN_TIMELINE && timelineId != reportedId;
    timelineId = reportedId;
    if (isChanged) {
      context.counters().increment("follow.timeline_changed");
      ErrorDetail error =
          ErrorDetail.of(
              ErrorCode.UNAVAILABLE, "partition " + partitionId + " has started a new timeline");
      List.copyOf(subscriptions).forEach(subscription -> subscription.endFollows(error));
    }
    return !isChanged;
  }

  /** Sends every subscription again. */
  void resubscribeStreams() {
    cancelRequests();
    subscriptions.forEach(unsent::enqueue);
    deferSend();
  }

  private void cancelRequests() {
    outstanding.forEach(upstream::cancel);
    outstanding.clear();
    unsent.clear();
    unsent.trim();
  }

  private void deferSend() {
    if (!isSendDeferred && !unsent.isEmpty() && outstanding.size() < MAX_OUTSTANDING_BATCHES) {
      isSendDeferred = true;
      context.loop().deferWork(this::sendBatches);
    }
  }

  private void sendBatches() {
    isSendDeferred = false;
    while (!unsent.isEmpty() && outstanding.size() < MAX_OUTSTANDING_BATCHES) {
      Batch batch = new Batch();
      while (!unsent.isEmpty() && batch.members.size() < MAX_BATCH_SIZE) {
        batch.members.add(unsent.dequeue());
      }
      outstanding.add(batch);
      upstream.submit(batch);
    }
  }

  private final class Batch
      extends UpstreamRequest<List<? extends StreamName>, List<SubscribeResult>> {
    final List<Subscription> members = new ArrayList<>();

    Batch() {
      super(partitionId, FollowMessages.SUBSCRIBE);
    }

    @Override
    protected List<Subscription> createBody() {
      // The UNSUBSCRIBE of an ended subscription has been sent already.
      members.removeIf(Subscription::isEnded);
      return members;
    }

    @Override
    protected void checkResult(List<SubscribeResult> results) {
      if (results.size() != members.size()) {
        throw new MalformedMessageException(
            "the result has " + results.size() + " tails for " + members.size() + " streams");
      }
    }

    @Override
    protected void onResult(List<SubscribeResult> results) {
      outstanding.remove(this);
      if (!results.isEmpty() && !acceptTimeline(results.getFirst().tail().timelineId())) {
        return;
      }
      for (int i = 0; i < members.size(); i++) {
        Subscription subscription = members.get(i);
        Tail tail = results.get(i).tail();
        // Follows that were behind while the partition had no leader can fetch again.
        if (subscription.acceptEpoch(tail.epoch())
            && !subscription.updateTail(tail.nextOffset(), tail.isDeleted())) {
          subscription.advanceFollows();
        }
        if (!results.get(i).isAccepted() && !subscription.isEnded()) {
          subscription.suspendFollowsBelow(subscription.tailOffset, context.counters());
          refused.add(subscription);
        }
      }
      deferSend();
    }
  }
}
