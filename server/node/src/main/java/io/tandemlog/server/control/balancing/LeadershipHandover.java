package io.tandemlog.server.control.balancing;

import static io.tandemlog.server.kernel.ClusterView.NO_NODE;

import io.tandemlog.raft.ChangeResult;
import io.tandemlog.raft.Role;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.control.routing.NodeCondition;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Hands one loop's leaderships to voters of a better {@link Rank}, and to preferred leaders that
 * request them. Runs on that loop. See {@code journal/decisions/leadership-handover.md}.
 */
final class LeadershipHandover {
  /** A transfer waits for acknowledgements, which a congested link delays. */
  private static final long TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Limits the harm if the other voters cannot win, and this node is elected again. */
  private static final long RESIGNATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A slow peer is a better leader if this node's delay is this far above twice that peer's. */
  private static final int DELAY_MARGIN_MICROS = 20_000;

  private final LoopView view;
  private final ReplicationHost host;
  private final Counters counters;
  private final Map<Integer, Long> resignationNanosByGroup = new HashMap<>();

  private int transfersPerStep = 1;
  private int remainingTransferCount;
  private long lastStepNanos;

  /** How well a node can lead, from best to worst. */
  private enum Rank {
    AVAILABLE,
    SLOW,
    DRAINING,
    UNAVAILABLE
  }

  LeadershipHandover(LoopView view, ReplicationHost host, Counters counters) {
    this.view = view;
    this.host = host;
    this.counters = counters;
    lastStepNanos = view.getLoop().getNanos();
  }

  /**
   * Starts the transfers that are due, and returns whether this loop leads any group that should
   * leave.
   *
   * @param earlierCommitIndexes each replica's commit index at the previous tick, by group id
   */
  boolean startTransfers(List<ReplicaStatus> statuses, Int2LongMap earlierCommitIndexes) {
    NodeCondition condition = view.getCondition(view.getLocalNodeId());
    boolean isFaulty = condition.isDiskStalled() || condition.readiness().isSlow();
    long nowNanos = view.getLoop().getNanos();
    if (isFaulty) {
      remainingTransferCount = statuses.size();
    } else {
      remainingTransferCount =
          nowNanos - lastStepNanos >= view.getHandoverStepNanos() ? transfersPerStep : 0;
    }
    int leavingCount = 0;
    for (ReplicaStatus status : statuses) {
      // On a faulty node, a new leader may never become active.
      boolean isLeader = isFaulty ? status.role() == Role.LEADER : status.isActiveLeader();
      List<Integer> betterIds = isLeader ? listVoters(status, this::isBetterLeader) : List.of();
      if (!isLeader
          && status.role() == Role.LEADER
          && status.appliedIndex() < earlierCommitIndexes.get(status.groupId())) {
        // An election ignores the unapplied entries, and its winner serves only after them.
        betterIds = listVoters(status, id -> getRank(id) == Rank.AVAILABLE);
      }
      leavingCount += betterIds.isEmpty() ? 0 : 1;
      if (isFaulty && betterIds.stream().anyMatch(id -> hasAppliedLog(id, status))) {
        resignIfOverdue(status.groupId(), nowNanos);
      } else {
        resignationNanosByGroup.computeIfPresent(
            status.groupId(),
            (_, dueNanos) -> isFaulty && nowNanos - dueNanos < 0 ? dueNanos : null);
      }
      if (isLeader) {
        returnIfRequested(status);
      }
      transferToBest(status, betterIds);
    }
    transfersPerStep =
        leavingCount == 0
            ? 1
            : Math.max(
                transfersPerStep, Math.ceilDiv(leavingCount, ClusterView.HANDOVER_STEP_COUNT));
    return leavingCount > 0;
  }

  /** Hands over a group whose replica leaves this node, if the current step has capacity. */
  ChangeResult transferForMove(ReplicaStatus status) {
    return transferToBest(status, listVoters(status, id -> getRank(id) != Rank.UNAVAILABLE));
  }

  /** Returns the available voters that could serve at once, unless the group's replicas move. */
  List<Integer> listReadySuccessors(ReplicaStatus status) {
    return !status.isActiveLeader() || view.getMetadata().getPlacement(status.groupId()).isMoving()
        ? List.of()
        : listVoters(status, id -> getRank(id) == Rank.AVAILABLE && canServeAtOnce(id, status));
  }

  void transferForLoad(ReplicaStatus status, int successorId) {
    if (listReadySuccessors(status).contains(successorId)
        && transferTo(status, successorId) == ChangeResult.STARTED) {
      counters.increment("cluster.leader_moved_for_load");
    }
  }

  /** The preferred leader paces its requests, so they are not limited here. */
  private void returnIfRequested(ReplicaStatus status) {
    int preferredId = view.getMetadata().getPlacement(status.groupId()).target().getInt(0);
    if (view.getCondition(preferredId).readiness().requestedGroupIds().contains(status.groupId())
        && getRank(preferredId) == Rank.AVAILABLE
        && canServeAtOnce(preferredId, status)) {
      transferTo(status, preferredId);
    }
  }

  private ChangeResult transferToBest(ReplicaStatus status, List<Integer> voterIds) {
    if (voterIds.isEmpty() || remainingTransferCount == 0) {
      return ChangeResult.UNCHANGED;
    }
    // A stop ignores isBusy, which its own first transfers would set.
    Comparator<Integer> nodeOrder =
        Comparator.comparing(this::getRank)
            .thenComparingInt(this::getDelayMicros)
            .thenComparing(id -> view.getCondition(id).readiness().isStarved())
            .thenComparing(
                id ->
                    getRank(view.getLocalNodeId()) == Rank.SLOW
                        && view.getCondition(id).readiness().isBusy());
    int plannedId = SuccessorPlan.planSuccessors(view, nodeOrder).get(status.groupId());
    int successorId =
        voterIds.stream()
            .filter(id -> canServeAtOnce(id, status))
            .min(nodeOrder.thenComparing(id -> id != plannedId))
            .orElse(NO_NODE);
    ChangeResult result =
        successorId == NO_NODE ? ChangeResult.NOT_CAUGHT_UP : transferTo(status, successorId);
    if (result == ChangeResult.STARTED) {
      remainingTransferCount--;
      lastStepNanos = view.getLoop().getNanos();
    }
    return result;
  }

  private ChangeResult transferTo(ReplicaStatus status, int successorId) {
    ChangeResult result = host.transferLeadership(status.groupId(), successorId);
    if (result == ChangeResult.STARTED) {
      counters.increment("cluster.leader_transfer_started");
    }
    return result;
  }

  private void resignIfOverdue(int groupId, long nowNanos) {
    long dueNanos =
        resignationNanosByGroup.computeIfAbsent(groupId, _ -> nowNanos + TRANSFER_NANOS);
    if (nowNanos - dueNanos >= 0) {
      resignationNanosByGroup.put(groupId, nowNanos + RESIGNATION_INTERVAL_NANOS);
      counters.increment("cluster.faulty_leader_resigned");
      host.resignLeadership(groupId);
    }
  }

  /** Of two slow nodes, one with a far lower delay is better. */
  private boolean isBetterLeader(int nodeId) {
    Rank ownRank = getRank(view.getLocalNodeId());
    return (ownRank == Rank.SLOW && getRank(nodeId) == Rank.SLOW)
        ? getDelayMicros(view.getLocalNodeId()) > 2L * getDelayMicros(nodeId) + DELAY_MARGIN_MICROS
        : getRank(nodeId).compareTo(ownRank) < 0;
  }

  private int getDelayMicros(int nodeId) {
    return view.getCondition(nodeId).readiness().load().delayMicros();
  }

  /** Returns the other voters of the group's target that match {@code filter}. */
  private List<Integer> listVoters(ReplicaStatus status, IntPredicate filter) {
    return view.getMetadata()
        .getPlacement(status.groupId())
        .target()
        .intStream()
        .filter(
            id ->
                id != view.getLocalNodeId()
                    && status.configuration().isVoter(id)
                    && filter.test(id))
        .boxed()
        .toList();
  }

  private boolean canServeAtOnce(int nodeId, ReplicaStatus status) {
    return status.isFollowerCaughtUp(nodeId) && hasAppliedLog(nodeId, status);
  }

  private boolean hasAppliedLog(int nodeId, ReplicaStatus status) {
    return !view.getCondition(nodeId).readiness().laggingGroupIds().contains(status.groupId());
  }

  private Rank getRank(int nodeId) {
    NodeCondition condition = view.getCondition(nodeId);
    if (!condition.isHealthy() || condition.isStopping()) {
      return Rank.UNAVAILABLE;
    } else if (!view.getMetadata().hasState(nodeId, NodeState.ACTIVE)) {
      return Rank.DRAINING;
    }
    // Nodes that become slow together do so in different ticks, and must not exchange leaderships.
    boolean isDelayedPeer = condition.readiness().isDelayed() && nodeId != view.getLocalNodeId();
    return condition.readiness().isSlow() || isDelayedPeer ? Rank.SLOW : Rank.AVAILABLE;
  }
}
