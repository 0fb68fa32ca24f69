package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Reads the HELLO of a tunnel that a peer has opened, and passes the tunnel to its session. */
final class TunnelAcceptor implements ConnectionHandler {
  private final SessionLayer layer;
  private @Nullable Connection connection;
  private boolean isAnswered;

  TunnelAcceptor(SessionLayer layer) {
    this.layer = layer;
  }

  boolean isAnswered() {
    return isAnswered;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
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
    layer.acceptPeer(tunnel, handshake);
  }

  @Override
  public void onMalformedFrame(String description) {
    layer.counters.increment("session.malformed_frame");
  }

  @Override
  public void onWritable() {}

  @Override
  public void onClosed(String reason) {}
}
