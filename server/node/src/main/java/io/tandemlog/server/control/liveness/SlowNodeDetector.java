package io.tandemlog.server.control.liveness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node is slow, by comparing its {@link NodeDelay} with the median of those in
 * other nodes' probes. See {@code journal/decisions/node-delay.md} and {@code
 * journal/decisions/stable-shedding.md}.
 */
public final class SlowNodeDetector {
  /** Bounds the work in a large cluster, in which probes come from random nodes. */
  private static final int MAX_REPORT_COUNT = 64;

  /** A zone with fewer reports cannot show whether a delay is distance or a fault. */
  private static final int MIN_ZONE_REPORT_COUNT = 3;

  private static final double SLOW_FACTOR = 2;
  private static final int SLOW_MARGIN_MICROS = 6000;
  private static final double FAST_FACTOR = 1.5;
  private static final int FAST_MARGIN_MICROS = 3000;

  /** A lower delay does not endanger a p99 of 50 ms, and is not worth a move. */
  private static final int HARMLESS_DELAY_MICROS = 12_000;

  /**
   * A node's own load explains this much delay above the baseline for each percent of utilization.
   */
  private static final int LOAD_DELAY_MICROS_PER_PERCENT = 400;

  /** A node is starved from this far above the median CPU wait, until it is within half of that. */
  private static final int STARVED_MARGIN_PERCENT = 10;

  /** Divided by the node count and added to that margin, because a small cluster loses more. */
  private static final double STARVED_CLUSTER_MARGIN_PERCENT = 30;

  /** Added to that margin for each {@link #toleranceFactor} above 1. */
  private static final int STARVED_TOLERANCE_PERCENT = 20;

  /**
   * Two nodes carry about 70% of the rate of three, so a node that is this far above the median CPU
   * wait limits the rate more than its absence, and sheds even in an overload.
   */
  private static final int BOTTLENECK_MARGIN_PERCENT = 35;

  /** The gateways' windows keep the delay of a full node below this, unless it has a fault. */
  private static final int BOTTLENECK_DELAY_MICROS = 400_000;

  /** A link with this delay carries less than its traffic, so the commits' backlog grows. */
  private static final int FULL_LINK_DELAY_MICROS = 200_000;

  /**
   * If all links are saturated, most delays stay within this factor of the median's recent peak.
   */
  private static final long PEAK_BASELINE_FACTOR = 4;

  /** The highest limit for a link's delay. Saturated links without a fault have reached 900 ms. */
  private static final int FAULTY_LINK_DELAY_MICROS = 1_000_000;

  /** A node that is starved for this long is slow at any delay, which omits its longest stalls. */
  private static final int STARVED_TICK_COUNT = 25;

  /**
   * Each unavailable node adds load to the others, and so raises their delays. The limits for
   * shedding grow faster: they double when this share of the nodes is unavailable.
   */
  private static final double LIMIT_DOUBLING_SHARE = 0.5;

  /** A host's load comes and goes in tens of seconds, and each return costs two handovers. */
  private static final long STARVED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(45);

  private static final int MIN_AVAILABLE_PERCENT = 50;

  /** A node whose busiest loop is above this utilization is full. */
  private static final int MAX_UTILIZATION_PERCENT = 75;

  /**
   * Each of two successors gains about a quarter of this node's utilization, because it has done a
   * follower's work before. The demand of a full node may be twice what its utilization shows.
   */
  private static final int INHERITED_UTILIZATION_DIVISOR = 4;

  /**
   * A stall of one overloaded node lowers the utilization of all nodes, so their spare capacity
   * counts only after it has lasted this long.
   */
  private static final long SPARE_CAPACITY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node is busy from this utilization on, if it is also this far above the median. */
  private static final int BUSY_UTILIZATION_PERCENT = 60;

  private static final int BUSY_MARGIN_PERCENT = 15;

  /** Above this baseline all nodes are congested, and their delays differ by chance. */
  private static final int MAX_BASELINE_MICROS = 200_000;

  /** Lets the reports of the other nodes arrive if all have become slow together. */
  private static final int SLOW_TICK_COUNT = 10;

  private static final int FAST_TICK_COUNT = 10;

  /**
   * The minimum duration of a slow period. It grows if the node is slow again within {@link
   * #REPEAT_NANOS}, because not every cause shows on a node without work.
   */
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int BACKOFF_FACTOR = 4;
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(16);
  private static final long REPEAT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A node is usually slow while it catches up after its start, which is no fault. */
  private static final long START_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int localNodeId;
  private final IntFunction<@Nullable String> zoneFinder;
  private final IntPredicate reachabilityTest;

  /** The oldest report comes first. */
  private final LinkedHashMap<Integer, NodeDelay> delaysByNode = new LinkedHashMap<>();

  private final CongestionDetector congestion = new CongestionDetector();

  private int baselineMicros;
  private int medianUtilizationPercent;
  private int medianCpuWaitPercent;

  /** Multiplies the limits for shedding; see {@link #LIMIT_DOUBLING_SHARE}. */
  private double limitFactor = 1;

  private boolean hasInheritedWork;
  private long linkDelayMicros;
  private int starvedTickCount;
  private boolean isStarved;
  private @Nullable Long lastStarvedNanos;

  /** The last time at which the other nodes had no capacity for this node's load. */
  private @Nullable Long lastOverloadNanos;

  private int slowTickCount;
  private int fastTickCount;
  private boolean isSlow;
  private long changeNanos;

  /** That of the last slow period since this node was first available, or 0. */
  private long backoffNanos;

  private boolean wasAvailable;

  /** Multiplies every margin, and the time for which a node must exceed it. */
  private int toleranceFactor = 1;

  /** {@code zoneFinder} returns a node's zone, or null if the node is no member. */
  public SlowNodeDetector(
      int localNodeId, IntFunction<@Nullable String> zoneFinder, IntPredicate reachabilityTest) {
    this.zoneFinder = zoneFinder;
    this.reachabilityTest = reachabilityTest;
    this.localNodeId = localNodeId;
  }

  /**
   * Sets the length factor of the nodes' cycle. Commits then take that much longer, the
   * measurements vary more, and a handover costs a packet to each of many nodes.
   */
  public void setToleranceFactor(int toleranceFactor) {
    this.toleranceFactor = toleranceFactor;
  }

  public boolean isSlow() {
    return isSlow;
  }

  /** Returns whether this node has been close to the median for a second, and may get more work. */
  public boolean isFast() {
    return !isSlow && !isStarved && fastTickCount >= FAST_TICK_COUNT;
  }

  /** Returns whether this node's delay is above the limit now, however briefly. */
  public boolean isDelayed() {
    return slowTickCount > 0;
  }

  /** Returns whether this node waits for processors far more than the median node. */
  public boolean isStarved() {
    return isStarved;
  }

  /** Returns whether this node is nearly full, and other working nodes are not. */
  public boolean isBusy() {
    return getOwnDelay().utilizationPercent()
        >= Math.max(BUSY_UTILIZATION_PERCENT, medianUtilizationPercent + BUSY_MARGIN_PERCENT);
  }

  /** Returns whether further work would only wait at this node's busiest loop. */
  public boolean isFull() {
    return getOwnDelay().utilizationPercent() > MAX_UTILIZATION_PERCENT;
  }

  /** Records whether this node leads more partitions than prefer it. */
  public void setHasInheritedWork(boolean hasInheritedWork) {
    this.hasInheritedWork = hasInheritedWork;
  }

  /** Records the result of {@link DelayMonitor#getLinkDelayMicros}. */
  public void setLinkDelayMicros(long linkDelayMicros) {
    this.linkDelayMicros = linkDelayMicros;
  }

  /** Returns whether this node is likely to be slow again once it has work. */
  public boolean wasRecentlySlow(long nowNanos) {
    return backoffNanos > 0 && nowNanos - changeNanos < REPEAT_NANOS;
  }

  public NodeDelay getOwnDelay() {
    return delaysByNode.getOrDefault(localNodeId, NodeDelay.NONE);
  }

  /** Returns the delay with which {@link #getOwnDelay} was last compared. */
  public int getBaselineMicros() {
    return baselineMicros;
  }

  public int getMedianUtilizationPercent() {
    return medianUtilizationPercent;
  }

  public int getMedianCpuWaitPercent() {
    return medianCpuWaitPercent;
  }

  public void recordDelay(int nodeId, NodeDelay delay) {
    delaysByNode.putLast(nodeId, delay);
    if (delaysByNode.size() > MAX_REPORT_COUNT) {
      delaysByNode.pollFirstEntry();
    }
  }

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. */
  public void onTick(NodeDelay ownDelay, long nowNanos) {
    delaysByNode.keySet().removeIf(nodeId -> zoneFinder.apply(nodeId) == null);
    recordDelay(localNodeId, ownDelay);
    List<NodeDelay> clusterDelays = List.copyOf(delaysByNode.values());
    List<NodeDelay> zoneDelays = new ArrayList<>();
    String ownZone = zoneFinder.apply(localNodeId);
    for (Map.Entry<Integer, NodeDelay> entry : delaysByNode.entrySet()) {
      if (ownZone != null && ownZone.equals(zoneFinder.apply(entry.getKey()))) {
        zoneDelays.add(entry.getValue());
      }
    }
    baselineMicros = computeMedian(clusterDelays, NodeDelay::delayMicros);
    if (zoneDelays.size() >= MIN_ZONE_REPORT_COUNT) {
      baselineMicros = Math.max(baselineMicros, computeMedian(zoneDelays, NodeDelay::delayMicros));
    }
    // Slow nodes are nearly idle, but offer no capacity.
    medianUtilizationPercent =
        computeMedian(listWorkingDelays(clusterDelays), NodeDelay::utilizationPercent);
    medianCpuWaitPercent = computeMedian(clusterDelays, NodeDelay::cpuWaitPercent);
    boolean isLinkBottleneck = isLinkBottleneck();
    // Such a link makes this node's own probes time out.
    int otherAvailableCount =
        countOtherAvailableNodes(isLinkBottleneck ? _ -> true : reachabilityTest);
    int reportCount = delaysByNode.size();
    limitFactor =
        1 + (reportCount - 1 - otherAvailableCount) / (LIMIT_DOUBLING_SHARE * reportCount);
    updateStarvation(getExcessCpuWaitPercent(), nowNanos);
    congestion.recordBaseline(baselineMicros);
    if (wouldOverloadOthers()) {
      lastOverloadNanos = nowNanos;
    }
    boolean isNearBaseline =
        ownDelay.delayMicros()
            <= Math.max(
                HARMLESS_DELAY_MICROS,
                FAST_FACTOR * baselineMicros + toleranceFactor * FAST_MARGIN_MICROS);
    double limitMicros = computeLimitMicros(baselineMicros);
    if (!isStarved) {
      int loadDelayMicros = LOAD_DELAY_MICROS_PER_PERCENT * ownDelay.utilizationPercent();
      limitMicros = limitFactor * Math.max(limitMicros, baselineMicros + loadDelayMicros);
    }
    boolean isAboveLimit = ownDelay.delayMicros() > limitMicros;
    int requiredTickCount = toleranceFactor * SLOW_TICK_COUNT;
    slowTickCount = isAboveLimit ? Math.min(slowTickCount + 1, requiredTickCount) : 0;
    fastTickCount = isNearBaseline ? Math.min(fastTickCount + 1, FAST_TICK_COUNT) : 0;
    wasAvailable |= ownDelay.isAvailable();
    // A starved node accumulates a backlog, which a second of waiting would double.
    boolean hasHighDelay = slowTickCount == requiredTickCount || (isStarved && isAboveLimit);
    boolean canShed =
        baselineMicros <= MAX_BASELINE_MICROS
            && 100 * otherAvailableCount >= MIN_AVAILABLE_PERCENT * reportCount;
    updateState(
        canShed && ((hasHighDelay && isLinkBottleneck) || shouldShed(hasHighDelay, nowNanos)),
        nowNanos);
  }

  private int getExcessCpuWaitPercent() {
    return getOwnDelay().cpuWaitPercent() - medianCpuWaitPercent;
  }

  private void updateStarvation(int excessPercent, long nowNanos) {
    double marginPercent =
        STARVED_MARGIN_PERCENT
            + STARVED_CLUSTER_MARGIN_PERCENT / delaysByNode.size()
            + STARVED_TOLERANCE_PERCENT * (toleranceFactor - 1);
    // The square keeps capacity for the nodes whose delay is high.
    boolean isAboveMargin = excessPercent > limitFactor * limitFactor * marginPercent;
    starvedTickCount = isAboveMargin ? Math.min(starvedTickCount + 1, STARVED_TICK_COUNT) : 0;
    isStarved = isAboveMargin || (isStarved && excessPercent > marginPercent / 2);
    if (isStarved) {
      lastStarvedNanos = nowNanos;
    }
  }

  private double computeLimitMicros(double referenceMicros) {
    return Math.max(
        HARMLESS_DELAY_MICROS,
        SLOW_FACTOR * referenceMicros + toleranceFactor * SLOW_MARGIN_MICROS);
  }

  private void updateState(boolean shouldShed, long nowNanos) {
    if (!isSlow && shouldShed) {
      if (wasAvailable) {
        backoffNanos =
            Math.clamp(
                nowNanos - changeNanos < REPEAT_NANOS ? BACKOFF_FACTOR * backoffNanos : 0,
                MIN_BACKOFF_NANOS,
                MAX_BACKOFF_NANOS);
      }
      isSlow = true;
      changeNanos = nowNanos;
    } else if (isSlow && fastTickCount == FAST_TICK_COUNT && hasBackoffEnded(nowNanos)) {
      isSlow = false;
      changeNanos = nowNanos;
    }
  }

  /** Full nodes shorten the backoff. It still grows with each relapse, which ends a cycle. */
  private boolean hasBackoffEnded(long nowNanos) {
    boolean areOthersFull =
        medianUtilizationPercent > MAX_UTILIZATION_PERCENT || congestion.isCongested();
    int divisor = areOthersFull ? BACKOFF_FACTOR : 1;
    return nowNanos - changeNanos >= Math.max(backoffNanos / divisor, START_BACKOFF_NANOS)
        && !isRecent(
            lastStarvedNanos,
            wasAvailable ? STARVED_BACKOFF_NANOS / divisor : START_BACKOFF_NANOS,
            nowNanos);
  }

  private static boolean isRecent(@Nullable Long eventNanos, long periodNanos, long nowNanos) {
    return eventNanos != null && nowNanos - eventNanos < periodNanos;
  }

  private boolean shouldShed(boolean hasHighDelay, long nowNanos) {
    boolean hasSpareCapacity =
        !congestion.isCongested() && !isRecent(lastOverloadNanos, SPARE_CAPACITY_NANOS, nowNanos);
    if (!hasSpareCapacity) {
      return hasHighDelay && isBottleneck();
    } else if (isStarved) {
      return hasHighDelay || starvedTickCount == STARVED_TICK_COUNT;
    }
    // The work that a busy node has inherited would fill its successor too.
    return hasHighDelay && !(isBusy() && hasInheritedWork);
  }

  /** Returns whether this node limits the cluster's rate more than its absence would. */
  private boolean isBottleneck() {
    return (isStarved && getExcessCpuWaitPercent() > BOTTLENECK_MARGIN_PERCENT)
        || (isFull()
            && getOwnDelay().delayMicros() > BOTTLENECK_DELAY_MICROS
            && medianUtilizationPercent <= MAX_UTILIZATION_PERCENT);
  }

  /**
   * Returns whether this node's link limits the rate, however busy the other nodes are. If all
   * links are saturated, the queue moves on from a node that sheds, so only one sheds early.
   */
  private boolean isLinkBottleneck() {
    boolean areOthersAvailable = countOtherAvailableNodes(_ -> true) == delaysByNode.size() - 1;
    long minDelayMicros = areOthersAvailable ? FULL_LINK_DELAY_MICROS : FAULTY_LINK_DELAY_MICROS;
    long saturatedMicros = PEAK_BASELINE_FACTOR * congestion.getPeakBaselineMicros();
    return linkDelayMicros > Math.clamp(saturatedMicros, minDelayMicros, FAULTY_LINK_DELAY_MICROS);
  }

  /** The utilization of a starved node includes its waits, so it is no sign of a higher demand. */
  private boolean wouldOverloadOthers() {
    int demandPercent = getOwnDelay().utilizationPercent() * (isFull() && !isStarved ? 2 : 1);
    return medianUtilizationPercent + demandPercent / INHERITED_UTILIZATION_DIVISOR
        > MAX_UTILIZATION_PERCENT;
  }

  private int countOtherAvailableNodes(IntPredicate filter) {
    return (int)
        delaysByNode.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey() != localNodeId
                        && entry.getValue().isAvailable()
                        && filter.test(entry.getKey()))
            .count();
  }

  /**
   * Returns the median, in which an unavailable node ranks above all others. So a node that sheds
   * and becomes idle does not lower it. Of two middle values it returns the higher.
   */
  private static int computeMedian(List<NodeDelay> delays, ToIntFunction<NodeDelay> field) {
    int[] values = listWorkingDelays(delays).stream().mapToInt(field).sorted().toArray();
    return values[Math.min(delays.size() / 2, values.length - 1)];
  }

  /** Returns the reports of the available nodes, or all reports if no node is available. */
  private static List<NodeDelay> listWorkingDelays(List<NodeDelay> delays) {
    List<NodeDelay> workingDelays = delays.stream().filter(NodeDelay::isAvailable).toList();
    return workingDelays.isEmpty() ? delays : workingDelays;
  }
}
