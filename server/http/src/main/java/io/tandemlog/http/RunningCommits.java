package io.tandemlog.http;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Counts the commit requests whose response has not left, so that a stop can wait for them. */
final class RunningCommits {
  static final ErrorDetail STOPPING = ErrorDetail.of(ErrorCode.UNAVAILABLE, "the node is stopping");

  private int requestCount;
  private volatile boolean isStopping;

  /** Counts one request until {@link #endRequest}, or throws if the node is stopping. */
  synchronized void beginRequest() {
    if (isStopping) {
      throw new HttpError(STOPPING);
    }
    requestCount++;
  }

  synchronized void endRequest() {
    if (--requestCount == 0 && isStopping) {
      notifyAll();
    }
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Refuses new requests, and returns the number that still run after {@code timeout}. */
  synchronized int drainRequests(Duration timeout) throws InterruptedException {
    isStopping = true;
    long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
    long deadlineNanos = System.nanoTime() + remainingNanos;
    while (requestCount > 0 && remainingNanos > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      remainingNanos = deadlineNanos - System.nanoTime();
    }
    return requestCount;
  }
}
