package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.controller.SplitReport;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one loop's replicas match the placement: it creates replicas, hands leadership over, and
 * runs the loop's {@link MoveDriver} and {@link ReplicaRemover}. Runs on that loop.
 */
public final class ReplicaManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaManager.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LoopView view;
  private final int loopCount;
  private final ReplicationHost host;
  private final PartitionMetrics partitionMetrics;
  private final Counters counters;
  private final MoveDriver moves;
  private final ReplicaRemover remover;
  private final SplitDriver splits;
  private final LeadershipHandover handover;
  private final RecordRates rates;
  private final VoterTracker voters;
  private final int nodeId;
  private Consumer<ReplicaSummary> summaryListener = _ -> {};
  private Int2LongMap commitIndexes = Int2LongMaps.EMPTY_MAP;
  private long reconciledVersion;
  private boolean isReplicaMissing;

  public ReplicaManager(
      LoopView view,
      int loopCount,
      ReplicationHost host,
      PartitionMetrics partitionMetrics,
      LoopContext context,
      MoveDriver.Reporter moveReporter,
      Consumer<SplitReport> splitReporter) {
    this.view = view;
    this.loopCount = loopCount;
    this.host = host;
    this.partitionMetrics = partitionMetrics;
    counters = context.counters();
    handover = new LeadershipHandover(view, host, counters);
    rates = new RecordRates(partitionMetrics);
    moves = new MoveDriver(view, host, counters, moveReporter, handover::transferForMove);
    RecordComparer comparer = new RecordComparer(view, host, context.messenger());
    remover = new ReplicaRemover(view, host, context.messenger(), counters, comparer);
    splits = new SplitDriver(view, host, context, splitReporter, comparer);
    nodeId = view.getLocalNodeId();
    voters = new VoterTracker(nodeId, this::isLoopGroup);
  }

  /** {@code listener} is called on this loop, now and after each tick. */
  void start(Consumer<ReplicaSummary> listener) {
    summaryListener = listener;
    reconcileReplicas();
    reportSummary(listPlacedStatuses());
    splits.start();
    view.getLoop().schedule(TICK_NANOS, this::onTick);
  }

  NodeLoop getLoop() {
    return view.getLoop();
  }

  void reconcileReplicas() {
    // A replica of a parent builds the children of a pending split itself.
    ClusterMetadata metadata = view.getCommittedMetadata();
    isReplicaMissing = false;
    for (Placement placement : metadata.placements()) {
      int groupId = placement.groupId();
      if (placement.version() <= reconciledVersion || !isLoopGroup(groupId)) {
        continue;
      }
      if (placement.isHostedBy(nodeId)) {
        if (placement.initialVoters().contains(nodeId)) {
          host.createGroup(groupId, placement.initialVoters().toIntArray());
        }
        isReplicaMissing |= !host.createLearner(groupId);
      } else if (host.hasReplica(groupId)) {
        remover.checkReplica(groupId);
      }
    }
    if (!isReplicaMissing) {
      reconciledVersion = metadata.version();
    }
  }

  private boolean isLoopGroup(int groupId) {
    return MessageTargets.getLoopIndex(groupId, loopCount) == view.getLoop().getIndex();
  }

  SplitDriver getSplits() {
    return splits;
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

  /** See {@link LeadershipHandover#startTransfers}. */
  boolean startTransfers() {
    return handover.startTransfers(listPlacedStatuses(), commitIndexes);
  }

  void transferForLoad(LeaderLoadBalancer.Transfer transfer) {
    ReplicaStatus status = host.getStatus(transfer.groupId());
    if (status != null && view.getMetadata().containsGroup(transfer.groupId())) {
      handover.transferForLoad(status, transfer.successorId());
    }
  }

  /** Omits the parents and the children of splits that are not in the map in use. */
  private List<ReplicaStatus> listPlacedStatuses() {
    return host.getStatuses().stream()
        .filter(status -> view.getMetadata().containsGroup(status.groupId()))
        .toList();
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
              isPartition ? partitionMetrics.getClockMicros(status.groupId()) : 0,
              partitionMetrics.isRestoring(status.groupId())));
    }
    Map<String, Long> counts = new TreeMap<>();
    counters.addTo(counts);
    timelines.values().removeIf(TimelineStatus.VERIFIED::equals);
    return new NodeReport.LoopPart(
        replicas,
        counts,
        timelines,
        splits.copyObstacles(),
        partitionMetrics.listArchiveProblems());
  }

  ActivityReport createActivityReport(ActivityScope scope) {
    return partitionMetrics.createActivityReport(scope);
  }

  private void onTick() {
    view.getLoop().schedule(TICK_NANOS, this::onTick);
    if (isReplicaMissing) {
      reconcileReplicas();
    }
    List<ReplicaStatus> statuses = listPlacedStatuses();
    if (!view.getCondition(nodeId).isStopping()) {
      handover.startTransfers(statuses, commitIndexes);
    }
    reportSummary(statuses);
    for (ReplicaStatus status : host.getStatuses()) {
      remover.checkReplica(status.groupId());
      if (status.isActiveLeader()) {
        moves.advanceMove(status);
      }
    }
  }

  private void reportSummary(List<ReplicaStatus> statuses) {
    rates.takeSamples(statuses, view.getLoop().getNanos());
    voters.updateVoters(statuses, view.getMetadata());
    ReplicaSummary summary =
        ReplicaSummary.summarizeReplicas(
            statuses,
            commitIndexes,
            rates,
            handover::listReadySuccessors,
            view.getMetadata(),
            nodeId);
    summary.isVoterMissing = voters.isVoterMissing();
    summaryListener.accept(summary);
    commitIndexes = new Int2LongOpenHashMap();
    statuses.forEach(status -> commitIndexes.put(status.groupId(), status.commitIndex()));
  }
}
