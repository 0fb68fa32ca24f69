package io.tandemlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Consumes one inbox stream, and replies to the sender of each input exactly once. Unlike the
 * consumer group of {@link AgentHost}, it does not wait for one reply before it computes the next.
 *
 * <p>Its state is in cursors on the inbox. {@code position} moves in the same transaction as the
 * reply, so a crash can neither lose nor repeat one. {@code epoch} is raised by each new owner and
 * checked by every reply, so a replaced owner cannot write, however long it was paused. Replies are
 * pipelined in one series, and each checks {@code position}, so none can move it past a reply that
 * has failed.
 *
 * <p>A restore can remove an input, and bring back both cursors. Before it replies to a batch of
 * inputs, the agent therefore sets {@code received} to the timestamp of the last one, and then
 * checks that the inbox still has that input. The replies expect this value, so a restore that
 * removes an input also fails its reply.
 */
public final class Agent {
  public static final String POSITION_CURSOR = "position";
  public static final String EPOCH_CURSOR = "epoch";

  /** The header that holds the offset of the input that a reply answers. */
  public static final String IN_REPLY_TO_HEADER = "in-reply-to";

  /** The header of an empty reply that says why the input has no answer. */
  public static final String ERROR_HEADER = "error";

  /** Identifies the claim that set the epoch, for a host whose claim has an unknown outcome. */
  private static final String CLAIM_CURSOR = "claim";

  private static final String RECEIVED_CURSOR = "received";

  private static final System.Logger LOGGER = System.getLogger(Agent.class.getName());
  private static final long UNCHANGED_POSITION = -1;
  private static final int MAX_PENDING_REPLIES = 1024;

  /** Bounds the inputs and answers of the pending replies. The heap has several copies of each. */
  private static final long MAX_PENDING_BYTES = 16 << 20;

  /** The demand before the first reply's size is known, and beside large replies. */
  private static final int MIN_REQUESTED_INPUTS = 16;

  private final TandemClient client;
  private final long claimBase;
  private final String inbox;
  private final UnaryOperator<String> responder;
  private final CompletableFuture<Void> fenced = new CompletableFuture<>();

  /** The senders that were deleted or closed. A restore or an expiry can undo that. */
  private final Set<String> endedSenders = ConcurrentHashMap.newKeySet();

  /** The last input whose reply was refused because its sender was deleted or closed. */
  private volatile InputId refusedInput = InputId.NONE;

  /** The answers that have not committed, by input offset. A later epoch reuses them. */
  private final NavigableMap<Long, Answer> pendingAnswers = new ConcurrentSkipListMap<>();

  private Agent(TandemClient client, String inbox, UnaryOperator<String> responder) {
    this.client = client;
    claimBase = client.getClientId();
    this.inbox = inbox;
    this.responder = responder;
  }

  /** Takes {@code inbox} over from whoever serves it, and returns the running agent. */
  public static CompletableFuture<Agent> start(
      TandemClient client, String inbox, UnaryOperator<String> responder) {
    Agent agent = new Agent(client, inbox, responder);
    return agent.claimInbox(0).thenApply(unused -> agent);
  }

  /**
   * Completes when the agent finds that it was replaced, and fails on any other error. It fails
   * with {@code STREAM_CLOSED} once every input of a closed inbox is answered.
   */
  public CompletableFuture<Void> whenFenced() {
    return fenced.copy();
  }

  /** A restore can give an offset to another input, which then has another timestamp. */
  private record InputId(long offset, long timestamp) {
    static final InputId NONE = new InputId(-1, 0);

    static InputId of(StreamRecord input) {
      return new InputId(input.getOffset(), input.getTimestamp());
    }
  }

  private record Answer(InputId inputId, String text) {}

  private record Reply(
      StreamRecord input, Transaction.Builder builder, boolean isSenderEnded, long byteCount) {}

  /** Answers the inputs under one epoch. */
  private final class InputHandler implements FollowHandler {
    private final long epoch;
    private final TransactionSeries replies = new TransactionSeries(inbox);
    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private final CompletableFuture<Follow> follow = new CompletableFuture<>();

    /** The replies that belong to no batch yet. */
    private final Queue<Reply> unconfirmedReplies = new ConcurrentLinkedQueue<>();

    /** Keeps the replies in order while they wait for their batch, or for the submission buffer. */
    private CompletableFuture<Void> lastSubmission = CompletableFuture.completedFuture(null);

    /** Handles the results in order, because the first failure causes the later ones. */
    private CompletableFuture<?> lastResult = CompletableFuture.completedFuture(null);

    /** Whether the follow has ended, and the epoch waits only for its pending replies. */
    private boolean isDraining;

    // The lock of this object guards these four.
    private int requestedCount = MIN_REQUESTED_INPUTS;
    private int pendingCount;
    private long pendingBytes;
    private long largestReplyBytes = 1;

    InputHandler(long epoch) {
      this.epoch = epoch;
    }

    /** The position is resolved after the claim, when no predecessor can move it any more. */
    void followInbox() {
      FollowOptions options = FollowOptions.from(Position.cursor(POSITION_CURSOR));
      follow.complete(client.follow(inbox, options.withManualDemand(MIN_REQUESTED_INPUTS), this));
    }

    @Override
    public void onRecord(StreamRecord input) {
      if (isDraining) {
        return;
      } else if (getPendingBytes() >= 2 * MAX_PENDING_BYTES) {
        // The requested inputs are larger than the earlier ones. The next epoch gets them again.
        drainEpoch(() -> renewEpoch(epoch, UNCHANGED_POSITION));
        return;
      }
      String sender = input.getSender();
      Transaction.Builder reply =
          replies
              .createBuilder()
              .expectCursor(inbox, EPOCH_CURSOR, epoch)
              .expectCursor(inbox, POSITION_CURSOR, input.getOffset())
              .setCursor(inbox, POSITION_CURSOR, input.getOffset() + 1);
      // A reply gets no reply, or two agents would answer each other forever.
      boolean needsAnswer = !input.getHeaders().containsKey(IN_REPLY_TO_HEADER);
      boolean isSenderEnded = needsAnswer && (endedSenders.contains(sender) || wasRefused(input));
      long byteCount = input.getDataLength();
      if (needsAnswer && !isSenderEnded) {
        byteCount += appendAnswer(reply, input);
      }
      addPendingReply(byteCount);
      unconfirmedReplies.add(new Reply(input, reply, isSenderEnded, byteCount));
      lastSubmission = lastSubmission.thenCompose(unused -> submitBatch());
    }

    private synchronized long getPendingBytes() {
      return pendingBytes;
    }

    private synchronized void addPendingReply(long byteCount) {
      largestReplyBytes = Math.max(largestReplyBytes, byteCount);
      requestedCount--;
      pendingCount++;
      pendingBytes += byteCount;
      requestInputs();
    }

    private synchronized void removePendingReply(long byteCount) {
      pendingCount--;
      pendingBytes -= byteCount;
      requestInputs();
    }

    private synchronized void requestInputs() {
      long fittingCount =
          Math.max(MIN_REQUESTED_INPUTS, (MAX_PENDING_BYTES - pendingBytes) / largestReplyBytes);
      int inputCount =
          (int) Math.min(fittingCount, MAX_PENDING_REPLIES - pendingCount) - requestedCount;
      if (inputCount > 0 && pendingBytes < MAX_PENDING_BYTES) {
        requestedCount += inputCount;
        follow.join().request(inputCount);
      }
    }

    private CompletableFuture<Void> submitBatch() {
      List<Reply> batch = new ArrayList<>();
      while (!unconfirmedReplies.isEmpty()) {
        batch.add(unconfirmedReplies.remove());
      }
      if (batch.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      StreamRecord lastInput = batch.get(batch.size() - 1).input();
      CompletableFuture<Void> submission =
          confirmInput(epoch, lastInput).thenCompose(unused -> confirmEndedSenders(batch));
      handleResult(submission, batch.get(0), () -> {});
      for (Reply reply : batch) {
        reply.builder().expectCursor(inbox, RECEIVED_CURSOR, lastInput.getTimestamp());
        submission =
            submission
                .thenCompose(unused -> client.whenWritable())
                .thenRun(() -> submitReply(reply));
      }
      return submission;
    }

    /** Starts another epoch if a sender whose answers {@code batch} omits accepts them again. */
    private CompletableFuture<Void> confirmEndedSenders(List<Reply> batch) {
      Map<String, CompletableFuture<Boolean>> checks = new HashMap<>();
      return CompletableFuture.allOf(
          batch.stream()
              .filter(Reply::isSenderEnded)
              .map(Reply::input)
              .map(
                  input ->
                      checks
                          .computeIfAbsent(input.getSender(), Agent.this::checkSenderEnded)
                          .exceptionallyCompose(error -> checkRefusalIfDenied(input, error))
                          .thenAccept(this::restartUnlessEnded))
              .toArray(CompletableFuture<?>[]::new));
    }

    private void restartUnlessEnded(boolean isSenderEnded) {
      if (!isSenderEnded) {
        refusedInput = InputId.NONE;
        endEpoch(() -> renewEpoch(epoch, UNCHANGED_POSITION));
        throw new CancellationException("epoch " + epoch + " has ended");
      }
    }

    private void submitReply(Reply reply) {
      handleResult(client.commit(reply.builder().build()), reply, () -> onReplyCommitted(reply));
    }

    private void onReplyCommitted(Reply reply) {
      if (reply.isSenderEnded()) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "offset {0} of {1} has no answer, because its sender is deleted or closed",
            Long.toString(reply.input().getOffset()),
            inbox);
      }
      pendingAnswers.headMap(reply.input().getOffset(), true).clear();
      removePendingReply(reply.byteCount());
    }

    private void handleResult(CompletableFuture<?> step, Reply reply, Runnable onSuccess) {
      lastResult =
          lastResult
              .thenCompose(unused -> step)
              .whenComplete(
                  (result, error) -> {
                    if (error == null) {
                      onSuccess.run();
                    } else if (!hasEnded.get()) {
                      onReplyFailed(reply.input(), TandemException.unwrap(error));
                    }
                  });
    }

    private void onReplyFailed(StreamRecord input, TandemException error) {
      boolean isSenderEnded =
          (error.getCode() == ErrorCode.STREAM_DELETED && !error.getStream().equals(inbox))
              || error.getCode() == ErrorCode.STREAM_CLOSED;
      if (isSenderEnded) {
        refusedInput = InputId.of(input);
      }
      // A reply that always times out before it is refused would otherwise be repeated forever.
      var unused = checkSenderEnded(input.getSender());
      boolean canRestart =
          isSenderEnded
              || error.isRetryable()
              || isUnresolved(error)
              || error.getCode() == ErrorCode.CONDITION_FAILED
              || error.getCode() == ErrorCode.OFFSET_TRIMMED;
      endEpoch(error, canRestart, UNCHANGED_POSITION);
    }

    @Override
    public void onTrimmed(String stream, long firstOffset, TandemException error) {
      LOGGER.log(System.Logger.Level.WARNING, "skipping inputs: {0}", error.getMessage());
      lastSubmission = lastSubmission.thenRun(() -> endEpoch(error, true, firstOffset));
    }

    /** Ends the agent after the last reply. If one fails, the next epoch gets this call again. */
    @Override
    public void onClosed(String stream, TandemException reason) {
      drainEpoch(() -> CompletableFuture.failedFuture(reason));
    }

    /** Ends the epoch with {@code nextStep} after its last reply, unless one of them ends it. */
    private void drainEpoch(Supplier<CompletableFuture<Void>> nextStep) {
      if (isDraining) {
        return;
      }
      isDraining = true;
      follow.join().close();
      var unused =
          lastSubmission
              .exceptionally(error -> null)
              .thenCompose(submitted -> lastResult)
              .whenComplete((result, error) -> endEpoch(nextStep));
    }

    /** A restore can move the position back, and leave this follow valid. */
    @Override
    public void onHistoryUpdated(String stream) {
      endEpoch(() -> renewEpoch(epoch, UNCHANGED_POSITION));
    }

    @Override
    public void onError(String stream, TandemException error) {
      endEpoch(
          error,
          error.isRetryable() || hasCode(error, ErrorCode.HISTORY_CHANGED),
          UNCHANGED_POSITION);
    }

    private void endEpoch(TandemException error, boolean canRestart, long position) {
      if (!hasEnded.get() && hasCode(error, ErrorCode.HISTORY_CHANGED)) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "replies may be lost or repeated: {0}",
            error.getMessage());
      }
      // The new epoch fences the replies that are still pending. A replaced owner gets none.
      endEpoch(
          () -> canRestart ? renewEpoch(epoch, position) : CompletableFuture.failedFuture(error));
    }

    private void endEpoch(Supplier<CompletableFuture<Void>> nextStep) {
      if (hasEnded.getAndSet(true)) {
        return;
      }
      follow.join().close();
      CompletableFuture<Void> restart = nextStep.get();
      var unused =
          restart.whenComplete(
              (result, cause) -> {
                if (cause != null) {
                  finishAgent(cause);
                }
              });
    }
  }

  private String getOrComputeAnswer(StreamRecord input) {
    InputId inputId = InputId.of(input);
    Answer answer = pendingAnswers.get(inputId.offset());
    if (answer == null || !answer.inputId().equals(inputId)) {
      answer = new Answer(inputId, responder.apply(input.getText()));
      pendingAnswers.put(inputId.offset(), answer);
    }
    return answer.text();
  }

  /** Returns the size of the answer. */
  private int appendAnswer(Transaction.Builder reply, StreamRecord input) {
    String text = getOrComputeAnswer(input);
    byte[] answer = text.getBytes(UTF_8);
    int answerBytes = answer.length;
    Map<String, String> headers = new HashMap<>();
    headers.put(IN_REPLY_TO_HEADER, Long.toString(input.getOffset()));
    if (answer.length > Limits.MAX_RECORD_DATA_BYTES) {
      headers.put(ERROR_HEADER, "the answer of " + answer.length + " bytes exceeds the size limit");
      answer = new byte[0];
    } else if (!UTF_8.newEncoder().canEncode(text)) {
      headers.put(ERROR_HEADER, "the answer has an unpaired surrogate");
      answer = new byte[0];
    }
    reply.append(input.getSender(), answer, headers);
    return answerBytes;
  }

  /** Reads whether {@code sender} is deleted or closed, and updates {@link #endedSenders}. */
  private CompletableFuture<Boolean> checkSenderEnded(String sender) {
    return client
        .stat(sender)
        .thenApply(
            state -> {
              boolean isEnded = state.isDeleted() || state.isClosed();
              if (isEnded) {
                endedSenders.add(sender);
              } else {
                endedSenders.remove(sender);
              }
              return isEnded;
            });
  }

  /** Without the read right on its sender, only a refused reply shows that it has ended. */
  private CompletableFuture<Boolean> checkRefusalIfDenied(StreamRecord input, Throwable error) {
    if (!hasCode(error, ErrorCode.PERMISSION_DENIED)) {
      return CompletableFuture.failedFuture(error);
    }
    endedSenders.remove(input.getSender());
    return CompletableFuture.completedFuture(wasRefused(input));
  }

  private boolean wasRefused(StreamRecord input) {
    return refusedInput.equals(InputId.of(input));
  }

  private void finishAgent(Throwable error) {
    if (hasCode(error, ErrorCode.CONDITION_FAILED)) {
      fenced.complete(null);
    } else {
      fenced.completeExceptionally(TandemException.unwrap(error));
    }
  }

  /** Starts the epoch after {@code expectedEpoch}, or after the actual one if that has changed. */
  private CompletableFuture<Void> claimInbox(long expectedEpoch) {
    return startEpoch(expectedEpoch + 1, UNCHANGED_POSITION)
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.CONDITION_FAILED)
                    ? readEpoch().thenCompose(this::claimInbox)
                    : CompletableFuture.failedFuture(error));
  }

  /**
   * Starts the epoch after {@code ownedEpoch}. A successor raises the cursor, and a recovery can
   * lower it.
   */
  private CompletableFuture<Void> renewEpoch(long ownedEpoch, long position) {
    return startEpoch(ownedEpoch + 1, position)
        .exceptionallyCompose(
            error ->
                hasCode(error, ErrorCode.CONDITION_FAILED)
                    ? readEpoch()
                        .thenCompose(
                            epoch ->
                                epoch < ownedEpoch
                                    ? claimInbox(epoch)
                                    : CompletableFuture.failedFuture(error))
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Long> readEpoch() {
    return readInbox().thenApply(state -> state.cursors().getOrDefault(EPOCH_CURSOR, 0L));
  }

  private CompletableFuture<StreamState> readInbox() {
    return client
        .stat(inbox)
        .exceptionallyCompose(
            error ->
                TandemException.unwrap(error).isRetryable()
                    ? readInbox()
                    : CompletableFuture.failedFuture(error));
  }

  /** Raises the epoch cursor from {@code epoch - 1} to {@code epoch}, and follows the inbox. */
  private CompletableFuture<Void> startEpoch(long epoch, long position) {
    return raiseEpoch(epoch, position)
        .thenCompose(unused -> readInbox())
        .thenCompose(state -> followFromPosition(epoch, state));
  }

  /** An expiry removes the position, which a reply's condition would then take for 0. */
  private CompletableFuture<Void> followFromPosition(long epoch, StreamState state) {
    if (state.startOffset() > 0
        && !state.isDeleted()
        && !state.cursors().containsKey(POSITION_CURSOR)) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "{0} has expired at offset {1}, and any inputs that waited then have no reply",
          inbox,
          Long.toString(state.startOffset()));
      return renewEpoch(epoch, state.startOffset());
    }
    new InputHandler(epoch).followInbox();
    return CompletableFuture.completedFuture(null);
  }

  /** Once this has succeeded, every copy of the inbox with that {@code received} has the input. */
  private CompletableFuture<Void> confirmInput(long epoch, StreamRecord input) {
    Transaction receipt =
        Transaction.builder()
            .expectCursor(inbox, EPOCH_CURSOR, epoch)
            .setCursor(inbox, RECEIVED_CURSOR, input.getTimestamp())
            .build();
    return commitUntilKnown(receipt).thenCompose(unused -> checkPosition(input.getNextPosition()));
  }

  /** Fails with {@code HISTORY_CHANGED} if the inbox lacks the record before {@code position}. */
  private CompletableFuture<Void> checkPosition(Position position) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    FollowHandler handler =
        new FollowHandler() {
          @Override
          public void onRecord(StreamRecord record) {}

          @Override
          public void onOpened(String stream, long offset) {
            result.complete(null);
          }

          @Override
          public void onError(String stream, TandemException error) {
            result.completeExceptionally(error);
          }
        };
    Follow follow = client.follow(inbox, FollowOptions.from(position).withManualDemand(0), handler);
    return result.whenComplete((unused, error) -> follow.close());
  }

  private CompletableFuture<Void> raiseEpoch(long epoch, long position) {
    Transaction.Builder claim =
        Transaction.builder()
            .setCursor(inbox, CLAIM_CURSOR, claimBase + epoch)
            .expectCursor(inbox, EPOCH_CURSOR, epoch - 1)
            .setCursor(inbox, EPOCH_CURSOR, epoch);
    if (position != UNCHANGED_POSITION) {
      claim.setCursor(inbox, POSITION_CURSOR, position);
    }
    return commitUntilKnown(claim.build())
        .thenRun(() -> {})
        .exceptionallyCompose(
            error ->
                isUnresolved(error)
                    ? raiseEpoch(epoch, position)
                        .exceptionallyCompose(failure -> checkOwnClaim(epoch))
                    : CompletableFuture.failedFuture(error));
  }

  /** The repeat of an expired claim also fails if that claim has committed. */
  private CompletableFuture<Void> checkOwnClaim(long epoch) {
    Transaction check =
        Transaction.builder()
            .expectCursor(inbox, EPOCH_CURSOR, epoch)
            .expectCursor(inbox, CLAIM_CURSOR, claimBase + epoch)
            .build();
    return commitUntilKnown(check)
        .thenRun(() -> {})
        .exceptionallyCompose(
            error ->
                isUnresolved(error) ? checkOwnClaim(epoch) : CompletableFuture.failedFuture(error));
  }

  /** Committing the same object again is a retry, never a second copy. */
  private CompletableFuture<CommitResult> commitUntilKnown(Transaction transaction) {
    return client
        .commit(transaction)
        .exceptionallyCompose(
            error ->
                TandemException.unwrap(error).isRetryable()
                    ? client.whenWritable().thenCompose(writable -> commitUntilKnown(transaction))
                    : CompletableFuture.failedFuture(error));
  }

  /** Returns whether the client has given up a commit without learning its outcome. */
  private static boolean isUnresolved(Throwable error) {
    return hasCode(error, ErrorCode.EXPIRED) || hasCode(error, ErrorCode.HISTORY_CHANGED);
  }

  private static boolean hasCode(Throwable error, ErrorCode code) {
    return TandemException.unwrap(error).getCode() == code;
  }
}
