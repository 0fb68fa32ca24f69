package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.session.Outbox.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;

/** A session's unsent messages. It cuts them into frames, and shares the link by lane weight. */
final class OutboundLanes {
  /** The cost of a byte in each lane: backlogged lanes share the link 16 : 8 : 4 : 1. */
  private static final int[] BYTE_COSTS = {1, 2, 4, 16};

  /** What a queued batch is charged for its objects and its unused capacity. */
  private static final int BATCH_OVERHEAD_BYTES = 512;

  private final SessionShard shard;
  private final LaneQueue[] queues = new LaneQueue[PeerFrames.LANE_COUNT];
  private long virtualTime;
  private long queuedBytes;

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
    queue.batches.add(batch);
    queue.queuedBytes += batch.messages.readableBytes();
    queuedBytes += batch.messages.readableBytes();
    long overheadBytes = (long) queue.batches.size() * BATCH_OVERHEAD_BYTES;
    return queue.queuedBytes + overheadBytes <= shard.layer.settings.hardLimitBytes();
  }

  /** Sets the credit of a new link from the receiver's {@code laneWindowBytes}. */
  void resetCredit(int laneWindowBytes) {
    for (LaneQueue queue : queues) {
      queue.creditBytes =
          PeerFrames.getWindowBytes(PeerFrames.LANES.get(queue.index), laneWindowBytes);
    }
  }

  void addCredit(int laneIndex, int bytes) {
    queues[laneIndex].creditBytes += bytes;
  }

  /** Writes one frame of the lane that is furthest behind its share. Returns false if none can. */
  boolean writeNextFrame(FrameOutput output) {
    LaneQueue selected = null;
    for (LaneQueue queue : queues) {
      if (!queue.batches.isEmpty() && queue.creditBytes >= PeerFrames.MAX_BODY_BYTES) {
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
        batch.messages.release();
      }
      queue.batches.clear();
      queue.queuedBytes = 0;
      queue.remainingFragmentBytes = 0;
    }
    queuedBytes = 0;
  }

  private int writeFrame(LaneQueue queue, FrameOutput output) {
    Batch batch = queue.batches.element();
    ByteBuf messages = batch.messages;
    int bodyBytes = queue.remainingFragmentBytes > 0 ? 0 : measureWholeMessages(messages);
    if (bodyBytes > 0) {
      output.writeFrame(PeerFrames.MESSAGES + queue.index, messages, bodyBytes);
    } else {
      if (queue.remainingFragmentBytes == 0) {
        queue.remainingFragmentBytes = PeerFrames.getMessageBytes(messages, messages.readerIndex());
      }
      bodyBytes = Math.min(queue.remainingFragmentBytes, PeerFrames.MAX_BODY_BYTES);
      queue.remainingFragmentBytes -= bodyBytes;
      output.writeFrame(PeerFrames.FRAGMENT + queue.index, messages, bodyBytes);
    }
    if (!messages.isReadable()) {
      queue.batches.remove().messages.release();
    }
    queue.creditBytes -= bodyBytes;
    queue.queuedBytes -= bodyBytes;
    queuedBytes -= bodyBytes;
    shard.reportDequeued(batch.outbox, bodyBytes);
    return bodyBytes;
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

    LaneQueue(int index) {
      this.index = index;
    }
  }
}
