package io.tandemlog.server.gateway.commit;

/** Decides from a sender's rate which of its successors let their busy inbox vote last. */
record SenderLoad(
    double queueLength, boolean isOverflowed, boolean isSerial, boolean shouldAwaitResult) {
  static final SenderLoad IDLE = new SenderLoad(0, false, false, false);

  static final double WINDOW_LATENCY_COUNT = 16;
  private static final double COUNT_PER_SQUARED_RATE = 64;
  private static final double MAX_QUEUE_LENGTH = 1;

  SenderLoad addSuccessor(double elapsedLatencyCount, int inboxCount, double tableRate) {
    double length = Math.max(0, queueLength - elapsedLatencyCount);
    boolean over = isOverflowed && length > 0;
    if (inboxCount == 0 || inboxCount < COUNT_PER_SQUARED_RATE * tableRate * tableRate) {
      return new SenderLoad(length, over, false, false);
    }
    boolean nowOver = over || length > MAX_QUEUE_LENGTH;
    return new SenderLoad(Math.min(16, length + 1), nowOver, !nowOver, nowOver && !over);
  }
}
