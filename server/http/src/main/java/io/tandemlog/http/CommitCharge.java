package io.tandemlog.http;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Charges one request's transactions for as long as a client holds them, which can be long after
 * the request has timed out or its caller has left. Owned by the connection's thread.
 */
final class CommitCharge {
  /** Each wait leaves a timer of this duration in the client, which cannot cancel it. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A wait that fails fast leaves its transaction pending, so the next one must not start at once.
   */
  private static final long WAIT_PAUSE_MILLIS = 1000;

  private final ScheduledExecutorService thread;
  private final TokenShares shares;
  private final String credential;
  private final TandemClient client;
  private final AtomicLong pendingCommitCount;

  /** The part of the charge that belongs to no submitted transaction. */
  private long unassignedBytes;

  CommitCharge(
      TokenShares shares,
      String credential,
      TandemClient client,
      AtomicLong pendingCommitCount,
      ScheduledExecutorService thread) {
    this.thread = thread;
    this.shares = shares;
    this.credential = credential;
    this.client = client;
    this.pendingCommitCount = pendingCommitCount;
  }

  void acquire(int bodyBytes, int transactionCount) {
    long byteCount = bodyBytes + (long) transactionCount * Limits.COMMIT_OVERHEAD_BYTES;
    shares.acquire(credential, byteCount);
    unassignedBytes = byteCount;
  }

  void holdWhilePending(Transaction transaction, CompletableFuture<?> commit, int lineBytes) {
    long byteCount = (long) lineBytes + Limits.COMMIT_OVERHEAD_BYTES;
    unassignedBytes -= byteCount;
    pendingCommitCount.incrementAndGet();
    releaseWhenFinished(transaction, commit, byteCount);
  }

  private void releaseWhenFinished(
      Transaction transaction, CompletableFuture<?> commit, long byteCount) {
    var _ =
        commit.whenComplete(
            (_, _) -> {
              if (transaction.isPending()) {
                var _ =
                    thread.schedule(
                        () -> waitAgain(transaction, byteCount),
                        WAIT_PAUSE_MILLIS,
                        TimeUnit.MILLISECONDS);
              } else {
                releaseTransaction(byteCount);
              }
            });
  }

  private void waitAgain(Transaction transaction, long byteCount) {
    // This only waits for the pending submission. A closed client fails it at once.
    var nextWait = transaction.isPending() ? client.commit(transaction, WAIT_TIMEOUT) : null;
    if (nextWait == null || nextWait.isDone()) {
      releaseTransaction(byteCount);
    } else {
      releaseWhenFinished(transaction, nextWait, byteCount);
    }
  }

  private void releaseTransaction(long byteCount) {
    pendingCommitCount.decrementAndGet();
    shares.release(credential, byteCount);
  }

  /** Called once, after the request's last submission. */
  void release() {
    shares.release(credential, unassignedBytes);
  }
}
