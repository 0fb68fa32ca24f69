package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.core.Lane;
import io.tandemlog.server.core.Messenger;
import io.tandemlog.server.session.Outbox.Batch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Messenger} of one loop: it batches outgoing messages and dispatches incoming ones. */
final class LoopMessenger implements Messenger {
  private static final int MESSAGE_TYPE_COUNT = 256;

  /**
   * What a lane may hold while the loop's budget is exhausted, so that small records still flow.
   */
  private static final int LIGHT_LANE_BYTES = 64 << 10;

  private final SessionShard shard;
  private final Int2ObjectOpenHashMap<@Nullable Outbox[]> outboxesByNode =
      new Int2ObjectOpenHashMap<>();
  private final @Nullable Handler[] handlers = new Handler[MESSAGE_TYPE_COUNT];
  private final List<Listener> listeners = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private final Runnable flushTask = this::flush;
  private final int localNodeId;
  private final int softLimitBytes;
  private @Nullable Batch startedBatch;
  private int startedIndex;

  /** The sum over this loop's outboxes. */
  private final UndeliveredBytes undelivered = new UndeliveredBytes();

  LoopMessenger(SessionShard shard) {
    this.shard = shard;
    this.localNodeId = shard.layer.identity.nodeId();
    this.softLimitBytes = shard.layer.settings.softLimitBytes();
  }

  @Override
  public ByteBuf begin(int nodeId, Lane lane, int messageType, int target) {
    if (startedBatch != null || nodeId <= 0) {
      throw new IllegalStateException(
          "cannot begin a message of type "
              + messageType
              + " to node "
              + nodeId
              + (nodeId <= 0 ? "" : ": the previous message has not ended"));
    }
    Outbox outbox = getOutbox(nodeId, lane);
    Batch batch = outbox.openBatch;
    if (batch == null || !outbox.hasRoom(batch)) {
      batch = new Batch(outbox, shard.loop.getAllocator().buffer(outbox.estimateBatchBytes()));
      outbox.openBatch = batch;
      if (batches.isEmpty()) {
        shard.loop.deferFlush(flushTask);
      }
      batches.add(batch);
    }

    startedBatch = batch;
    startedIndex = batch.messages.writerIndex();
    return batch.messages.writeInt(0).writeByte(messageType).writeInt(target);
  }

  @Override
  public void end() {
    Batch batch = takeStartedBatch();
    int messageBytes = batch.messages.writerIndex() - startedIndex;
    int bodyBytes = messageBytes - PeerFrames.MESSAGE_HEADER_BYTES;
    if (bodyBytes < 0 || bodyBytes > MAX_MESSAGE_BYTES) {
      throw new IllegalStateException(
          "message body has " + bodyBytes + " bytes, expected 0 to " + MAX_MESSAGE_BYTES);
    }
    batch.messages.setInt(startedIndex, bodyBytes);
    batch.outbox.recordMessage(messageBytes);
    if (batch.outbox.nodeId != localNodeId) {
      batch.outbox.unsentBytes += messageBytes;
    }
    if (batch.outbox.carriesRecords()) {
      batch.outbox.undelivered.add(messageBytes);
      undelivered.add(messageBytes);
    }
  }

  @Override
  public void cancel() {
    takeStartedBatch().messages.writerIndex(startedIndex);
  }

  @Override
  public boolean isCongested(int nodeId, Lane lane) {
    Outbox outbox = getOutbox(nodeId, lane);
    outbox.isAwaitingDrain |= outbox.unsentBytes > softLimitBytes;
    return outbox.isAwaitingDrain;
  }

  @Override
  public int getRoomBytes(int nodeId, Lane lane, long budgetBytes) {
    if (undelivered.getBytes() < budgetBytes) {
      return Integer.MAX_VALUE;
    }
    return getOutbox(nodeId, lane).undelivered.getBytes() < LIGHT_LANE_BYTES ? LIGHT_LANE_BYTES : 0;
  }

  @Override
  public void register(int messageType, Handler handler) {
    if (handlers[messageType] != null) {
      throw new IllegalStateException("message type " + messageType + " already has a handler");
    }
    handlers[messageType] = handler;
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Handles the messages, releases their buffer, and returns their size. */
  int dispatch(int sourceNodeId, InboundMessages inbound) {
    inbound.warmCache();
    ByteBuf messages = inbound.buffer;
    int handledBytes = 0;
    for (int i = 0; i < inbound.indexes.size(); i++) {
      int index = inbound.indexes.getInt(i);
      int messageBytes = PeerFrames.getMessageBytes(messages, index);
      handledBytes += messageBytes;
      Handler handler = handlers[messages.getUnsignedByte(index + PeerFrames.MESSAGE_TYPE_OFFSET)];
      if (handler == null) {
        shard.counters.increment("session.message_without_handler");
      } else {
        messages.setIndex(index + PeerFrames.MESSAGE_HEADER_BYTES, index + messageBytes);
        handler.onMessage(
            sourceNodeId, messages.getInt(index + PeerFrames.MESSAGE_TARGET_OFFSET), messages);
      }
    }
    messages.release();
    return handledBytes;
  }

  void notifyReset(int nodeId) {
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).onPeerReset(nodeId);
    }
  }

  /** Takes bytes that the session has sent or dropped off the outbox's count. */
  void releaseUnsent(Outbox outbox, long bytes) {
    outbox.unsentBytes -= bytes;
    if (outbox.isAwaitingDrain && outbox.unsentBytes <= softLimitBytes / 2) {
      outbox.isAwaitingDrain = false;
      for (int i = 0; i < listeners.size(); i++) {
        listeners.get(i).onDrained(outbox.nodeId, outbox.lane);
      }
    }
  }

  /** Takes bytes of one of this loop's outboxes off the budget. May be called on any loop. */
  void recordDelivered(Outbox outbox, int bytes) {
    if (outbox.carriesRecords()) {
      outbox.undelivered.subtract(bytes);
      undelivered.subtract(bytes);
    }
  }

  void forgetNode(int nodeId) {
    outboxesByNode.remove(nodeId);
  }

  private Outbox getOutbox(int nodeId, Lane lane) {
    @Nullable Outbox[] outboxes = outboxesByNode.get(nodeId);
    if (outboxes == null) {
      outboxes = new Outbox[PeerFrames.LANE_COUNT];
      outboxesByNode.put(nodeId, outboxes);
    }
    int laneIndex = PeerFrames.getIndex(lane);
    Outbox outbox = outboxes[laneIndex];
    if (outbox == null) {
      outbox = new Outbox(shard.loop.getIndex(), nodeId, lane);
      outboxes[laneIndex] = outbox;
    }
    return outbox;
  }

  private Batch takeStartedBatch() {
    Batch batch = startedBatch;
    if (batch == null) {
      throw new IllegalStateException("no message was begun");
    }
    startedBatch = null;
    return batch;
  }

  private void flush() {
    if (startedBatch != null) {
      throw new IllegalStateException(
          "a message to node " + startedBatch.outbox.nodeId + " was begun and not ended");
    }
    // Handing a batch to a session can send relay messages, which extend the list.
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      batch.outbox.endIteration();
      if (!batch.messages.isReadable()) {
        batch.messages.release();
      } else if (batch.outbox.nodeId == localNodeId) {
        deliverLocally(batch);
      } else {
        handToSession(batch);
      }
    }
    batches.clear();
  }

  private void deliverLocally(Batch batch) {
    Outbox outbox = batch.outbox;
    int batchBytes = batch.messages.readableBytes();
    @Nullable InboundMessages[] byLoop =
        InboundMessages.splitByLoop(batch.messages, shard.loopCount);
    for (int loopIndex = 0; loopIndex < byLoop.length; loopIndex++) {
      InboundMessages share = byLoop[loopIndex];
      if (share != null) {
        LoopMessenger receiver = shard.layer.getShard(loopIndex).messenger;
        // Each receiver keeps the whole buffer alive.
        recordDelivered(outbox, -batchBytes);
        shard.mailboxes.post(
            loopIndex,
            () -> {
              recordDelivered(outbox, batchBytes);
              receiver.dispatch(localNodeId, share);
            });
      }
    }
    recordDelivered(outbox, batchBytes);
    batch.messages.release();
  }

  private void handToSession(Batch batch) {
    SessionShard owner = shard.layer.getOwningShard(batch.outbox.nodeId);
    if (owner.loop.getIndex() == shard.loop.getIndex()) {
      owner.enqueue(batch);
    } else {
      shard.mailboxes.post(owner.loop.getIndex(), () -> owner.enqueue(batch));
    }
  }
}
