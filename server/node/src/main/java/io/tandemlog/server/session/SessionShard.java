package io.tandemlog.server.session;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.session.Outbox.Batch;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the session layer that one loop owns. Other loops only read its final fields. */
final class SessionShard {
  final SessionLayer layer;
  final NodeLoop loop;
  final int loopCount;
  final Counters counters;
  final Mailboxes mailboxes;

  final LoopMessenger messenger;
  final Relay relay;
  final MessageHandlers handlers;
  final InboundSorter sorter;

  private final Int2ObjectLinkedOpenHashMap<PeerSession> sessions =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectOpenHashMap<String> addresses = new Int2ObjectOpenHashMap<>();
  int directLinkProbeCount;
  private boolean isClosed;

  SessionShard(
      SessionLayer layer, List<? extends NodeLoop> loops, int loopIndex, Counters counters) {
    this.layer = layer;
    this.loop = loops.get(loopIndex);
    this.loopCount = loops.size();
    this.counters = counters;
    this.mailboxes = new Mailboxes(loops, loopIndex);

    this.handlers = new MessageHandlers(this);
    this.sorter = new InboundSorter(this);
    this.messenger = new LoopMessenger(this);
    this.relay = new Relay(this, messenger);
  }

  @Nullable PeerSession findSession(int nodeId) {
    return sessions.get(nodeId);
  }

  /** Extrapolates from this loop's sessions to those of all loops. */
  int estimateNodeSessionCount() {
    return sessions.size() * loopCount;
  }

  @Nullable String findAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  void setAddress(int nodeId, String address) {
    PeerSession session = findSession(nodeId);
    if (!address.equals(addresses.put(nodeId, address)) && session != null) {
      session.onAddressChanged();
    }
  }

  void enqueue(Batch batch) {
    if (isClosed) {
      batch.messages.release();
    } else {
      getSession(batch.outbox.nodeId).enqueue(batch);
    }
  }

  /** Answers a peer's validated HELLO. */
  void accept(Connection connection, PeerHandshake handshake) {
    PeerRefusal refusal = layer.getRules().findRefusal(handshake);
    if (isClosed) {
      connection.close();
    } else if (refusal != null) {
      refusePeer(connection, refusal);
    } else {
      getSession(handshake.sourceNodeId()).accept(connection, handshake);
    }
  }

  void refusePeer(Connection connection, PeerRefusal refusal) {
    counters.increment("session.peer_refused");
    PeerFrames.refuse(connection, loop.getAllocator(), refusal);
  }

  /** Tells loop 0 that the node has refused a dial. */
  void reportRefusal(int nodeId, PeerRefusal refusal) {
    String address = findAddress(nodeId);
    if (address != null) {
      mailboxes.post(0, () -> layer.links.reportRefusal(nodeId, address, refusal));
    }
  }

  /** Tells loop 0 that a direct dial has failed, with the answer {@code error} if there was one. */
  void reportDialFailure(int nodeId, @Nullable ErrorDetail error) {
    String address = findAddress(nodeId);
    if (address != null) {
      mailboxes.post(0, () -> layer.links.reportDialFailure(nodeId, address, error));
    }
  }

  void onRulesChanged() {
    sessions.values().forEach(PeerSession::onRulesChanged);
  }

  void forgetNode(int nodeId) {
    addresses.remove(nodeId);
    PeerSession session = sessions.remove(nodeId);
    if (session != null) {
      session.dispose();
    }
  }

  void close() {
    isClosed = true;
    sessions.values().forEach(PeerSession::dispose);
    sessions.clear();
  }

  /** Posts a reset to every loop, behind the messages from {@code nodeId} posted so far. */
  void postReset(int nodeId) {
    counters.increment("session.reset");
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      LoopMessenger receiver = layer.getShard(loopIndex).messenger;
      mailboxes.post(loopIndex, () -> receiver.notifyReset(nodeId));
    }
  }

  /**
   * Tells the sending loop about bytes that have left a session's queue. Reports are rare, because
   * each may wake that loop. What is withheld stays below the level that ends congestion.
   */
  void reportDequeued(Outbox outbox, int bytes) {
    LoopMessenger sender = layer.getShard(outbox.loopIndex).messenger;
    sender.recordDelivered(outbox, bytes);
    outbox.unreportedBytes += bytes;
    if (outbox.unreportedBytes > layer.settings.softLimitBytes() / 4) {
      long reportedBytes = outbox.unreportedBytes;
      outbox.unreportedBytes = 0;
      mailboxes.post(outbox.loopIndex, () -> sender.releaseUnsent(outbox, reportedBytes));
    }
  }

  /** Tells every loop that a message above the lane window has left a session's queue. */
  void releaseLargeOutput(long bytes) {
    layer.largeOutput.releaseBytes(bytes);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      mailboxes.post(loopIndex, layer.getShard(loopIndex).messenger::resumeLargeOutput);
    }
  }

  private PeerSession getSession(int nodeId) {
    PeerSession session = sessions.get(nodeId);
    if (session == null) {
      session = new PeerSession(this, nodeId);
      sessions.put(nodeId, session);
    }
    return session;
  }
}
