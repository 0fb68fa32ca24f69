package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;

/**
 * Predicts the bytes that an outbox gathers between two writes, so that its buffers rarely grow.
 */
final class BatchSizer {
  private static final int MIN_BATCH_BYTES = 512;

  /** A larger buffer would have to be read again, to cut it into frames. */
  private static final int MAX_BATCH_BYTES = PeerFrames.MAX_BODY_BYTES;

  private int largeMessageBytes;
  private int batchBytes;
  private int expectedBatchBytes;

  /**
   * Returns whether a message is likely to fit {@code buffer}: growing it would copy it. A buffer
   * that has grown for a large message takes no other, because it would grow again, and stay
   * allocated until both are sent.
   */
  boolean hasCapacity(ByteBuf buffer) {
    return buffer.capacity() <= MAX_BATCH_BYTES && buffer.isWritable(largeMessageBytes);
  }

  int estimateBatchBytes() {
    long bytes = (long) Math.max(expectedBatchBytes, batchBytes) + largeMessageBytes;
    return Math.clamp(bytes, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  void recordMessage(int messageBytes) {
    int boundedBytes = Math.min(messageBytes, MAX_BATCH_BYTES / 2);
    largeMessageBytes = Math.max(boundedBytes, largeMessageBytes - (largeMessageBytes >> 5));
    batchBytes = Math.min(batchBytes + boundedBytes, MAX_BATCH_BYTES);
  }

  void endBatch() {
    expectedBatchBytes = (expectedBatchBytes + batchBytes) / 2;
    batchBytes = 0;
  }
}
