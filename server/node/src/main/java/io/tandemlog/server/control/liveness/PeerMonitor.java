package io.tandemlog.server.control.liveness;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.disk.DiskRollbackDetector;
import io.tandemlog.server.control.disk.DiskStamp;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.control.routing.NodeCondition;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.session.SessionLayer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Exchanges heartbeats with replica peers: one per node pair, whatever the number of groups.
 *
 * <p>A heartbeat echoes the send time of the last one received. A peer stays alive while its echoes
 * advance, so both ends detect a one-way cut at the same time. Only a recent echo makes it alive
 * again. While echoes keep arriving late, {@link EchoDelay} extends the timeouts.
 */
public final class PeerMonitor {
  public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A longer gap between two ticks means that this node was paused. */
  public static final long PAUSE_NANOS = 3 * INTERVAL_NANOS;

  /** How long a node that is not a peer by this node's metadata is answered. */
  private static final long NON_PEER_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int REQUESTS_HEARTBEATS = 1;
  private static final int HAS_ECHO = 2;

  private final ControlContext context;
  private final LoopViews views;
  private final SessionLayer sessions;
  private final MetadataService metadata;
  private final DiskRollbackDetector rollbackDetector;
  private final IntConsumer silenceHandler;
  private final long timeoutNanos;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private BitSet requiredIds = new BitSet();
  private long lastTickNanos;

  /** The sum of the lateness of all ticks. */
  private long stalledNanos;

  private long timeoutExtensionNanos;
  private NodeCondition ownCondition = NodeCondition.DOWN;

  private record Heartbeat(
      int flags,
      long sentNanos,
      long echoNanos,
      NodeCondition condition,
      long metadataVersion,
      DiskStamp stamp) {
    static final MessageType<Heartbeat> TYPE =
        MessageType.of(MessageId.HEARTBEAT, Lane.CONTROL, Heartbeat::read, Heartbeat::write);

    private static Heartbeat read(ByteBuf input) {
      return new Heartbeat(
          input.readUnsignedByte(),
          input.readLong(),
          input.readLong(),
          NodeCondition.read(input),
          Wire.readVarint(input),
          DiskStamp.read(input));
    }

    private void write(ByteBuf output) {
      condition.write(output.writeByte(flags).writeLong(sentNanos).writeLong(echoNanos));
      Wire.writeVarint(output, metadataVersion);
      stamp.write(output);
    }
  }

  private static final class Peer {
    final int nodeId;
    final HeartbeatJitter jitter;
    final EchoDelay echoDelay = new EchoDelay();

    /** The latest echo. Unlike {@code confirmedNanos}, no stall of this node moves it. */
    long echoNanos;

    long echoArrivalNanos;

    /** The peer's clock in its last heartbeat of this session. */
    OptionalLong receivedNanos = OptionalLong.empty();

    /** The time of the latest echo, or one interval before its arrival if that is later. */
    long confirmedNanos;

    long requestedNanos;

    boolean isResponsive;
    boolean isSuspect;
    NodeCondition reported = NodeCondition.DOWN;
    NodeCondition published = NodeCondition.DOWN;

    Peer(int nodeId, long nowNanos, long runningNanos) {
      this.nodeId = nodeId;
      jitter = new HeartbeatJitter(runningNanos);
      confirmedNanos = nowNanos;
      echoNanos = nowNanos;
      echoArrivalNanos = nowNanos;
      requestedNanos = nowNanos - NON_PEER_EXPIRY_NANOS;
    }
  }

  /** {@code silenceHandler} is told of a peer that stopped answering while its session is open. */
  public PeerMonitor(
      ControlContext context,
      ControlSettings settings,
      LoopViews views,
      SessionLayer sessions,
      MetadataService metadata,
      DiskRollbackDetector rollbackDetector,
      IntConsumer silenceHandler) {
    this.context = context;
    this.views = views;
    this.sessions = sessions;
    this.metadata = metadata;
    this.rollbackDetector = rollbackDetector;
    this.silenceHandler = silenceHandler;
    timeoutNanos = settings.peerTimeout().toNanos();
    lastTickNanos = context.getNanos();
    context.messenger().register(Heartbeat.TYPE, this::onHeartbeat);
  }

  public void setRequiredPeers(BitSet nodeIds) {
    requiredIds = nodeIds;
    nodeIds.stream()
        .filter(nodeId -> !peers.containsKey(nodeId))
        .forEach(nodeId -> sendHeartbeat(getOrCreatePeer(nodeId)));
  }

  public void setOwnCondition(NodeCondition condition) {
    if (!condition.equals(ownCondition)) {
      ownCondition = condition;
      peers.values().forEach(this::sendHeartbeat);
    }
  }

  /** Returns the nodes with which heartbeats are exchanged. */
  Set<Integer> getPeerIds() {
    return peers.keySet();
  }

  /** Returns what to add to the timeout of an answer from any node. It is the peers' median. */
  public long getTimeoutExtensionNanos() {
    return timeoutExtensionNanos;
  }

  boolean isResponsive(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.isResponsive;
  }

  public void onSessionLost(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer != null) {
      peer.receivedNanos = OptionalLong.empty();
      peer.isResponsive = false;
      publishState(peer);
      setSuspect(peer, false);
    }
  }

  /** Called every {@link #INTERVAL_NANOS}. */
  public void onTick() {
    long nowNanos = context.getNanos();
    boolean wasPaused = nowNanos - lastTickNanos > PAUSE_NANOS;
    long latenessNanos = getTickLatenessNanos();
    stalledNanos += latenessNanos;
    lastTickNanos = nowNanos;
    if (wasPaused) {
      context.counters().increment("cluster.own_pause_detected");
    }
    updateTimeoutExtension();
    for (Peer peer : List.copyOf(peers.values())) {
      if (!requiredIds.get(peer.nodeId)
          && nowNanos - peer.requestedNanos >= NON_PEER_EXPIRY_NANOS) {
        onSessionLost(peer.nodeId);
        peers.remove(peer.nodeId);
        continue;
      }
      if (peer.isResponsive) {
        // The peer had nothing to echo during a stall of this node.
        peer.confirmedNanos += Math.min(latenessNanos, nowNanos - peer.confirmedNanos);
        peer.confirmedNanos = wasPaused ? nowNanos : peer.confirmedNanos;
        checkTimeouts(peer);
      }
      setSuspect(
          peer,
          peer.isResponsive
              && !wasPaused
              && peer.jitter.isOverdue(getRunningNanos() - getExtensionNanos(peer)));
      sendHeartbeat(peer);
    }
  }

  private void updateTimeoutExtension() {
    peers.values().forEach(peer -> peer.echoDelay.decayExtension());
    timeoutExtensionNanos =
        peers.values().stream()
            .mapToLong(peer -> peer.echoDelay.getExtensionNanos())
            .sorted()
            .skip(Math.max(0, peers.size() - 1) / 2)
            .findFirst()
            .orElse(0);
  }

  /**
   * A transfer can fill a slow link before any echo shows that. So the timeouts also count from its
   * last progress, for at most one more {@code timeoutNanos}.
   */
  private long getExtensionNanos(Peer peer) {
    long transferNanos =
        sessions.findLastTransferNanos(peer.nodeId).orElse(peer.echoArrivalNanos)
            - peer.echoArrivalNanos;
    return Math.max(timeoutExtensionNanos, peer.echoDelay.getExtensionNanos())
        + Math.clamp(transferNanos - INTERVAL_NANOS, 0, timeoutNanos);
  }

  private long getEchoTimeoutNanos(Peer peer) {
    return peer.jitter.getTimeoutNanos(timeoutNanos) + getExtensionNanos(peer);
  }

  private void checkTimeouts(Peer peer) {
    long remainingNanos = getRemainingSilenceNanos(peer);
    if (context.getNanos() - peer.confirmedNanos > getEchoTimeoutNanos(peer)
        || remainingNanos <= 0) {
      markUnresponsive(peer);
    } else if (remainingNanos < INTERVAL_NANOS) {
      context
          .loop()
          .schedule(
              remainingNanos,
              () -> {
                if (peer.isResponsive && getRemainingSilenceNanos(peer) <= 0) {
                  markUnresponsive(peer);
                }
              });
    }
  }

  private long getRemainingSilenceNanos(Peer peer) {
    return peer.jitter.getSilenceDeadlineNanos(timeoutNanos)
        + getExtensionNanos(peer)
        - getRunningNanos();
  }

  private void markUnresponsive(Peer peer) {
    context.counters().increment("cluster.peer_timed_out");
    peer.isResponsive = false;
    publishState(peer);
    silenceHandler.accept(peer.nodeId);
  }

  /** Returns a time that stands still while a tick of this node is late. */
  private long getRunningNanos() {
    return context.getNanos() - stalledNanos - getTickLatenessNanos();
  }

  private long getTickLatenessNanos() {
    return Math.max(0, context.getNanos() - lastTickNanos - INTERVAL_NANOS);
  }

  private void sendHeartbeat(Peer peer) {
    int flags =
        (requiredIds.get(peer.nodeId) ? REQUESTS_HEARTBEATS : 0)
            | (peer.receivedNanos.isPresent() ? HAS_ECHO : 0);
    context.sendMessage(
        peer.nodeId,
        Heartbeat.TYPE,
        new Heartbeat(
            flags,
            context.getNanos(),
            peer.receivedNanos.orElse(0),
            ownCondition,
            metadata.getLatestVersion(),
            rollbackDetector.getOwnStamp()));
  }

  private void onHeartbeat(int sourceId, int target, Heartbeat heartbeat) {
    int flags = heartbeat.flags;
    long echoNanos = heartbeat.echoNanos;
    metadata.onVersionSeen(sourceId, heartbeat.metadataVersion);
    boolean isRequest = (flags & REQUESTS_HEARTBEATS) != 0;
    if (metadata.getMetadata().isRetired(sourceId)
        || (!isRequest && !peers.containsKey(sourceId))) {
      return;
    }
    rollbackDetector.recordStamp(sourceId, heartbeat.stamp);
    long nowNanos = context.getNanos();
    Peer peer = getOrCreatePeer(sourceId);
    boolean isFirstOfSession = peer.receivedNanos.isEmpty();
    peer.receivedNanos = OptionalLong.of(heartbeat.sentNanos);
    peer.reported = heartbeat.condition;
    peer.jitter.recordArrival(getRunningNanos(), isFirstOfSession);
    setSuspect(peer, false);
    if (isRequest) {
      peer.requestedNanos = nowNanos;
    }
    long echoAgeNanos = (flags & HAS_ECHO) == 0 ? -1 : nowNanos - echoNanos;
    if (echoAgeNanos >= 0 && echoNanos - peer.echoNanos > 0) {
      peer.echoNanos = echoNanos;
      peer.echoArrivalNanos = nowNanos;
      peer.echoDelay.recordEcho(echoAgeNanos);
      long confirmedNanos = nowNanos - Math.min(echoAgeNanos, INTERVAL_NANOS);
      peer.confirmedNanos += Math.max(0, confirmedNanos - peer.confirmedNanos);
    }
    // The margin keeps a peer whose round trip is near the timeout from flapping.
    if (echoAgeNanos >= 0 && echoAgeNanos < getEchoTimeoutNanos(peer) - 2 * INTERVAL_NANOS) {
      peer.isResponsive = true;
    }
    publishState(peer);
    if (isFirstOfSession) {
      sendHeartbeat(peer);
    }
  }

  private Peer getOrCreatePeer(int nodeId) {
    return peers.computeIfAbsent(
        nodeId, _ -> new Peer(nodeId, context.getNanos(), getRunningNanos()));
  }

  private void setSuspect(Peer peer, boolean isSuspect) {
    if (peer.isSuspect != isSuspect) {
      peer.isSuspect = isSuspect;
      if (isSuspect) {
        context.counters().increment("cluster.peer_suspected");
      }
      views.publishUpdate(view -> view.setSuspect(peer.nodeId, isSuspect));
    }
  }

  private void publishState(Peer peer) {
    NodeCondition condition = peer.isResponsive ? peer.reported : NodeCondition.DOWN;
    if (!condition.equals(peer.published)) {
      peer.published = condition;
      views.publishUpdate(view -> view.setPeerState(peer.nodeId, condition));
    }
  }
}
