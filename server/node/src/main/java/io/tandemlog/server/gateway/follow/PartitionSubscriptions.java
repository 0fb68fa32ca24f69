package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.WarmableSet;
import io.tandemlog.server.messages.FollowMessages;
import io.tandemlog.server.messages.FollowMessages.Subscribe;
import io.tandemlog.server.messages.FollowMessages.SubscribeResult;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One loop's subscriptions at one partition. They go to its leader in batches, a few at a time, so
 * that renewing all of them after an election is cheap and fills no iteration of either loop. A
 * batch also carries the positions of resumed follows, which then need no request of their own.
 */
final class PartitionSubscriptions {
  private static final int MAX_BATCH_SIZE = 128;

  /** Each partition may have this many batches outstanding, whatever the others have. */
  private static final int RESERVED_BATCH_COUNT = 3;

  /** Lets one partition renew thousands of subscriptions in one round trip after a handover. */
  private static final int SHARED_BATCH_COUNT = 32;

  private static final long UNKNOWN_TIMELINE = -1;

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final RefusedSubscriptions refused;
  private final int partitionId;

  /** Counts the outstanding batches of all the loop's partitions. */
  private final AtomicInteger loopBatchCount;

  private final WarmableSet<Subscription> subscriptions =
      new WarmableSet<>(2, Hash.FAST_LOAD_FACTOR);

  /** May hold subscriptions that have ended since. */
  private final ObjectArrayFIFOQueue<Subscription> unsent = new ObjectArrayFIFOQueue<>();

  /** Like {@code unsent}, but they also wait while the partition has no leader. */
  private ArrayDeque<Member> resumptions = new ArrayDeque<>(0);

  private final List<Batch> outstanding = new ArrayList<>();
  private int resumptionLimit = MAX_BATCH_SIZE;
  private boolean isSendDeferred;

  /** The partition's history epoch in which the follows opened. */
  private int historyEpoch;

  /** The timeline in the latest result from the partition's leader. */
  private long timelineId = UNKNOWN_TIMELINE;

  /**
   * One element of a batch.
   *
   * @param opening a follow that resumes, or null
   * @param isRenewal false if only {@code opening} needs the answer, and not the other follows
   */
  private record Member(Subscription subscription, @Nullable Opening opening, boolean isRenewal) {
    boolean isNeeded() {
      return isRenewal
          ? !subscription.isEnded()
          : opening != null && opening.follow.getPhase() != Follow.Phase.ENDED;
    }

    Subscribe createEntry() {
      return new Subscribe(subscription, opening == null ? null : opening.start.history());
    }
  }

  PartitionSubscriptions(
      LoopContext context,
      UpstreamRequests upstream,
      RefusedSubscriptions refused,
      AtomicInteger loopBatchCount,
      int partitionId) {
    this.loopBatchCount = loopBatchCount;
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

  void warmLookup(int nameHash, CacheWarmer warmer) {
    warmer.addLookup(subscriptions, nameHash);
  }

  /** Adds a subscription. The caller links a follow to it, and queues it, in the same task. */
  void add(Subscription subscription) {
    subscriptions.add(subscription);
  }

  /** With {@code isUnsent} it also replaces {@link #queueSend}. */
  void queueResumption(Subscription subscription, Opening opening, boolean isUnsent) {
    if (resumptions.size() >= resumptionLimit) {
      // A client can open and close follows faster than the leader answers.
      resumptions.removeIf(member -> !member.isNeeded());
      resumptionLimit = 2 * resumptions.size() + MAX_BATCH_SIZE;
    }
    resumptions.add(new Member(subscription, opening, isUnsent));
    deferSend();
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
      resumptions.clear();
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
      endFollows(
          ErrorDetail.of(
              ErrorCode.UNAVAILABLE, "partition " + partitionId + " has started a new timeline"));
    }
    return !isChanged;
  }

  void endFollows(ErrorDetail error) {
    List.copyOf(subscriptions).forEach(subscription -> subscription.endFollows(error));
  }

  /** Sends every subscription again. */
  void resubscribeStreams() {
    for (Batch batch : outstanding.reversed()) {
      batch.members.reversed().stream()
          .filter(member -> member.opening != null)
          .forEach(resumptions::addFirst);
    }
    cancelRequests();
    subscriptions.forEach(unsent::enqueue);
    deferSend();
  }

  private void cancelRequests() {
    outstanding.forEach(upstream::cancel);
    loopBatchCount.addAndGet(-outstanding.size());
    outstanding.clear();
    unsent.clear();
    unsent.trim();
  }

  private void deferSend() {
    if (!isSendDeferred && canSendBatch()) {
      isSendDeferred = true;
      context.loop().deferWork(this::sendBatches);
    }
  }

  private boolean canSendBatch() {
    return !(unsent.isEmpty() && resumptions.isEmpty())
        && (outstanding.size() < RESERVED_BATCH_COUNT || loopBatchCount.get() < SHARED_BATCH_COUNT);
  }

  private void sendBatches() {
    isSendDeferred = false;
    while (canSendBatch()) {
      Batch batch = new Batch();
      while (!unsent.isEmpty() && batch.members.size() < MAX_BATCH_SIZE) {
        batch.members.add(new Member(unsent.dequeue(), null, /* isRenewal= */ true));
      }
      while (!resumptions.isEmpty() && batch.members.size() < MAX_BATCH_SIZE) {
        batch.members.add(resumptions.remove());
      }
      outstanding.add(batch);
      loopBatchCount.incrementAndGet();
      upstream.submit(batch);
    }
  }

  private final class Batch extends UpstreamRequest<List<Subscribe>, List<SubscribeResult>> {
    final List<Member> members = new ArrayList<>();

    Batch() {
      super(partitionId, FollowMessages.SUBSCRIBE);
    }

    @Override
    protected List<Subscribe> createBody() {
      // The UNSUBSCRIBE of an ended subscription has been sent already.
      members.removeIf(member -> !member.isNeeded());
      return members.stream().map(Member::createEntry).toList();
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
      loopBatchCount.decrementAndGet();
      if (!results.isEmpty() && !acceptTimeline(results.getFirst().tail().timelineId())) {
        return;
      }
      for (int i = 0; i < members.size(); i++) {
        applyResult(members.get(i), results.get(i));
      }
      if (resumptions.isEmpty() && resumptionLimit > MAX_BATCH_SIZE) {
        resumptions = new ArrayDeque<>(0);
        resumptionLimit = MAX_BATCH_SIZE;
      }
      deferSend();
    }

    private void applyResult(Member member, SubscribeResult result) {
      Subscription subscription = member.subscription;
      Tail tail = result.tail();
      boolean isEpochAccepted = subscription.acceptEpoch(tail.epoch());
      // Follows that were behind while the partition had no leader can fetch again.
      if (isEpochAccepted && !subscription.updateTail(tail) && member.isRenewal) {
        subscription.advanceFollows();
      }
      if (member.opening != null) {
        member.opening.onSubscribed(result, isEpochAccepted);
      }
      if (!result.isAccepted() && !subscription.isEnded()) {
        subscription.suspendFollowsBelow(subscription.tailOffset, context.counters());
        refused.add(subscription);
      }
    }
  }
}
