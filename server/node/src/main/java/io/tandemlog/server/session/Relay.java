package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.session.LinkListener.Cause;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Carries sessions through a third node. The endpoints of a {@link Tunnel} exchange packets as
 * ordinary messages, and the third node forwards them without keeping state. One instance runs on
 * each loop.
 */
final class Relay implements Messenger.Listener {
  static final Lane LANE = Lane.COMMIT;

  /**
   * In a tunnel's id, lets the relay forward over a relayed session. No cycle can form: a tunnel
   * opens only over established links, and ends with any reset of them.
   */
  private static final long NESTING_BIT = 1;

  /** From an endpoint to the relay node. The other end is the destination. */
  private static final MessageType<Packet> FORWARD =
      MessageType.ofView(MessageId.RELAY_FORWARD, LANE, () -> Packet::read, Packet::write);

  /** From the relay node to an endpoint. The other end is the origin. */
  private static final MessageType<Packet> DELIVER =
      MessageType.ofView(MessageId.RELAY_DELIVER, LANE, () -> Packet::read, Packet::write);

  private final SessionShard shard;
  private final Messenger messenger;
  private final Long2ObjectLinkedOpenHashMap<Tunnel> tunnelsById =
      new Long2ObjectLinkedOpenHashMap<>();

  /** {@code depth} is the tunnel's {@link PeerLink#getDepth}, as far as the sender knows it. */
  private record Packet(
      int otherEndNodeId, long tunnelId, long sequence, int depth, ByteBuf bytes) {
    static Packet read(ByteBuf input) {
      return new Packet(
          input.readInt(), input.readLong(), input.readLong(), input.readUnsignedByte(), input);
    }

    void write(ByteBuf output) {
      output
          .writeInt(otherEndNodeId)
          .writeLong(tunnelId)
          .writeLong(sequence)
          .writeByte(depth)
          .writeBytes(bytes);
    }
  }

  Relay(SessionShard shard, Messenger messenger) {
    this.shard = shard;
    this.messenger = messenger;
    registerPacketHandler(FORWARD, this::forward);
    registerPacketHandler(DELIVER, this::deliver);
    messenger.addListener(this);
  }

  /**
   * Opens a tunnel for {@code dial}, with the contract of {@link EventLoop#connect}.
   *
   * @param candidateCount how many relays are tried at once
   * @param allowsNesting whether a relay may use a session that is itself relayed
   */
  void connect(Dial dial, int candidateCount, boolean allowsNesting) {
    SessionShard controlShard = shard.layer.getShard(0);
    int nodeId = dial.getHandshake().targetNodeId();
    shard.mailboxes.post(
        0,
        () -> {
          IntList relayIds =
              shard.layer.links.selectRelays(nodeId, candidateCount, controlShard.loop.getRandom());
          controlShard.mailboxes.post(
              shard.loop.getIndex(), () -> connectThroughAny(relayIds, dial, allowsNesting));
        });
  }

  static boolean allowsNesting(long tunnelId) {
    return (tunnelId & NESTING_BIT) != 0;
  }

  /** Sends a packet to the tunnel's other end. */
  void send(Tunnel.Route route, long sequence, int depth, ByteBuf bytes) {
    sendPacket(
        route.relayNodeId(),
        FORWARD,
        new Packet(route.peerNodeId(), route.tunnelId(), sequence, depth, bytes));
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
  private void registerPacketHandler(MessageType<Packet> type, Messenger.Handler<Packet> handler) {
    messenger.register(
        type,
        (sourceNodeId, target, packet) -> {
          int otherEndNodeId = packet.otherEndNodeId;
          if (otherEndNodeId <= 0
              || otherEndNodeId == shard.layer.identity.nodeId()
              || otherEndNodeId == sourceNodeId
              || target != SessionLayer.getSessionTarget(otherEndNodeId)) {
            throw new MalformedMessageException(
                "relay packet for target " + target + " names node " + otherEndNodeId);
          }
          handler.onMessage(sourceNodeId, otherEndNodeId, packet);
        });
  }

  private List<Tunnel> findTunnelsThrough(int relayNodeId) {
    return tunnelsById.isEmpty()
        ? List.of()
        : tunnelsById.values().stream()
            .filter(tunnel -> tunnel.route.relayNodeId() == relayNodeId)
            .toList();
  }

  private void connectThroughAny(IntList relayIds, Dial dial, boolean allowsNesting) {
    if (relayIds.isEmpty() || dial.isFinished()) {
      dial.onClosed("no node can relay");
    } else if (relayIds.size() == 1) {
      connectThrough(relayIds.getInt(0), dial, allowsNesting);
    } else {
      RelaySearch search =
          new RelaySearch(
              relayId -> connectThrough(relayId, dial, allowsNesting),
              () -> dial.onClosed("no relay reaches the node"));
      dial.onConnecting(search::cancelDials);
      PeerHandshake probe = dial.getHandshake().toProbe();
      for (int relayId : relayIds) {
        connectThrough(relayId, search.addCandidate(shard, probe, relayId), allowsNesting);
      }
    }
  }

  private void connectThrough(int relayNodeId, Dial dial, boolean allowsNesting) {
    long tunnelId = shard.loop.getRandom().nextLong() & ~NESTING_BIT;
    openTunnel(
        new Tunnel.Route(
            relayNodeId,
            dial.getHandshake().targetNodeId(),
            allowsNesting ? tunnelId | NESTING_BIT : tunnelId),
        true,
        dial);
    // Both hops are authenticated, so the other end checks no credential.
    dial.sendHello("");
  }

  private Tunnel openTunnel(Tunnel.Route route, boolean isDialer, ConnectionHandler handler) {
    Tunnel tunnel = new Tunnel(shard, route, isDialer, handler);
    tunnelsById.put(route.tunnelId(), tunnel);
    handler.onOpen(tunnel);
    return tunnel;
  }

  private void sendPacket(int nodeId, MessageType<Packet> type, Packet packet) {
    messenger.send(nodeId, SessionLayer.getSessionTarget(packet.otherEndNodeId), type, packet);
  }

  /** Runs on the relay node, on the loop of its session with the destination. */
  private void forward(int originNodeId, int destinationNodeId, Packet packet) {
    long tunnelId = packet.tunnelId;
    PeerSession session = shard.findSession(destinationNodeId);
    boolean isReachable =
        session == null
            ? shard.findAddress(destinationNodeId) != null
            : session.isDirectlyReachable() || (allowsNesting(tunnelId) && session.hasLink());
    if (isReachable && shard.layer.settings.isRelayEnabled()) {
      int depth = Math.max(packet.depth, 1 + (session == null ? 0 : session.getLinkDepth()));
      sendPacket(
          destinationNodeId,
          DELIVER,
          new Packet(originNodeId, tunnelId, packet.sequence, depth, packet.bytes));
    } else if (packet.sequence != Tunnel.CLOSE) {
      sendPacket(
          originNodeId,
          DELIVER,
          new Packet(
              destinationNodeId, tunnelId, Tunnel.CLOSE, packet.depth, Unpooled.EMPTY_BUFFER));
    }
  }

  /** Runs on an endpoint, on the loop of its session with the origin. */
  private void deliver(int relayNodeId, int originNodeId, Packet packet) {
    Tunnel.Route route = new Tunnel.Route(relayNodeId, originNodeId, packet.tunnelId);
    long sequence = packet.sequence;
    Tunnel tunnel = tunnelsById.get(route.tunnelId());
    if (tunnel == null && sequence == Tunnel.OPEN) {
      InboundHandshakeHandler arrival = new InboundHandshakeHandler(shard, null);
      tunnel = openTunnel(route, false, arrival);
      tunnel.receive(sequence, packet.depth, packet.bytes);
      // The first packet holds the whole HELLO, so a tunnel needs no handshake timeout.
      if (!arrival.isAnswered()) {
        tunnel.close();
      }
    } else if (tunnel != null && tunnel.route.equals(route)) {
      tunnel.receive(sequence, packet.depth, packet.bytes);
    } else if (sequence != Tunnel.CLOSE) {
      send(route, Tunnel.CLOSE, packet.depth, Unpooled.EMPTY_BUFFER);
    }
  }
}
