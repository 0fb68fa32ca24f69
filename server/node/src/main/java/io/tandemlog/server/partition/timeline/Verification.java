package io.tandemlog.server.partition.timeline;

import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.timeline.TimelineMessages.LeaderReport;
import io.tandemlog.server.partition.timeline.TimelineMessages.VoterReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one leader has heard from the other partitions about its new timeline. */
final class Verification {
  private static final Logger LOGGER = LoggerFactory.getLogger(Verification.class);

  final long firstRound;
  final BitSet awaitedIds = new BitSet();

  private final PartitionState state;
  private final Runnable onFinished;

  /** By partition id, the nodes that have sent a {@link VoterReport}. */
  private final Int2ObjectOpenHashMap<IntArraySet> unprovenVoters = new Int2ObjectOpenHashMap<>();

  private boolean hasConflict;

  Verification(PartitionState state, int partitionCount, long firstRound, Runnable onFinished) {
    this.state = state;
    this.firstRound = firstRound;
    this.onFinished = onFinished;
    awaitedIds.set(0, partitionCount);
    awaitedIds.clear(state.getPartitionId());
  }

  int getPartitionId() {
    return state.getPartitionId();
  }

  boolean hasConflict() {
    return hasConflict;
  }

  boolean hasPassed() {
    return awaitedIds.isEmpty() && !hasConflict;
  }

  /** {@code peerDependency} is the reporting partition's dependency on this one. */
  void onLeaderReport(LeaderReport report, @Nullable Dependency peerDependency) {
    int peerId = report.partitionId();
    Dependency ownDependency = state.getDependencies().getDependency(peerId);
    if (report.timelines().lacksEntry(ownDependency, report.lastEntryIndex())) {
      recordConflict(getPartitionId(), ownDependency);
    } else if (peerDependency != null
        && state.getTimelines().lacksEntry(peerDependency, state.getLastEntryIndex())) {
      recordConflict(peerId, peerDependency);
    }
    finishPartition(peerId);
  }

  /**
   * If no majority of a partition's voters can have proof, it has no leader, and its next one will
   * start a timeline. That leader then compares the two partitions.
   */
  void onVoterReport(int nodeId, VoterReport report) {
    IntArraySet nodeIds =
        unprovenVoters.computeIfAbsent(report.partitionId(), _ -> new IntArraySet());
    nodeIds.add(nodeId);
    if (2 * nodeIds.size() >= report.voterCount()) {
      finishPartition(report.partitionId());
    }
  }

  private void recordConflict(int dependentId, Dependency dependency) {
    LOGGER.warn(
        "Partition {} does not serve, because partition {} depends on entry {} of partition {}, which is lost",
        getPartitionId(),
        dependentId,
        dependency.entryIndex(),
        dependency.partitionId());
    hasConflict = true;
    awaitedIds.clear();
  }

  private void finishPartition(int partitionId) {
    unprovenVoters.remove(partitionId);
    awaitedIds.clear(partitionId);
    if (awaitedIds.isEmpty()) {
      onFinished.run();
    }
  }
}
