package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.session.Outbox.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;

/** A session's unsent messages. It cuts them into frames, and shares the link by lane weight. */
final class OutboundLanes {
  /** The cost of a byte in each lane: backlogged lanes share the link 16 : 8 : 4 : 1. */
  private static final int[] BYTE_COSTS = {1, 2, 4, 16};

  /** What a queued batch is charged for its objects. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  /** Above this unused capacity of all queued batches, a half-empty one is shrunk. */
  private static final int MAX_UNUSED_BYTES = 256 << 10;

  private final SessionShard shard;
  private final LaneQueue[] queues = new LaneQueue[PeerFrames.LANE_COUNT];
  private long virtualTime;
  private long queuedBytes;
  private long unusedBytes;

  private int largeMessageCount;
  private int peerWindowBytes;

  OutboundLanes(SessionShard shard) {
    this.shard = shard;
    Arrays.setAll(queues, LaneQueue::new);
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Queues {@code batch}, and returns false if its lane now exceeds the hard limit. */
  boolean add(Batch batch) {
    LaneQueue queue = queues[PeerFrames.getIndex(batch.outbox.lane)];

    ByteBuf messages = batch.messages;
    if (unusedBytes + messages.writableBytes() > MAX_UNUSED_BYTES
        && messages.writableBytes() > messages.writerIndex()) {
      messages.capacity(messages.writerIndex());
    }
    unusedBytes += messages.writableBytes();
    queue.batches.add(batch);

    largeMessageCount += batch.largeMessageBytes > 0 ? 1 : 0;
    queue.queuedBytes += batch.messages.readableBytes();
    queuedBytes += batch.messages.readableBytes();
    long overheadBytes = (long) queue.batches.size() * BATCH_OVERHEAD_BYTES;
    return queue.queuedBytes + overheadBytes <= shard.layer.settings.hardLimitBytes();
  }

  /** Sets the credit of a new link from the receiver's {@code laneWindowBytes}. */
  void resetCredit(int laneWindowBytes) {
    peerWindowBytes = laneWindowBytes;
    for (LaneQueue queue : queues) {
      queue.creditBytes =
          PeerFrames.getWindowBytes(PeerFrames.LANES.get(queue.index), laneWindowBytes);
    }
  }

  void addCredit(int laneIndex, int bytes) {
    queues[laneIndex].creditBytes += bytes;
  }

  boolean hasLargeMessage() {
    return largeMessageCount > 0;
  }

  void receiveGrant(int laneIndex) {
    if (laneIndex >= queues.length || !queues[laneIndex].isAwaitingGrant) {
      throw new MalformedFrameException("no message of lane " + laneIndex + " awaits a GRANT");
    }
    queues[laneIndex].isAwaitingGrant = false;
  }

  /** Writes one frame of the lane that is furthest behind its share. Returns false if none can. */
  boolean writeNextFrame(FrameOutput output) {
    LaneQueue selected = null;
    for (LaneQueue queue : queues) {
      if (!queue.batches.isEmpty()
          && !queue.isAwaitingGrant
          && queue.creditBytes >= PeerFrames.MAX_BODY_BYTES) {
        // A lane does not accumulate a share while it has nothing to send.
        queue.startTime = Math.max(queue.startTime, virtualTime);
        if (selected == null || queue.startTime < selected.startTime) {
          selected = queue;
        }
      }
    }
    if (selected == null) {
      return false;
    }
    virtualTime = selected.startTime;
    selected.startTime += (long) writeFrame(selected, output) * BYTE_COSTS[selected.index];
    return true;
  }

  void dropAll() {
    for (LaneQueue queue : queues) {
      for (Batch batch : queue.batches) {
        shard.reportDequeued(batch.outbox, batch.messages.readableBytes());
        releaseBatch(batch);
      }
      queue.batches.clear();

      queue.queuedBytes = 0;
      queue.remainingFragmentBytes = 0;
      queue.isAwaitingGrant = false;
    }
    queuedBytes = 0;
  }

  private int writeFrame(LaneQueue queue, FrameOutput output) {
    Batch batch = queue.batches.element();
    ByteBuf messages = batch.messages;
    int bodyBytes = queue.remainingFragmentBytes > 0 ? 0 : measureWholeMessages(messages);
    int frameType = (bodyBytes > 0 ? PeerFrames.MESSAGES : PeerFrames.FRAGMENT) + queue.index;
    if (bodyBytes == 0) {
      if (queue.remainingFragmentBytes == 0) {
        queue.remainingFragmentBytes = PeerFrames.getMessageBytes(messages, messages.readerIndex());
        queue.isAwaitingGrant = queue.remainingFragmentBytes > peerWindowBytes;
      }
      bodyBytes =
          queue.isAwaitingGrant
              ? PeerFrames.MESSAGE_HEADER_BYTES
              : Math.min(queue.remainingFragmentBytes, PeerFrames.MAX_BODY_BYTES);
      queue.remainingFragmentBytes -= bodyBytes;
    }
    if (batch.largeMessageBytes > 0) {
      // A slice in the socket's queue would keep the whole buffer after its charge has ended.
      output.copyFrame(frameType, messages, bodyBytes);
    } else {
      output.writeFrame(frameType, messages, bodyBytes);
    }
    if (!messages.isReadable()) {
      releaseBatch(queue.batches.remove());
    }
    queue.creditBytes -= bodyBytes;
    queue.queuedBytes -= bodyBytes;
    queuedBytes -= bodyBytes;
    shard.reportDequeued(batch.outbox, bodyBytes);
    return bodyBytes;
  }

  private void releaseBatch(Batch batch) {
    unusedBytes -= batch.messages.writableBytes();
    batch.messages.release();
    if (batch.largeMessageBytes > 0) {
      largeMessageCount--;
      shard.releaseLargeOutput(batch.largeMessageBytes);
    }
  }

  /**
   * Returns the size of the leading messages that fit a frame, which the receiver need not copy.
   */
  private static int measureWholeMessages(ByteBuf messages) {
    if (messages.readableBytes() <= PeerFrames.MAX_BODY_BYTES) {
      return messages.readableBytes();
    }
    int bodyBytes = 0;
    while (true) {
      int messageBytes = PeerFrames.getMessageBytes(messages, messages.readerIndex() + bodyBytes);
      if (bodyBytes + messageBytes > PeerFrames.MAX_BODY_BYTES) {
        return bodyBytes;
      }
      bodyBytes += messageBytes;
    }
  }

  private static final class LaneQueue {
    final int index;
    final ArrayDeque<Batch> batches = new ArrayDeque<>(1);
    long queuedBytes;
    long creditBytes;

    /** The virtual time at which the lane's next frame is due. */
    long startTime;

    int remainingFragmentBytes;
    boolean isAwaitingGrant;

    LaneQueue(int index) {
      this.index = index;
    }
  }
}
