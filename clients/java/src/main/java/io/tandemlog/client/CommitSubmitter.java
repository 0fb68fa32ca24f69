package io.tandemlog.client;

import io.tandemlog.client.PendingCommit.Waiter;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The application threads' side of a commit: recognizes retries and reserves buffer space. */
final class CommitSubmitter {
  static final long ANY_CONNECTION = -1;

  private static final ErrorDetail SERIES_STOPPED =
      ErrorDetail.of(
          ErrorCode.INVALID_REQUEST,
          "the transaction's series has stopped, so this object cannot be committed again;"
              + " continue with a new series");

  /** Tells the clients of one process apart. It lacks the salt of a token. */
  private final long clientId;

  private final ClientContext context;
  private final SubmissionBuffer buffer;
  private final CommitPipeline pipeline;
  private final Compression compression;

  CommitSubmitter(
      long clientId,
      ClientContext context,
      SubmissionBuffer buffer,
      CommitPipeline pipeline,
      Compression compression) {
    this.compression = compression;
    this.clientId = clientId;
    this.context = context;
    this.buffer = buffer;
    this.pipeline = pipeline;
  }

  /** Returns the commit's future, or null if the submission buffer is full. */
  @Nullable CompletableFuture<CommitResult> trySubmit(Transaction transaction, long timeoutNanos) {
    EncodedTransaction content = transaction.content;
    if (content.error != null) {
      return CompletableFuture.failedFuture(TandemException.ofFailure(content.error));
    }
    Waiter waiter = new Waiter(timeoutNanos);
    // Posting under the lock puts a concurrent retry behind the submission that it joins.
    synchronized (content) {
      content.selectCompression(compression);
      PendingCommit earlier = transaction.submission;
      TandemException earlierError = earlier == null ? null : earlier.error;
      if (content.series != null && earlierError != null && earlierError.isRetryable()) {
        return CompletableFuture.failedFuture(
            new TandemException(SERIES_STOPPED, earlierError.isOutcomeKnown(), null));
      }
      if (earlier != null
          && earlierError != null
          && earlier.isErrorUnreported
          && earlier.clientId == clientId) {
        // Its successors may have committed, which the application must learn before it starts
        // again.
        earlier.isErrorUnreported = false;
        return CompletableFuture.failedFuture(earlierError);
      }
      // Through another client, it is the key that prevents a second copy.
      if (earlier != null
          && (earlierError == null || !earlier.canStartAgain())
          && (earlier.clientId == clientId || !content.isKeyed)) {
        return joinEarlier(transaction, earlier, waiter);
      }
      StoppedSenders.GapPosition position =
          earlier != null && earlier.clientId == clientId ? earlier.gapPosition : null;
      if (pipeline.stoppedSenders.refusesCall(content, position) && !context.isClosed()) {
        return refuseForStoppedSender(transaction);
      }
      if (!buffer.tryReserve(content.getBufferBytes())) {
        return null;
      }
      PendingCommit commit = new PendingCommit(clientId, content);
      if (earlier != null && (earlierError == null || !earlierError.isOutcomeKnown())) {
        commit.firstCallTime = earlier.firstCallTime;
      }
      if (position != null) {
        commit.gapPosition = position;
        position.markResubmitted();
      }
      if (context.post(() -> pipeline.submit(commit, waiter))) {
        transaction.submission = commit;
        return waiter.future;
      }
    }
    buffer.releaseAfterClose(content.getBufferBytes());
    return refuse(transaction, context.getCloseReason());
  }

  /**
   * Submits a consumer group's unordered transaction, even if the buffer is full. After any error
   * it starts again, so its conditions must prevent a second copy. Runs on the loop, before the
   * client's shutdown.
   *
   * @param connectionNumber the only connection on which it may be sent, or {@link
   *     #ANY_CONNECTION}. Once that has closed, the result is {@code EXPIRED}.
   */
  CompletableFuture<CommitResult> submitForHost(
      Transaction transaction, long timeoutNanos, long connectionNumber) {
    EncodedTransaction content = transaction.content;
    boolean isBound = connectionNumber != ANY_CONNECTION;
    if (content.error != null) {
      return CompletableFuture.failedFuture(TandemException.ofFailure(content.error));
    } else if (isBound && connectionNumber != pipeline.getConnectionNumber()) {
      return CompletableFuture.failedFuture(CommitPipeline.createDisconnectionError());
    }
    Waiter waiter = new Waiter(timeoutNanos);
    synchronized (content) {
      PendingCommit earlier = transaction.submission;
      if (earlier != null && earlier.error == null) {
        pipeline.addWaiter(earlier, waiter);
      } else {
        content.selectCompression(compression);
        buffer.reserve(content.getBufferBytes());
        PendingCommit commit = new PendingCommit(clientId, content);
        commit.isBoundToConnection = isBound;
        transaction.submission = commit;
        pipeline.submit(commit, waiter);
      }
    }
    return waiter.future;
  }

  /** Returns how much of the submission buffer may wait for unavailable partitions. */
  long getOutageShareBytes() {
    return buffer.getOutageShareBytes();
  }

  /** Returns the future of a transaction that this call did not submit. */
  static CompletableFuture<CommitResult> refuse(Transaction transaction, ErrorDetail cause) {
    if (transaction.content.series != null) {
      transaction.content.series.hasRefusal = true;
    }
    return CompletableFuture.failedFuture(
        new TandemException(cause, !transaction.content.isKeyed, null));
  }

  /**
   * The first refusal of a transaction is immediate, so that a caller can see it before its next
   * call. Later ones are not, or a callback that retries would recurse until the stack overflows.
   */
  private CompletableFuture<CommitResult> refuseForStoppedSender(Transaction transaction) {
    ErrorDetail cause = StoppedSenders.createRefusal(transaction.getSender());
    if (!transaction.wasRefused) {
      transaction.wasRefused = true;
      return refuse(transaction, cause);
    }
    CompletableFuture<CommitResult> delayedRefusal = new CompletableFuture<>();
    TandemException error = new TandemException(cause, !transaction.content.isKeyed, null);
    context.postCompletion(() -> delayedRefusal.completeExceptionally(error));
    return delayedRefusal;
  }

  private CompletableFuture<CommitResult> joinEarlier(
      Transaction transaction, PendingCommit earlier, Waiter waiter) {
    CommitResult result = earlier.result;
    TandemException error = earlier.error;
    if (result != null) {
      return CompletableFuture.completedFuture(result);
    } else if (error != null) {
      return CompletableFuture.failedFuture(error);
    } else if (earlier.clientId != clientId) {
      return CompletableFuture.failedFuture(
          TandemException.ofUnknownOutcome(
              ErrorCode.INVALID_REQUEST,
              "the transaction is pending in another client; only a transaction with an"
                  + " idempotency key can be retried through a different client"));
    } else if (!context.post(() -> addWaiter(transaction, earlier, waiter))) {
      return CompletableFuture.failedFuture(
          new TandemException(context.getCloseReason(), false, null));
    }
    return waiter.future;
  }

  /** Runs on the loop. */
  private void addWaiter(Transaction transaction, PendingCommit earlier, Waiter waiter) {
    synchronized (transaction.content) {
      if (earlier.chain == null && earlier.equals(transaction.submission)) {
        pipeline.stoppedSenders.restoreDiscardedDrop(earlier);
      }
    }
    pipeline.addWaiter(earlier, waiter);
  }
}
