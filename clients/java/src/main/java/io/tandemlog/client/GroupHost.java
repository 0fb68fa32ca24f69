package io.tandemlog.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link GroupInbox} for each stream that is assigned to this host. Runs on the loop. */
final class GroupHost implements GroupMember, NameWatch.Listener, GroupInbox.Listener {
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  /** Inboxes start and stop in turns of this size, so that heartbeats pass between the turns. */
  private static final int WAKES_PER_TURN = 512;

  private static final long TURN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final GroupContext context;
  private final GroupMembership membership;
  private final NameWatch watch;
  private final ExpiryCheck expiryCheck;
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Map<String, GroupInbox> inboxes = new LinkedHashMap<>();
  private final ArrayDeque<GroupInbox> wakeQueue = new ArrayDeque<>();
  private volatile Set<Long> activeIds = Set.of();
  private volatile int inboxCount;
  private BitSet slots = new BitSet();
  private boolean hasListed;
  private boolean isLeaving;
  private boolean isTurnScheduled;

  GroupHost(GroupContext context, RequestSubmitter requests) {
    this.context = context;
    expiryCheck = new ExpiryCheck(context, requests);
    watch = new NameWatch(context.core.watches, context.prefix, this);
    membership =
        new GroupMembership(context, this::onRound, watch::onHistoryChanged, this::endHost);
  }

  void start() {
    Runnable begin =
        () -> {
          context.hostId = context.clientContext.loop.getRandom().nextLong(1, 1L << 53);
          context.core.watches.addWatch(watch);
          membership.start();
        };
    if (!context.clientContext.post(begin)) {
      completeFutures(context.clientContext.createClosedError());
    }
  }

  @Override
  public CompletableFuture<Void> whenJoined() {
    return joined.copy();
  }

  @Override
  public CompletableFuture<Void> whenEnded() {
    return ended.copy();
  }

  @Override
  public int getHostCount() {
    return activeIds.size();
  }

  @Override
  public int getInboxCount() {
    return inboxCount;
  }

  @Override
  public CompletableFuture<Void> leave() {
    context.post(this::startLeaving);
    return whenEnded();
  }

  @Override
  public void onStreamFound(StreamSummary stream, boolean isInitial) {
    startIfAssigned(stream.name(), isInitial);
  }

  /** An inbox ends by its own follow. */
  @Override
  public void onStreamForgotten(String stream) {}

  @Override
  public void onListed() {
    hasListed = true;
    reportIfJoined();
  }

  /** A restore can move a position back, and leave the inbox's follow valid. */
  @Override
  public void onHistoryChanged() {
    for (GroupInbox inbox : inboxes.values()) {
      inbox.state.isStale = true;
      queueWake(inbox, /* hasPriority= */ false);
    }
  }

  @Override
  public void onInboxFailed(TandemException error) {
    endHost(error);
  }

  @Override
  public void onWatchFailed(TandemException error) {
    endHost(error);
  }

  private void onRound() {
    if (context.inputMemory.checkBlocked()) {
      GroupContext.LOG.warn(
          "inputs have waited for a minute, because running handlers hold deliveryBudgetBytes");
    }
    boolean isRetryBlocked = context.retryMemory.checkBlocked();
    if (context.replyMemory.checkBlocked() || isRetryBlocked) {
      GroupContext.LOG.warn(
          "inputs have waited for a minute, because replies hold half of submissionBufferBytes");
    }
    Set<Long> ids = new TreeSet<>(context.members.keySet());
    ids.removeIf(hostId -> context.members.getOrDefault(hostId, 0L) <= 0);
    if (!ids.equals(activeIds) && !isLeaving) {
      activeIds = ids;
      assignSlots(GroupAssignment.listAssignedSlots(context.hostId, ids));
      reportIfJoined();
    }
    expiryCheck.onRound(slots.get(ExpiryCheck.SLOT));
  }

  private void reportIfJoined() {
    if (hasListed && activeIds.contains(context.hostId)) {
      context.clientContext.dispatcher.submitCompletion(() -> joined.complete(null));
    }
  }

  private void assignSlots(BitSet newSlots) {
    BitSet previousSlots = slots;
    slots = newSlots;
    for (GroupInbox inbox : inboxes.values()) {
      if (!inbox.state.isStopped && !slots.get(GroupAssignment.getSlot(inbox.state.stream))) {
        inbox.state.isStopped = true;
        queueWake(inbox, /* hasPriority= */ false);
      }
    }
    for (String stream : watch.getNames()) {
      if (!previousSlots.get(GroupAssignment.getSlot(stream))) {
        startIfAssigned(stream, /* isInitial= */ true);
      }
    }
  }

  private void startIfAssigned(String stream, boolean isInitial) {
    if (slots.get(GroupAssignment.getSlot(stream))
        && !inboxes.containsKey(stream)
        && context.isInbox(stream)) {
      GroupInbox inbox = new GroupInbox(new InboxState(context, stream, isInitial), this);
      inboxes.put(stream, inbox);
      inboxCount = inboxes.size();
      queueWake(inbox, /* hasPriority= */ !isInitial);
    }
  }

  /** A new stream has priority over the inboxes that move, most of which are idle. */
  private void queueWake(GroupInbox inbox, boolean hasPriority) {
    if (hasPriority) {
      wakeQueue.addFirst(inbox);
    } else {
      wakeQueue.addLast(inbox);
    }
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      context.post(this::wakeInboxes);
    }
  }

  private void wakeInboxes() {
    for (int count = 0; count < WAKES_PER_TURN && !wakeQueue.isEmpty(); count++) {
      wakeQueue.remove().wake();
    }
    isTurnScheduled = !wakeQueue.isEmpty();
    if (isTurnScheduled) {
      context.schedule(TURN_INTERVAL_NANOS, this::wakeInboxes);
    }
  }

  @Override
  public void onInboxEnded(String stream, long endOffset) {
    inboxes.remove(stream);
    inboxCount = inboxes.size();
    if (isLeaving && inboxes.isEmpty()) {
      endHost(null);
    } else if (endOffset == GroupInbox.STOPPED) {
      startIfAssigned(stream, /* isInitial= */ true);
    } else {
      watch.markEnded(stream, endOffset);
    }
  }

  /** A handler that calls {@link System#exit} has killed the host, even if a hook closes it. */
  private void abandonExitingInboxes() {
    for (GroupInbox inbox : inboxes.values().stream().filter(GroupInbox::isExiting).toList()) {
      inbox.cancel();
      inboxes.remove(inbox.state.stream);
    }
  }

  private void startLeaving() {
    abandonExitingInboxes();
    if (inboxes.isEmpty()) {
      endHost(null);
    } else if (!isLeaving) {
      isLeaving = true;
      membership.startLeaving();
      assignSlots(new BitSet());
      context.schedule(DRAIN_TIMEOUT_NANOS, () -> endHost(null));
    }
  }

  private void endHost(@Nullable TandemException error) {
    if (context.isEnded) {
      return;
    }
    context.isEnded = true;
    context.core.watches.removeWatch(watch);
    abandonExitingInboxes();
    // The next host must not suspect the inputs of the busy inboxes.
    List<CompletableFuture<?>> releases = new ArrayList<>();
    for (GroupInbox inbox : inboxes.values()) {
      if (inbox.isBusy() && inbox.state.mayBeOwner) {
        releases.add(context.submit(inbox.createRelease(), REMOVAL_TIMEOUT.toNanos()));
      }
      inbox.cancel();
    }
    inboxes.clear();
    wakeQueue.clear();
    inboxCount = 0;
    // If this fails, the other hosts remove the cursor after their timeout.
    Transaction removal = membership.createRemoval(context.hostId).build();
    context.clientContext.dispatcher.submitCompletion(
        () -> {
          var unused =
              CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new))
                  .exceptionally(releaseError -> null)
                  .thenCompose(ignored -> context.client.commit(removal, REMOVAL_TIMEOUT))
                  .whenComplete((result, removalError) -> completeFutures(error));
        });
  }

  private void completeFutures(@Nullable TandemException error) {
    if (error == null) {
      joined.complete(null);
      ended.complete(null);
    } else {
      joined.completeExceptionally(error);
      ended.completeExceptionally(error);
    }
  }
}
