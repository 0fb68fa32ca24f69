package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.Role;
import io.tandemlog.server.control.routing.LinkBacklog;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Gives up one loop's leaderships while its node's disk is stalled or its links are congested. */
final class FaultHandover {
  /** A transfer waits for acknowledgements, which a congested link delays. */
  private static final long TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Limits the harm if the other voters cannot win, and this node is elected again. */
  private static final long RESIGNATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LoopView view;
  private final ReplicationHost host;
  private final Counters counters;
  private final BiConsumer<ReplicaStatus, IntPredicate> leadershipTransfer;
  private final Map<Integer, Long> resignationNanosByGroup = new HashMap<>();

  /** {@code leadershipTransfer} hands a group to a voter that matches, if one can take it now. */
  FaultHandover(
      LoopView view,
      ReplicationHost host,
      Counters counters,
      BiConsumer<ReplicaStatus, IntPredicate> leadershipTransfer) {
    this.view = view;
    this.host = host;
    this.counters = counters;
    this.leadershipTransfer = leadershipTransfer;
  }

  void onTick() {
    if (!view.isLocalDiskStalled()
        && view.getLinkBacklog(view.getLocalNodeId()).congestedCount() == 0) {
      resignationNanosByGroup.clear();
      return;
    }
    long nowNanos = view.getLoop().getNanos();
    for (ReplicaStatus status : host.getStatuses()) {
      // On a faulty node, a new leader may never become active.
      if (status.role() != Role.LEADER
          || status.configuration().voters().stream().noneMatch(this::isBetterLeader)) {
        resignationNanosByGroup.computeIfPresent(
            status.groupId(), (_, dueNanos) -> nowNanos - dueNanos < 0 ? dueNanos : null);
        continue;
      }
      long dueNanos =
          resignationNanosByGroup.computeIfAbsent(status.groupId(), _ -> nowNanos + TRANSFER_NANOS);
      if (nowNanos - dueNanos >= 0) {
        resignationNanosByGroup.put(status.groupId(), nowNanos + RESIGNATION_INTERVAL_NANOS);
        counters.increment("cluster.faulty_leader_resigned");
        host.resignLeadership(status.groupId());
      } else {
        leadershipTransfer.accept(status, this::isBetterLeader);
      }
    }
  }

  private boolean isBetterLeader(int nodeId) {
    LinkBacklog backlog = view.getLinkBacklog(view.getLocalNodeId());
    return (view.isLocalDiskStalled() || backlog.isClearlyWorseThan(view.getLinkBacklog(nodeId)))
        && view.canLead(nodeId, 0);
  }
}
