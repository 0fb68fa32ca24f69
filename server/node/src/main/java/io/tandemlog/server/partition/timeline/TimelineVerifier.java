package io.tandemlog.server.partition.timeline;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.timeline.TimelineMessages.LeaderReport;
import io.tandemlog.server.partition.timeline.TimelineMessages.Query;
import io.tandemlog.server.partition.timeline.TimelineMessages.VoterReport;
import io.tandemlog.server.replication.api.Replica;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Compares the new timelines of one loop's leaders with all other partitions, and answers the
 * queries of other loops. Of two partitions that were restored from conflicting times, at most one
 * passes.
 */
public final class TimelineVerifier {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Added to the interval for each node that a round asks. The queries to one node share a packet,
   * so a loop sends at most 250 packets a second.
   */
  private static final long NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(4);

  public final RestoredDisk restoredDisk;

  private final LoopContext context;
  private final Map<Integer, HostedReplica> replicas = new HashMap<>();
  private final Map<Integer, Verification> verifications = new TreeMap<>();
  private long nextRound;
  private long intervalNanos;
  private boolean isRoundScheduled;

  private record HostedReplica(Replica replica, PartitionState state) {}

  public TimelineVerifier(LoopContext context) {
    this.context = context;
    restoredDisk = new RestoredDisk(context);
  }

  public void registerHandlers() {
    context.messenger().register(Query.TYPE, this::onQuery);
    context.messenger().register(LeaderReport.TYPE, (_, _, report) -> onLeaderReport(report));
    context.messenger().register(VoterReport.TYPE, (id, _, report) -> onVoterReport(id, report));
  }

  public void addReplica(Replica replica, PartitionState state) {
    replicas.put(state.getPartitionId(), new HostedReplica(replica, state));
  }

  public void removeReplica(Replica replica, PartitionState state) {
    replicas.remove(state.getPartitionId(), new HostedReplica(replica, state));
  }

  /** Runs {@code onChange} when the verification times out, and when it finishes. */
  Verification startVerification(PartitionState state, Runnable onChange) {
    if (verifications.isEmpty()) {
      // A random start keeps an answer to an earlier process from matching a round.
      nextRound = context.loop().getRandom().nextLong(Long.MAX_VALUE / 2);
    }
    Verification verification =
        new Verification(
            state,
            context.cluster().getPartitions(),
            nextRound,
            context.loop().getNanos(),
            onChange);
    verifications.put(state.getPartitionId(), verification);
    intervalNanos = MIN_INTERVAL_NANOS;
    scheduleRound(intervalNanos);
    return verification;
  }

  public void onPartitionsRetired(IntList retiredIds) {
    PartitionMap partitions = context.cluster().getPartitions();
    for (Verification verification : verifications.values()) {
      for (int retiredId : retiredIds) {
        if (verification.awaitedIds.get(retiredId)) {
          verification.awaitedIds.clear(retiredId);
          partitions.listOwnerIds(retiredId).intStream().forEach(verification.awaitedIds::set);
        }
      }
    }
  }

  void stopVerification(Verification verification) {
    verifications.remove(verification.getPartitionId(), verification);
  }

  private void scheduleRound(long delayNanos) {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      context.loop().schedule(delayNanos, this::runRound);
    }
  }

  private void runRound() {
    isRoundScheduled = false;
    List.copyOf(verifications.values())
        .forEach(each -> each.checkTimeout(context.loop().getNanos()));
    BitSet awaitedIds = new BitSet();
    verifications.values().forEach(verification -> awaitedIds.or(verification.awaitedIds));
    if (awaitedIds.isEmpty()) {
      return;
    }
    Query query =
        new Query(context.loop().getIndex(), nextRound++, List.copyOf(verifications.keySet()));
    BitSet askedIds = new BitSet();
    awaitedIds.stream().forEach(partitionId -> sendQuery(partitionId, query, askedIds));
    intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    scheduleRound(intervalNanos + askedIds.cardinality() * NANOS_PER_NODE);
  }

  /** Adds the destinations to {@code askedIds}. A leader that does not serve yet has no route. */
  private void sendQuery(int partitionId, Query query, BitSet askedIds) {
    int leaderId = context.cluster().getLeader(partitionId);
    int[] nodeIds =
        leaderId == ClusterView.NO_NODE
            ? context.cluster().getReplicaNodes(partitionId)
            : new int[] {leaderId};
    for (int nodeId : nodeIds) {
      sendUnlessCongested(nodeId, partitionId, Query.TYPE, query);
      askedIds.set(nodeId);
    }
  }

  private void onQuery(int sourceNodeId, int partitionId, Query query) {
    HostedReplica hosted = replicas.get(partitionId);
    if (hosted == null || hosted.state.getSplitPoint() != null) {
      return;
    }
    int target = MessageTargets.ofLoop(query.replyLoopIndex());
    if (hosted.replica.isAwaitingUnprovenElection()) {
      VoterReport report =
          new VoterReport(query.round(), partitionId, hosted.replica.getPeerVoters().length + 1);
      sendUnlessCongested(sourceNodeId, target, VoterReport.TYPE, report);
    } else {
      // A deposed leader would seem to lack its successor's entries.
      hosted.replica.confirmLeadership(
          () ->
              sendUnlessCongested(
                  sourceNodeId, target, LeaderReport.TYPE, createReport(hosted.state, query)));
    }
  }

  private LeaderReport createReport(PartitionState state, Query query) {
    SplitTable splits = context.cluster().getPartitions().getSplits();
    return new LeaderReport(
        query.round(),
        state.getPartitionId(),
        state.getTimelines(),
        state.getLastEntryIndex(),
        query.partitionIds().stream()
            .flatMap(id -> state.getDependencies().listDependencies(id, splits).stream())
            .toList());
  }

  private void onLeaderReport(LeaderReport report) {
    Map<Integer, List<Dependency>> dependencies =
        report.dependencies().stream().collect(Collectors.groupingBy(Dependency::partitionId));
    for (Verification verification : listVerifications(report.round(), report.partitionId())) {
      verification.onLeaderReport(
          report,
          dependencies.getOrDefault(verification.getPartitionId(), List.of()),
          context.cluster().getPartitions().getSplits());
    }
  }

  private void onVoterReport(int sourceNodeId, VoterReport report) {
    for (Verification verification : listVerifications(report.round(), report.partitionId())) {
      verification.onVoterReport(sourceNodeId, report);
    }
  }

  /** Returns the verifications that took part in {@code round}, and await {@code partitionId}. */
  private List<Verification> listVerifications(long round, int partitionId) {
    return verifications.values().stream()
        .filter(each -> each.firstRound <= round && round < nextRound)
        .filter(each -> each.awaitedIds.get(partitionId))
        .toList();
  }

  /** A later round repeats what is dropped. */
  private <M> void sendUnlessCongested(int nodeId, int target, MessageType<M> type, M message) {
    if (!context.messenger().isCongested(nodeId, Lane.DELIVERY)) {
      context.messenger().send(nodeId, target, type, message);
    }
  }
}
