package io.tandemlog.server.control.clock;

import io.tandemlog.server.control.clock.WallClockSamples.OffsetRange;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.security.TokenVersions;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects {@link ClusterTime} towards the wall clocks of a majority of the members: at a cold
 * start, and after each period throughout which a majority differed from it. Runs on loop 0.
 */
public final class ClusterClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_START_STEP_MICROS = TimeUnit.DAYS.toMicros(7);
  private static final long MIN_LOGGED_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** The range of a tick without a majority. A period that contains it corrects nothing. */
  private static final OffsetRange UNBOUNDED =
      new OffsetRange(-ClusterTime.NO_MAX_OFFSET, ClusterTime.NO_MAX_OFFSET);

  private final ControlContext context;
  private final ClusterTime time;
  private final LoopViews views;
  private final TokenVersions tokenVersions;

  /** A period is counted in ticks, so that a paused process cannot end one with few samples. */
  private final long ticksPerPeriod;

  private final WallClockSamples samples = new WallClockSamples();
  private final BitSet memberIds = new BitSet();
  private boolean isConfirmed;
  private boolean wasAhead;
  private boolean hasMajorityRange;

  /** Until then, a member's first sample repeats the step of a cold start. */
  private long coldStartEndNanos;

  private long maxStartMicros;
  private long tickCount;
  private long lowestOffsetMicros = Long.MAX_VALUE;
  private long highestOffsetMicros = Long.MIN_VALUE;

  public ClusterClock(
      ControlContext context,
      ControlSettings settings,
      ClusterTime time,
      LoopViews views,
      TokenVersions tokenVersions) {
    this.tokenVersions = tokenVersions;
    this.context = context;
    this.time = time;
    this.views = views;
    ticksPerPeriod = settings.clockPeriod().toNanos() / TICK_NANOS;
    coldStartEndNanos = context.getNanos();
    context.runPeriodically(TICK_NANOS, this::onTick);
  }

  /** Returns whether this start has heard a majority's clocks, or a node that is confirmed. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  public boolean isTimeKnown() {
    return getMicros() != ClusterTime.UNKNOWN;
  }

  public ClockReport createReport() {
    return new ClockReport(getMicros(), context.loop().getWallMicros());
  }

  private long getMicros() {
    return time.getMicros(context.loop().readClockNanos());
  }

  public void onMetadataChanged(ClusterMetadata metadata) {
    memberIds.clear();
    metadata.nodes().values().forEach(node -> memberIds.set(node.id(), node.isCounted()));
    samples.retainNodes(memberIds::get);
    if (!isConfirmed) {
      tryStartStep();
    }
  }

  /**
   * Handles the answer to a probe that left at {@code requestNanos}. The session has already raised
   * the time to that of the sender.
   */
  public void onProbeAnswer(
      int nodeId, long wallMicros, long requestNanos, boolean isSenderConfirmed) {
    long nowNanos = context.loop().readClockNanos();
    boolean isFirstSample =
        memberIds.get(nodeId) && samples.recordSample(nodeId, wallMicros, requestNanos, nowNanos);
    if (!isConfirmed && isSenderConfirmed) {
      confirmTime();
    } else if (!isConfirmed || (isFirstSample && nowNanos - coldStartEndNanos < 0)) {
      tryStartStep();
    }
    if (isFirstSample && !hasMajorityRange) {
      var _ = updateMajorityRange();
    }
  }

  private void tryStartStep() {
    OffsetRange range = updateMajorityRange();
    if (range == null) {
      return;
    }
    if (!isConfirmed) {
      // The first majority may include a clock that is behind, which later answers outvote.
      coldStartEndNanos = context.getNanos() + WallClockSamples.MIN_LIFETIME_NANOS;
      maxStartMicros = isTimeKnown() ? getMicros() + MAX_START_STEP_MICROS : Long.MAX_VALUE;
    }
    long targetMicros = toMicros(range.lowMicros());
    if (targetMicros <= maxStartMicros) {
      time.raiseTo(Math.max(targetMicros, ClusterTime.UNKNOWN + 1));
    }
    if (!isConfirmed) {
      confirmTime();
    }
  }

  private void confirmTime() {
    isConfirmed = true;
    views.publishUpdate(LoopView::confirmClusterTime);
  }

  private void onTick() {
    if (!isConfirmed) {
      return;
    }
    OffsetRange found = updateMajorityRange();
    OffsetRange range = found == null ? UNBOUNDED : found;
    lowestOffsetMicros = Math.min(lowestOffsetMicros, range.lowMicros());
    highestOffsetMicros = Math.max(highestOffsetMicros, range.highMicros());
    if (++tickCount >= ticksPerPeriod) {
      correctTime();
      tickCount = 0;
      lowestOffsetMicros = Long.MAX_VALUE;
      highestOffsetMicros = Long.MIN_VALUE;
    }
  }

  private void correctTime() {
    long targetMicros = toMicros(lowestOffsetMicros);
    long lagMicros = targetMicros - getMicros();
    long leadMicros = getMicros() - toMicros(highestOffsetMicros);
    if (lagMicros >= MIN_LOGGED_MICROS) {
      context.counters().increment("cluster.time_stepped");
      LOGGER.warn("Cluster time steps {} ms forward, to most wall clocks", lagMicros / 1000);
    } else if (leadMicros >= MIN_LOGGED_MICROS && !wasAhead) {
      context.counters().increment("cluster.time_slowed");
      LOGGER.warn(
          "Cluster time runs at half speed: it is {} ms ahead of most wall clocks",
          leadMicros / 1000);
    }
    wasAhead = leadMicros >= MIN_LOGGED_MICROS;
    time.raiseTo(targetMicros);
    time.setMaxOffset(highestOffsetMicros);
  }

  /** Also bounds the time for the tokens, which keep the last bound while this returns null. */
  private @Nullable OffsetRange updateMajorityRange() {
    long beforeNanos = context.loop().readClockNanos();
    long wallMicros = context.loop().getWallMicros();
    long nowNanos = context.loop().readClockNanos();
    if (memberIds.get(context.nodeId())) {
      samples.recordSample(context.nodeId(), wallMicros, beforeNanos, nowNanos);
    }
    OffsetRange range = samples.findMajorityRange(memberIds.cardinality(), nowNanos);
    hasMajorityRange = range != null;
    if (range != null) {
      tokenVersions.setLatestPossibleTime(() -> toMicros(range.highMicros()));
    }
    return range;
  }

  private long toMicros(long offsetMicros) {
    return context.loop().readClockNanos() / 1000 + offsetMicros;
  }
}
