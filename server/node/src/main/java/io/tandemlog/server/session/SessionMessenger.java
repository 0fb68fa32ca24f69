package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Messenger} over a node's sessions. */
final class SessionMessenger implements Messenger {
  /** What a lane may hold while the budget is exhausted, so that small records still flow. */
  private static final int MIN_RESERVED_LANE_BYTES = 64 << 10;

  private final SessionLayer layer;
  private final int localNodeId;
  private final LocalMessages localMessages;
  private final List<Listener> listeners = new ArrayList<>();

  /** The queued bytes of all lanes that carry records to gateways. */
  private long queuedRecordBytes;

  // The message that was begun and not ended.
  private @Nullable Outbox outbox;
  private @Nullable PeerSession session;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int startIndex;
  private boolean isReplication;

  SessionMessenger(SessionLayer layer) {
    this.layer = layer;
    localNodeId = layer.identity.nodeId();
    localMessages = new LocalMessages(layer);
  }

  @Override
  public ByteBuf begin(int nodeId, Lane lane, MessageId id, int target) {
    if (outbox != null || nodeId <= 0) {
      throw new IllegalStateException(
          "cannot begin a message of type "
              + id
              + " to node "
              + nodeId
              + (nodeId <= 0 ? "" : ": the previous message has not ended"));
    }
    session = nodeId == localNodeId ? null : layer.getSession(nodeId);
    outbox = session == null ? localMessages.getOutbox(lane) : session.outbound.getOutbox(lane);
    buffer = outbox.beginMessage();
    startIndex = buffer.writerIndex();
    isReplication = id.isReplication();
    return buffer.writeInt(0).writeByte(id.getCode()).writeInt(target);
  }

  @Override
  public void end() {
    Outbox destination = takeOutbox();
    int messageBytes = buffer.writerIndex() - startIndex;
    int bodyBytes = messageBytes - PeerFrames.MESSAGE_HEADER_BYTES;
    if (bodyBytes < 0 || bodyBytes > MAX_MESSAGE_BYTES) {
      throw new IllegalStateException(
          "message body has " + bodyBytes + " bytes, expected 0 to " + MAX_MESSAGE_BYTES);
    }
    buffer.setInt(startIndex, bodyBytes);
    destination.endMessage(messageBytes);
    if (session == null) {
      localMessages.onEnqueued();
    } else if (destination.lane == Lane.CONTROL) {
      session.onEnqueued(destination, Pace.IMMEDIATE);
    } else {
      session.onEnqueued(destination, isReplication ? Pace.REPLICATION : Pace.SESSION);
    }
  }

  @Override
  public void cancel() {
    takeOutbox().cancelMessage(startIndex);
  }

  @Override
  public boolean isCongested(int nodeId, Lane lane) {
    PeerSession peer = layer.findSession(nodeId);
    return peer != null && peer.outbound.getOutbox(lane).isCongested();
  }

  @Override
  public int getAvailableBytes(int nodeId, Lane lane, long budgetBytes) {
    if (queuedRecordBytes < budgetBytes) {
      return Integer.MAX_VALUE;
    }
    Outbox destination =
        nodeId == localNodeId
            ? localMessages.getOutbox(lane)
            : layer.getSession(nodeId).outbound.getOutbox(lane);
    return destination.getQueuedBytes() < MIN_RESERVED_LANE_BYTES ? MIN_RESERVED_LANE_BYTES : 0;
  }

  @Override
  public <M> void register(MessageType<M> type, Handler<M> handler) {
    layer.handlers.register(type, handler);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  void addQueuedRecordBytes(int byteCount) {
    queuedRecordBytes += byteCount;
  }

  void postReset(int nodeId) {
    layer.counters.increment("session.reset");
    postEvent(listener -> listener.onPeerReset(nodeId));
  }

  void postDrained(int nodeId, Lane lane) {
    postEvent(listener -> listener.onDrained(nodeId, lane));
  }

  private void postEvent(Consumer<Listener> event) {
    // A listener may add another.
    layer.postEvent(() -> List.copyOf(listeners).forEach(event));
  }

  private Outbox takeOutbox() {
    Outbox destination = outbox;
    if (destination == null) {
      throw new IllegalStateException("no message was begun");
    }
    outbox = null;
    return destination;
  }
}
