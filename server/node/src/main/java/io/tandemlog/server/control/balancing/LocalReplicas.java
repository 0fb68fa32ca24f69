package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.controller.MovePermit;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.activity.ActivityReports;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicationListener;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The control plane's access to the replicas of all loops. Its methods are called on loop 0 unless
 * they say otherwise.
 */
public final class LocalReplicas {
  /** The shortest interval between a stopping loop's steps, which covers an idle transfer. */
  private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final NodeServices services;
  private final ProbeService probes;
  private final LeadershipRequester requester;
  private final Runnable memberListener;
  private final Map<Integer, Configuration> configurations = new TreeMap<>();
  private final IntSet ledGroupIds = new IntOpenHashSet();

  /** The groups of the last {@link #addMembers}. */
  private final IntSet memberGroupIds = new IntOpenHashSet();

  /** Each element is read and written only on its own loop. */
  private final @Nullable ReplicaManager[] managers;

  /** {@code memberListener} runs when {@link #addMembers} would give another result. */
  public LocalReplicas(
      NodeServices services,
      ProbeService probes,
      LeadershipRequester requester,
      Runnable memberListener) {
    this.requester = requester;
    this.services = services;
    this.probes = probes;
    this.memberListener = memberListener;
    managers = new ReplicaManager[services.loops().size()];
  }

  /** Returns a listener for the replicas of any loop. */
  public ReplicationListener createListener() {
    NodeLoop controlLoop = services.getControlLoop();
    return new ReplicationListener() {
      @Override
      public void onLeaderStart(int groupId, long term) {
        controlLoop.execute(
            () -> {
              probes.onLeaderStart(groupId, term);
              ledGroupIds.add(groupId);
              if (!memberGroupIds.contains(groupId)) {
                memberListener.run();
              }
            });
      }

      @Override
      public void onLeaderStop(int groupId, long term) {
        controlLoop.execute(
            () -> {
              probes.onLeaderStop(groupId);
              ledGroupIds.remove(groupId);
            });
      }

      @Override
      public void onConfigurationChanged(
          int groupId, Configuration configuration, boolean isCommitted) {
        ReplicaManager manager = managers[MessageTargets.getLoopIndex(groupId, managers.length)];
        if (isCommitted && manager != null) {
          manager.getMoves().advanceMove(groupId);
        }
        controlLoop.execute(
            () -> {
              if (!configuration.equals(configurations.put(groupId, configuration))) {
                memberListener.run();
              }
            });
      }
    };
  }

  /** Called on the manager's loop. */
  public void startManager(int loopIndex, ReplicaManager manager) {
    managers[loopIndex] = manager;
    manager.start(
        summary ->
            services.getControlLoop().execute(() -> requester.setSummary(loopIndex, summary)));
  }

  /**
   * Adds the members of the groups that this node hosts or leads, by the placement and by their
   * configurations. After a recovery, a leader can be outside its group's placement.
   */
  public void addMembers(ClusterMetadata metadata, int localNodeId, BitSet memberIds) {
    memberGroupIds.clear();
    for (Placement placement : metadata.placements()) {
      if (placement.isHostedBy(localNodeId) || ledGroupIds.contains(placement.groupId())) {
        memberGroupIds.add(placement.groupId());
        placement.streamHosts().forEach(memberIds::set);
      }
    }
    configurations.keySet().retainAll(memberGroupIds);
    configurations
        .values()
        .forEach(configuration -> configuration.getMembers().forEach(memberIds::set));
  }

  public void reconcileReplicas() {
    visitManagers(
        (manager, done) -> {
          manager.reconcileReplicas();
          done.run();
        },
        () -> {});
  }

  public void onMovePermit(MovePermit permit) {
    visitManager(
        MessageTargets.getLoopIndex(permit.groupId(), managers.length),
        (manager, _) -> manager.getMoves().onPermit(permit),
        () -> {});
  }

  public void transferForLoad(LeaderLoadBalancer.Transfer transfer) {
    visitManager(
        MessageTargets.getLoopIndex(transfer.groupId(), managers.length),
        (manager, _) -> manager.transferForLoad(transfer),
        () -> {});
  }

  public void restartGroup(int groupId, List<Integer> lostIds, long term, int minEpoch) {
    visitManager(
        MessageTargets.getLoopIndex(groupId, managers.length),
        (manager, _) -> manager.restartGroup(groupId, lostIds, term, minEpoch),
        () -> {});
  }

  /** See {@link SplitDriver#recoverDescendant}. */
  public void recoverDescendant(int ancestorId, long term, int descendantId) {
    visitManager(
        MessageTargets.getLoopIndex(ancestorId, managers.length),
        (manager, _) -> manager.getSplits().recoverDescendant(ancestorId, term, descendantId),
        () -> {});
  }

  /** Runs {@code action} on the loop of the group, if that loop has opened its replicas. */
  public void runOnHost(int groupId, Consumer<ReplicationHost> action) {
    visitManager(
        MessageTargets.getLoopIndex(groupId, managers.length),
        (manager, _) -> action.accept(manager.getHost()),
        () -> {});
  }

  public void collectReport(Consumer<NodeReport.LoopPart> consumer) {
    NodeReport.LoopPart total = NodeReport.LoopPart.createEmpty();
    visitManagers(
        (manager, done) -> {
          NodeReport.LoopPart part = manager.createReport();
          services.getControlLoop().execute(() -> total.addPart(part));
          done.run();
        },
        () -> consumer.accept(total));
  }

  /**
   * Passes the sum of the loops' activity to {@code consumer}, at once if {@code scope} is empty.
   */
  public void collectActivity(ActivityScope scope, Consumer<ActivityReport> consumer) {
    if (scope.isEmpty()) {
      consumer.accept(ActivityReport.getDefaultInstance());
      return;
    }
    List<ActivityReport> reports = new ArrayList<>();
    visitManagers(
        (manager, done) -> {
          ActivityReport report = manager.createActivityReport(scope);
          services.getControlLoop().execute(() -> reports.add(report));
          done.run();
        },
        () ->
            consumer.accept(
                ActivityReports.sumReports(reports, scope.streamCount())
                    .setHttpPort(services.httpPort().getAsInt())
                    .build()));
  }

  /** Starts the transfers that are due, without waiting for the loops' next ticks. */
  public void startTransfers() {
    visitManagers((manager, _) -> manager.startTransfers(), () -> {});
  }

  /** Hands over a stopping node's leaderships that others can take, then runs {@code onDone}. */
  public void handOverLeaderships(Runnable onDone) {
    long stepNanos = Math.max(HANDOVER_POLL_NANOS, requester.getStepNanos());
    // The loops take turns, so that each sees the routes of the others' transfers.
    visitManagers(
        (manager, done) ->
            manager
                .getLoop()
                .schedule(
                    stepNanos * manager.getLoop().getIndex() / managers.length,
                    () -> pollHandover(manager, done)),
        onDone);
  }

  private static void pollHandover(ReplicaManager manager, Runnable done) {
    if (manager.startTransfers()) {
      manager.getLoop().schedule(HANDOVER_POLL_NANOS, () -> pollHandover(manager, done));
    } else {
      done.run();
    }
  }

  /**
   * Runs {@code visitor} on each loop, and {@code onDone} once each has run its second argument.
   */
  private void visitManagers(BiConsumer<ReplicaManager, Runnable> visitor, Runnable onDone) {
    int[] remainingCount = {managers.length};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onDone.run();
          }
        };
    for (int loopIndex = 0; loopIndex < managers.length; loopIndex++) {
      visitManager(loopIndex, visitor, () -> services.getControlLoop().execute(countDown));
    }
  }

  private void visitManager(
      int loopIndex, BiConsumer<ReplicaManager, Runnable> visitor, Runnable done) {
    services
        .loops()
        .get(loopIndex)
        .execute(
            () -> {
              ReplicaManager manager = managers[loopIndex];
              if (manager == null) {
                done.run();
              } else {
                visitor.accept(manager, done);
              }
            });
  }
}
