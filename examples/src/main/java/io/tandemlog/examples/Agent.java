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
import io.tandemlog.protocol.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Consumes one inbox stream, and replies to the sender of each input exactly once.
 *
 * <p>Its state is two cursors on the inbox. {@code position} moves in the same transaction as the
 * reply, so a crash can neither lose nor repeat one. {@code epoch} is raised by each new owner and
 * checked by every reply, so a replaced owner cannot write, however long it was paused.
 */
public final class Agent implements FollowHandler {
  public static final String POSITION_CURSOR = "position";
  public static final String EPOCH_CURSOR = "epoch";

  /** The header that holds the offset of the input that a reply answers. */
  public static final String IN_REPLY_TO_HEADER = "in-reply-to";

  private final TandemClient client;
  private final String inbox;
  private final UnaryOperator<String> responder;
  private final long epoch;
  private final CompletableFuture<Void> fenced = new CompletableFuture<>();
  private final Follow follow;

  private Agent(TandemClient client, String inbox, UnaryOperator<String> responder, long epoch) {
    this.client = client;
    this.inbox = inbox;
    this.responder = responder;
    this.epoch = epoch;
    // The position is resolved after the claim, when no predecessor can move it any more.
    FollowOptions options = FollowOptions.from(Position.cursor(POSITION_CURSOR));
    follow = client.follow(inbox, options.withManualDemand(0), this);
  }

  /** Takes {@code inbox} over from whoever serves it, and returns the running agent. */
  public static CompletableFuture<Agent> start(
      TandemClient client, String inbox, UnaryOperator<String> responder) {
    return claimEpoch(client, inbox, 0)
        .thenApply(
            epoch -> {
              Agent agent = new Agent(client, inbox, responder, epoch);
              agent.follow.request(1);
              return agent;
            });
  }

  /** Completes when the agent finds that it was replaced, and fails on any other error. */
  public CompletableFuture<Void> whenFenced() {
    return fenced.copy();
  }

  @Override
  public void onRecord(StreamRecord input) {
    Transaction.Builder step =
        Transaction.builder()
            .sender(inbox)
            .expectCursor(inbox, EPOCH_CURSOR, epoch)
            .expectCursor(inbox, POSITION_CURSOR, input.getOffset())
            .setCursor(inbox, POSITION_CURSOR, input.getOffset() + 1);
    // A reply gets no reply, or two agents would answer each other forever.
    if (!input.getHeaders().containsKey(IN_REPLY_TO_HEADER)) {
      step.append(
          input.getSender(),
          responder.apply(input.getText()).getBytes(UTF_8),
          Map.of(IN_REPLY_TO_HEADER, Long.toString(input.getOffset())));
    }
    var unused =
        commitUntilKnown(client, step.build())
            .whenComplete(
                (result, error) -> {
                  if (error == null) {
                    follow.request(1);
                  } else {
                    onError(inbox, TandemException.unwrap(error));
                  }
                });
  }

  @Override
  public void onError(String stream, TandemException error) {
    follow.close();
    if (error.getCode() == ErrorCode.CONDITION_FAILED) {
      fenced.complete(null);
    } else {
      fenced.completeExceptionally(error);
    }
  }

  /** Raises the epoch by one. After a failed guess of its value, it reads the actual value. */
  private static CompletableFuture<Long> claimEpoch(
      TandemClient client, String inbox, long expectedEpoch) {
    Transaction claim =
        Transaction.builder()
            .expectCursor(inbox, EPOCH_CURSOR, expectedEpoch)
            .setCursor(inbox, EPOCH_CURSOR, expectedEpoch + 1)
            .build();
    return commitUntilKnown(client, claim)
        .thenApply(result -> expectedEpoch + 1)
        .exceptionallyCompose(
            error -> {
              TandemException cause = TandemException.unwrap(error);
              return cause.getCode() == ErrorCode.CONDITION_FAILED
                  ? client
                      .stat(inbox)
                      .thenCompose(
                          state ->
                              claimEpoch(
                                  client, inbox, state.cursors().getOrDefault(EPOCH_CURSOR, 0L)))
                  : CompletableFuture.failedFuture(cause);
            });
  }

  /** Committing the same object again is a retry, never a second copy. */
  private static CompletableFuture<CommitResult> commitUntilKnown(
      TandemClient client, Transaction transaction) {
    return client
        .commit(transaction)
        .exceptionallyCompose(
            error ->
                TandemException.unwrap(error).isRetryable()
                    ? client
                        .whenWritable()
                        .thenComposeAsync(writable -> commitUntilKnown(client, transaction))
                    : CompletableFuture.failedFuture(error));
  }
}
