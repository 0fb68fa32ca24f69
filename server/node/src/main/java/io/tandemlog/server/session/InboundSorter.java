package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies the messages that one loop receives, from all its sessions, into one batch for each
 * addressed loop. The copy is made while the bytes are in the cache, and frees the read buffer for
 * the next read.
 */
final class InboundSorter {
  private final SessionShard shard;
  private final @Nullable InboundBatch[] lastBatches;
  private final BatchSizer[] sizers;

  InboundSorter(SessionShard shard) {
    this.shard = shard;
    lastBatches = new InboundBatch[shard.loopCount];
    sizers = new BatchSizer[shard.loopCount];
    Arrays.setAll(sizers, _ -> new BatchSizer());
  }

  /** Posts a copy of the message at {@code index}, and returns its batch. */
  InboundBatch copyMessage(int loopIndex, int sourceNodeId, ByteBuf messages, int index) {
    int bodyBytes = messages.getInt(index);
    InboundBatch batch = lastBatches[loopIndex];
    BatchSizer sizer = sizers[loopIndex];
    // A message must not overtake a later event, such as a reset, by joining an earlier batch.
    boolean isOpen = batch != null && shard.mailboxes.isLastEvent(loopIndex, batch);
    if (batch == null || !isOpen || !batch.bodies.isWritable(bodyBytes)) {
      if (!isOpen) {
        sizer.endIteration();
      }
      int capacity = Math.max(bodyBytes, sizer.estimateBatchBytes());
      batch = postBatch(loopIndex, shard.loop.getAllocator().buffer(capacity));
      lastBatches[loopIndex] = batch;
    }
    sizer.recordMessage(bodyBytes);
    int startIndex = batch.bodies.writerIndex();
    batch.bodies.writeBytes(messages, index + PeerFrames.MESSAGE_HEADER_BYTES, bodyBytes);
    addMessage(batch, sourceNodeId, messages, index, startIndex);
    return batch;
  }

  /** Posts the one message that is all of {@code message} without a copy, and returns its batch. */
  InboundBatch shareMessage(int loopIndex, int sourceNodeId, ByteBuf message) {
    InboundBatch batch = postBatch(loopIndex, message.retainedSlice());
    addMessage(
        batch, sourceNodeId, message, message.readerIndex(), PeerFrames.MESSAGE_HEADER_BYTES);
    return batch;
  }

  private InboundBatch postBatch(int loopIndex, ByteBuf bodies) {
    InboundBatch batch = new InboundBatch(shard.layer.getShard(loopIndex).handlers, bodies);
    shard.mailboxes.post(loopIndex, batch);
    return batch;
  }

  private static void addMessage(
      InboundBatch batch, int sourceNodeId, ByteBuf messages, int index, int startIndex) {
    batch.addMessage(
        sourceNodeId,
        messages.getUnsignedByte(index + PeerFrames.MESSAGE_TYPE_OFFSET),
        messages.getInt(index + PeerFrames.MESSAGE_TARGET_OFFSET),
        startIndex);
  }
}
