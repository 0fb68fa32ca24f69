package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;

/** Predicts the size of an iteration's messages to one destination, so that buffers rarely grow. */
final class BatchSizer {
  private static final int MIN_BATCH_BYTES = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private int largeMessageBytes;
  private int iterationBytes;
  private int expectedIterationBytes;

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
