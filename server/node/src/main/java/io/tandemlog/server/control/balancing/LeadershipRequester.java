package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.liveness.PeerMonitor;
import io.tandemlog.server.control.liveness.SlowNodeDetector;
import io.tandemlog.server.control.routing.LeaderReadiness;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Asks for the leaderships of the groups that prefer this node, in steps. Each step needs the node
 * to be fast and to have applied its log, so a node that its own load slows down stops early. Runs
 * on loop 0.
 */
public final class LeadershipRequester {
  private static final int MAX_TICKS_PER_STEP = 10;
  private static final int UTILIZATION_PERCENT_PER_TICK = 5;

  /** After a slow period, each step waits until the delay shows the effect of the previous one. */
  private static final long RECOVERY_STEP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A restarted node that stays too slow for its leaderships has rejoined after these 30 s. */
  private static final int MAX_REJOIN_TICK_COUNT = 300;

  private final LoopView view;
  private final int loopCount;
  private final SlowNodeDetector detector;
  private final LeaderLoadBalancer balancer;
  private final Map<Integer, ReplicaSummary> summariesByLoop = new TreeMap<>();
  private LeaderReadiness readiness = LeaderReadiness.INITIAL;
  private int ticksSinceStep;
  private int votingTickCount;
  private boolean canTakeWork;
  private boolean isCatchingUp = true;
  private boolean isVoterMissing = true;
  private boolean hasRejoined;

  public LeadershipRequester(
      LoopView view, int loopCount, SlowNodeDetector detector, LeaderLoadBalancer balancer) {
    this.balancer = balancer;
    this.view = view;
    this.loopCount = loopCount;
    this.detector = detector;
  }

  public LeaderReadiness getReadiness() {
    return readiness;
  }

  /** Returns whether, since this node started, its replicas have voted and led again. */
  public boolean hasRejoined() {
    return hasRejoined;
  }

  /** See {@link VoterTracker}. It is true until every loop has reported. */
  public boolean isVoterMissing() {
    return isVoterMissing;
  }

  /** Returns whether a loop has not opened its replicas, or a replica lags. */
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  /**
   * Returns whether this node is fast, is not full and has applied its log, and no peer has just
   * failed. A full node serves fewer bytes and records than its clients offer, so it looks light.
   */
  public boolean canTakeLoad() {
    return canTakeWork && !detector.isFull();
  }

  /**
   * Returns the interval between this node's steps, in either direction. The busier the nodes are,
   * the longer a receiver needs to compile code, load streams and open follows. A slow node does
   * not wait.
   */
  public long getStepNanos() {
    // Added nodes are idle, and can be the majority.
    int utilizationPercent =
        Math.max(
            detector.getMedianUtilizationPercent(), detector.getOwnDelay().utilizationPercent());
    int tickCount = utilizationPercent / UTILIZATION_PERCENT_PER_TICK;
    return detector.isSlow()
        ? 0
        : Math.min(tickCount, MAX_TICKS_PER_STEP) * PeerMonitor.INTERVAL_NANOS;
  }

  void setSummary(int loopIndex, ReplicaSummary summary) {
    summariesByLoop.put(loopIndex, summary);
  }

  /** Called with each heartbeat. */
  public void onTick(boolean isWarmingUp) {
    ReplicaSummary total = new ReplicaSummary();
    summariesByLoop.values().forEach(total::addSummary);
    boolean isComplete = summariesByLoop.size() == loopCount;
    isCatchingUp = !isComplete || !total.laggingGroupIds.isEmpty();
    detector.setHasInheritedWork(total.ledGroups.size() > total.preferredCount);
    total.missingGroups.removeIf(group -> balancer.isBetterElsewhere(group, total));
    IntList requestedIds = IntList.of();
    // Cold code delays no one in an idle cluster, whose steps have no interval.
    boolean isTooCold = isWarmingUp && getStepNanos() > 0;
    canTakeWork =
        isComplete
            && !isTooCold
            && detector.isFast()
            && !total.isCatchingUp
            && !view.isRecoveringFromFault();
    if (canTakeWork) {
      long stepNanos =
          detector.wasRecentlySlow(view.getLoop().getNanos())
              ? RECOVERY_STEP_NANOS
              : getStepNanos();
      boolean isStepDue = ++ticksSinceStep * PeerMonitor.INTERVAL_NANOS >= stepNanos;
      ticksSinceStep = isStepDue ? 0 : ticksSinceStep;
      requestedIds =
          selectGroups(
              total,
              isStepDue ? Math.ceilDiv(total.preferredCount, ClusterView.HANDOVER_STEP_COUNT) : 0);
    } else {
      ticksSinceStep = 0;
    }
    if (!requestedIds.isEmpty()) {
      view.expectLoad();
    }
    boolean acceptsLoad = canTakeLoad() && total.missingGroups.isEmpty() && !detector.isBusy();
    readiness =
        new LeaderReadiness(
            detector.isSlow(),
            detector.isDelayed(),
            detector.isStarved(),
            detector.isBusy(),
            new IntImmutableList(total.laggingGroupIds),
            requestedIds,
            balancer.onTick(total, acceptsLoad));

    isVoterMissing = !isComplete || total.isVoterMissing;
    if (!hasRejoined && !isVoterMissing) {
      hasRejoined = total.missingGroups.isEmpty() || ++votingTickCount == MAX_REJOIN_TICK_COUNT;
    }
  }

  /** Returns the groups that are requested and still missing, and {@code addedCount} others. */
  private IntList selectGroups(ReplicaSummary total, int addedCount) {
    IntSet earlierIds = new IntOpenHashSet(readiness.requestedGroupIds());
    IntList selectedIds = new IntArrayList();
    int remainingCount = addedCount;
    for (ReplicaSummary.FollowedGroup group : total.missingGroups) {
      if (earlierIds.contains(group.groupId()) || remainingCount-- > 0) {
        selectedIds.add(group.groupId());
      }
    }
    return new IntImmutableList(selectedIds);
  }
}
