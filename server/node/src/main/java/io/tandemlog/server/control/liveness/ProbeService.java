package io.tandemlog.server.control.liveness;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.clock.ClusterClock;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.disk.DiskRollbackDetector;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.routing.NodeCondition;
import io.tandemlog.server.control.routing.RouteTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges probes with every other node. One message serves several purposes: it lists the groups
 * that its sender leads, tests reachability, carries the metadata version and a clock sample, and
 * says what its sender remembers of the receiver's disk.
 *
 * <p>A probe goes to every node when this node gains a leadership, and to one node after any loss
 * of messages, with backoff, until it is answered. So an announcement is never lost for good, and
 * both ends of a reset session learn each other's claims again.
 *
 * <p>A starting node probes its witnesses, and then only the nodes to which an answer shows a
 * session. A node that starts later finds this one in the same way, so absent nodes are not dialed
 * until the slow retry.
 */
public final class ProbeService {
  private static final int SENDS_PER_BATCH = 64;
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** With more nodes down, the backoff grows, so that redials stay at this many a second. */
  private static final int MAX_REDIALS_PER_SECOND = 20;

  private final ControlContext context;
  private final RouteTable routes;
  private final MetadataService metadata;
  private final DiskRollbackDetector rollbackDetector;
  private final ClusterClock clock;
  private final IntPredicate connectionTest;
  private final DialWindow dialWindow;
  private final ProbeTimeout timeout = new ProbeTimeout();
  private final Runnable changeListener;
  private BiConsumer<Integer, NodeDelay> delayListener = (_, _) -> {};
  private NodeDelay ownDelay = NodeDelay.NONE;
  private final Map<Integer, ProbeState> probeStates = new TreeMap<>();
  private final Map<Integer, Long> ownClaims = new TreeMap<>();
  private final ArrayDeque<ProbeState> sendQueue = new ArrayDeque<>();

  /** The nodes that have not been probed since this node started. */
  private final BitSet unprobedIds = new BitSet();

  private boolean isSendScheduled;
  private boolean hasMetadata;
  private long lastTickNanos;
  private int downCount;
  private int conditionFlags = Probe.IS_UNHEALTHY;

  /**
   * @param connectionTest whether there is a session to a node
   * @param changeListener runs when a contact that was down answers, a peer falls silent, or {@link
   *     #findAvoidedIds} changes
   */
  public ProbeService(
      ControlContext context,
      RouteTable routes,
      MetadataService metadata,
      DiskRollbackDetector rollbackDetector,
      ClusterClock clock,
      IntPredicate connectionTest,
      Runnable changeListener) {
    this.context = context;
    this.routes = routes;
    this.metadata = metadata;
    this.rollbackDetector = rollbackDetector;
    this.clock = clock;
    this.connectionTest = connectionTest;
    dialWindow = new DialWindow(context.loop(), this::onDialPermitted);
    this.changeListener = changeListener;
    lastTickNanos = context.getNanos();
    context.messenger().register(Probe.TYPE, this::onProbe);
  }

  /** {@code listener} gets the sender's id and delay from each probe. */
  public void setDelayListener(BiConsumer<Integer, NodeDelay> listener) {
    delayListener = listener;
  }

  public void setOwnDelay(NodeDelay delay) {
    ownDelay = delay;
  }

  /** Returns the nodes, this one included, that have reported that they are slow or stopping. */
  public BitSet findAvoidedIds() {
    BitSet avoidedIds = new BitSet();
    avoidedIds.set(context.nodeId(), (conditionFlags & Probe.IS_AVOIDED) != 0);
    probeStates.forEach((nodeId, probeState) -> avoidedIds.set(nodeId, probeState.isAvoided));
    return avoidedIds;
  }

  public Collection<ProbeState> getProbeStates() {
    return probeStates.values();
  }

  /** Returns the factor, at least 1, by which slow answers have raised the timeout of a probe. */
  public double getSlowdown() {
    return (double) timeout.getNanos() / ProbeTimeout.MIN_NANOS;
  }

  public @Nullable ProbeState getProbeState(int nodeId) {
    return probeStates.get(nodeId);
  }

  public boolean isUp(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    return nodeId == context.nodeId() || (probeState != null && !probeState.isDown);
  }

  /** Returns whether the node is up, and its last probe said that it serves on a working disk. */
  public boolean isHealthy(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    return nodeId == context.nodeId()
        ? (conditionFlags & Probe.IS_UNHEALTHY) == 0
        : probeState != null && !probeState.isDown && probeState.unhealthySinceNanos == null;
  }

  public boolean isDiskNearlyFull(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    return nodeId == context.nodeId()
        ? (conditionFlags & Probe.IS_DISK_NEARLY_FULL) != 0
        : probeState != null && probeState.isDiskNearlyFull;
  }

  /** Sets what later probes report of this node, and returns whether that has changed. */
  public boolean setOwnCondition(NodeCondition condition) {
    int previousFlags = conditionFlags;
    conditionFlags =
        (condition.isHealthy() ? 0 : Probe.IS_UNHEALTHY)
            | (condition.isDiskNearlyFull() ? Probe.IS_DISK_NEARLY_FULL : 0)
            | (condition.isAvoided() ? Probe.IS_AVOIDED : 0);
    if (((conditionFlags ^ previousFlags) & Probe.IS_AVOIDED) != 0) {
      probeAllNodes();
      changeListener.run();
    }
    return conditionFlags != previousFlags;
  }

  public void onMetadataChanged(ClusterMetadata newMetadata) {
    for (int nodeId : List.copyOf(probeStates.keySet())) {
      if (newMetadata.isRetired(nodeId)) {
        probeStates.remove(nodeId);
        unprobedIds.clear(nodeId);
        routes.clearRoutesTo(nodeId);
      }
    }
    for (NodeRecord node : newMetadata.nodes().values()) {
      int nodeId = node.id();
      if (nodeId != context.nodeId()
          && node.state().isExpectedUp()
          && !probeStates.containsKey(nodeId)) {
        ProbeState probeState = new ProbeState(nodeId);
        probeStates.put(nodeId, probeState);
        if (hasMetadata) {
          // The controller has just heard from the node, so it is presumed up.
          requestProbe(probeState);
        } else {
          probeState.markUnprobed(context.getNanos(), drawJitter());
          unprobedIds.set(nodeId);
        }
      }
    }
    downCount = hasMetadata ? downCount : probeStates.size();
    hasMetadata = true;
  }

  public void onLeaderStart(int groupId, long term) {
    // Gateways now subscribe again, and keyed clients follow their partition.
    context.loop().getCycle().expectLoad(context.getNanos());
    ownClaims.put(groupId, term);
    routes.applyLeaderTerms(context.nodeId(), ownClaims);
    probeAllNodes();
  }

  private void probeAllNodes() {
    // A contact that needs a probe gets one anyway.
    probeStates.values().stream()
        .filter(probeState -> !probeState.needsProbe)
        .forEach(this::enqueueProbe);
  }

  /** Other nodes learn of it from the next leader, or when they send a misrouted message. */
  public void onLeaderStop(int groupId) {
    ownClaims.remove(groupId);
    routes.applyLeaderTerms(context.nodeId(), ownClaims);
  }

  public void sendClaims(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState != null) {
      enqueueProbe(probeState);
    }
  }

  /** Messages to or from the node were lost, or it has gone silent. */
  public void onContactLost(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState == null) {
      return;
    }
    routes.clearRoutesTo(nodeId);
    dialWindow.onDialFailed(nodeId);
    probeState.isResolved = true;
    probeState.needsProbe = true;
    probeState.awaitAnswer(context.getNanos());
    if (probeState.attemptCount == 0) {
      requestProbe(probeState);
    }
  }

  /** A replica peer's heartbeats have timed out, which is sooner than a probe would. */
  public void onPeerSilent(int nodeId) {
    onContactLost(nodeId);
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState != null && !probeState.isDown) {
      probeState.isDown = true;
      changeListener.run();
    }
  }

  public void onConnected(int nodeId) {
    dialWindow.onConnected(nodeId);
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState != null && probeState.needsProbe) {
      requestProbe(probeState);
    }
  }

  /** Probes a node that has left a request unanswered, unless a probe is outstanding. */
  public void checkNode(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState != null && !probeState.isAwaited) {
      requestProbe(probeState);
    }
  }

  public void requestProbe(ProbeState probeState) {
    probeState.isAnswerRequested = true;
    enqueueProbe(probeState);
  }

  /** Probes the node without waiting for the dial window. */
  public void probeWithoutDialLimit(ProbeState probeState) {
    probeState.isAnswerRequested = true;
    enqueueSend(probeState);
  }

  /**
   * Repeats probes that are due, and returns how many contacts have just timed out.
   *
   * @param extensionNanos see {@link PeerMonitor#getTimeoutExtensionNanos}
   */
  public int checkTimeouts(long extensionNanos) {
    long nowNanos = context.getNanos();
    boolean wasPaused = nowNanos - lastTickNanos > PeerMonitor.PAUSE_NANOS;
    lastTickNanos = nowNanos;
    long roundNanos = TimeUnit.SECONDS.toNanos(downCount) / MAX_REDIALS_PER_SECOND;
    dialWindow.releaseFailedDials();
    int timedOutCount = 0;
    downCount = 0;
    for (ProbeState probeState : probeStates.values()) {
      if (probeState.isAwaited && !probeState.isDown) {
        if (wasPaused) {
          probeState.awaitedSinceNanos = nowNanos;
        } else if (nowNanos - probeState.awaitedSinceNanos
            > timeout.getExtendedNanos(extensionNanos)) {
          probeState.isDown = true;
          timedOutCount++;
        }
      }
      downCount += probeState.isDown ? 1 : 0;
      long delayNanos =
          probeState.needsProbe
              ? Math.min(
                  MIN_BACKOFF_NANOS << Math.min(probeState.attemptCount, 16), MAX_BACKOFF_NANOS)
              : REPEAT_NANOS;
      if (probeState.isDown) {
        // A node that starts probes all others, so only a healed cut waits for these retries.
        delayNanos = Math.max(delayNanos, (long) (roundNanos * probeState.retryJitter));
      }
      if ((probeState.needsProbe || probeState.isAwaited)
          && !probeState.isAnswerRequested
          && nowNanos - probeState.lastProbeNanos >= delayNanos + extensionNanos) {
        requestProbe(probeState);
      }
    }
    return timedOutCount;
  }

  private void enqueueProbe(ProbeState probeState) {
    if (connectionTest.test(probeState.nodeId)) {
      enqueueSend(probeState);
    } else {
      dialWindow.requestDial(probeState.nodeId);
    }
  }

  private void onDialPermitted(int nodeId) {
    ProbeState probeState = probeStates.get(nodeId);
    if (probeState != null) {
      enqueueSend(probeState);
    }
  }

  private void enqueueSend(ProbeState probeState) {
    if (!probeState.isQueued) {
      probeState.isQueued = true;
      sendQueue.add(probeState);
    }
    if (!isSendScheduled) {
      isSendScheduled = true;
      context.loop().deferWork(this::sendBatch);
    }
  }

  /** Pacing keeps a broadcast from delaying the loop, and merges the claims of close elections. */
  private void sendBatch() {
    isSendScheduled = !sendQueue.isEmpty();
    if (isSendScheduled) {
      context.loop().schedule(BATCH_INTERVAL_NANOS, this::sendBatch);
    }
    for (int count = 0; count < SENDS_PER_BATCH && !sendQueue.isEmpty(); count++) {
      ProbeState probeState = sendQueue.remove();
      probeState.isQueued = false;
      if (probeStates.containsKey(probeState.nodeId)) {
        sendProbe(
            probeState.nodeId, probeState.isAnswerRequested ? startAttempt(probeState) : 0, 0);
      }
    }
  }

  /** Returns the flag that requests an answer. */
  private int startAttempt(ProbeState probeState) {
    probeState.isAnswerRequested = false;
    probeState.needsProbe = false;
    probeState.attemptCount++;
    probeState.retryJitter = drawJitter();
    unprobedIds.clear(probeState.nodeId);
    probeState.lastProbeNanos = context.getNanos();
    probeState.awaitAnswer(context.getNanos());
    return Probe.REQUESTS_ANSWER | (unprobedIds.isEmpty() ? 0 : Probe.REQUESTS_CONNECTED_IDS);
  }

  private double drawJitter() {
    return context.loop().getRandom().nextDouble(0.25, 1.75);
  }

  private BitSet findConnectedIds() {
    BitSet connectedIds = new BitSet();
    probeStates.keySet().forEach(nodeId -> connectedIds.set(nodeId, connectionTest.test(nodeId)));
    return connectedIds;
  }

  private void probeUnprobedNodes(BitSet connectedIds) {
    connectedIds.and(unprobedIds);
    unprobedIds.andNot(connectedIds);
    List<Integer> nodeIds = new ArrayList<>(connectedIds.stream().boxed().toList());
    // In one common order, all starting nodes would dial the same node at the same time.
    Collections.shuffle(nodeIds, context.loop().getRandom());
    nodeIds.forEach(nodeId -> requestProbe(requireNonNull(probeStates.get(nodeId))));
  }

  /** An answer repeats the send time of its request as {@code echoNanos}. */
  private void sendProbe(int nodeId, int flags, long echoNanos) {
    context.sendMessage(
        nodeId,
        Probe.TYPE,
        new Probe(
            flags | conditionFlags | (clock.isConfirmed() ? Probe.IS_TIME_CONFIRMED : 0),
            context.getNanos(),
            echoNanos,
            context.loop().getWallMicros(),
            metadata.getLatestVersion(),
            rollbackDetector.getStamp(nodeId),
            rollbackDetector.getOwnStamp(),
            ownClaims,
            (flags & Probe.HAS_CONNECTED_IDS) == 0 ? new BitSet() : findConnectedIds(),
            ownDelay));
  }

  private void onProbe(int sourceId, int target, Probe probe) {
    metadata.onVersionSeen(sourceId, probe.metadataVersion());
    rollbackDetector.checkOwnDisk(sourceId, probe.receiverStamp());
    if (metadata.getMetadata().isRetired(sourceId)) {
      // The probe was already queued when the session ended.
      return;
    }
    rollbackDetector.recordStamp(sourceId, probe.senderStamp());
    routes.applyLeaderTerms(sourceId, probe.claims());
    if (probe.hasFlag(Probe.HAS_CONNECTED_IDS)) {
      probeUnprobedNodes(probe.connectedIds());
    }

    ProbeState probeState = probeStates.computeIfAbsent(sourceId, ProbeState::new);
    boolean wasDown = probeState.isDown;
    boolean wasAvoided = probeState.isAvoided;
    delayListener.accept(sourceId, probe.delay());
    probeState.recordCondition(probe, context.getNanos());
    if (probe.hasFlag(Probe.IS_ANSWER)) {
      probeState.isAwaited = false;
      probeState.isDown = false;
      probeState.isResolved = true;
      probeState.attemptCount = 0;
      timeout.recordRoundTrip(context.getNanos() - probe.echoNanos(), probeStates.size());
      clock.onProbeAnswer(
          sourceId, probe.wallMicros(), probe.echoNanos(), probe.hasFlag(Probe.IS_TIME_CONFIRMED));
    }
    if (probe.hasFlag(Probe.REQUESTS_ANSWER)) {
      int answerFlags =
          Probe.IS_ANSWER
              | (probe.hasFlag(Probe.REQUESTS_CONNECTED_IDS) ? Probe.HAS_CONNECTED_IDS : 0);
      sendProbe(
          sourceId,
          answerFlags | (probeState.needsProbe ? startAttempt(probeState) : 0),
          probe.sentNanos());
    }
    if ((wasDown && !probeState.isDown) || wasAvoided != probeState.isAvoided) {
      changeListener.run();
    }
  }
}
