package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.ChangeResult;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.control.routing.NodeDelays;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one loop's replicas match the placement: it creates replicas, hands leadership over, and
 * runs the loop's {@link MoveDriver} and {@link ReplicaRemover}. Runs on that loop.
 */
public final class ReplicaManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How long a preferred leader must be alive first, so that a flapping node gets no leaders. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Under load a restarted node gets its leaders later, and a few at a time. Until its code is
   * compiled and its streams are loaded it is slow, and a slow leader delays every client. See
   * {@code journal/decisions/failover.md}.
   */
  private static final long BUSY_STABLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long BUSY_TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /**
   * Under load, the mean time between a node's transfers for moves and drains. Each delays its
   * partition's transactions by about 100 ms. See {@code journal/decisions/placement.md}.
   */
  private static final long BUSY_DRAIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long BUSY_RECORDS_PER_TICK = 1000;

  /**
   * How long the loop still counts as loaded after a tick with {@link #BUSY_RECORDS_PER_TICK},
   * because a fault also lowers the rate.
   */
  private static final long BUSY_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A loop weighs the nodes' delays from this rate on. A new leader tells every node of itself. */
  private static final int MIN_BALANCED_RECORDS_PER_SECOND = 1000;

  private static final int MIN_BALANCED_RECORDS_PER_SECOND_AND_NODE = 20;

  private final LoopView view;
  private final int loopCount;
  private final ReplicationHost host;
  private final PartitionMetrics partitionMetrics;
  private final Counters counters;
  private final MoveDriver moves;
  private final ReplicaRemover remover;
  private final FaultHandover faultHandover;
  private final PartitionRates rates = new PartitionRates();
  private final int nodeId;
  private long reconciledVersion;
  private long publishedCount;
  private long nextReturnNanos;
  private long busyUntilNanos;
  private boolean isStopping;
  private boolean isTransferPermitted;

  public ReplicaManager(
      LoopView view,
      int loopCount,
      ReplicationHost host,
      PartitionMetrics partitionMetrics,
      LoopContext context,
      MoveDriver.Reporter moveReporter) {
    this.view = view;
    this.loopCount = loopCount;
    this.host = host;
    this.partitionMetrics = partitionMetrics;
    counters = context.counters();
    moves = new MoveDriver(view, host, counters, moveReporter, this::transferForMove);
    remover = new ReplicaRemover(view, host, context.messenger(), counters);
    faultHandover =
        new FaultHandover(
            view,
            host,
            counters,
            (status, isBetter) -> transferTo(status, chooseSuccessor(status, 0, isBetter)));
    nodeId = view.getLocalNodeId();
    nextReturnNanos = view.getLoop().getNanos();
    busyUntilNanos = nextReturnNanos;
  }

  void start() {
    reconcileReplicas();
    view.getLoop().schedule(TICK_NANOS, this::onTick);
  }

  NodeLoop getLoop() {
    return view.getLoop();
  }

  void reconcileReplicas() {
    ClusterMetadata metadata = view.getMetadata();
    for (Placement placement : metadata.placements()) {
      int groupId = placement.groupId();
      if (placement.version() <= reconciledVersion
          || MessageTargets.getLoopIndex(groupId, loopCount) != view.getLoop().getIndex()) {
        continue;
      }
      if (placement.isHostedBy(nodeId)) {
        if (placement.initialVoters().contains(nodeId)) {
          host.createGroup(groupId, placement.initialVoters().toIntArray());
        }
        host.createLearner(groupId);
      } else if (host.hasReplica(groupId)) {
        remover.checkReplica(groupId);
      }
    }
    reconciledVersion = metadata.version();
  }

  MoveDriver getMoves() {
    return moves;
  }

  /**
   * Restarts the group from this replica, in a history epoch of at least {@code minEpoch}, if it is
   * still in {@code term} and {@code lostIds} are retired. So a repeated request has no effect.
   */
  void restartGroup(int groupId, List<Integer> lostIds, long term, int minEpoch) {
    ReplicaStatus status = host.getStatus(groupId);
    if (status == null
        || (status.lastIndex() == 0 && groupId != MessageTargets.CONTROLLER_GROUP)
        || status.term() != term
        || !lostIds.stream().allMatch(view::isRetired)) {
      return;
    }
    int epoch = Math.max(minEpoch, RecoveryNumbers.getNumber(status.term()) + 1);
    if (lostIds.isEmpty()
        && partitionMetrics.getTimelineStatus(groupId) != TimelineStatus.VERIFIED) {
      // The group has lost no voter, so it only elects again.
      host.enterHigherTerm(groupId, RecoveryNumbers.getFirstTerm(epoch));
      LOGGER.warn("Partition {} will serve, although transactions may be partly lost", groupId);
    } else {
      host.restartAsOnlyVoter(groupId, RecoveryNumbers.getFirstTerm(epoch));
    }
  }

  ReplicationHost getHost() {
    return host;
  }

  /** Starts to hand over every leadership, and returns whether any can still be handed over. */
  boolean handOverLeaderships() {
    isStopping = true;
    boolean isWaiting = false;
    for (ReplicaStatus status : host.getStatuses()) {
      if (status.isActiveLeader()) {
        isWaiting |= status.configuration().voters().stream().anyMatch(id -> view.canLead(id, 0));
        int successorId = chooseSuccessor(status, getRequiredStableNanos());
        transferTo(
            status, successorId != ClusterView.NO_NODE ? successorId : chooseSuccessor(status, 0));
      }
    }
    return isWaiting;
  }

  NodeReport.LoopPart createReport() {
    List<ReplicaReport> replicas = new ArrayList<>();
    Map<Integer, TimelineStatus> timelines = new TreeMap<>();
    for (ReplicaStatus status : host.getStatuses()) {
      boolean isPartition = status.groupId() != MessageTargets.CONTROLLER_GROUP;
      timelines.put(status.groupId(), partitionMetrics.getTimelineStatus(status.groupId()));
      replicas.add(
          ReplicaReport.fromStatus(
              status,
              isPartition ? partitionMetrics.getInDoubtCount(status.groupId()) : 0,
              isPartition ? partitionMetrics.getPublishedCount(status.groupId()) : 0,
              isPartition ? partitionMetrics.getClockMicros(status.groupId()) : 0));
    }
    Map<String, Long> counts = new TreeMap<>();
    counters.addTo(counts);
    timelines.values().removeIf(TimelineStatus.VERIFIED::equals);
    return new NodeReport.LoopPart(replicas, counts, timelines);
  }

  private void onTick() {
    view.getLoop().schedule(TICK_NANOS, this::onTick);
    // One transfer per tick, because each stops its partition for a few round trips.
    boolean hasTransferred = isStopping;
    faultHandover.onTick();
    List<ReplicaStatus> statuses = host.getStatuses();
    long previousCount = publishedCount;
    Map<Integer, Long> counts = new TreeMap<>();
    statuses.forEach(
        status ->
            counts.put(status.groupId(), partitionMetrics.getPublishedCount(status.groupId())));
    rates.recordCounts(counts, TICK_NANOS);
    publishedCount = counts.values().stream().mapToLong(Long::longValue).sum();
    if (publishedCount - previousCount >= BUSY_RECORDS_PER_TICK) {
      busyUntilNanos = view.getLoop().getNanos() + BUSY_MEMORY_NANOS;
    }
    // A draw, unlike a timer, also spreads the first transfers of nodes that are drained together.
    isTransferPermitted =
        isUnderLoad()
            && view.getLoop().getRandom().nextLong(loopCount * BUSY_DRAIN_INTERVAL_NANOS)
                < TICK_NANOS;
    for (ReplicaStatus status : statuses) {
      remover.checkReplica(status.groupId());
      if (status.isActiveLeader() && !moves.advanceMove(status) && !hasTransferred) {
        Placement placement = view.getMetadata().getPlacement(status.groupId());
        hasTransferred =
            transferTo(status, choosePreferredLeader(status, placement)) == ChangeResult.STARTED;
      }
    }
  }

  private ChangeResult transferForMove(ReplicaStatus status) {
    return transferTo(status, paceSuccessor(chooseSuccessor(status, getRequiredStableNanos())));
  }

  private int choosePreferredLeader(ReplicaStatus status, Placement placement) {
    if (!isEligibleLeader(nodeId)) {
      int successorId = chooseSuccessor(status, 0);
      return isEligibleLeader(successorId) ? paceSuccessor(successorId) : ClusterView.NO_NODE;
    }
    long nowNanos = view.getLoop().getNanos();

    int successorId = chooseBetterLeader(status, placement);
    if (successorId == ClusterView.NO_NODE
        || (isUnderLoad() && (nowNanos - nextReturnNanos < 0 || view.isRecoveringFromFault()))) {
      return ClusterView.NO_NODE;
    }
    // The jitter keeps the transfers of different loops and nodes apart.
    nextReturnNanos =
        nowNanos
            + view.getLoop()
                .getRandom()
                .nextLong(BUSY_TRANSFER_INTERVAL_NANOS / 2, 2 * BUSY_TRANSFER_INTERVAL_NANOS);
    return successorId;
  }

  /** Returns {@code successorId} if a move or drain may transfer a leadership now, or no node. */
  private int paceSuccessor(int successorId) {
    if (successorId == ClusterView.NO_NODE || (isUnderLoad() && !isTransferPermitted)) {
      return ClusterView.NO_NODE;
    }
    isTransferPermitted = false;
    return successorId;
  }

  /** Returns the preferred leader unless it is slow, or else a much faster voter, or no node. */
  private int chooseBetterLeader(ReplicaStatus status, Placement placement) {
    long nowNanos = view.getLoop().getNanos();
    int preferredId = placement.target().getInt(0);
    NodeDelays delays = view.getDelays();
    if (canTakeOver(status, preferredId, isBusy() ? BUSY_STABLE_NANOS : STABLE_NANOS)
        && !(isBalancedByDelay() && delays.wasRecentlySlow(preferredId, nowNanos))) {
      return preferredId;
    }
    if (!isBalancedByDelay() || status.groupId() == MessageTargets.CONTROLLER_GROUP) {
      return ClusterView.NO_NODE;
    }
    List<Integer> candidates = new ArrayList<>(placement.target());
    candidates.removeIf(id -> !canTakeOver(status, id, BUSY_STABLE_NANOS));
    return delays.selectFasterLeader(candidates, rates.getRelativeLoad(status.groupId()), nowNanos);
  }

  private boolean canTakeOver(ReplicaStatus status, int memberId, long stableNanos) {
    return isEligibleLeader(memberId)
        && view.canLead(memberId, stableNanos)
        && !view.getLinkBacklog(memberId).isWorseThan(view.getLinkBacklog(nodeId))
        && status.isFollowerCaughtUp(memberId);
  }

  /** Under load a node that has just started must first load streams and compile its code. */
  private long getRequiredStableNanos() {
    return isBusy() ? BUSY_STABLE_NANOS : 0;
  }

  private boolean isUnderLoad() {
    return isBusy() || isBalancedByDelay();
  }

  private boolean isBusy() {
    return view.getLoop().getNanos() - busyUntilNanos < 0;
  }

  private boolean isBalancedByDelay() {
    return rates.getTotalPerSecond()
        >= Math.max(
            MIN_BALANCED_RECORDS_PER_SECOND,
            MIN_BALANCED_RECORDS_PER_SECOND_AND_NODE * view.getNodeCount());
  }

  private int chooseSuccessor(ReplicaStatus status, long stableNanos) {
    return chooseSuccessor(status, stableNanos, _ -> true);
  }

  /** Returns a voter that can take over now. Successors rotate by group, to spread the load. */
  private int chooseSuccessor(ReplicaStatus status, long stableNanos, IntPredicate isAcceptable) {
    List<Integer> candidates =
        new ArrayList<>(view.getMetadata().getPlacement(status.groupId()).target());
    candidates.removeIf(
        id ->
            !status.configuration().isVoter(id)
                || !isAcceptable.test(id)
                || !view.canLead(id, stableNanos)
                || !status.isFollowerCaughtUp(id));
    if (candidates.stream().anyMatch(this::isEligibleLeader)) {
      candidates.removeIf(id -> !isEligibleLeader(id));
    }
    return candidates.isEmpty()
        ? ClusterView.NO_NODE
        : candidates.get(status.groupId() % candidates.size());
  }

  private boolean isEligibleLeader(int memberId) {
    return view.getMetadata().hasState(memberId, NodeState.ACTIVE);
  }

  private ChangeResult transferTo(ReplicaStatus status, int successorId) {
    if (successorId == ClusterView.NO_NODE) {
      return ChangeResult.UNCHANGED;
    }
    ChangeResult result = host.transferLeadership(status.groupId(), successorId);
    if (result == ChangeResult.STARTED) {
      counters.increment("cluster.leader_transfer_started");
    }
    return result;
  }
}
