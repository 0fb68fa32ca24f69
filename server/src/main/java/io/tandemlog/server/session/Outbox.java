package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.core.Lane;
import org.jspecify.annotations.Nullable;

/** One loop's output to one lane of one node. The sending loop owns it, except where noted. */
final class Outbox {
  private static final int MIN_BATCH_BYTES = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  final int loopIndex;
  final int nodeId;
  final Lane lane;

  /** Counts only if {@link #carriesRecords}. Unlike {@code unsentBytes}, it does not lag. */
  final UndeliveredBytes undelivered = new UndeliveredBytes();

  /** The batch that this iteration appends to. */
  @Nullable Batch openBatch;

  /** The bytes that the session has not yet reported as sent or dropped. */
  long unsentBytes;

  boolean isAwaitingDrain;

  /** The bytes sent or dropped and not yet reported. The session's loop owns this field. */
  long unreportedBytes;

  private int largeMessageBytes;
  private int iterationBytes;
  private int expectedIterationBytes;

  Outbox(int loopIndex, int nodeId, Lane lane) {
    this.loopIndex = loopIndex;
    this.nodeId = nodeId;
    this.lane = lane;
  }

  /** Returns whether a message is likely to fit {@code batch}: growing it would copy it. */
  boolean hasRoom(Batch batch) {
    return batch.messages.isWritable(largeMessageBytes);
  }

  boolean carriesRecords() {
    return lane == Lane.DELIVERY || lane == Lane.BULK;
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
    if (openBatch != null) {
      openBatch = null;
      expectedIterationBytes = (expectedIterationBytes + iterationBytes) / 2;
      iterationBytes = 0;
    }
  }

  /** Consecutive messages of one outbox. The batch is handed over whole, with its buffer. */
  static final class Batch {
    final Outbox outbox;
    final ByteBuf messages;

    Batch(Outbox outbox, ByteBuf messages) {
      this.outbox = outbox;
      this.messages = messages;
    }
  }
}
