package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.session.LinkListener.Cause;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Carries sessions through a third node. The endpoints of a {@link Tunnel} exchange packets as
 * ordinary messages, and the third node forwards them without keeping state. One instance runs on
 * each loop.
 */
final class Relay implements Messenger.Listener {
  /** A packet from an endpoint to the relay node: {@code destination_id:u32 packet}. */
  private static final int FORWARD = 240;

  /** A packet from the relay node to an endpoint: {@code origin_id:u32 packet}. */
  private static final int DELIVER = 241;

  private static final int PACKET_HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

  static final Lane LANE = Lane.COMMIT;

  private final SessionShard shard;
  private final Messenger messenger;
  private final Long2ObjectLinkedOpenHashMap<Tunnel> tunnelsById =
      new Long2ObjectLinkedOpenHashMap<>();

  Relay(SessionShard shard, Messenger messenger) {
    this.shard = shard;
    this.messenger = messenger;
    registerPacketHandler(FORWARD, this::forward);
    registerPacketHandler(DELIVER, this::deliver);
    messenger.addListener(this);
  }

  /** Opens a tunnel to the node, with the contract of {@link EventLoop#connect}. */
  void connect(int nodeId, ConnectionHandler handler) {
    SessionShard controlShard = shard.layer.getShard(0);
    shard.mailboxes.post(
        0,
        () -> {
          int relayNodeId = shard.layer.links.selectRelay(nodeId, controlShard.loop.getRandom());
          controlShard.mailboxes.post(
              shard.loop.getIndex(), () -> connectThrough(relayNodeId, nodeId, handler));
        });
  }

  /** Sends {@code tunnel_id:i64 sequence:i64 bytes} to the tunnel's other end. */
  void send(Tunnel.Route route, long sequence, ByteBuf bytes) {
    beginPacket(route.relayNodeId(), FORWARD, route.peerNodeId(), route.tunnelId())
        .writeLong(sequence)
        .writeBytes(bytes);
    messenger.end();
  }

  void remove(Tunnel.Route route) {
    tunnelsById.remove(route.tunnelId());
  }

  @Override
  public void onPeerReset(int nodeId) {
    for (Tunnel tunnel : findTunnelsThrough(nodeId)) {
      tunnel.fail(Cause.TIMED_OUT, "the session with relay node " + nodeId + " was reset");
    }
  }

  @Override
  public void onDrained(int nodeId, Lane lane) {
    findTunnelsThrough(nodeId).forEach(Tunnel::notifyWritable);
  }

  /** {@code handler} gets the id of the tunnel's other end in place of the target. */
  private void registerPacketHandler(int messageType, Messenger.Handler handler) {
    messenger.register(
        messageType,
        (sourceNodeId, target, body) -> {
          int otherEndNodeId = body.isReadable(PACKET_HEADER_BYTES) ? body.readInt() : 0;
          if (otherEndNodeId > 0
              && otherEndNodeId != shard.layer.identity.nodeId()
              && otherEndNodeId != sourceNodeId
              && target == SessionLayer.getSessionTarget(otherEndNodeId)) {
            handler.onMessage(sourceNodeId, otherEndNodeId, body);
          } else {
            shard.counters.increment("session.malformed_frame");
            shard.layer.closeSession(sourceNodeId, "it sent a malformed relay packet");
          }
        });
  }

  private List<Tunnel> findTunnelsThrough(int relayNodeId) {
    return tunnelsById.isEmpty()
        ? List.of()
        : tunnelsById.values().stream()
            .filter(tunnel -> tunnel.route.relayNodeId() == relayNodeId)
            .toList();
  }

  private void connectThrough(int relayNodeId, int nodeId, ConnectionHandler handler) {
    if (relayNodeId == ClusterView.NO_NODE) {
      handler.onClosed("no node can relay");
    } else {
      openTunnel(
          new Tunnel.Route(relayNodeId, nodeId, shard.loop.getRandom().nextLong()), true, handler);
    }
  }

  private Tunnel openTunnel(Tunnel.Route route, boolean isDialer, ConnectionHandler handler) {
    Tunnel tunnel = new Tunnel(shard, route, isDialer, handler);
    tunnelsById.put(route.tunnelId(), tunnel);
    handler.onOpen(tunnel);
    return tunnel;
  }

  private ByteBuf beginPacket(int nodeId, int messageType, int otherEndNodeId, long tunnelId) {
    int target = SessionLayer.getSessionTarget(otherEndNodeId);
    return messenger
        .begin(nodeId, LANE, messageType, target)
        .writeInt(otherEndNodeId)
        .writeLong(tunnelId);
  }

  /** Runs on the relay node, on the loop of its session with the destination. */
  private void forward(int originNodeId, int destinationNodeId, ByteBuf packet) {
    long tunnelId = packet.readLong();
    PeerSession session = shard.findSession(destinationNodeId);
    boolean isReachable =
        session == null
            ? shard.findAddress(destinationNodeId) != null
            : session.isDirectlyReachable();
    if (isReachable && shard.layer.settings.isRelayEnabled()) {
      beginPacket(destinationNodeId, DELIVER, originNodeId, tunnelId).writeBytes(packet);
      messenger.end();
    } else if (packet.readLong() != Tunnel.CLOSE) {
      beginPacket(originNodeId, DELIVER, destinationNodeId, tunnelId).writeLong(Tunnel.CLOSE);
      messenger.end();
    }
  }

  /** Runs on an endpoint, on the loop of its session with the origin. */
  private void deliver(int relayNodeId, int originNodeId, ByteBuf packet) {
    Tunnel.Route route = new Tunnel.Route(relayNodeId, originNodeId, packet.readLong());
    long sequence = packet.readLong();
    Tunnel tunnel = tunnelsById.get(route.tunnelId());
    if (tunnel == null && sequence == Tunnel.OPEN) {
      InboundHandshakeHandler arrival = new InboundHandshakeHandler(shard, null);
      tunnel = openTunnel(route, false, arrival);
      tunnel.receive(sequence, packet);
      // The first packet holds the whole HELLO, so a tunnel needs no handshake timeout.
      if (!arrival.isAnswered()) {
        tunnel.close();
      }
    } else if (tunnel != null && tunnel.route.equals(route)) {
      tunnel.receive(sequence, packet);
    } else if (sequence != Tunnel.CLOSE) {
      send(route, Tunnel.CLOSE, Unpooled.EMPTY_BUFFER);
    }
  }
}
