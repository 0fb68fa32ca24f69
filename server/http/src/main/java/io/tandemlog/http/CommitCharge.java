package io.tandemlog.http;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.http.bridge.Quota;
import io.tandemlog.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Charges one request's transactions for as long as a client holds them, which can be long after
 * the request has timed out or its caller has left. Owned by the connection's thread.
 */
final class CommitCharge {
  /** Each wait leaves a timer of this duration in the client, which cannot cancel it. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  private final Quota quota;
  private final TandemClient client;
  private long chargedBytes;

  /** One for each pending transaction, and one that the creator releases. */
  private int referenceCount = 1;

  CommitCharge(Quota quota, TandemClient client) {
    this.quota = quota;
    this.client = client;
  }

  void acquire(int bodyBytes, int transactionCount) {
    long byteCount = bodyBytes + (long) transactionCount * Limits.COMMIT_OVERHEAD_BYTES;
    if (!quota.tryAcquire(byteCount)) {
      throw new HttpError(quota.createError());
    }
    chargedBytes = byteCount;
  }

  void holdWhilePending(Transaction transaction, CompletableFuture<?> commit) {
    referenceCount++;
    var _ =
        commit.whenComplete(
            (_, _) -> {
              if (transaction.isPending()) {
                // This only waits for the pending submission. A closed client fails it at once.
                var nextWait = client.commit(transaction, WAIT_TIMEOUT);
                if (!nextWait.isDone()) {
                  holdWhilePending(transaction, nextWait);
                }
              }
              release();
            });
  }

  void release() {
    if (--referenceCount == 0) {
      quota.release(chargedBytes);
    }
  }
}
