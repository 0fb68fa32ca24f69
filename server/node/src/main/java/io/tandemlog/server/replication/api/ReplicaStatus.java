package io.tandemlog.server.replication.api;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.Role;
import io.tandemlog.raft.VoterState;
import java.util.List;

/**
 * The state of one group's replica on this node.
 *
 * @param leaderId the leader that this replica trusts, or 0
 * @param isActiveLeader whether it leads and has applied every entry of earlier terms
 * @param configuration the latest configuration in its log; empty before it has received any
 * @param isCaughtUp whether it has a leader and proof, and has applied about all that is committed
 * @param lacksEntries whether damage has taken entries that it has not fetched again yet
 * @param restartPoint none unless it has halted, and can load its checkpoint
 * @param followers the other members on a leader, and empty on any other replica
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long term,
    int leaderId,
    boolean isActiveLeader,
    Configuration configuration,
    boolean isConfigurationCommitted,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    boolean isCaughtUp,
    boolean hasProof,
    boolean lacksEntries,
    RebuildState rebuildState,
    RestartPoint restartPoint,
    VoterState voterState,
    List<Follower> followers) {

  /** A leader's view of another member. */
  public record Follower(int nodeId, long matchIndex, boolean isCaughtUp) {}

  /** Returns whether this replica has proof, and neither damage nor a halt keeps it from voting. */
  public boolean isIntact() {
    return hasProof && !lacksEntries && rebuildState != RebuildState.HALTED;
  }

  /** Returns whether this replica leads, and {@code nodeId} is another member that is caught up. */
  public boolean isFollowerCaughtUp(int nodeId) {
    return followers.stream()
        .anyMatch(follower -> follower.nodeId() == nodeId && follower.isCaughtUp());
  }

  /**
   * Returns how many committed entries a leader's slowest member lacks, or 0 on another replica.
   */
  public long computeLag() {
    return Math.max(
        0,
        followers.stream()
            .mapToLong(follower -> commitIndex - follower.matchIndex())
            .max()
            .orElse(0));
  }
}
