package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Handles a peer's connection on the loop of its session, until the session takes it over. */
final class InboundHandshakeHandler implements ConnectionHandler {
  private final SessionShard shard;
  private final @Nullable PeerHandshake validatedHandshake;
  private @Nullable Connection connection;
  private boolean isAnswered;

  /** {@code validatedHandshake} is null for a tunnel, whose first packet is still to be read. */
  InboundHandshakeHandler(SessionShard shard, @Nullable PeerHandshake validatedHandshake) {
    this.shard = shard;
    this.validatedHandshake = validatedHandshake;
  }

  /** Returns whether a tunnel's HELLO has been passed to its session. */
  boolean isAnswered() {
    return isAnswered;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    if (validatedHandshake != null) {
      shard.accept(opened, validatedHandshake);
    }
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    if (frameType != FrameType.HELLO || !(connection instanceof Tunnel tunnel)) {
      throw new MalformedFrameException("frame type " + frameType + " precedes the peer handshake");
    }
    // Both hops were authenticated, and they verified the cluster id and the node ids.
    PeerHandshake handshake = PeerHandshake.readFrom(Hello.read(body));
    if (handshake.sourceNodeId() != tunnel.route.peerNodeId()) {
      throw new MalformedFrameException(
          "HELLO of node "
              + handshake.sourceNodeId()
              + " arrived from node "
              + tunnel.route.peerNodeId());
    }
    isAnswered = true;
    shard.accept(tunnel, handshake);
  }

  @Override
  public void onMalformedFrame(String description) {
    shard.counters.increment("session.malformed_frame");
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {}
}
