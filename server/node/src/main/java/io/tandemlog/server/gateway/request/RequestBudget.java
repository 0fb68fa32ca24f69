package io.tandemlog.server.gateway.request;

import io.tandemlog.protocol.Limits;

/** One loop's budget for the estimated heap memory of unanswered client requests. */
public final class RequestBudget {
  static final int REQUEST_BYTES = 512;
  static final int STREAM_BYTES = 256;

  private final long budgetBytes;
  private long usedBytes;

  public RequestBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  boolean isExhausted() {
    return usedBytes > budgetBytes;
  }

  /** Returns whether a request that holds {@code requestBytes} must stop collecting results. */
  boolean isHardLimitExceeded(long requestBytes) {
    return requestBytes > 2 * REQUEST_BYTES
        && usedBytes - requestBytes
            > Math.min(2 * budgetBytes, budgetBytes + Limits.MAX_FRAME_BYTES);
  }

  void addBytes(long bytes) {
    usedBytes += bytes;
  }
}
