package io.tandemlog.server.control.balancing;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.bootstrap.PeerAdmission;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.liveness.PeerMonitor;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.liveness.ProbeState;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.BalancerMessages;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evens out the gateways' load, which is the byte rate of their clients.
 *
 * <p>A node offers clients to one random node at a time. That node takes a few if it has less load
 * and has taken none for an interval, so many nodes cannot flood it. See {@code
 * journal/decisions/gateway-balance.md}.
 */
public final class GatewayBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayBalancer.class);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A node that has just started runs uncompiled code, and one that just woke may pause again. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Moves start above this difference, as a share of the offering node's load. */
  private static final double START_SHARE = 0.25;

  /** Client moves stop when the load difference falls below this fraction. */
  private static final double STOP_SHARE = 0.1;

  /**
   * A client moves only if it weighs at most this share of the difference, so it does not come
   * back.
   */
  private static final double MAX_WEIGHT_SHARE = 0.6;

  private final ControlContext context;

  private final ProbeService probes;
  private final LocalReplicas replicas;
  private final LeadershipRequester requester;
  private final LoopView view;
  private final PeerAdmission admission;
  private final LongSupplier freeFollowBytes;

  // By loop, in bytes per second.
  private final long[] loads;
  private final long[] lightestMovableWeights;

  private long lastTickNanos;
  private long nextAcceptNanos;
  private long rebalancingEndNanos;
  private final ImbalanceTimer underloadTimer = new ImbalanceTimer();
  private final ImbalanceTimer overloadTimer = new ImbalanceTimer();

  /**
   * A series of observed imbalances. A short one, such as a burst of opens, is not worth a move.
   */
  private static final class ImbalanceTimer {
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

    private boolean hasStarted;
    private long startNanos;
    private long lastNanos;

    /** Records an observation, and returns whether the series has lasted. */
    boolean recordImbalance(long nowNanos) {
      if (!hasStarted || nowNanos - lastNanos > DURATION_NANOS) {
        hasStarted = true;
        startNanos = nowNanos;
      }
      lastNanos = nowNanos;
      return nowNanos - startNanos >= DURATION_NANOS;
    }
  }

  /** States the sender's load, and the weight of its lightest movable client. */
  private record ClientOffer(long load, long lightestWeight) {
    static final MessageType<ClientOffer> TYPE =
        MessageType.of(MessageId.CLIENT_OFFER, Lane.CONTROL, ClientOffer::read, ClientOffer::write);

    private static ClientOffer read(ByteBuf input) {
      return new ClientOffer(input.readLong(), input.readLong());
    }

    private void write(ByteBuf output) {
      output.writeLong(load).writeLong(lightestWeight);
    }
  }

  /** Accepts an offer. */
  private record ClientRequest(long maxWeight, boolean isImbalanceSustained, long maxFollowBytes) {
    static final MessageType<ClientRequest> TYPE =
        MessageType.of(
            MessageId.CLIENT_REQUEST, Lane.CONTROL, ClientRequest::read, ClientRequest::write);

    private static ClientRequest read(ByteBuf input) {
      return new ClientRequest(input.readLong(), input.readBoolean(), input.readLong());
    }

    private void write(ByteBuf output) {
      output.writeLong(maxWeight).writeBoolean(isImbalanceSustained).writeLong(maxFollowBytes);
    }
  }

  public GatewayBalancer(
      ControlContext context,
      NodeServices services,
      ProbeService probes,
      LocalReplicas replicas,
      LeadershipRequester requester,
      LoopView view,
      PeerAdmission admission) {
    this.context = context;

    this.probes = probes;
    this.replicas = replicas;
    this.requester = requester;
    this.view = view;
    this.admission = admission;
    freeFollowBytes = services.freeFollowBytes();
    int loopCount = services.loops().size();
    loads = new long[loopCount];
    lightestMovableWeights = new long[loopCount];
    Arrays.fill(lightestMovableWeights, Long.MAX_VALUE);
  }

  public void start() {
    lastTickNanos = context.getNanos();
    nextAcceptNanos = lastTickNanos + STABLE_NANOS;
    rebalancingEndNanos = lastTickNanos;
    Messenger messenger = context.messenger();
    messenger.register(BalancerMessages.ClientLoad.TYPE, (_, _, report) -> onLoad(report));
    messenger.register(ClientOffer.TYPE, (source, _, offer) -> onOffer(source, offer));
    messenger.register(ClientRequest.TYPE, (source, _, request) -> onRequest(source, request));
    context.runPeriodically(INTERVAL_NANOS, this::onTick);
  }

  private void onLoad(BalancerMessages.ClientLoad report) {
    loads[report.loopIndex()] = report.load();
    lightestMovableWeights[report.loopIndex()] = report.lightestMovableWeight();
  }

  private void onTick() {
    long nowNanos = context.getNanos();
    if (!view.isAcceptingWrites() || wasPaused()) {
      nextAcceptNanos = nowNanos + STABLE_NANOS;
    }
    lastTickNanos = nowNanos;
    long load = getLoad();
    long lightestWeight = Arrays.stream(lightestMovableWeights).min().orElseThrow();
    if (lightestWeight > MAX_WEIGHT_SHARE * load || view.isRecoveringFromFault()) {
      return;
    }
    List<ProbeState> probeStates = List.copyOf(probes.getProbeStates());
    if (!probeStates.isEmpty()) {
      ProbeState probeState =
          probeStates.get(context.loop().getRandom().nextInt(probeStates.size()));
      if (!probeState.isDown()) {
        context.sendMessage(
            probeState.nodeId, ClientOffer.TYPE, new ClientOffer(load, lightestWeight));
      }
    }
  }

  private boolean wasPaused() {
    return context.getNanos() - lastTickNanos > INTERVAL_NANOS + PeerMonitor.PAUSE_NANOS;
  }

  private void onOffer(int sourceId, ClientOffer offer) {
    long difference = offer.load - getLoad();
    long maxWeight = (long) (MAX_WEIGHT_SHARE * difference);
    boolean isRebalancing = context.getNanos() - rebalancingEndNanos < 0;
    if (difference <= offer.load * (isRebalancing ? STOP_SHARE : START_SHARE)
        || offer.lightestWeight > maxWeight
        || context.getNanos() - nextAcceptNanos < 0
        || wasPaused()
        || !view.isAcceptingWrites()
        || view.isNodeAvoided(context.nodeId())
        || !requester.canTakeLoad()
        || !view.getMetadata().hasState(context.nodeId(), NodeState.ACTIVE)) {
      return;
    }
    nextAcceptNanos = context.getNanos() + INTERVAL_NANOS;
    boolean isImbalanceSustained = underloadTimer.recordImbalance(context.getNanos());
    if (isImbalanceSustained) {
      rebalancingEndNanos = context.getNanos() + STABLE_NANOS;
    }
    replicas.collectReport(
        report -> {
          // Catching up keeps the loops busy, and a new client would wait for them.
          if (report.replicas().stream()
              .allMatch(replica -> replica.isLeader() || replica.isCaughtUp())) {
            if (isImbalanceSustained) {
              view.expectLoad();
            }
            context.sendMessage(
                sourceId,
                ClientRequest.TYPE,
                new ClientRequest(maxWeight, isImbalanceSustained, freeFollowBytes.getAsLong()));
          }
        });
  }

  /**
   * Either node's timer suffices: offers go to random nodes, so in a large cluster only the node
   * whose load deviates observes consecutive imbalances.
   */
  private void onRequest(int sourceId, ClientRequest request) {
    if (overloadTimer.recordImbalance(context.getNanos()) || request.isImbalanceSustained) {
      moveClients(sourceId, request.maxWeight, request.maxFollowBytes);
    }
  }

  private void moveClients(int destinationId, long maxWeight, long maxFollowBytes) {
    NodeRecord destination = view.getMetadata().nodes().get(destinationId);
    int loopIndex = findBusiestLoop(maxWeight);
    if (destination != null && loopIndex >= 0) {
      LOGGER.debug(
          "Moving clients of at most {} of this node's {} bytes/s to node {}",
          maxWeight,
          getLoad(),
          destinationId);
      context
          .messenger()
          .send(
              context.nodeId(),
              MessageTargets.ofLoop(loopIndex),
              BalancerMessages.MoveClients.TYPE,
              new BalancerMessages.MoveClients(
                  admission.getAddress(destination), maxWeight, maxFollowBytes));
    }
  }

  private long getLoad() {
    return Arrays.stream(loads).sum();
  }

  /** Returns the busiest loop that can move a client of at most {@code maxWeight}, or -1. */
  private int findBusiestLoop(long maxWeight) {
    int busiest = -1;
    for (int i = 0; i < loads.length; i++) {
      if (lightestMovableWeights[i] <= maxWeight && (busiest < 0 || loads[i] > loads[busiest])) {
        busiest = i;
      }
    }
    return busiest;
  }
}
