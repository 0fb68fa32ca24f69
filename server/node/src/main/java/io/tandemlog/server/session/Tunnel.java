package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.FrameSplitter;
import io.tandemlog.server.session.LinkListener.Cause;
import org.jspecify.annotations.Nullable;

/**
 * A connection through a relay node. Its packets are numbered, so a loss on either hop closes it:
 * like TCP, it delivers a prefix of what was written.
 */
final class Tunnel implements Connection {
  /** The sequence number of the dialer's first packet, which opens the tunnel at the other end. */
  static final long OPEN = 0;

  /** The sequence number of a packet that closes the tunnel. */
  static final long CLOSE = -1;

  final Route route;

  private final SessionShard shard;
  private final FrameSplitter splitter;
  private long nextSendSequence;
  private long nextReceiveSequence;
  private int depth = 1;
  private @Nullable Cause closeCause;

  Tunnel(SessionShard shard, Route route, boolean isDialer, ConnectionHandler handler) {
    // An answer that arrives after its dial was cancelled must not open a tunnel.
    this.nextSendSequence = isDialer ? OPEN : OPEN + 1;
    this.nextReceiveSequence = isDialer ? OPEN + 1 : OPEN;
    this.shard = shard;
    this.route = route;
    this.splitter = new FrameSplitter(shard.loop.getAllocator(), handler);
  }

  Cause getCloseCause() {
    return requireNonNull(closeCause);
  }

  int getDepth() {
    return depth;
  }

  void receive(long sequence, int packetDepth, ByteBuf bytes) {
    depth = Math.max(depth, packetDepth);
    if (sequence == CLOSE) {
      fail(Cause.CLOSED, "closed by the peer or by relay node " + route.relayNodeId);
    } else if (sequence != nextReceiveSequence++) {
      shard.counters.increment("session.tunnel_gap");
      fail(Cause.TIMED_OUT, "relay node " + route.relayNodeId + " lost packets");
    } else if (!splitter.feed(bytes.retainedSlice())) {
      close();
    }
  }

  void notifyWritable() {
    splitter.getHandler().onWritable();
  }

  void fail(Cause cause, String reason) {
    if (closeCause != null) {
      return;
    }
    closeCause = cause;
    splitter.close();
    shard.relay.remove(route);
    if (cause != Cause.CLOSED) {
      shard.relay.send(route, CLOSE, depth, Unpooled.EMPTY_BUFFER);
    }
    shard.loop.execute(() -> splitter.getHandler().onClosed(reason));
  }

  @Override
  public void write(ByteBuf bytes) {
    if (closeCause == null) {
      shard.relay.send(route, nextSendSequence++, depth, bytes);
    }
    bytes.release();
  }

  @Override
  public boolean isWritable() {
    return closeCause == null && !shard.messenger.isCongested(route.relayNodeId, Relay.LANE);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    splitter.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    throw new UnsupportedOperationException("a session never stops reading");
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    splitter.setHandler(handler);
  }

  @Override
  public void close() {
    fail(Cause.RESET_LOCALLY, "closed locally");
  }

  @Override
  public String getRemoteAddress() {
    return "relay node " + route.relayNodeId;
  }

  /** Identifies a tunnel at one of its ends. */
  record Route(int relayNodeId, int peerNodeId, long tunnelId) {}
}
