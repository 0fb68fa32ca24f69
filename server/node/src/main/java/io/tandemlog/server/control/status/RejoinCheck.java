package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides {@code /rejoined}. A node that was excluded or paused may have lost its votes without
 * knowing it, so its own view counts again only after its peers' reports have confirmed it. Runs on
 * loop 0.
 */
public final class RejoinCheck {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A longer interval between two ticks is a pause. */
  private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlContext context;
  private final StatusCollector collector;
  private final IntPredicate isNodeUp;
  private long lastTickNanos;
  private long nextPollNanos;

  /** A poll's result is valid only if this has not changed since the poll began. */
  private long absenceCount;

  private boolean isPolling;
  private boolean isConfirmed;

  /** The voters without which the last poll was decided. It is repeated once one of them is up. */
  private final BitSet absentVoterIds = new BitSet();

  public RejoinCheck(ControlContext context, StatusCollector collector, IntPredicate isNodeUp) {
    this.isNodeUp = isNodeUp;
    this.context = context;
    this.collector = collector;
    lastTickNanos = context.loop().readClockNanos();
    nextPollNanos = lastTickNanos;
  }

  public boolean isPassing(ClusterMetadata metadata) {
    return isConfirmed
        && !hasPaused()
        && !hasVoterReturned()
        && !VoterShortage.isAttributedTo(context.nodeId(), metadata);
  }

  /**
   * Starts a confirmation if one is due.
   *
   * @param isExcluded whether a {@link NodeExclusion} applies to this node
   * @param isVoterMissing whether this node knows itself that it is not ready
   * @param peerIds the other members of this node's groups
   */
  public void onTick(boolean isExcluded, boolean isVoterMissing, BitSet peerIds) {
    if (isExcluded || hasPaused()) {
      isConfirmed = false;
      absenceCount++;
    }
    isConfirmed &= !hasVoterReturned();
    lastTickNanos = context.loop().readClockNanos();
    if (!isConfirmed
        && !isExcluded
        && !isVoterMissing
        && !isPolling
        && lastTickNanos - nextPollNanos >= 0) {
      pollPeers(
          IntStream.concat(peerIds.stream(), IntStream.of(context.nodeId())).boxed().toList());
    }
  }

  private boolean hasPaused() {
    return context.loop().readClockNanos() - lastTickNanos > MAX_TICK_INTERVAL_NANOS;
  }

  private boolean hasVoterReturned() {
    return !absentVoterIds.isEmpty() && absentVoterIds.stream().anyMatch(isNodeUp);
  }

  private void pollPeers(List<Integer> nodeIds) {
    long expectedAbsenceCount = absenceCount;
    isPolling = true;
    collector.collectPartialStatus(
        nodeIds,
        status -> {
          isPolling = false;
          nextPollNanos = lastTickNanos + RETRY_INTERVAL_NANOS;
          absentVoterIds.clear();
          isConfirmed =
              absenceCount == expectedAbsenceCount
                  && status.isMetadataCurrent()
                  && status.getMetadata().placements().stream()
                      .filter(placement -> placement.isHostedBy(context.nodeId()))
                      .allMatch(placement -> confirmVote(status, placement));
        });
  }

  /**
   * Only a majority's reports are certain to show a demotion. A missing leader is no fault of this
   * node. Nor is a majority that is down, whose own probes fail; it is added to {@link
   * #absentVoterIds}.
   */
  private boolean confirmVote(ClusterStatus status, Placement placement) {
    int groupId = placement.groupId();
    int nodeId = context.nodeId();
    ReplicaReport leader = status.getReplica(groupId, status.getLeader(groupId));
    Configuration configuration =
        leader == null
            ? Electability.findLatestConfiguration(status.getReplicas(groupId))
            : leader.configuration();
    if (!placement.requiresVoteOf(nodeId, configuration)) {
      return true;
    }
    if (!configuration.hasQuorum(id -> status.getReplica(groupId, id) != null)) {
      for (int voterId : configuration.voters()) {
        if (status.getReplica(groupId, voterId) == null) {
          if (!isDownForPeer(status, voterId)) {
            return false;
          }
          absentVoterIds.set(voterId);
        }
      }
    }
    return leader == null ? configuration.isVoter(nodeId) : status.isCountedVoter(leader, nodeId);
  }

  /** This node's own view does not suffice, because it may not have reconnected yet. */
  private boolean isDownForPeer(ClusterStatus status, int voterId) {
    return status
        .findNodes(
            report ->
                report.isAcceptingWrites() && report.links().unreachableIds().contains(voterId))
        .stream()
        .anyMatch(id -> id != context.nodeId());
  }
}
