package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The queued messages of one lane to one node. Senders encode them straight into its buffers. */
final class Outbox {
  final int nodeId;
  final Lane lane;

  private final SessionLayer layer;
  private final BatchSizer sizer = new BatchSizer();
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(1);

  /**
   * The last buffer, until a reader has seen it. Growing it would then free what a socket reads.
   */
  private @Nullable ByteBuf openBuffer;

  private long queuedBytes;
  private boolean isAwaitingDrain;

  Outbox(SessionLayer layer, int nodeId, Lane lane) {
    this.layer = layer;
    this.nodeId = nodeId;
    this.lane = lane;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isCongested() {
    isAwaitingDrain |= queuedBytes > layer.settings.softLimitBytes();
    return isAwaitingDrain;
  }

  /** Returns the buffer to append the next message to. */
  ByteBuf beginMessage() {
    ByteBuf buffer = openBuffer;
    if (buffer == null || !sizer.hasCapacity(buffer)) {
      buffer = layer.loop.getAllocator().buffer(sizer.estimateBatchBytes());
      buffers.add(buffer);
      openBuffer = buffer;
    }
    return buffer;
  }

  void endMessage(int messageBytes) {
    sizer.recordMessage(messageBytes);
    addQueuedBytes(messageBytes);
  }

  void cancelMessage(int startIndex) {
    if (!requireNonNull(openBuffer).writerIndex(startIndex).isReadable()) {
      buffers.removeLast().release();
      openBuffer = null;
    }
  }

  /** Returns the oldest bytes. The caller reads some, and then calls {@link #recordRead}. */
  ByteBuf getFirstBuffer() {
    if (openBuffer != null && buffers.size() == 1) {
      openBuffer = null;
      sizer.endBatch();
    }
    return buffers.element();
  }

  void recordRead(int byteCount) {
    if (!buffers.element().isReadable()) {
      buffers.remove().release();
    }
    addQueuedBytes(-byteCount);
    if (isAwaitingDrain && queuedBytes <= layer.settings.softLimitBytes() / 2) {
      isAwaitingDrain = false;
      layer.messenger.postDrained(nodeId, lane);
    }
  }

  void dropMessages() {
    while (!buffers.isEmpty()) {
      int byteCount = getFirstBuffer().readableBytes();
      getFirstBuffer().skipBytes(byteCount);
      recordRead(byteCount);
    }
  }

  private void addQueuedBytes(int byteCount) {
    queuedBytes += byteCount;
    if (lane.compareTo(Lane.DELIVERY) >= 0) {
      layer.messenger.addQueuedRecordBytes(byteCount);
    }
  }
}
