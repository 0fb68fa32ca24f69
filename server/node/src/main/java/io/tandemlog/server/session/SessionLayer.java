package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.PacketCounts;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.TokenVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The node-pair sessions of one node. Each session belongs to one loop, chosen by the peer's id.
 * Methods may be called on any thread, except where they name a loop.
 */
public final class SessionLayer {
  final NodeIdentity identity;
  final SessionSettings settings;
  final Authenticator authenticator;
  final TokenVersions tokenVersions;
  final LinkTable links = new LinkTable();

  /** The unsent messages above the lane window, of all loops. */
  final Budget largeOutput;

  private final Map<Integer, ReassemblyBudget> reassemblyByDepth = new ConcurrentHashMap<>();
  private final ClusterTime clusterTime;
  private final List<SessionShard> shards = new ArrayList<>();
  private volatile long timeoutExtensionNanos;
  private volatile long lastLongFragmentNanos = Long.MIN_VALUE / 2;
  private volatile PeerRules rules = PeerRules.WITHOUT_METADATA;

  /** {@code counters} has one element for each loop. */
  public SessionLayer(
      List<? extends NodeLoop> loops,
      List<Counters> counters,
      NodeIdentity identity,
      SessionSettings settings,
      Authenticator authenticator) {
    this.identity = identity;
    this.settings = settings;
    this.authenticator = authenticator;
    largeOutput = Budget.createSharedRoot(settings.getLargeOutputBytes(), /* reserveBytes= */ 0);
    tokenVersions = authenticator.getTokenVersions();
    clusterTime = new ClusterTime(loops.getFirst()::readClockNanos);
    for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
      shards.add(new SessionShard(this, loops, loopIndex, counters.get(loopIndex)));
    }
  }

  /**
   * Returns the budget of the links with this {@link PeerLink#getDepth}. A tunnel's packets can
   * queue behind a message that waits for the budget of any lower depth. Thread-safe.
   */
  ReassemblyBudget getReassemblyBudget(int depth) {
    long limitBytes = depth <= 1 ? settings.getReassemblyBytes() : 1;
    return reassemblyByDepth.computeIfAbsent(depth, _ -> new ReassemblyBudget(this, limitBytes));
  }

  /** Returns this node's time, which every session raises to that of its peer. */
  public ClusterTime getClusterTime() {
    return clusterTime;
  }

  public Messenger getMessenger(int loopIndex) {
    return getShard(loopIndex).messenger;
  }

  /**
   * Throws unless the loop has a handler for every message that it can get. Called on that loop.
   */
  public void completeRegistration(int loopIndex) {
    getShard(loopIndex).handlers.completeRegistration();
  }

  /** Returns the definition of a message that has a handler. Called on loop 0. */
  public @Nullable MessageType<?> findMessageType(MessageId id) {
    return getShard(0).handlers.findType(id);
  }

  /** Ends the sessions that {@code newRules} refuse. Called on loop 0. */
  public void setRules(PeerRules newRules) {

    rules = newRules;
    shards.forEach(shard -> shard.loop.execute(shard::onRulesChanged));
  }

  /** Sets what congestion adds to the timeouts of dials and of silent links. */
  public void setTimeoutExtensionNanos(long nanos) {
    timeoutExtensionNanos = nanos;
  }

  long getTimeoutExtensionNanos() {
    return timeoutExtensionNanos;
  }

  PeerRules getRules() {
    return rules;
  }

  /** Sets where the node is dialed. A handshake sets it too, to the address that it advertises. */
  public void setAddress(int nodeId, String address) {
    SessionShard shard = getOwningShard(nodeId);
    shard.loop.execute(() -> shard.setAddress(nodeId, address));
  }

  /** Called on loop 0. */
  public void addLinkListener(LinkListener listener) {
    links.addListener(listener);
  }

  /** Returns whether the session is established, directly or not. Called on loop 0. */
  public boolean isConnected(int nodeId) {
    return links.isConnected(nodeId);
  }

  /** Returns whether the session is established through a third node. Called on loop 0. */
  public boolean isRelayed(int nodeId) {
    return links.isRelayed(nodeId);
  }

  public boolean isRelayEnabled() {
    return settings.isRelayEnabled();
  }

  /** Returns when a frame last arrived from the node, or {@code Long.MIN_VALUE}. On loop 0. */
  public long getLastHeardNanos(int nodeId) {
    return links.getLastHeardNanos(nodeId);
  }

  /** Returns when the node's link last moved bulk bytes, which can delay others. On loop 0. */
  public OptionalLong findLastTransferNanos(int nodeId) {
    return links.findLastTransferNanos(nodeId);
  }

  /**
   * Returns when this node last sent or received a fragment of a prepare or an append of at least
   * {@link Messenger#MIN_LONG_MESSAGE_BYTES}.
   */
  public long getLastLongFragmentNanos() {
    return lastLongFragmentNanos;
  }

  void recordLongFragment(long nowNanos) {
    lastLongFragmentNanos = nowNanos;
  }

  /** Resets the session, which then opens again by itself. */
  public void closeSession(int nodeId, String reason) {
    visitSession(nodeId, session -> session.reset(LinkListener.Cause.RESET_LOCALLY, reason));
  }

  /** Moves the session to a relay if the node answers there, but not on the direct link. */
  public void checkDirectLink(int nodeId) {
    visitSession(nodeId, PeerSession::checkDirectLink);
  }

  /** Passes the session's counts since the previous call to {@code consumer}, on loop 0. */
  public void takePacketCounts(int nodeId, Consumer<PacketCounts> consumer) {
    visitSession(
        nodeId,
        session -> {
          PacketCounts counts = session.takePacketCounts();
          getOwningShard(nodeId).mailboxes.post(0, () -> consumer.accept(counts));
        });
  }

  private void visitSession(int nodeId, Consumer<PeerSession> visitor) {
    SessionShard shard = getOwningShard(nodeId);
    shard.loop.execute(
        () -> {
          PeerSession session = shard.findSession(nodeId);
          if (session != null) {
            visitor.accept(session);
          }
        });
  }

  /** Closes the session with a removed node, stops dialing it, and frees its state. */
  public void forgetNode(int nodeId) {
    SessionShard owner = getOwningShard(nodeId);
    owner.loop.execute(
        () -> {
          owner.forgetNode(nodeId);
          owner.mailboxes.post(0, () -> links.forgetNode(nodeId));
          for (SessionShard shard : shards) {
            owner.mailboxes.post(shard.loop.getIndex(), () -> shard.messenger.forgetNode(nodeId));
          }
        });
  }

  /** Closes all sessions permanently. Later messages to other nodes are dropped. */
  public void close() {
    shards.forEach(shard -> shard.loop.execute(shard::close));
  }

  SessionShard getShard(int loopIndex) {
    return shards.get(loopIndex);
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Takes over an authenticated peer's connection after its HELLO. Called on its current loop. */
  public void acceptPeer(Connection connection, PeerHandshake handshake) {
    SessionShard owner = getOwningShard(handshake.sourceNodeId());
    connection.moveTo(owner.loop, new InboundHandshakeHandler(owner, handshake));
  }

  /** Returns whether the sender's disk is no longer a member. May be called on any loop. */
  public boolean isFormerMember(PeerHandshake handshake) {
    return getRules().findRefusal(handshake) == PeerRefusal.NOT_MEMBER;
  }

  /** Tells the listeners that a member has dialed another node at this node's address. */
  public void reportMisdirectedDial(PeerHandshake handshake) {
    getShard(0).loop.execute(() -> links.reportMisdirectedDial(handshake));
  }

  SessionShard getOwningShard(int nodeId) {
    return shards.get(MessageTargets.getLoopIndex(getSessionTarget(nodeId), shards.size()));
  }

  /** Returns the target that addresses, on any node, the loop of the session with the node. */
  static int getSessionTarget(int nodeId) {
    return nodeId;
  }

  /** Returns the number of open sessions that are relayed, or direct. Called on loop 0. */
  public int countSessions(boolean isRelayed) {
    return links.countSessions(isRelayed);
  }
}
