package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Commits a reply, a failure or a dead letter of a consumer group, but only on connections on which
 * the inbox still has the inputs. Runs on the loop.
 */
final class InputCommit {
  /** A transaction that takes longer waits for an outage or a quota, and so is stalled. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long DISCARDED_REPLY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final InboxState inbox;
  private final Transaction transaction;
  private final Position endPosition;
  private final Runnable onStalled;
  private final Consumer<CommitResult> onResult;
  private final Consumer<TandemException> onError;
  private final Consumer<TandemException> onCheckError;
  private int stalledBytes;

  /**
   * {@code endPosition} names the last input that {@code transaction} answers. {@code onCheckError}
   * gets the errors of its check, which say nothing about {@code transaction}.
   */
  InputCommit(
      InboxState inbox,
      Transaction transaction,
      Position endPosition,
      Runnable onStalled,
      Consumer<CommitResult> onResult,
      Consumer<TandemException> onError,
      Consumer<TandemException> onCheckError) {
    this.inbox = inbox;
    this.transaction = transaction;
    this.endPosition = endPosition;
    this.onStalled = onStalled;
    this.onResult = onResult;
    this.onError = onError;
    this.onCheckError = onCheckError;
  }

  /** Checks the inputs first, unless {@code checkedNumber} is that of the current connection. */
  void start(long checkedNumber) {
    long connectionNumber = inbox.context.getConnectionNumber();
    long timeoutNanos = stalledBytes > 0 ? GroupContext.COMMIT_TIMEOUT_NANOS : STALL_NANOS;
    Runnable commit =
        () ->
            inbox.context.commitOnInbox(
                transaction,
                connectionNumber,
                timeoutNanos,
                this::finishCommit,
                error -> retryOrFail(error, onError));
    if (checkedNumber == connectionNumber && !inbox.isStale) {
      commit.run();
    } else {
      PositionProbe.resolvePosition(
          inbox,
          endPosition,
          timeoutNanos,
          offset -> commit.run(),
          error -> retryOrFail(error, onCheckError));
    }
  }

  private void finishCommit(CommitResult result) {
    inbox.context.freeStalledBytes += stalledBytes;
    onResult.accept(result);
  }

  private void retryOrFail(TandemException error, Consumer<TandemException> onFailure) {
    boolean canRetry =
        error.getCode() == ErrorCode.EXPIRED || (error.isRetryable() && !inbox.isStopped);
    if (error.isRetryable() && stalledBytes == 0) {
      onStalled.run();
      canRetry = inbox.context.freeStalledBytes > 0;
      inbox.retryDelayNanos = canRetry ? 0 : DISCARDED_REPLY_DELAY_NANOS;
      stalledBytes = transaction.content.getBufferBytes();
      inbox.context.freeStalledBytes -= stalledBytes;
      if (!canRetry) {
        inbox.discardedReplyBytes = stalledBytes;
        inbox.hasReplyStalled = true;
      }
    }
    if (canRetry) {
      inbox.waitThen(InboxState.MIN_WAIT_NANOS, () -> start(InputFollow.NO_CONNECTION));
    } else {
      inbox.context.freeStalledBytes += stalledBytes;
      onFailure.accept(error);
    }
  }
}
