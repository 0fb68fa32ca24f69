package io.tandemlog.client;

import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link GroupInbox} for each stream that is assigned to this host. Runs on the loop. */
final class GroupHost implements GroupMember, NameWatch.Listener {
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  private final GroupContext context;
  private final GroupMembership membership;
  private final NameWatch watch;
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Map<String, GroupInbox> inboxes = new LinkedHashMap<>();
  private volatile Set<Long> activeIds = Set.of();
  private volatile int inboxCount;
  private BitSet slots = new BitSet();
  private boolean hasListed;
  private boolean isLeaving;

  GroupHost(GroupContext context, String prefix) {
    this.context = context;
    membership = new GroupMembership(context, this::onRound, this::endHost);
    watch = new NameWatch(context.core.watches, prefix, this);
  }

  void start() {
    Runnable begin =
        () -> {
          context.hostId = context.clientContext.loop.getRandom().nextLong(1, 1L << 53);
          context.core.watches.addWatch(watch);
          membership.startRound();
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
    startIfAssigned(stream.name());
  }

  /** An inbox ends by its own follow. */
  @Override
  public void onStreamForgotten(String stream) {}

  @Override
  public void onListed() {
    hasListed = true;
    reportIfJoined();
  }

  @Override
  public void onWatchFailed(TandemException error) {
    endHost(error);
  }

  private void onRound() {
    Set<Long> ids = new TreeSet<>(context.members.keySet());
    ids.removeIf(hostId -> context.members.getOrDefault(hostId, 0L) <= 0);
    if (!ids.equals(activeIds) && !isLeaving) {
      activeIds = ids;
      assignSlots(GroupAssignment.listAssignedSlots(context.hostId, ids));
      reportIfJoined();
    }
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
      if (!slots.get(GroupAssignment.getSlot(inbox.stream))) {
        inbox.stop();
      }
    }
    for (String stream : watch.getNames()) {
      if (!previousSlots.get(GroupAssignment.getSlot(stream))) {
        startIfAssigned(stream);
      }
    }
  }

  private void startIfAssigned(String stream) {
    if (slots.get(GroupAssignment.getSlot(stream))
        && !inboxes.containsKey(stream)
        && !stream.startsWith(GroupOptions.STREAM_PREFIX)
        && !stream.equals(context.options.deadLetterStream())) {
      GroupInbox inbox =
          new GroupInbox(context, stream, endOffset -> onInboxEnded(stream, endOffset));
      inboxes.put(stream, inbox);
      inboxCount = inboxes.size();
      inbox.start();
    }
  }

  private void onInboxEnded(String stream, long endOffset) {
    inboxes.remove(stream);
    inboxCount = inboxes.size();
    if (isLeaving && inboxes.isEmpty()) {
      endHost(null);
    } else if (endOffset == GroupInbox.STOPPED) {
      startIfAssigned(stream);
    } else {
      watch.markEnded(stream, endOffset);
    }
  }

  private void startLeaving() {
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
    assignSlots(new BitSet());
    inboxes.clear();
    inboxCount = 0;
    // If this fails, the other hosts remove the cursor after their timeout.
    Transaction removal = membership.createRemoval(context.hostId).build();
    context.clientContext.dispatcher.submitCompletion(
        () -> {
          var unused =
              context
                  .client
                  .commit(removal, REMOVAL_TIMEOUT)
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
