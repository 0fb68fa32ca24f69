package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.controller.MovePermit;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.replication.ReplicationListener;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The control plane's access to the node's replicas, which open some time after it starts. */
public final class LocalReplicas {
  private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final NodeLoop loop;
  private final ProbeService probes;
  private final Runnable memberListener;
  private final Map<Integer, Configuration> configurations = new TreeMap<>();

  private @Nullable ReplicaManager manager;

  /** {@code memberListener} runs when {@link #addMembers} would give another result. */
  public LocalReplicas(NodeLoop loop, ProbeService probes, Runnable memberListener) {
    this.loop = loop;
    this.probes = probes;
    this.memberListener = memberListener;
  }

  public ReplicationListener createListener() {

    return new ReplicationListener() {
      @Override
      public void onLeaderStart(int groupId, long term) {
        probes.onLeaderStart(groupId, term);
      }

      @Override
      public void onLeaderStop(int groupId, long term) {
        probes.onLeaderStop(groupId);
      }

      @Override
      public void onConfigurationChanged(
          int groupId, Configuration configuration, boolean isCommitted) {

        if (isCommitted && manager != null) {
          manager.getMoves().advanceMove(groupId);
        }

        if (!configuration.equals(configurations.put(groupId, configuration))) {
          memberListener.run();
        }
      }
    };
  }

  public void startManager(ReplicaManager newManager) {
    manager = newManager;
    newManager.start();
  }

  /** Adds the members of the groups hosted here, by the placement and by their configurations. */
  public void addMembers(ClusterMetadata metadata, int localNodeId, BitSet memberIds) {
    configurations
        .keySet()
        .removeIf(groupId -> !metadata.getPlacement(groupId).isHostedBy(localNodeId));
    configurations
        .values()
        .forEach(configuration -> configuration.getMembers().forEach(memberIds::set));
    for (Placement placement : metadata.placements()) {
      if (placement.isHostedBy(localNodeId)) {
        placement.streamHosts().forEach(memberIds::set);
      }
    }
  }

  public void reconcileReplicas() {
    visitManager(ReplicaManager::reconcileReplicas);
  }

  public void onMovePermit(MovePermit permit) {
    visitManager(open -> open.getMoves().onPermit(permit));
  }

  public void restartGroup(int groupId, List<Integer> lostIds, long term, int minEpoch) {
    visitManager(open -> open.restartGroup(groupId, lostIds, term, minEpoch));
  }

  public void acceptLoss(int groupId) {
    visitManager(open -> open.acceptLoss(groupId));
  }

  public void trustDisk(int groupId) {
    visitManager(open -> open.trustDisk(groupId));
  }

  public List<ReplicaReport> createReports() {
    return manager == null ? List.of() : manager.createReports();
  }

  /** Hands over every leadership that another node can take, then runs {@code onDone}. */
  public void handOverLeaderships(Runnable onDone) {
    if (manager != null && manager.handOverLeaderships()) {
      loop.schedule(HANDOVER_POLL_NANOS, () -> handOverLeaderships(onDone));
    } else {
      onDone.run();
    }
  }

  /** Runs in a task of its own, because the caller may be applying an entry of the controller. */
  private void visitManager(Consumer<ReplicaManager> visitor) {
    loop.deferWork(
        () -> {
          if (manager != null) {
            visitor.accept(manager);
          }
        });
  }
}
