package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Phase;
import io.tandemlog.server.kernel.security.Authenticator;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node-pair sessions of one node. The protocol thread owns them. */
public final class SessionLayer {
  final NodeLoop loop;
  final Counters counters;
  final NodeIdentity identity;
  final SessionSettings settings;
  final Authenticator authenticator;
  final LinkTable links = new LinkTable();
  final MessageHandlers handlers;
  final SessionMessenger messenger;
  final Relay relay;

  private final ClusterTime clusterTime;
  private final Int2ObjectLinkedOpenHashMap<PeerSession> sessions =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectOpenHashMap<String> addresses = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final LoopScheduler.Task eventTask;
  private PeerRules rules = PeerRules.WITHOUT_METADATA;
  private boolean isClosed;

  public SessionLayer(
      NodeLoop loop,
      Counters counters,
      NodeIdentity identity,
      SessionSettings settings,
      Authenticator authenticator) {
    this.loop = loop;
    this.counters = counters;
    this.identity = identity;
    this.settings = settings;
    this.authenticator = authenticator;
    clusterTime = new ClusterTime(loop::readClockNanos);
    eventTask = loop.getScheduler().createTask(Phase.HANDLE, this::runEvents);
    handlers = new MessageHandlers(this);
    messenger = new SessionMessenger(this);
    relay = new Relay(this, messenger);
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Returns this node's time, which every session raises to that of its peer. */
  public ClusterTime getClusterTime() {
    return clusterTime;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /** Throws unless every message has a handler. */
  public void completeRegistration() {
    handlers.completeRegistration();
  }

  /** Returns the definition of a message that has a handler. */
  public @Nullable MessageType<?> findMessageType(MessageId id) {
    return handlers.findType(id);
  }

  /** Ends the sessions that {@code newRules} refuse. */
  public void setRules(PeerRules newRules) {
    boolean isNewIncarnation = newRules.incarnationId() != rules.incarnationId();
    rules = newRules;
    List.copyOf(sessions.values()).forEach(session -> session.onRulesChanged(isNewIncarnation));
  }

  /** Sets where the node is dialed. A handshake sets it too, to the address that it advertises. */
  public void setAddress(int nodeId, String address) {
    if (!address.equals(addresses.put(nodeId, address))) {
      visitSession(nodeId, PeerSession::onAddressChanged);
    }
  }

  public void addLinkListener(LinkListener listener) {
    links.addListener(listener);
  }

  /** Returns whether the session is established, directly or not. */
  public boolean isConnected(int nodeId) {
    return links.isConnected(nodeId);
  }

  /** Returns whether the session is established through a third node. */
  public boolean isRelayed(int nodeId) {
    return links.isRelayed(nodeId);
  }

  /** Returns the number of open sessions that are relayed, or direct. */
  public int countSessions(boolean isRelayed) {
    return links.countSessions(isRelayed);
  }

  /** Returns when a frame last arrived from the node, or {@code Long.MIN_VALUE}. */
  public long getLastHeardNanos(int nodeId) {
    return links.getLastHeardNanos(nodeId);
  }

  /** Resets the session, which then opens again by itself. */
  public void closeSession(int nodeId, String reason) {
    visitSession(nodeId, session -> session.reset(LinkListener.Cause.RESET_LOCALLY, reason));
  }

  /** Moves the session to a relay if the node answers there, but not on the direct link. */
  public void checkDirectLink(int nodeId) {
    visitSession(nodeId, PeerSession::checkDirectLink);
  }

  /**
   * Reserves the node pair's connection for a call outside the session, until {@link #resumeDials}.
   * Runs {@code onIdle} after this call, once the session has neither a link nor a dial.
   */
  public void suspendDials(int nodeId, Runnable onIdle) {
    if (!isClosed) {
      getSession(nodeId).suspendDials(() -> postEvent(onIdle));
    }
  }

  public void resumeDials(int nodeId) {
    visitSession(nodeId, PeerSession::resumeDials);
  }

  /** Closes the session with a removed node, stops dialing it, and frees its state. */
  public void forgetNode(int nodeId) {
    addresses.remove(nodeId);
    visitSession(nodeId, PeerSession::dispose);
    sessions.remove(nodeId);
    loop.getScheduler().setSessionCount(sessions.size());
    postEvent(() -> links.forgetNode(nodeId));
  }

  /** Closes all sessions permanently. Later messages to other nodes are dropped. */
  public void close() {
    isClosed = true;
    List.copyOf(sessions.values()).forEach(PeerSession::dispose);
    sessions.clear();
  }

  /** Takes over an authenticated peer's connection, and answers its HELLO. */
  public void acceptPeer(Connection connection, PeerHandshake handshake) {
    PeerRefusal refusal = rules.findRefusal(handshake);
    if (isClosed) {
      connection.close();
    } else if (refusal != null) {
      refusePeer(connection, refusal);
    } else {
      getSession(handshake.sourceNodeId()).accept(connection, handshake);
    }
  }

  PeerRules getRules() {
    return rules;
  }

  boolean isClosed() {
    return isClosed;
  }

  int getSessionCount() {
    return sessions.size();
  }

  @Nullable String findAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  @Nullable PeerSession findSession(int nodeId) {
    return sessions.get(nodeId);
  }

  PeerSession getSession(int nodeId) {
    PeerSession session = sessions.get(nodeId);
    if (session == null) {
      session = new PeerSession(this, nodeId);
      sessions.put(nodeId, session);
      loop.getScheduler().setSessionCount(sessions.size());
    }
    return session;
  }

  void refusePeer(Connection connection, PeerRefusal refusal) {
    counters.increment("session.peer_refused");
    PeerFrames.send(connection, loop.getAllocator(), PeerFrames.REFUSE, refusal::write);
    connection.close();
  }

  /** Tells the listeners that the node has refused a dial. */
  void reportRefusal(int nodeId, PeerRefusal refusal) {
    String address = findAddress(nodeId);
    if (address != null) {
      postEvent(() -> links.reportRefusal(nodeId, address, refusal));
    }
  }

  /** Runs {@code event} after the current call, and before any further message from a peer. */
  void postEvent(Runnable event) {
    events.add(event);
    eventTask.markReady();
  }

  void runEvents() {
    while (!events.isEmpty()) {
      events.remove().run();
    }
  }

  private void visitSession(int nodeId, Consumer<PeerSession> visitor) {
    PeerSession session = sessions.get(nodeId);
    if (session != null) {
      visitor.accept(session);
    }
  }
}
