package io.tandemlog.client;

import static io.tandemlog.client.InboxState.MIN_WAIT_NANOS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.AttemptMemory.Reservation;
import io.tandemlog.client.AttemptScheduler.Slot;
import io.tandemlog.client.InboxState.InputId;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The claim and the attempt for one input of a consumer group, as docs/internals/consumer-groups.md
 * defines them. Runs on the loop, apart from the handler's call.
 */
final class GroupAttempt {
  private static final int HANDOVER_ROUNDS = 60;
  private static final int MAX_ISOLATED_ATTEMPTS = 2;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_ERROR_CHARACTERS = 1000;
  private static final int MAX_COPIED_HEADER_BYTES = 60_000;

  /** Receives the end of an attempt. */
  interface Listener {
    /** {@code isConsumed} says that the position is past the input, so the follow can go on. */
    void onAttemptEnded(boolean isConsumed, @Nullable TandemException error);
  }

  private final InboxState inbox;
  private final GroupContext context;
  private final InboxCursors.Names names;
  private final InputFollow follow;
  private final Listener listener;
  private final long offset;
  private final long firstRound;
  private final List<StreamRecord> batch = new ArrayList<>(1);
  private final List<Reservation> reservations = new ArrayList<>(1);

  // These two name the batch's last input.
  private InputId lastId;
  private Position endPosition;

  private long waitNanos = MIN_WAIT_NANOS;
  private @Nullable Slot slot;
  private boolean hasIsolationEnded;
  private int reservedReplyBytes;

  GroupAttempt(
      InboxState inbox,
      InputFollow follow,
      StreamRecord input,
      Reservation reservation,
      Listener listener) {
    this.inbox = inbox;
    this.follow = follow;
    this.listener = listener;
    context = inbox.context;
    names = context.cursorNames;
    offset = input.getOffset();
    firstRound = context.roundCount;
    lastId = new InputId(input);
    endPosition = input.getNextPosition();
    batch.add(input);
    reservations.add(reservation);
  }

  void start() {
    InboxCursors cursors = inbox.cursors;
    inbox.cursors = null;
    if (cursors != null && cursors.position() == offset) {
      runAsOwner(cursors);
    } else {
      readInbox();
    }
  }

  private void readInbox() {
    long connectionNumber = context.getConnectionNumber();
    if (inbox.isStopped) {
      endAttempt(null);
    } else {
      inbox.readState(state -> claimInbox(state, connectionNumber), this::endAttempt);
    }
  }

  private void claimInbox(StreamState state, long connectionNumber) {
    InboxCursors stored = InboxCursors.read(names, state.cursors());
    long position = inbox.getPosition(state);
    if (state.isDeleted() || offset > position) {
      endForStaleFollow();
      return;
    }
    // An expiry has removed the position that was past the earlier inputs.
    inbox.skippedEndOffset = Math.max(position, state.startOffset());
    InboxCursors counts = stored.getCountsAt(offset);
    boolean isOwner = stored.owner() == context.hostId;
    boolean hasLiveOwner = !isOwner && context.members.containsKey(stored.owner());
    boolean isTakeover = stored.owner() != 0 && !isOwner && !hasLiveOwner;
    if (isTakeover || (counts.failures() > 0 && !isOwner)) {
      inbox.unbatchedEndOffset = offset + context.options.maxBatchSize();
    }
    // A Python or TypeScript host has a second member while an isolated attempt may block it.
    boolean isOwnerBlocked =
        !isOwner && counts.suspectAttempts() > 0 && context.members.containsKey(stored.owner() ^ 1);
    // That member may be a dead predecessor, whose suspects must be scheduled with this one.
    boolean awaitsOtherSuspects =
        isTakeover
            && counts.suspectAttempts() > 0
            && counts.isolatedAttempts() < MAX_ISOLATED_ATTEMPTS
            && context.hasUnconfirmedMember;
    if (offset < inbox.skippedEndOffset) {
      endAttempt(null);
    } else if (isOwnerBlocked
        || awaitsOtherSuspects
        || (hasLiveOwner && context.roundCount - firstRound < HANDOVER_ROUNDS)) {
      inbox.waitThen(waitNanos, this::readInbox);
      waitNanos = Math.min(2 * waitNanos, MAX_WAIT_NANOS);
    } else if (!isTakeover) {
      commitClaim(stored, null, connectionNumber);
    } else if (counts.isolatedAttempts() >= MAX_ISOLATED_ATTEMPTS) {
      commitDeadLetter(
          stored, "its host died during " + counts.isolatedAttempts() + " attempts that ran alone");
    } else {
      acquireSlot(counts.suspectAttempts() + 1, () -> commitClaim(stored, slot, connectionNumber));
    }
  }

  /** {@code suspectSlot} is null unless the claim is a takeover. */
  private void commitClaim(InboxCursors stored, @Nullable Slot suspectSlot, long connectionNumber) {
    InboxCursors counts = stored.getCountsAt(offset);
    InboxCursors owned = InboxCursors.withoutCounts(offset, context.hostId);
    InboxCursors claimed =
        suspectSlot == null
            ? owned.withCounts(counts.failures(), 0, 0)
            : owned.withCounts(
                counts.failures(),
                suspectSlot.level,
                counts.isolatedAttempts() + (suspectSlot.isIsolated ? 1 : 0));
    if (inbox.isStopped) {
      endAttempt(null);
      return;
    } else if (claimed.equals(stored)) {
      runAsOwner(claimed);
      return;
    }
    Transaction.Builder claim =
        stored
            .createChange(names, inbox.stream, claimed)
            .expectCursor(inbox.stream, names.failures(), stored.failures());
    if (suspectSlot != null) {
      claim.expectCursor(inbox.stream, names.isolatedAttempts(), stored.isolatedAttempts());
      claim.expectCursor(context.membersStream, Long.toString(stored.owner()), 0);
    }
    inbox.mayBeOwner = true;
    context.commitOnInbox(
        claim.build(),
        connectionNumber,
        GroupContext.COMMIT_TIMEOUT_NANOS,
        result -> onClaimed(stored, claimed),
        this::endAttempt);
  }

  private void onClaimed(InboxCursors stored, InboxCursors claimed) {
    if (hasIsolationEnded) {
      // The isolation has ended before the claim, so the next claim must remove its count.
      endForStaleFollow();
    } else if (stored.position() == 0 && stored.owner() == 0) {
      // An expiry also leaves these cursors at 0, so only another read can exclude one.
      readInbox();
    } else {
      runAsOwner(claimed);
    }
  }

  /** Runs {@code task} once the slot is granted, or the inbox is stopped. */
  private void acquireSlot(long level, Runnable task) {
    Slot requested = context.attempts.requestSlot(level, () -> context.post(inbox::notifyChange));
    slot = requested;
    inbox.slot = requested;
    inbox.waitUntil(
        () -> requested.isGranted,
        () -> {
          if (requested.isGranted && requested.isIsolated) {
            GroupContext.LOG.warn(
                "{} was in progress when several hosts died, and runs alone", describeInput());
            // The higher level lets the other suspects run first, even if this handler hangs.
            context.schedule(requested.getPeriodNanos(), () -> endIsolation(level + 1));
            context.removalListener = () -> endIsolation(0);
          }
          task.run();
        });
  }

  private void endIsolation(long suspectAttempts) {
    if (!hasIsolationEnded) {
      hasIsolationEnded = true;
      context.commit(createWithdrawal(suspectAttempts), result -> {}, error -> {});
    }
  }

  /** Records that this host has survived the input, even if it is no longer the owner. */
  private Transaction createWithdrawal(long suspectAttempts) {
    Transaction.Builder withdrawal =
        GroupContext.createBuilder(inbox.stream)
            .expectCursor(inbox.stream, names.position(), offset)
            .removeCursor(inbox.stream, names.isolatedAttempts());
    if (suspectAttempts == 0) {
      withdrawal.removeCursor(inbox.stream, names.suspectAttempts());
    } else {
      withdrawal.setCursor(inbox.stream, names.suspectAttempts(), suspectAttempts);
    }
    return withdrawal.build();
  }

  private void runAsOwner(InboxCursors cursors) {
    InboxState.ExhaustedInput exhausted = inbox.exhaustedInput;
    if (exhausted != null && exhausted.id().equals(lastId)) {
      commitDeadLetter(cursors, exhausted.reason());
    } else if (cursors.failures() >= context.options.maxAttempts()) {
      commitDeadLetter(cursors, cursors.failures() + " attempts have failed");
    } else if (inbox.isStopped) {
      endAttempt(null);
    } else if (inbox.discardedReplyBytes > 0) {
      reservedReplyBytes = inbox.discardedReplyBytes;
      inbox.discardedReplyBytes = 0;
      AttemptMemory memory = inbox.hasReplyStalled ? context.retryMemory : context.replyMemory;
      Reservation requested = memory.requestReservation(reservedReplyBytes, inbox::notifyChange);
      reservations.add(requested);
      inbox.waitUntil(requested::isGranted, () -> runAsOwner(cursors));
    } else if (slot == null) {
      acquireSlot(0, () -> runAsOwner(cursors));
    } else {
      extendBatch();
      InboxCursors answered = InboxCursors.withoutCounts(lastId.endOffset(), cursors.owner());
      context.clientContext.dispatcher.execute(() -> callHandler(cursors, answered));
    }
  }

  /** Adds the received inputs that may share the transaction. */
  private void extendBatch() {
    int maxCount = offset < inbox.unbatchedEndOffset ? 1 : context.options.maxBatchSize();
    while (batch.size() < maxCount) {
      StreamRecord next = follow.peekRecord();
      Reservation reservation =
          next == null ? null : context.inputMemory.tryReserve(next.getContentBytes(), true);
      if (next == null || reservation == null) {
        return;
      }
      while (follow.take() instanceof BufferedFollow.Event) {}
      batch.add(next);
      reservations.add(reservation);
      lastId = new InputId(next);
      endPosition = next.getNextPosition();
    }
  }

  /** Runs on the handler executor. The reply is also encoded off the loop. */
  private void callHandler(InboxCursors cursors, InboxCursors answered) {
    Transaction.Builder reply = cursors.createChange(names, inbox.stream, answered);
    CompletableFuture<?> stage = CompletableFuture.completedFuture(null);
    for (StreamRecord each : List.copyOf(batch)) {
      stage = stage.thenCompose(unused -> handleInput(each, reply));
    }
    var unused =
        stage
            .thenApply(result -> reply.build())
            .thenAccept(built -> admitReply(cursors, answered, built))
            .exceptionally(
                error -> {
                  Throwable cause = error instanceof CompletionException ? error.getCause() : null;
                  Throwable failure = cause != null ? cause : error;
                  String reason = failure.toString();
                  boolean isTransient = GroupContext.hasTransientCause(failure);
                  context.post(
                      isTransient
                          ? () -> postponeInput(reason)
                          : () -> recordFailure(cursors, reason, failure));
                  return null;
                });
  }

  private CompletionStage<?> handleInput(StreamRecord record, Transaction.Builder reply) {
    inbox.exitCheck = HandlerThreads.createExitCheck();
    try {
      return requireNonNull(context.handler.handleInput(record, reply), "the handler's result");
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    } finally {
      inbox.exitCheck = null;
    }
  }

  /** Runs on the handler's thread, because uncharged replies would accumulate before the loop. */
  private void admitReply(InboxCursors cursors, InboxCursors answered, Transaction reply) {
    int replyBytes = reply.content.getBufferBytes();
    if (replyBytes > reservedReplyBytes) {
      Reservation excess = context.replyMemory.tryReserve(replyBytes - reservedReplyBytes, true);
      if (excess == null) {
        context.post(() -> discardReply(replyBytes));
        return;
      }
      // The loop does not use this list while the handler runs.
      reservations.add(excess);
    }
    context.post(() -> commitReply(cursors, answered, reply));
  }

  private void discardReply(int replyBytes) {
    if (!context.hasDiscardedReply) {
      context.hasDiscardedReply = true;
      GroupContext.LOG.warn(
          "replies exceed half of submissionBufferBytes, so some handlers will run again");
    }
    inbox.discardedReplyBytes = replyBytes;
    endAttempt(null);
  }

  private void commitReply(InboxCursors cursors, InboxCursors answered, Transaction reply) {
    inbox.lastSubmitted = lastId;
    commitForInput(
        reply,
        result -> {
          if (result.isDuplicate()) {
            recordFailure(cursors, "the reply's idempotency key has been used", null);
          } else {
            endAsConsumed(answered);
          }
        },
        error -> {
          if (GroupContext.isTransient(error) || error.getCode() == ErrorCode.CLIENT_CLOSED) {
            endAttempt(error);
          } else {
            recordFailure(cursors, error.toString(), error);
          }
        });
  }

  private void postponeInput(String reason) {
    inbox.retryDelayNanos = getRetryDelayNanos(++inbox.postponementCount);
    GroupContext.LOG.warn("{} waits for the cluster: {}", describeInput(), reason);
    endAttempt(null);
  }

  private void recordFailure(InboxCursors cursors, String reason, @Nullable Throwable failure) {
    inbox.unbatchedEndOffset = Math.max(inbox.unbatchedEndOffset, lastId.endOffset());
    if (lastId.endOffset() > offset + 1) {
      endAttempt(null);
      return;
    }
    long failureCount = cursors.failures() + 1;
    boolean isLast = failureCount >= context.options.maxAttempts();
    // The last failure is not stored, but this transaction shows that the host is the owner.
    InboxCursors failed = cursors.withCounts(isLast ? cursors.failures() : failureCount, 0, 0);
    commitForInput(
        cursors.createChange(names, inbox.stream, failed).build(),
        result -> {
          GroupContext.LOG.warn("attempt {} at {} failed", failureCount, describeInput(), failure);
          if (isLast) {
            String shortReason =
                reason.substring(0, Math.min(reason.length(), MAX_ERROR_CHARACTERS));
            inbox.exhaustedInput = new InboxState.ExhaustedInput(lastId, shortReason);
          } else {
            inbox.retryDelayNanos = getRetryDelayNanos(failureCount);
          }
          endAttempt(null);
        },
        this::endAttempt);
  }

  private long getRetryDelayNanos(long attemptCount) {
    long firstNanos = ClientContext.toNanos(context.options.retryDelay());
    double nanos = firstNanos * Math.pow(2, (double) attemptCount - 1);
    return (long) Math.min(nanos, (double) Math.max(firstNanos, MAX_RETRY_DELAY_NANOS));
  }

  /** No handler has seen this copy of the input, so it is as it was stored. */
  private void commitDeadLetter(InboxCursors cursors, String reason) {
    String deadLetterStream = context.options.deadLetterStream();
    StreamRecord input = batch.get(0);
    InboxCursors advanced = InboxCursors.withoutCounts(offset + 1, context.hostId);
    Transaction.Builder letter = cursors.createChange(names, inbox.stream, advanced);
    try {
      letter.appendWithoutCopy(
          deadLetterStream, input.getData(), createDeadLetterHeaders(input, reason));
    } catch (TandemException e) {
      endAttempt(e);
      return;
    }
    inbox.mayBeOwner = true;
    inbox.lastSubmitted = lastId;
    commitForInput(
        letter.build(),
        result -> {
          GroupContext.LOG.error(
              "moved {} to \"{}\": {}", describeInput(), deadLetterStream, reason);
          endAsConsumed(advanced);
        },
        this::endAttempt);
  }

  private static Map<String, String> createDeadLetterHeaders(StreamRecord input, String reason) {
    Map<String, String> headers = new HashMap<>(input.getHeaders());
    int headerBytes =
        headers.entrySet().stream()
            .mapToInt(header -> (header.getKey() + header.getValue()).getBytes(UTF_8).length + 6)
            .sum();
    if (headerBytes > MAX_COPIED_HEADER_BYTES) {
      headers.clear();
    }
    headers.put("dead-letter-stream", input.getStream());
    headers.put("dead-letter-offset", Long.toString(input.getOffset()));
    headers.put("dead-letter-sender", input.getSender());
    // The encoding replaces an unpaired surrogate, which would fail the transaction.
    headers.put("dead-letter-error", new String(reason.getBytes(UTF_8), UTF_8));
    return headers;
  }

  private void commitForInput(
      Transaction transaction, Consumer<CommitResult> onResult, Consumer<TandemException> onError) {
    new InputCommit(
            inbox, transaction, endPosition, this::onStalled, onResult, onError, this::endAttempt)
        .start(follow.getCheckedConnectionNumber());
  }

  /** The handler has returned, so this input is no suspect, and prevents no other's isolation. */
  private void onStalled() {
    dropInputs();
    Slot stalled = slot;
    if (stalled == null) {
      return;
    }
    hasIsolationEnded = true;
    Runnable release = () -> context.attempts.releaseSlot(stalled);
    if (stalled.level > 0) {
      context.commit(createWithdrawal(0), result -> release.run(), error -> release.run());
    }
    if (!stalled.isIsolated) {
      release.run();
    }
  }

  private void dropInputs() {
    batch.clear();
    reservations.forEach(Reservation::release);
  }

  private void endAsConsumed(InboxCursors advanced) {
    inbox.cursors = advanced;
    inbox.skippedEndOffset = advanced.position();
    endAttempt(null);
  }

  private void endForStaleFollow() {
    inbox.retryDelayNanos = MIN_WAIT_NANOS;
    endAttempt(null);
  }

  private void endAttempt(@Nullable TandemException error) {
    dropInputs();
    hasIsolationEnded = true;
    if (slot != null && slot.isGranted && slot.isIsolated && inbox.cursors == null) {
      context.commit(
          createWithdrawal(0), result -> reportEnd(error), withdrawalError -> reportEnd(error));
    } else {
      reportEnd(error);
    }
  }

  private void reportEnd(@Nullable TandemException error) {
    if (slot != null) {
      context.attempts.releaseSlot(slot);
      inbox.slot = null;
    }
    boolean isConsumed = offset < inbox.skippedEndOffset;
    if (isConsumed) {
      inbox.unansweredOffset = InboxState.NO_OFFSET;
      inbox.exhaustedInput = null;
      inbox.postponementCount = 0;
      inbox.discardedReplyBytes = 0;
      inbox.hasReplyStalled = false;
    }
    listener.onAttemptEnded(isConsumed, error);
  }

  private String describeInput() {
    return "offset " + offset + " of \"" + inbox.stream + "\"";
  }
}
