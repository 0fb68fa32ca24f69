package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import java.util.Arrays;

/** A session's unsent messages. It cuts them into frames, and shares the link by lane weight. */
final class OutboundLanes {
  /** The cost of a byte in each lane: backlogged lanes share the link 16 : 8 : 4 : 1. */
  private static final int[] BYTE_COSTS = {1, 2, 4, 16};

  private final LaneQueue[] queues = new LaneQueue[PeerFrames.LANE_COUNT];
  private long virtualTime;

  OutboundLanes(SessionLayer layer, int nodeId) {
    Arrays.setAll(
        queues,
        index -> new LaneQueue(index, new Outbox(layer, nodeId, PeerFrames.LANES.get(index))));
  }

  long getQueuedBytes() {
    long queuedBytes = 0;
    for (LaneQueue queue : queues) {
      queuedBytes += queue.outbox.getQueuedBytes();
    }
    return queuedBytes;
  }

  Outbox getOutbox(Lane lane) {
    return queues[PeerFrames.getIndex(lane)].outbox;
  }

  /** Sets the credit of a new link from the receiver's {@code laneWindowBytes}. */
  void resetCredit(int laneWindowBytes) {
    for (LaneQueue queue : queues) {
      queue.creditBytes = PeerFrames.getWindowBytes(queue.outbox.lane, laneWindowBytes);
    }
  }

  void addCredit(int laneIndex, int bytes) {
    queues[laneIndex].creditBytes += bytes;
  }

  /** Writes one frame of the lane that is furthest behind its share. Returns false if none can. */
  boolean writeNextFrame(FrameOutput output) {
    LaneQueue selected = null;
    for (LaneQueue queue : queues) {
      if (queue.outbox.getQueuedBytes() > 0 && queue.creditBytes >= PeerFrames.MAX_BODY_BYTES) {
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
      queue.outbox.dropMessages();
      queue.remainingFragmentBytes = 0;
    }
  }

  private int writeFrame(LaneQueue queue, FrameOutput output) {
    ByteBuf messages = queue.outbox.getFirstBuffer();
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
    queue.creditBytes -= bodyBytes;
    queue.outbox.recordRead(bodyBytes);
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
    final Outbox outbox;
    long creditBytes;

    /** The virtual time at which the lane's next frame is due. */
    long startTime;

    int remainingFragmentBytes;

    LaneQueue(int index, Outbox outbox) {
      this.outbox = outbox;
      this.index = index;
    }
  }
}
