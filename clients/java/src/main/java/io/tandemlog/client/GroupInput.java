package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The claims and attempts for one input of a consumer group, as docs/internals/consumer-groups.md
 * defines them. Runs on the loop, apart from the handler's call.
 */
final class GroupInput {
  private static final int HANDOVER_ROUNDS = 60;
  private static final int MAX_TAKEOVERS = 3;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_ERROR_CHARACTERS = 1000;
  private static final int MAX_COPIED_HEADER_BYTES = 60_000;

  private final GroupInbox inbox;
  private final GroupContext context;
  private final StreamRecord input;
  private long firstRound;
  private long waitNanos = GroupInbox.MIN_WAIT_NANOS;
  private Runnable claimRelease = () -> {};
  private Runnable takeoverRelease = () -> {};

  GroupInput(GroupInbox inbox, StreamRecord input) {
    this.inbox = inbox;
    this.input = input;
    context = inbox.context;
    firstRound = context.roundCount;
  }

  /** Takes the next step. Unless that ends with a commit as the owner, the inbox is read again. */
  void advance() {
    InboxCursors cursors = inbox.cursors;
    claimRelease.run();
    if (inbox.isStopped || input.getOffset() < inbox.skippedEndOffset) {
      takeoverRelease.run();
      inbox.onInputEnded();
      return;
    }
    inbox.cursors = null;
    if (cursors != null && cursors.position() == input.getOffset()) {
      startAttempt(cursors);
    } else {
      context.claimPermits.acquire(
          release -> {
            claimRelease = release;
            context.stat(inbox.stream, this::claimInbox, this::retryAfterError);
          });
    }
  }

  private void claimInbox(StreamState state) {
    InboxCursors stored = InboxCursors.read(context, state.cursors());
    long offset = input.getOffset();
    inbox.mayBeOwner |= stored.owner() == context.hostId;
    if (state.isDeleted() || offset > Math.max(stored.position(), state.firstOffset())) {
      claimRelease.run();
      inbox.onFollowStale();
      return;
    }
    // An expiry has removed the position that was past the earlier inputs.
    inbox.skippedEndOffset = Math.max(stored.position(), state.startOffset());
    boolean hasOtherOwner = stored.owner() != 0 && stored.owner() != context.hostId;
    boolean isTakeover = hasOtherOwner && !context.members.containsKey(stored.owner());
    if (isTakeover || stored.failures() > 0) {
      inbox.unbatchedEndOffset = offset + context.options.maxBatchSize();
    }
    long takeovers = stored.takeovers() + (isTakeover ? 1 : 0);
    InboxCursors claimed =
        offset > stored.position()
            ? new InboxCursors(offset, context.hostId, 0, 0)
            : new InboxCursors(offset, context.hostId, stored.failures(), takeovers);
    if (offset < inbox.skippedEndOffset) {
      advance();
    } else if (hasOtherOwner && !isTakeover && context.roundCount - firstRound < HANDOVER_ROUNDS) {
      retryAfter(0);
    } else if (claimed.equals(stored)) {
      continueAsOwner(stored);
    } else if (isTakeover && claimed.takeovers() == MAX_TAKEOVERS) {
      claimRelease.run();
      context.lastTakeoverPermits.acquire(
          release -> {
            takeoverRelease = release;
            commitClaim(stored, claimed, /* isTakeover= */ true);
          });
    } else {
      commitClaim(stored, claimed, isTakeover);
    }
  }

  private void commitClaim(InboxCursors stored, InboxCursors claimed, boolean isTakeover) {
    if (inbox.isStopped) {
      advance();
      return;
    }
    Transaction.Builder claim =
        stored
            .createChange(context, inbox.stream, claimed)
            .expectCursor(inbox.stream, context.failuresCursor, stored.failures());
    if (isTakeover) {
      claim.expectCursor(context.membersStream, Long.toString(stored.owner()), 0);
    }
    inbox.mayBeOwner = true;
    commitThen(
        claim,
        () -> {
          if (stored.position() > 0 && stored.position() < claimed.position()) {
            GroupContext.LOG.warn(
                "offsets {} to {} of \"{}\" were trimmed before they were consumed",
                stored.position(),
                claimed.position() - 1,
                inbox.stream);
          }
          // An expiry also leaves these cursors at 0, so only another read shows if one came first.
          if (stored.position() == 0 && stored.owner() == 0) {
            advance();
          } else {
            continueAsOwner(claimed);
          }
        });
  }

  private void startAttempt(InboxCursors cursors) {
    if (cursors.takeovers() > MAX_TAKEOVERS) {
      commitDeadLetter(
          cursors, "its host died or timed out during " + MAX_TAKEOVERS + " attempts", null);
    } else if (cursors.failures() >= context.options.maxAttempts()) {
      commitDeadLetter(cursors, cursors.failures() + " attempts have failed", null);
    } else {
      List<StreamRecord> batch = inbox.createBatch(input);
      context.clientContext.dispatcher.execute(() -> callHandler(cursors, batch));
    }
  }

  /** Runs on the handler executor. The reply is also encoded off the loop. */
  private void callHandler(InboxCursors cursors, List<StreamRecord> batch) {
    int inputCount = batch.size();
    Transaction.Builder reply =
        cursors.createChange(context, inbox.stream, cursors.afterInputs(inputCount));
    CompletableFuture<?> stage = CompletableFuture.completedFuture(null);
    for (StreamRecord each : batch) {
      stage = stage.thenCompose(unused -> handleInput(each, reply));
    }
    var unused =
        stage
            .thenApply(result -> reply.build())
            .thenAccept(built -> context.post(() -> commitReply(cursors, inputCount, built)))
            .exceptionally(
                error -> {
                  Throwable cause = error instanceof CompletionException ? error.getCause() : null;
                  Throwable failure = cause != null ? cause : error;
                  String reason = failure.toString();
                  context.post(() -> onAttemptFailed(cursors, inputCount, reason, failure));
                  return null;
                });
  }

  private CompletionStage<?> handleInput(StreamRecord record, Transaction.Builder reply) {
    try {
      return requireNonNull(context.handler.handleInput(record, reply), "the handler's result");
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void commitReply(InboxCursors cursors, int inputCount, Transaction reply) {
    inbox.commit(
        reply,
        result -> {
          if (result.isDuplicate()) {
            onAttemptFailed(cursors, inputCount, "the reply's idempotency key has been used", null);
          } else {
            continueAsOwner(cursors.afterInputs(inputCount));
          }
        },
        error -> {
          if (GroupContext.isTransient(error) || error.getCode() == ErrorCode.CLIENT_CLOSED) {
            retryAfterError(error);
          } else {
            onAttemptFailed(cursors, inputCount, error.toString(), error);
          }
        });
  }

  private void onAttemptFailed(
      InboxCursors cursors, int inputCount, String reason, @Nullable Throwable failure) {
    InboxCursors failed = cursors.afterFailure();
    inbox.unbatchedEndOffset = Math.max(inbox.unbatchedEndOffset, input.getOffset() + inputCount);
    if (inputCount > 1) {
      advance();
      return;
    } else if (failed.failures() >= context.options.maxAttempts()) {
      commitDeadLetter(cursors, reason, failure);
      return;
    }
    commitThen(
        cursors.createChange(context, inbox.stream, failed),
        () -> {
          GroupContext.LOG.warn(
              "attempt {} at offset {} of \"{}\" failed",
              failed.failures(),
              input.getOffset(),
              inbox.stream,
              failure);
          takeoverRelease.run();
          inbox.waitThen(getRetryDelayNanos(failed.failures()), () -> continueAsOwner(failed));
        });
  }

  private long getRetryDelayNanos(long failureCount) {
    long firstNanos = ClientContext.toNanos(context.options.retryDelay());
    double nanos = firstNanos * Math.pow(2, (double) failureCount - 1);
    return (long) Math.min(nanos, (double) Math.max(firstNanos, MAX_RETRY_DELAY_NANOS));
  }

  private void commitDeadLetter(InboxCursors cursors, String reason, @Nullable Throwable failure) {
    String deadLetterStream = context.options.deadLetterStream();
    commitThen(
        cursors
            .createChange(context, inbox.stream, cursors.afterInputs(1))
            .appendWithoutCopy(deadLetterStream, input.getData(), createDeadLetterHeaders(reason)),
        () -> {
          GroupContext.LOG.error(
              "moved offset {} of \"{}\" to \"{}\"",
              input.getOffset(),
              inbox.stream,
              deadLetterStream,
              failure);
          continueAsOwner(cursors.afterInputs(1));
        });
  }

  private Map<String, String> createDeadLetterHeaders(String reason) {
    Map<String, String> headers = new HashMap<>(input.getHeaders());
    int headerBytes =
        headers.entrySet().stream()
            .mapToInt(header -> (header.getKey() + header.getValue()).getBytes(UTF_8).length + 6)
            .sum();
    if (headerBytes > MAX_COPIED_HEADER_BYTES) {
      headers.clear();
    }
    String shortReason = reason.substring(0, Math.min(reason.length(), MAX_ERROR_CHARACTERS));
    headers.put("dead-letter-stream", inbox.stream);
    headers.put("dead-letter-offset", Long.toString(input.getOffset()));
    headers.put("dead-letter-sender", input.getSender());
    // The encoding replaces an unpaired surrogate, which would fail the transaction.
    headers.put("dead-letter-error", new String(shortReason.getBytes(UTF_8), UTF_8));
    return headers;
  }

  private void commitThen(Transaction.Builder builder, Runnable onCommitted) {
    inbox.commit(builder.build(), result -> onCommitted.run(), this::retryAfterError);
  }

  private void continueAsOwner(InboxCursors cursors) {
    inbox.cursors = cursors;
    inbox.skippedEndOffset = cursors.position();
    firstRound = context.roundCount;
    advance();
  }

  private void retryAfterError(TandemException error) {
    retryAfter(inbox.reportError(error));
  }

  private void retryAfter(long minDelayNanos) {
    claimRelease.run();
    takeoverRelease.run();
    inbox.waitThen(Math.max(minDelayNanos, waitNanos), this::advance);
    waitNanos = Math.min(2 * waitNanos, MAX_WAIT_NANOS);
  }
}
