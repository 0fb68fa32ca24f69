package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.PacketCounts;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.session.LinkListener.Cause;
import io.tandemlog.server.session.Outbox.Batch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of the session with one node. It has a link, a dial, or neither.
 *
 * <p>Messages are lost only in {@link #reset}, or in a link that then ends with a reset on both
 * sides. A reset is posted to this node's loops at once. It is also stated in the next handshake,
 * and both sides post another before they read the new link.
 */
final class PeerSession implements Dial.Outcome {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSession.class);

  /** A link that ends sooner counts as a failed dial, so that a flapping peer causes no storm. */
  private static final long STABLE_LINK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** More than one TCP retransmission takes. */
  private static final long MIN_CUT_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** If a cut between zones leaves one neighbor in three usable, 96% of the searches find one. */
  private static final int MAX_RELAY_CANDIDATES = 8;

  final int nodeId;
  final OutboundLanes outbound;

  private final SessionShard shard;
  private final RedialTimer redialTimer;
  private final long sequenceId;
  private long dialSequence;

  /** The peer's handshake for the current or the last link. */
  private @Nullable PeerHandshake peer;

  /** A start of the peer's node that is known to have run at the same time as the link's. */
  private long duplicateStartId;

  private @Nullable Dial dial;
  private @Nullable PeerLink link;
  private @Nullable DirectLinkProbe directLinkProbe;
  private long linkStartNanos;

  /** Whether no link has opened since this node started, or since a direct dial got an error. */
  private boolean mayPeerBeStarting = true;

  private boolean hasLostMessages;
  private boolean isRelayPreferred;

  /** Whether the last direct dial or link ended by a timeout, so that the node may be running. */
  private boolean hasTimedOut;

  private boolean hasRelayedDialFailed;
  private final DirectLinkBackoff directLinkBackoff = new DirectLinkBackoff();
  private String loggedDialFailure = "";

  PeerSession(SessionShard shard, int nodeId) {
    this.shard = shard;
    this.nodeId = nodeId;
    this.outbound = new OutboundLanes(shard);
    this.redialTimer = new RedialTimer(shard.loop, this::startDial);
    this.sequenceId = shard.loop.getRandom().nextLong();
  }

  /** Returns whether the direct link is up, or has not failed yet. */
  boolean isDirectlyReachable() {
    return link == null ? !hasLostMessages : !link.isRelayed();
  }

  int getLinkDepth() {
    return link == null ? 0 : link.getDepth();
  }

  boolean hasLink() {
    return link != null;
  }

  void enqueue(Batch batch) {
    Lane lane = batch.outbox.lane;
    if (!outbound.add(batch)) {
      shard.counters.increment("session.hard_limit");
      reset(
          Cause.RESET_LOCALLY,
          "lane " + lane + " exceeds " + shard.layer.settings.hardLimitBytes() + " unsent bytes");
    } else if (link != null) {
      link.onEnqueued(batch.urgency);
    } else {
      scheduleDial();
    }
  }

  PacketCounts takePacketCounts() {
    return link == null ? PacketCounts.NONE : link.takePacketCounts();
  }

  void onAddressChanged() {
    redialTimer.resetBackoff();
    isRelayPreferred = false;
    scheduleDial();
  }

  /** Answers the peer's HELLO, which arrived on {@code connection}. */
  void accept(Connection connection, PeerHandshake hello) {
    boolean isStale =
        peer != null
            && hello.sequenceId() == peer.sequenceId()
            && hello.dialSequence() <= peer.dialSequence();
    // When both sides have connected, the lower node id's connection is kept.
    boolean isOwnDialPreferred =
        dial != null && dial.hasOpened() && shard.layer.identity.nodeId() < nodeId;
    if (hello.dialSequence() == PeerHandshake.PROBE || isStale || isOwnDialPreferred) {
      declineDial(connection, hello);
      return;
    }
    long startId = hello.origin().startId();
    if (link != null && startId != requireNonNull(peer).origin().startId()) {
      // After a reboot the old link fails its challenge, and the next dial is accepted.
      if (startId == duplicateStartId) {
        shard.refusePeer(connection, PeerRefusal.DUPLICATE);
      } else {
        link.sendChallenge(startId);
        declineDial(connection, hello);
      }
      return;
    }
    if (link != null) {
      shard.counters.increment("session.link_replaced");
      reset(Cause.CLOSED, "the peer opened a new connection");
    }
    cancelDial();
    PeerFrames.send(
        connection,
        shard.loop.getAllocator(),
        PeerFrames.ACCEPT,
        createHandshake(dialSequence)::write);
    establishLink(connection, hello);
  }

  /** The link's peer was still running after the start {@code startId} of its node had dialed. */
  void onChallengeAnswered(long startId) {
    if (startId != duplicateStartId) {
      duplicateStartId = startId;
      LOGGER.warn("Refusing a second process that runs with a copy of node {}'s disk", nodeId);
    }
  }

  void onRulesChanged() {
    PeerRefusal refusal =
        link == null ? null : shard.layer.getRules().findRefusal(requireNonNull(peer));
    if (refusal != null) {
      reset(Cause.RESET_LOCALLY, refusal.getDescription());
    }
  }

  /** Drops every unsent message, ends the link or the dial, and dials again after a backoff. */
  void reset(Cause cause, String reason) {
    // A HELLO that was sent before this loss does not state it, so its dial must not succeed.
    cancelDial();
    if (link != null) {
      LOGGER.info("session with node {} ended: {}", nodeId, reason);
      closeLink(link, cause);
    }
    outbound.dropAll();
    hasLostMessages = true;
    shard.postReset(nodeId);
    redialTimer.recordFailure();
    scheduleDial();
  }

  /** Moves to a relay if the direct link is cut, without waiting for the silence timeout. */
  void checkDirectLink() {
    PeerLink probedLink = link;
    if (probedLink == null
        || probedLink.isRelayed()
        || !shard.layer.settings.isRelayEnabled()
        || shard.loop.getNanos() - probedLink.getSilenceDetector().getLastHeardNanos()
            < MIN_CUT_SILENCE_NANOS) {
      return;
    }
    Runnable onLinkCut =
        () -> {
          if (probedLink.equals(link)) {
            shard.counters.increment("session.link_cut");
            reset(
                Cause.TIMED_OUT, "the direct link is silent, and the node answers through a relay");
          }
        };
    RelayProbe probe = new RelayProbe(probedLink.getSilenceDetector(), onLinkCut);
    shard.relay.connect(
        new Dial(shard, createHandshake(PeerHandshake.PROBE), probe),
        MAX_RELAY_CANDIDATES,
        /* allowsNesting= */ false);
  }

  void dispose() {
    reset(Cause.RESET_LOCALLY, "the node was removed, or this node is stopping");
    redialTimer.cancel();
  }

  @Override
  public void onAccepted(Connection connection, PeerHandshake answer) {
    dial = null;
    establishLink(connection, answer);
  }

  @Override
  public void onDeclined() {
    dial = null;
    redialTimer.recordFailure();
    scheduleDial();
  }

  @Override
  public void onFailed(Cause cause, String reason) {
    Dial failedDial = requireNonNull(dial);
    dial = null;
    // A relay or a quick retry would only add load to a node that is starting or overloaded.
    mayPeerBeStarting |= failedDial.hasErrorAnswer() && !isRelayPreferred;
    boolean isPeerNotReady =
        failedDial.hasErrorAnswer() || (mayPeerBeStarting && failedDial.hasOpened());
    if (isPeerNotReady) {
      redialTimer.skipShortDelays(shard.estimateNodeSessionCount());
    }
    if (isRelayPreferred) {
      shard.counters.increment("session.relayed_dial_failed");
      hasRelayedDialFailed = true;
    } else {
      shard.counters.increment("session.dial_failed");
      hasTimedOut = cause == Cause.TIMED_OUT;
      shard.mailboxes.post(0, () -> shard.layer.links.markDisconnected(nodeId, cause));
      shard.reportDialFailure(nodeId, failedDial.getError());
      if (!reason.equals(loggedDialFailure)) {
        loggedDialFailure = reason;
        LOGGER.info("dial to node {} failed: {}", nodeId, reason);
      }
    }
    isRelayPreferred =
        !isRelayPreferred && !isPeerNotReady && shard.layer.settings.isRelayEnabled();
    if (outbound.getQueuedBytes() > 0) {
      reset(cause, reason);
    } else {
      redialTimer.recordFailure();
      scheduleDial();
    }
  }

  private void declineDial(Connection connection, PeerHandshake hello) {
    shard.counters.increment("session.dial_declined");
    PeerFrames.send(
        connection,
        shard.loop.getAllocator(),
        PeerFrames.DECLINE,
        body -> body.writeZero(hello.getPaddingBytes(connection)));
    connection.close();
  }

  private void scheduleDial() {

    boolean hasWaitingMessages = outbound.getQueuedBytes() > 0;
    boolean mustReportLoss = hasLostMessages && shard.findAddress(nodeId) != null;
    if (link == null && dial == null && (hasWaitingMessages || mustReportLoss)) {
      redialTimer.schedule(hasWaitingMessages);
    }
  }

  private void startDial() {

    String address = shard.findAddress(nodeId);
    if (address == null) {
      shard.counters.increment("session.unknown_address");
      reset(Cause.REFUSED, "its address is unknown");
      return;
    }
    dial = new Dial(shard, createHandshake(++dialSequence), this);
    if (isRelayPreferred) {
      shard.relay.connect(dial, hasTimedOut ? MAX_RELAY_CANDIDATES : 1, hasRelayedDialFailed);
    } else {
      dial.connect(address);
    }
  }

  private void cancelDial() {
    redialTimer.cancel();
    if (dial != null) {
      dial.cancel();
      dial = null;
    }
  }

  private PeerHandshake createHandshake(long sequence) {
    NodeIdentity identity = shard.layer.identity;
    PeerRules rules = shard.layer.getRules();
    return new PeerHandshake(
        identity.nodeId(),
        nodeId,
        sequenceId,
        sequence,
        hasLostMessages,
        shard.layer.settings.laneWindowBytes(),
        identity.advertisedAddress(),
        new PeerHandshake.Origin(
            identity.diskId(), identity.startId(), rules.metadataVersion(), rules.versions()));
  }

  private void establishLink(Connection connection, PeerHandshake peer) {
    connection.setProbing(false);
    PeerLink newLink = new PeerLink(shard, this, connection);
    link = newLink;
    mayPeerBeStarting = false;
    redialTimer.clearMinDelay();
    hasRelayedDialFailed = false;
    linkStartNanos = shard.loop.getNanos();
    this.peer = peer;
    duplicateStartId = 0;
    loggedDialFailure = "";
    shard.setAddress(nodeId, peer.advertisedAddress());
    outbound.resetCredit(peer.laneWindowBytes());
    newLink.start();
    shard.mailboxes.post(
        0,
        () ->
            shard.layer.links.markConnected(
                nodeId,
                peer.advertisedAddress(),
                newLink.isRelayed(),
                newLink.getSilenceDetector()));
    if (hasLostMessages || peer.hasLostMessages()) {
      hasLostMessages = false;
      LOGGER.info("session with node {} resumed with {}", nodeId, connection.getRemoteAddress());
      shard.postReset(nodeId);
    }
    if (newLink.isRelayed()) {
      shard.counters.increment("session.relayed");
      directLinkProbe =
          new DirectLinkProbe(
              shard, createHandshake(PeerHandshake.PROBE), this::returnToDirectLink);
      directLinkProbe.scheduleProbe(directLinkBackoff.startRelayedLink());
    }
  }

  private void returnToDirectLink() {
    shard.counters.increment("session.direct_link_healed");
    reset(Cause.RESET_LOCALLY, "the direct link works again");
  }

  private void closeLink(PeerLink oldLink, Cause cause) {
    link = null;
    oldLink.close();
    if (directLinkProbe != null) {
      directLinkProbe.stop();
      directLinkProbe = null;
    }
    if (shard.loop.getNanos() - linkStartNanos >= STABLE_LINK_NANOS) {
      redialTimer.resetBackoff();
    }
    if (!oldLink.isRelayed()) {
      directLinkBackoff.recordDirectLink(shard.loop.getNanos() - linkStartNanos);
    }
    hasTimedOut = cause == Cause.TIMED_OUT;
    // After a close the direct dial goes first: its refusal is the evidence of a dead process.
    isRelayPreferred = hasTimedOut && shard.layer.settings.isRelayEnabled();
    shard.mailboxes.post(0, () -> shard.layer.links.markDisconnected(nodeId, cause));
  }
}
