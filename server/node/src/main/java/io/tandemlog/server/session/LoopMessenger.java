package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.session.Outbox.Batch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link Messenger} of one loop: it batches outgoing messages. */
final class LoopMessenger implements Messenger {

  /**
   * What a lane may hold while the loop's budget is exhausted, so that small records still flow.
   */
  private static final int MIN_RESERVED_LANE_BYTES = 64 << 10;

  private final SessionShard shard;
  private final Int2ObjectOpenHashMap<@Nullable Outbox[]> outboxesByNode =
      new Int2ObjectOpenHashMap<>();
  private final LocalMessages localMessages;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();

  /** The outboxes for which {@link #hasCapacity} has returned false. */
  private final Set<Outbox> waitingOutboxes = new LinkedHashSet<>();

  private final Runnable handOverTask = this::handOverLocalBatches;
  private final Runnable sendTask = this::sendBatches;
  private final int localNodeId;
  private final int softLimitBytes;
  private boolean isHandOverDeferred;
  private @Nullable Outbox startedOutbox;
  private ByteBuf startedBuffer = Unpooled.EMPTY_BUFFER;
  private int startedIndex;

  /** What the started message's batch has beside the bytes that its sizer predicts. */
  private int reservedBytes;

  /** The sum over this loop's outboxes. */
  private final UndeliveredBytes undelivered = new UndeliveredBytes();

  LoopMessenger(SessionShard shard) {
    this.shard = shard;
    this.localNodeId = shard.layer.identity.nodeId();
    this.softLimitBytes = shard.layer.settings.softLimitBytes();
    this.localMessages = new LocalMessages(shard, this);
  }

  @Override
  public ByteBuf begin(int nodeId, Lane lane, MessageId id, int target) {
    return begin(nodeId, lane, id, target, /* expectedBytes= */ 0);
  }

  @Override
  public ByteBuf begin(int nodeId, Lane lane, MessageId id, int target, int expectedBytes) {
    if (startedOutbox != null || nodeId <= 0) {
      throw new IllegalStateException(
          "cannot begin a message of type "
              + id
              + " to node "
              + nodeId
              + (nodeId <= 0 ? "" : ": the previous message has not ended"));
    }
    Outbox outbox = getOutbox(nodeId, lane);
    startedOutbox = outbox;
    if (nodeId == localNodeId) {
      if (!isHandOverDeferred) {
        isHandOverDeferred = true;
        shard.loop.deferHandOver(handOverTask);
      }
      startedBuffer = localMessages.beginMessage(id.getCode(), target);
      startedIndex = startedBuffer.writerIndex();
      return startedBuffer;
    }
    reservedBytes = BatchSizer.computeReservedBytes(expectedBytes);
    Batch batch = prepareBatch(outbox);
    batch.urgency = batch.urgency.selectMoreUrgent(Urgency.classifyMessage(lane, id));
    startedBuffer = batch.messages;
    startedIndex = startedBuffer.writerIndex();
    return startedBuffer.writeInt(0).writeByte(id.getCode()).writeInt(target);
  }

  @Override
  public void end() {
    Outbox outbox = takeStartedOutbox();
    boolean isLocal = outbox.nodeId == localNodeId;
    int messageBytes = startedBuffer.writerIndex() - startedIndex;
    int bodyBytes = messageBytes - (isLocal ? 0 : PeerFrames.MESSAGE_HEADER_BYTES);
    if (bodyBytes < 0 || bodyBytes > MAX_MESSAGE_BYTES) {
      throw new IllegalStateException(
          "message body has " + bodyBytes + " bytes, expected 0 to " + MAX_MESSAGE_BYTES);
    }
    if (isLocal) {
      localMessages.endMessage(startedBuffer, outbox);
      return;
    }
    startedBuffer.setInt(startedIndex, bodyBytes);
    outbox.sizer.recordMessage(Math.max(0, messageBytes - reservedBytes));
    outbox.unsentBytes += messageBytes;
    if (messageBytes > shard.layer.settings.laneWindowBytes()) {
      requireNonNull(outbox.openBatch).largeMessageBytes = messageBytes;
      shard.layer.largeOutput.chargeBytes(messageBytes);
      outbox.endIteration();
    }
    if (outbox.carriesRecords()) {
      recordUndelivered(outbox, messageBytes);
    }
  }

  @Override
  public void cancel() {
    takeStartedOutbox();
    startedBuffer.writerIndex(startedIndex);
  }

  @Override
  public boolean isCongested(int nodeId, Lane lane) {
    Outbox outbox = getOutbox(nodeId, lane);
    outbox.isAwaitingDrain |= outbox.unsentBytes > softLimitBytes;
    return outbox.isAwaitingDrain;
  }

  @Override
  public boolean hasCapacity(int nodeId, Lane lane, long bytes) {
    Budget budget = shard.layer.largeOutput;
    if (bytes <= shard.layer.settings.laneWindowBytes()
        || budget.getUsedBytes() == 0
        || (bytes <= budget.getFreeBytes() && shard.loop.hasDirectMemoryFor(bytes))) {
      return true;
    }
    waitingOutboxes.add(getOutbox(nodeId, lane));
    return false;
  }

  @Override
  public Runnable reserveCapacity(long bytes) {
    if (bytes <= shard.layer.settings.laneWindowBytes()) {
      return () -> {};
    }
    shard.layer.largeOutput.chargeBytes(bytes);
    return () -> shard.releaseLargeOutput(bytes);
  }

  @Override
  public int getAvailableBytes(int nodeId, Lane lane, long budgetBytes) {
    if (undelivered.getBytes() < budgetBytes) {
      return Integer.MAX_VALUE;
    }
    return getOutbox(nodeId, lane).undelivered.getBytes() < MIN_RESERVED_LANE_BYTES
        ? MIN_RESERVED_LANE_BYTES
        : 0;
  }

  @Override
  public <M> void register(MessageType<M> type, Handler<M> handler) {
    shard.handlers.register(type, handler);
  }

  @Override
  public void registerWarmer(MessageType<?> type, Warmer warmer) {
    shard.handlers.registerWarmer(type.getId().getCode(), warmer);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  void notifyReset(int nodeId) {
    shard.handlers.onPeerReset(nodeId);
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).onPeerReset(nodeId);
    }
  }

  /** Takes bytes that the session has sent or dropped off the outbox's count. */
  void releaseUnsent(Outbox outbox, long bytes) {
    outbox.unsentBytes -= bytes;
    if (outbox.isAwaitingDrain && outbox.unsentBytes <= softLimitBytes / 2) {
      outbox.isAwaitingDrain = false;
      notifyDrained(outbox);
    }
  }

  /** A congested lane is left to {@link #releaseUnsent}. */
  void resumeLargeOutput() {
    List<Outbox> outboxes = List.copyOf(waitingOutboxes);
    waitingOutboxes.clear();
    outboxes.stream().filter(outbox -> !outbox.isAwaitingDrain).forEach(this::notifyDrained);
  }

  private void notifyDrained(Outbox outbox) {
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).onDrained(outbox.nodeId, outbox.lane);
    }
  }

  void recordUndelivered(Outbox outbox, int bytes) {
    outbox.undelivered.add(bytes);
    undelivered.add(bytes);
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

  Outbox getOutbox(int nodeId, Lane lane) {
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

  private Batch prepareBatch(Outbox outbox) {
    Batch batch = outbox.openBatch;
    if (batch == null
        || !outbox.sizer.hasCapacity(batch.messages)
        || !batch.messages.isWritable(reservedBytes)) {
      batch =
          new Batch(
              outbox,
              shard.layer.getOwningShard(outbox.nodeId),
              shard.loop.getAllocator().buffer(reservedBytes + outbox.sizer.estimateBatchBytes()));
      outbox.openBatch = batch;
      if (batches.isEmpty()) {
        shard.loop.deferSend(sendTask);
      }
      batches.add(batch);
    }
    return batch;
  }

  private Outbox takeStartedOutbox() {
    Outbox outbox = startedOutbox;
    if (outbox == null) {
      throw new IllegalStateException("no message was begun");
    }
    startedOutbox = null;
    return outbox;
  }

  private void handOverLocalBatches() {
    checkMessageEnded();
    localMessages.postBatches();
    isHandOverDeferred = false;
  }

  private void checkMessageEnded() {
    if (startedOutbox != null) {
      throw new IllegalStateException(
          "a message to node " + startedOutbox.nodeId + " was begun and not ended");
    }
  }

  private void sendBatches() {
    checkMessageEnded();
    // Handing a batch to a session can send relay messages, which extend the list.
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      batch.outbox.endIteration();
      if (batch.messages.isReadable()) {
        handToSession(batch);
      } else {
        batch.messages.release();
      }
    }
    batches.clear();
  }

  private void handToSession(Batch batch) {
    if (batch.getOwnerIndex() == shard.loop.getIndex()) {
      batch.run();
    } else {
      shard.mailboxes.post(batch.getOwnerIndex(), batch);
    }
  }
}
