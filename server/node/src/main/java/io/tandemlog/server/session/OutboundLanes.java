package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.session.Outbox.Batch;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A session's unsent messages. It cuts them into frames, and shares the link by lane weight. Within
 * a lane, small messages pass a long one that has another target.
 */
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
    long overheadBytes =
        (long) (queue.batches.size() + queue.longBatches.size()) * BATCH_OVERHEAD_BYTES;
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
      divertMessages(queue);
      if (queue.selectBatches() != null && queue.creditBytes >= PeerFrames.MAX_BODY_BYTES) {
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
      queue.batches.addAll(queue.longBatches);
      queue.longBatches.clear();
      queue.blockedTargets.clear();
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

  /**
   * Moves the first messages to {@code longBatches}, as long as they may not pass those. Only one
   * message can be in fragments at a time, so that includes any that exceeds a frame.
   */
  private void divertMessages(LaneQueue queue) {
    while (!queue.batches.isEmpty()
        && (queue.remainingFragmentBytes == 0 || !queue.longBatches.isEmpty())) {
      Batch batch = queue.batches.element();
      ByteBuf messages = batch.messages;
      int messageBytes = PeerFrames.getMessageBytes(messages, messages.readerIndex());
      if (queue.longBatches.isEmpty()
          ? messageBytes < Messenger.MIN_LONG_MESSAGE_BYTES
          : measureMessages(messages, queue.blockedTargets) > 0) {
        return;
      }
      queue.blockedTargets.add(readTarget(messages, messages.readerIndex()));
      if (messageBytes == messages.readableBytes()) {
        queue.longBatches.add(queue.batches.remove());
      } else {
        // A slice of a small message would keep a much larger buffer.
        ByteBuf message =
            messageBytes > PeerFrames.MAX_BODY_BYTES
                ? messages.readRetainedSlice(messageBytes)
                : messages
                    .alloc()
                    .buffer(messageBytes, messageBytes)
                    .writeBytes(messages, messageBytes);
        queue.longBatches.add(new Batch(batch.outbox, shard, message));
      }
    }
  }

  private static int readTarget(ByteBuf messages, int index) {
    return messages.getInt(index + PeerFrames.MESSAGE_TARGET_OFFSET);
  }

  private int writeFrame(LaneQueue queue, FrameOutput output) {
    ArrayDeque<Batch> batches = requireNonNull(queue.selectBatches());
    Batch batch = batches.element();
    ByteBuf messages = batch.messages;
    boolean isPassing = !queue.longBatches.isEmpty() && !batches.equals(queue.longBatches);
    queue.isPassingTurn = !isPassing;
    int bodyBytes =
        isPassing
            ? measureMessages(messages, queue.blockedTargets)
            : queue.remainingFragmentBytes > 0 ? 0 : measureWholeMessages(messages);
    int frameType = (bodyBytes > 0 ? PeerFrames.MESSAGES : PeerFrames.FRAGMENT) + queue.index;
    if (bodyBytes == 0) {
      if (queue.remainingFragmentBytes == 0) {
        queue.remainingFragmentBytes = PeerFrames.getMessageBytes(messages, messages.readerIndex());
        queue.isAwaitingGrant = queue.remainingFragmentBytes > peerWindowBytes;
        queue.isLongWrite = PeerFrames.isLongWrite(messages, messages.readerIndex());
      }
      if (queue.isLongWrite) {
        shard.layer.recordLongFragment(shard.loop.getNanos());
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
      releaseBatch(batches.remove());
      if (queue.longBatches.isEmpty()) {
        queue.blockedTargets.clear();
      }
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
    return messages.readableBytes() <= PeerFrames.MAX_BODY_BYTES
        ? messages.readableBytes()
        : measureMessages(messages, IntSets.EMPTY_SET);
  }

  /** Like {@link #measureWholeMessages}, but it ends before one of the {@code blockedTargets}. */
  private static int measureMessages(ByteBuf messages, IntSet blockedTargets) {
    int bodyBytes = 0;
    while (bodyBytes < messages.readableBytes()) {
      int index = messages.readerIndex() + bodyBytes;
      int messageBytes = PeerFrames.getMessageBytes(messages, index);
      if (bodyBytes + messageBytes > PeerFrames.MAX_BODY_BYTES
          || blockedTargets.contains(readTarget(messages, index))) {
        break;
      }
      bodyBytes += messageBytes;
    }
    return bodyBytes;
  }

  private static final class LaneQueue {
    final int index;
    final ArrayDeque<Batch> batches = new ArrayDeque<>(1);

    /** A long message, and those that may not pass it. They take turns with {@code batches}. */
    final ArrayDeque<Batch> longBatches = new ArrayDeque<>(0);

    /** The targets of all that has entered {@code longBatches} since it was empty. */
    final IntSet blockedTargets = new IntArraySet();

    boolean isPassingTurn;
    long queuedBytes;
    long creditBytes;

    /** The virtual time at which the lane's next frame is due. */
    long startTime;

    int remainingFragmentBytes;
    boolean isLongWrite;
    boolean isAwaitingGrant;

    LaneQueue(int index) {
      this.index = index;
    }

    /** Returns the source of the lane's next frame, or null if it has none. */
    @Nullable ArrayDeque<Batch> selectBatches() {
      if (longBatches.isEmpty()) {
        return batches.isEmpty() || isAwaitingGrant ? null : batches;
      } else if (!batches.isEmpty() && (isPassingTurn || isAwaitingGrant)) {
        return batches;
      }
      return isAwaitingGrant ? null : longBatches;
    }
  }
}
