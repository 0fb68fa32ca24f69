package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;

/** Predicts the size of an iteration's messages to one destination, so that buffers rarely grow. */
final class BatchSizer {
  private static final int MIN_BATCH_BYTES = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private static final int MIN_RESERVED_BYTES = 8 << 10;

  /** Covers a message's header, and the error of its expected size. */
  private static final int SPARE_BYTES = 2 << 10;

  private int largeMessageBytes;
  private int iterationBytes;
  private int expectedIterationBytes;

  /**
   * Returns the capacity to add for one message of {@code expectedBytes}, or 0 to leave it to the
   * prediction. A large message that is predicted would enlarge the many batches that lack one.
   */
  static int computeReservedBytes(int expectedBytes) {
    return expectedBytes < MIN_RESERVED_BYTES ? 0 : expectedBytes + SPARE_BYTES;
  }

  /** Returns whether a message is likely to fit {@code buffer}: growing it would copy it. */
  boolean hasCapacity(ByteBuf buffer) {
    return buffer.isWritable(largeMessageBytes);
  }

  int estimateBatchBytes() {
    long bytes = (long) Math.max(expectedIterationBytes, iterationBytes) + largeMessageBytes;
    return Math.clamp(bytes, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  void recordMessage(int messageBytes) {
    int boundedBytes = Math.min(messageBytes, MAX_BATCH_BYTES / 2);
    largeMessageBytes = Math.max(boundedBytes, largeMessageBytes - (largeMessageBytes >> 5));
    iterationBytes = Math.min(iterationBytes + boundedBytes, MAX_BATCH_BYTES);
  }

  void endIteration() {
    expectedIterationBytes = (expectedIterationBytes + iterationBytes) / 2;
    iterationBytes = 0;
  }
}
