package io.tandemlog.server.control.liveness;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MemberCount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether this node reaches at least half of the cluster. It probes a bounded random
 * sample, and all nodes only when the sample's failures suggest a large cut.
 *
 * <p>The worst case is one sample interval and two probe timeouts, each rounded up to a tick: 1.7
 * s.
 */
public final class MinorityDetector {
  private static final int SAMPLE_SIZE = 10;
  private static final int TICKS_PER_SAMPLE = 3;
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A sample from a side with under half of the nodes exceeds this about once in 100 times. */
  private static final double SUSPICIOUS_FRACTION = 0.85;

  private final ControlContext context;
  private final ProbeService probes;
  private long nextSweepNanos;
  private int ticksUntilSample;
  private long sampleCount;

  public MinorityDetector(ControlContext context, ProbeService probes) {
    this.context = context;
    this.probes = probes;
    nextSweepNanos = context.getNanos();
  }

  public boolean isInMajority(ClusterMetadata metadata) {
    return !MemberCount.countMembers(metadata, probes::isUp).isMinority();
  }

  /** {@code timedOutCount} is the number of probes that have timed out in this tick. */
  public void onTick(ClusterMetadata metadata, int timedOutCount) {
    if (timedOutCount > 0
        && context.getNanos() - nextSweepNanos >= 0
        // A node in a minority has nothing to find out: probes of nodes that are up cannot help it.
        && isInMajority(metadata)
        && MemberCount.countMembers(metadata, probes::isUp).getFraction()
                * (1 - (double) timedOutCount / SAMPLE_SIZE)
            < SUSPICIOUS_FRACTION) {
      nextSweepNanos = context.getNanos() + (long) (SWEEP_INTERVAL_NANOS * probes.getSlowdown());
      context.counters().increment("cluster.all_nodes_probed");
      probeSample(Integer.MAX_VALUE);
    } else if (--ticksUntilSample <= 0) {
      ticksUntilSample = (int) (TICKS_PER_SAMPLE * probes.getSlowdown());
      probeSample(SAMPLE_SIZE);
    }
  }

  /** Probes the nodes that were sampled longest ago, so that each wall clock is read in turn. */
  private void probeSample(int sampleSize) {
    List<ProbeState> candidates = new ArrayList<>(probes.getProbeStates());
    candidates.removeIf(probeState -> probeState.isAwaited || probeState.isDown);
    Collections.shuffle(candidates, context.loop().getRandom());
    candidates.sort(Comparator.comparingLong(probeState -> probeState.lastSampleNumber));
    sampleCount++;
    for (ProbeState probeState : candidates.subList(0, Math.min(sampleSize, candidates.size()))) {
      probeState.lastSampleNumber = sampleCount;
      probes.requestProbe(probeState);
    }
  }
}
