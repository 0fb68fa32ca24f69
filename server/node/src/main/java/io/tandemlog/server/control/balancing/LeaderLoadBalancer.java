package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.balancing.ReplicaSummary.FollowedGroup;
import io.tandemlog.server.control.balancing.ReplicaSummary.LedGroup;
import io.tandemlog.server.control.liveness.SlowNodeDetector;
import io.tandemlog.server.control.routing.LeaderLoad;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes leaderships, one at a time, to replica peers that lead fewer records per second. A
 * transfer lowers the higher of two loads, or makes room for one that lowers the highest of three,
 * so a steady load cannot oscillate. Runs on loop 0. See {@code journal/decisions/leader-load.md}.
 */
public final class LeaderLoadBalancer {
  /** A transfer must leave the successor's load below this node's present one by this share. */
  private static final double MIN_GAIN_SHARE = 0.18;

  /** The gain must also exceed the noise of a low rate, which is a multiple of its square root. */
  private static final double NOISE_FACTOR = 5;

  /** A partition with less than this share of the node's load is not worth a transfer. */
  private static final double MIN_PARTITION_SHARE = 0.02;

  /** Without a larger partition, the utilization could fall below the limit for its return. */
  private static final double MAX_PARTITION_SHARE = 0.55;

  /** A transfer that makes room may leave the successor this far above this node's load. */
  private static final double MAX_EXCESS_SHARE = 0.08;

  private static final int MIN_UTILIZATION_PERCENT = 10;

  /** A partition returns once its transfer would reach less than this share of any limit above. */
  private static final double RETURN_LIMIT_SHARE = 0.4;

  private static final int MIN_IMBALANCE_TICK_COUNT = 30;

  /** During a transfer, neither node's load may include the partition for this long. */
  private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each new report costs one heartbeat per peer. */
  private static final int TICKS_PER_REPORT = 10;

  /** A slow node that still leads after this time has found no successor. */
  private static final int SHEDDING_TICK_COUNT = 20;

  private final LoopView view;
  private final SlowNodeDetector detector;
  private final Consumer<Transfer> transferStarter;
  private final Map<Integer, Long> returnNanosByGroup = new HashMap<>();
  private LeaderLoad report = LeaderLoad.NONE;
  private int reportedLeaderCount;
  private int ticksSinceReport;
  private int slowTickCount;

  /** The last delay that this node had as a leader without a successor, in this slow period. */
  private int loadedDelayMicros;

  private int imbalanceTickCount;

  public record Transfer(int groupId, int successorId) {}

  public LeaderLoadBalancer(
      LoopView view, SlowNodeDetector detector, Consumer<Transfer> transferStarter) {
    this.view = view;
    this.detector = detector;
    this.transferStarter = transferStarter;
  }

  /** Returns whether this node would soon pass {@code group} back to its present leader. */
  boolean isBetterElsewhere(FollowedGroup group, ReplicaSummary total) {
    int groupRate = group.recordsPerSecond();
    int ownRate = total.sumLedRecordsPerSecond() + groupRate;
    int peerRate = Math.max(0, getLoad(group.leaderId()).recordsPerSecond() - groupRate);
    long nowNanos = view.getLoop().getNanos();
    returnNanosByGroup.values().removeIf(returnNanos -> nowNanos - returnNanos >= 0);
    if (isAvailable(group.leaderId())
        && computeGain(total, groupRate, ownRate, group.leaderId(), peerRate, RETURN_LIMIT_SHARE)
            > 0) {
      returnNanosByGroup.put(group.groupId(), nowNanos + RETURN_DELAY_NANOS);
    }
    return returnNanosByGroup.containsKey(group.groupId());
  }

  /**
   * Starts a transfer if one is due, and returns the load to report. Called with each heartbeat.
   */
  LeaderLoad onTick(ReplicaSummary total, boolean acceptsLoad) {
    boolean hasNewLeaderCount = total.ledGroups.size() != reportedLeaderCount;
    boolean hasImbalance =
        !hasNewLeaderCount
            && !view.isRecoveringFromFault()
            && isAvailable(view.getLocalNodeId())
            && findBestTransfer(total, donorId -> donorId != ClusterView.NO_NODE) != null;
    imbalanceTickCount =
        hasImbalance ? Math.min(imbalanceTickCount + 1, MIN_IMBALANCE_TICK_COUNT) : 0;
    if (imbalanceTickCount == MIN_IMBALANCE_TICK_COUNT) {
      Transfer transfer = findBestTransfer(total, donorId -> donorId == view.getLocalNodeId());
      if (transfer != null) {
        imbalanceTickCount = 0;
        transferStarter.accept(transfer);
      }
    }

    int delayMicros = estimateDelayMicros(total.ledGroups.size());
    if (++ticksSinceReport >= TICKS_PER_REPORT
        || hasNewLeaderCount
        || (!acceptsLoad && report.donorId() != ClusterView.NO_NODE)
        || (delayMicros == 0) != (report.delayMicros() == 0)) {
      ticksSinceReport = 0;
      reportedLeaderCount = total.ledGroups.size();
      report =
          new LeaderLoad(
              total.sumLedRecordsPerSecond(),
              delayMicros,
              acceptsLoad ? selectDonor(total) : ClusterView.NO_NODE);
    }
    return report;
  }

  /**
   * Two peers that handed over at once would each see this node's load without the other's part.
   */
  private int selectDonor(ReplicaSummary total) {
    int ownRate = total.sumLedRecordsPerSecond();
    int donorId = ClusterView.NO_NODE;
    int donorRate = 0;
    for (FollowedGroup group : total.followedGroups) {
      int groupRate = group.recordsPerSecond();
      int leaderRate = getLoad(group.leaderId()).recordsPerSecond();
      if (leaderRate > donorRate
          && isAvailable(group.leaderId())
          && hasMovableShare(groupRate, leaderRate, 1)
          && ownRate + groupRate <= leaderRate * (1 + MAX_EXCESS_SHARE)) {
        donorId = group.leaderId();
        donorRate = leaderRate;
      }
    }
    return donorId;
  }

  /** A slow node measures less delay without work, which must not attract that work again. */
  private int estimateDelayMicros(int leaderCount) {
    int delayMicros = detector.getOwnDelay().delayMicros();
    slowTickCount = detector.isSlow() ? Math.min(slowTickCount + 1, SHEDDING_TICK_COUNT) : 0;
    if (slowTickCount < SHEDDING_TICK_COUNT) {
      loadedDelayMicros = 0;
    } else if (leaderCount > 0) {
      loadedDelayMicros = delayMicros;
    }
    return detector.isSlow() || detector.isDelayed() ? Math.max(delayMicros, loadedDelayMicros) : 0;
  }

  private @Nullable Transfer findBestTransfer(ReplicaSummary total, IntPredicate donorFilter) {
    int ownRate = total.sumLedRecordsPerSecond();
    Transfer bestTransfer = null;
    long bestScore = 0;
    for (LedGroup group : total.ledGroups) {
      int groupRate = group.recordsPerSecond();
      for (int successorId : group.successorIds()) {
        LeaderLoad load = getLoad(successorId);
        long score =
            (long) groupRate
                * computeGain(total, groupRate, ownRate, successorId, load.recordsPerSecond(), 1);
        if (donorFilter.test(load.donorId()) && score > bestScore) {
          bestTransfer = new Transfer(group.groupId(), successorId);
          bestScore = score;
        }
      }
    }
    return bestTransfer;
  }

  /**
   * Returns how far the peer with the group stays below the load that the transfer lowers, or 0 if
   * it is not worth it. {@code ownRate} includes {@code groupRate}, and {@code peerRate} does not.
   */
  private int computeGain(
      ReplicaSummary total,
      int groupRate,
      int ownRate,
      int peerId,
      int peerRate,
      double limitShare) {
    int loweredRate = ownRate;
    if (peerRate + groupRate <= ownRate * (1 + MAX_EXCESS_SHARE / limitShare)) {
      // The transfer makes room if it lets the leader of a followed group hand that over.
      for (FollowedGroup group : total.followedGroups) {
        int leaderRate = getLoad(group.leaderId()).recordsPerSecond();
        if (group.leaderId() != peerId
            && isAvailable(group.leaderId())
            && !isWorthTransfer(group.recordsPerSecond(), leaderRate, ownRate, 1 / limitShare)
            && isWorthTransfer(
                group.recordsPerSecond(), leaderRate, ownRate - groupRate, limitShare)) {
          loweredRate = Math.max(loweredRate, leaderRate);
        }
      }
    }
    return isWorthTransfer(groupRate, loweredRate, peerRate, limitShare)
        ? loweredRate - groupRate - peerRate
        : 0;
  }

  private boolean isWorthTransfer(
      int groupRate, int leaderRate, int successorRate, double limitShare) {
    return detector.getOwnDelay().utilizationPercent() >= limitShare * MIN_UTILIZATION_PERCENT
        && hasMovableShare(groupRate, leaderRate, limitShare)
        && leaderRate - groupRate - successorRate
            >= limitShare
                * Math.max(MIN_GAIN_SHARE * leaderRate, NOISE_FACTOR * Math.sqrt(leaderRate));
  }

  private static boolean hasMovableShare(int groupRate, int leaderRate, double limitShare) {
    return groupRate > limitShare * MIN_PARTITION_SHARE * leaderRate
        && limitShare * groupRate <= MAX_PARTITION_SHARE * leaderRate;
  }

  private boolean isAvailable(int nodeId) {
    return view.getCondition(nodeId).isHealthy() && !view.getCondition(nodeId).isAvoided();
  }

  private LeaderLoad getLoad(int nodeId) {
    return view.getCondition(nodeId).readiness().load();
  }
}
