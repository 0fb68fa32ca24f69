package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.Placement;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
  private long lastTickNanos;
  private long nextPollNanos;

  /** A poll's result is valid only if this has not changed since the poll began. */
  private long absenceCount;

  private boolean isPolling;
  private boolean isConfirmed;

  public RejoinCheck(ControlContext context, StatusCollector collector) {
    this.context = context;
    this.collector = collector;
    lastTickNanos = context.loop().readClockNanos();
    nextPollNanos = lastTickNanos;
  }

  public boolean isConfirmed() {
    return isConfirmed && !hasPaused();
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

  private void pollPeers(List<Integer> nodeIds) {
    long expectedAbsenceCount = absenceCount;
    isPolling = true;
    collector.collectPartialStatus(
        nodeIds,
        status -> {
          isPolling = false;
          nextPollNanos = lastTickNanos + RETRY_INTERVAL_NANOS;
          isConfirmed =
              absenceCount == expectedAbsenceCount
                  && status.isMetadataCurrent()
                  && status.getMetadata().placements().stream()
                      .filter(placement -> placement.isHostedBy(context.nodeId()))
                      .allMatch(placement -> isVoteSupplied(status, placement));
        });
  }

  /**
   * Only a majority's reports are certain to show a demotion. A missing leader is no fault of this
   * node.
   */
  private boolean isVoteSupplied(ClusterStatus status, Placement placement) {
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
    return configuration.hasQuorum(id -> status.getReplica(groupId, id) != null)
        && (leader == null ? configuration.isVoter(nodeId) : status.isCountedVoter(leader, nodeId));
  }
}
