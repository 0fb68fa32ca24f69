package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.controller.SplitReport;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.replication.ReplicaSplits;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one loop's replicas through the splits of the metadata. Each step follows from the metadata
 * and the replicas, so any leader continues a split. Runs on that loop.
 */
public final class SplitDriver {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long READY_TIMEOUT_NANOS = 5 * TICK_NANOS;
  private static final int STALL_TICK_COUNT = 100;
  private static final int REPLAY_TICK_COUNT = 30;

  /** The time in which running voters build their children, even if this node must free tables. */
  private static final int MIN_SEALED_TICK_COUNT = 20;

  /** Tells the parent's leader that its sender has the tables of the children. */
  private static final MessageType<MessageType.Empty> SPLIT_READY =
      MessageType.ofEmpty(MessageId.SPLIT_READY, Lane.CONTROL);

  private final LoopView view;
  private final ReplicationHost host;
  private final ReplicaSplits splits;
  private final ParentRemover remover;
  private final LoopContext context;
  private final Consumer<SplitReport> reporter;

  /** When each replica's latest {@link #SPLIT_READY} has arrived. */
  private final Map<Member, Long> readyNanos = new HashMap<>();

  private final Map<Integer, String> obstacles = new TreeMap<>();

  /** For how many ticks in a row each sealed parent has had no leader, and its children have. */
  private final Int2IntOpenHashMap leaderlessTickCounts = new Int2IntOpenHashMap();

  /** For how many ticks in a row a child that has lost its tables here has had no leader. */
  private int lossTickCount;

  /** For how many ticks this node has had both children of each sealed parent. */
  private final Int2IntOpenHashMap sealedTickCounts = new Int2IntOpenHashMap();

  private record Member(int groupId, int nodeId) {}

  public SplitDriver(
      LoopView view,
      ReplicationHost host,
      LoopContext context,
      Consumer<SplitReport> reporter,
      RecordComparer comparer) {
    this.view = view;
    this.host = host;
    this.context = context;
    this.reporter = reporter;
    splits = host.getSplits();
    remover = new ParentRemover(view, host, context.messenger(), comparer);
    context
        .messenger()
        .register(
            SPLIT_READY,
            (nodeId, groupId, _) ->
                readyNanos.put(new Member(groupId, nodeId), view.getLoop().getNanos()));
  }

  void start() {
    view.getLoop().schedule(TICK_NANOS, this::onTick);
  }

  /** Returns what the split of each partition that this loop leads waits for. */
  Map<Integer, String> copyObstacles() {
    return new TreeMap<>(obstacles);
  }

  /**
   * See {@link ReplicaSplits#recoverDescendant}. Does nothing if the ancestor has left {@code
   * term}.
   */
  void recoverDescendant(int ancestorId, long term, int descendantId) {
    PartitionMap partitions = view.getCommittedMetadata().partitions();
    ReplicaStatus status = host.getStatus(ancestorId);
    PartitionSplit split = partitions.getSplits().findSplit(ancestorId);
    if (status != null
        && status.term() == term
        && split != null
        && partitions.containsId(descendantId)) {
      splits.recoverDescendant(split, descendantId, partitions.getRange(descendantId));
    }
  }

  private void onTick() {
    start();
    obstacles.clear();
    readyNanos.values().removeIf(nanos -> view.getLoop().getNanos() - nanos > READY_TIMEOUT_NANOS);
    PartitionMap partitions = view.getCommittedMetadata().partitions();
    for (int parentId : splits.listSealedIds()) {
      if (partitions.getSplits().findSplit(parentId) == null) {
        // The controller may have lost the entry that has started this split.
        reporter.accept(new SplitReport(parentId, List.of(), /* isParentStalled= */ false));
      }
    }
    if (partitions.getSplits().listSplits().isEmpty()) {
      return;
    }
    for (ReplicaStatus status : host.getStatuses()) {
      PartitionSplit split = partitions.getSplits().findSplit(status.groupId());
      if (split != null && partitions.containsId(split.parentId())) {
        advanceSplit(split, status);
      } else if (split != null) {
        remover.checkReplica(status);
        leaderlessTickCounts.remove(status.groupId());
        sealedTickCounts.remove(status.groupId());
      }
    }
    replayAncestors(partitions);
  }

  /** A leader restores a replica more cheaply, and a starting node needs a moment to find one. */
  private void replayAncestors(PartitionMap partitions) {
    IntList lostIds =
        IntArrayList.toList(
            splits
                .listLostIds()
                .intStream()
                .filter(
                    id ->
                        partitions.containsId(id) && partitions.getSplits().findOrigin(id) != null)
                .filter(id -> view.getCommittedMetadata().isHostedBy(id, view.getLocalNodeId()))
                .filter(id -> view.getLeader(id) == ClusterView.NO_NODE));
    lossTickCount = lostIds.isEmpty() ? 0 : lossTickCount + 1;
    splits.replayAncestors(
        partitions.getSplits(), lossTickCount >= REPLAY_TICK_COUNT ? lostIds : IntList.of());
  }

  private void advanceSplit(PartitionSplit split, ReplicaStatus status) {
    if (split.listChildIds().intStream().allMatch(splits::hasEntries)) {
      reportChildren(split, status);
      return;
    }
    if (splits.prepareChildren(split) && status.isCaughtUp()) {
      context
          .messenger()
          .send(status.leaderId(), split.parentId(), SPLIT_READY, MessageType.Empty.BODY);
    }
    if (status.isActiveLeader()) {
      String obstacle = findObstacle(status);
      obstacles.put(split.parentId(), obstacle != null ? obstacle : splits.requestSplit(split));
    }
  }

  private void reportChildren(PartitionSplit split, ReplicaStatus parent) {
    if (parent.leaderId() != ClusterView.NO_NODE
        || split
            .listChildIds()
            .intStream()
            .anyMatch(id -> view.getLeader(id) == ClusterView.NO_NODE)) {
      leaderlessTickCounts.remove(parent.groupId());
    }
    boolean isStalled = leaderlessTickCounts.addTo(parent.groupId(), 1) >= STALL_TICK_COUNT;
    // The parent's index keeps the records that the children delete.
    isStalled |=
        sealedTickCounts.addTo(parent.groupId(), 1) >= MIN_SEALED_TICK_COUNT
            && splits.mustFreeTables();
    List<Integer> voterIds = parent.configuration().voters();
    if (!voterIds.isEmpty()) {
      reporter.accept(new SplitReport(parent.groupId(), voterIds, isStalled));
    }
  }

  /** None of these is needed for safety. They keep the pause short, and snapshots rare. */
  private @Nullable String findObstacle(ReplicaStatus status) {
    if (view.getMetadata().getPlacement(status.groupId()).isMoving()
        || !status.configuration().learners().isEmpty()) {
      return "the end of a replica move";
    }
    for (int nodeId : status.configuration().voters()) {
      if (nodeId != view.getLocalNodeId() && !status.isFollowerCaughtUp(nodeId)) {
        return "the replica on node " + nodeId + " to catch up";
      } else if (!readyNanos.containsKey(new Member(status.groupId(), nodeId))) {
        return "node " + nodeId + " to copy the index, which needs free disk space";
      }
    }
    return null;
  }
}
