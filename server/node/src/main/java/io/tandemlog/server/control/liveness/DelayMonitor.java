package io.tandemlog.server.control.liveness;

import static io.tandemlog.server.control.liveness.PeerMonitor.INTERVAL_NANOS;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.session.SessionLayer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how much this node delays commit messages: the round trip on the commit lane to its
 * fastest replica peer with a penalty for lost packets, plus the waits for its own loops and log. A
 * slow node raises one round trip of each peer and all of its own, so the minimum attributes the
 * delay. See {@code journal/decisions/node-delay.md}.
 */
public final class DelayMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DelayMonitor.class);

  private static final int UTILIZATION_TICK_COUNT = 10;

  /**
   * Short cycles and shared threads keep the utilization of a lightly loaded node near 55%. Only
   * this share of it counts, because the node gives both up as its load grows.
   */
  private static final double HEADROOM_REQUIRED_SHARE = 0.5;

  private static final int TICKS_PER_CPU_SAMPLE = 2;
  private static final int CPU_SAMPLE_COUNT = 5;
  private static final long NO_ECHO = -1;

  private static final int TICKS_PER_PROBE = 2;

  /**
   * A loss rate of 1% counts as 20 ms. The round trips miss it, because only some losses stall a
   * connection for 200 ms, and mostly the quiet ones to clients and to other nodes than peers.
   */
  private static final long NANOS_PER_LOSS_PER_MILLE = TimeUnit.MILLISECONDS.toNanos(2);

  /** Covers the waits for the next probe and for its echo, and one late tick. */
  private static final long ECHO_ALLOWANCE_NANOS = (2 * TICKS_PER_PROBE + 1) * INTERVAL_NANOS;

  /** A probe waits for this node's loops when it leaves, and its echo does on arrival. */
  private static final int LOOP_WAITS_PER_ROUND_TRIP = 2;

  /** The time for which a sample can raise a {@link DelayWindow}. */
  private static final long SAMPLE_EFFECT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ControlContext context;
  private final PeerMonitor peers;
  private final SessionLayer sessions;
  private final ProgressMonitor progress;
  private final Map<Integer, Link> linksByNode = new TreeMap<>();
  private final DelayWindow localDelays = new DelayWindow();
  private final DoubleSupplier cpuWaitMeter;
  private double cpuWaitShare;
  private double utilization;
  private long timerLatenessNanos;
  private long tickCount;
  private long linkDelayNanos;

  /**
   * Sent along with a heartbeat, so it needs no packet of its own.
   *
   * @param echoNanos the {@code sentNanos} of the last probe received
   * @param heldNanos the time since that probe arrived, or {@link #NO_ECHO}
   * @param lossPerMille the sender's {@link LossRate} on this link
   */
  private record DelayProbe(long sentNanos, long echoNanos, long heldNanos, int lossPerMille) {
    static final MessageType<DelayProbe> TYPE =
        MessageType.of(MessageId.DELAY_PROBE, Lane.COMMIT, DelayProbe::read, DelayProbe::write);

    private static DelayProbe read(ByteBuf input) {
      return new DelayProbe(
          input.readLong(), input.readLong(), input.readLong(), input.readUnsignedShort());
    }

    private void write(ByteBuf output) {
      output
          .writeLong(sentNanos)
          .writeLong(echoNanos)
          .writeLong(heldNanos)
          .writeShort(lossPerMille);
    }
  }

  private static final class Link {
    final DelayWindow roundTrips = new DelayWindow();
    final LossRate ownLoss = new LossRate();
    int peerLossPerMille;
    boolean hasProbe;

    /** The peer's clock in its last probe, and this node's clock when that arrived. */
    long peerSentNanos;

    long arrivalNanos;

    /** No probe that this node has sent after this time has been echoed. */
    long echoedNanos;

    long roundTripNanos;

    Link(long nowNanos) {
      echoedNanos = nowNanos;
    }

    int getLossPerMille() {
      return Math.max(ownLoss.getPerMille(), peerLossPerMille);
    }

    long computeDelayNanos() {
      return roundTrips.computeUpperQuartile() + NANOS_PER_LOSS_PER_MILLE * getLossPerMille();
    }
  }

  public DelayMonitor(
      ControlContext context,
      PeerMonitor peers,
      SessionLayer sessions,
      ProgressMonitor progress,
      DoubleSupplier cpuWaitMeter) {
    this.cpuWaitMeter = cpuWaitMeter;
    this.context = context;
    this.peers = peers;
    this.sessions = sessions;
    this.progress = progress;
    context.messenger().register(DelayProbe.TYPE, (source, _, probe) -> onProbe(source, probe));
  }

  /** Called along with the heartbeats. Takes one sample of each delay, and returns the result. */
  public NodeDelay measureDelay(boolean isAvailable) {
    long nowNanos = context.getNanos();
    localDelays.addSample(timerLatenessNanos + progress.getWaitNanos());
    scheduleLatenessSample(nowNanos);
    double requiredShare = context.loop().getCycle().hasHeadroom() ? HEADROOM_REQUIRED_SHARE : 1;
    utilization +=
        (requiredShare * progress.getUtilization() - utilization) / UTILIZATION_TICK_COUNT;
    if (tickCount % TICKS_PER_CPU_SAMPLE == 0) {
      cpuWaitShare += (cpuWaitMeter.getAsDouble() - cpuWaitShare) / CPU_SAMPLE_COUNT;
    }
    linksByNode.keySet().retainAll(peers.getPeerIds());
    boolean isProbeDue = tickCount++ % TICKS_PER_PROBE == 0;
    long minRoundTripNanos = Long.MAX_VALUE;
    for (int nodeId : peers.getPeerIds()) {
      Link link = linksByNode.computeIfAbsent(nodeId, _ -> new Link(nowNanos));
      if (peers.isResponsive(nodeId)) {
        // A congested link shows in the age of its unanswered probes long before they return.
        link.roundTrips.addSample(
            Math.max(link.roundTripNanos, nowNanos - link.echoedNanos - ECHO_ALLOWANCE_NANOS));
        minRoundTripNanos = Math.min(minRoundTripNanos, link.computeDelayNanos());
        if (isProbeDue) {
          long heldNanos = link.hasProbe ? nowNanos - link.arrivalNanos : NO_ECHO;
          context.sendMessage(
              nodeId,
              DelayProbe.TYPE,
              new DelayProbe(nowNanos, link.peerSentNanos, heldNanos, link.ownLoss.getPerMille()));
          sessions.takePacketCounts(nodeId, link.ownLoss::recordPackets);
        }
      } else {
        link.hasProbe = false;
        link.echoedNanos = nowNanos;
      }
    }
    if (LOGGER.isDebugEnabled()) {
      LOGGER.debug(
          "The timer was {} us late, the loops and the log waited {} us, and the round trips took {} us",
          timerLatenessNanos / 1000,
          progress.getWaitNanos() / 1000,
          linksByNode.values().stream().map(link -> link.roundTripNanos / 1000).toList());
    }
    // Without a responsive peer the delay is unknown, and is no evidence that this node is fast.
    boolean isMeasured = minRoundTripNanos != Long.MAX_VALUE;
    long roundTripNanos = isMeasured ? minRoundTripNanos : 0;
    long localNanos = localDelays.computeUpperQuartile();
    long delayNanos = localNanos + roundTripNanos;
    linkDelayNanos = Math.max(0, roundTripNanos - LOOP_WAITS_PER_ROUND_TRIP * localNanos);
    return new NodeDelay(
        Math.clamp(TimeUnit.NANOSECONDS.toMicros(delayNanos), 0, Integer.MAX_VALUE),
        Math.clamp(Math.round(100 * utilization), 0, 100),
        (int) Math.round(100 * cpuWaitShare),
        isAvailable && isMeasured);
  }

  /**
   * Returns the part of the last delay that this node's own waits do not explain. It is 0 while a
   * long write may have caused it, because a handover would discard that message, and its retry
   * would delay the successor in the same way.
   */
  public long getLinkDelayMicros() {
    long fragmentAgeNanos = context.getNanos() - sessions.getLastLongFragmentNanos();
    // A fragment leaves the link's queue after one delay, and a probe behind it after another.
    boolean isExplained = fragmentAgeNanos < 2 * linkDelayNanos + SAMPLE_EFFECT_NANOS;
    return isExplained ? 0 : TimeUnit.NANOSECONDS.toMicros(linkDelayNanos);
  }

  /** Returns the loss rate of the best link, in either direction. */
  public int getLossPerMille() {
    return linksByNode.values().stream().mapToInt(Link::getLossPerMille).min().orElse(0);
  }

  /**
   * The tick itself would lock onto a CPU quota with the same period, which is Linux's default, and
   * never be late.
   */
  private void scheduleLatenessSample(long nowNanos) {
    long delayNanos = context.loop().getRandom().nextLong(INTERVAL_NANOS);
    context
        .loop()
        .schedule(
            delayNanos, () -> timerLatenessNanos = context.getNanos() - nowNanos - delayNanos);
  }

  private void onProbe(int sourceId, DelayProbe probe) {
    Link link = linksByNode.get(sourceId);
    if (link == null) {
      return;
    }
    long nowNanos = context.getNanos();
    link.hasProbe = true;
    link.peerLossPerMille = probe.lossPerMille;
    link.peerSentNanos = probe.sentNanos;
    link.arrivalNanos = nowNanos;
    // An echo from the future is of a probe that an earlier process has sent.
    if (probe.heldNanos >= 0
        && probe.echoNanos - link.echoedNanos >= 0
        && nowNanos - probe.echoNanos >= 0) {
      link.echoedNanos = probe.echoNanos;
      link.roundTripNanos = nowNanos - probe.echoNanos - probe.heldNanos;
    }
  }
}
