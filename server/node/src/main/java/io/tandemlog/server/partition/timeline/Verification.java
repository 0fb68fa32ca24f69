package io.tandemlog.server.partition.timeline;

import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.timeline.TimelineMessages.LeaderReport;
import io.tandemlog.server.partition.timeline.TimelineMessages.VoterReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one leader has heard from the other partitions about its new timeline. */
final class Verification {
  /** A partition that does not answer within this time is taken to serve no client either. */
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final long firstRound;
  final BitSet awaitedIds = new BitSet();

  private final PartitionState state;
  private final Runnable onChange;

  /** By partition id, the nodes that have sent a {@link VoterReport}. */
  private final Int2ObjectOpenHashMap<IntArraySet> unprovenVoters = new Int2ObjectOpenHashMap<>();

  private @Nullable String conflict;
  private boolean hasTimedOut;

  /** The timeout counts from the last check that found a new answer, or else from the start. */
  private long progressNanos;

  private boolean hasNewAnswer;

  Verification(
      PartitionState state,
      PartitionMap partitions,
      long firstRound,
      long startNanos,
      Runnable onChange) {
    this.state = state;
    this.firstRound = firstRound;
    progressNanos = startNanos;
    this.onChange = onChange;
    partitions.getIds().intStream().forEach(awaitedIds::set);
    awaitedIds.clear(state.getPartitionId());
  }

  int getPartitionId() {
    return state.getPartitionId();
  }

  @Nullable String getConflict() {
    return conflict;
  }

  boolean isFinished() {
    return awaitedIds.isEmpty();
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  void checkTimeout(long nowNanos) {
    progressNanos = hasNewAnswer ? nowNanos : progressNanos;
    hasNewAnswer = false;
    if (!hasTimedOut && !isFinished() && nowNanos - progressNanos >= ANSWER_TIMEOUT_NANOS) {
      hasTimedOut = true;
      onChange.run();
    }
  }

  /** {@code peerDependencies} are the reporting partition's dependencies on this one. */
  void onLeaderReport(LeaderReport report, List<Dependency> peerDependencies, SplitTable splits) {
    int peerId = report.partitionId();
    for (Dependency dependency : state.getDependencies().listDependencies(peerId, splits)) {
      if (report.timelines().lacksEntry(dependency, report.lastEntryIndex())) {
        recordConflict(getPartitionId(), dependency);
      }
    }
    for (Dependency dependency : peerDependencies) {
      if (state.getTimelines().lacksEntry(dependency, state.getLastEntryIndex())) {
        recordConflict(peerId, dependency);
      }
    }
    finishPartition(peerId);
  }

  /**
   * If no majority of a partition's voters can have proof, it has no leader, and its next one will
   * start a timeline. That leader then compares the two partitions. Only leaders can refute a known
   * conflict, or verify a restore.
   */
  void onVoterReport(int nodeId, VoterReport report) {
    IntArraySet nodeIds =
        unprovenVoters.computeIfAbsent(report.partitionId(), _ -> new IntArraySet());
    nodeIds.add(nodeId);
    if (2 * nodeIds.size() >= report.voterCount()
        && !state.getTimelines().status().requiresAllLeaders()) {
      finishPartition(report.partitionId());
    }
  }

  private void recordConflict(int dependentId, Dependency dependency) {
    conflict =
        "partition %s depends on entry %s of partition %s, which is lost"
            .formatted(dependentId, dependency.entryIndex(), dependency.partitionId());
    awaitedIds.clear();
  }

  private void finishPartition(int partitionId) {
    hasNewAnswer = true;
    unprovenVoters.remove(partitionId);
    awaitedIds.clear(partitionId);
    if (awaitedIds.isEmpty()) {
      onChange.run();
    }
  }
}
