package io.tandemlog.server.replication;

import io.tandemlog.raft.ChangeResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas of one loop. Every method is called on the loop that owns the group. */
@SuppressWarnings("UnusedVariable")
public final class ReplicationHost {
  ReplicationHost() {}

  /** Creates a new group's replica, unless this node has or ever had one. */
  public void createGroup(int groupId, int[] voterIds) {}

  /** Creates an empty replica that waits for its leader, unless there is a replica. */
  public void createLearner(int groupId) {}

  /** Removes the replica, if any, and its stored state. */
  public void removeReplica(int groupId) {}

  /** Discards the replica's damaged state, which its leader then sends again. */
  public boolean rebuildReplica(int groupId) {
    return false;
  }

  public ChangeResult addLearner(int groupId, int nodeId) {
    return ChangeResult.NOT_LEADER;
  }

  public ChangeResult promoteLearner(int groupId, int nodeId) {
    return ChangeResult.NOT_LEADER;
  }

  public ChangeResult removeMember(int groupId, int nodeId) {
    return ChangeResult.NOT_LEADER;
  }

  /** Hands leadership to a voter, or to the most advanced live voter if {@code nodeId} is 0. */
  public ChangeResult transferLeadership(int groupId, int nodeId) {
    return ChangeResult.NOT_LEADER;
  }

  public boolean hasReplica(int groupId) {
    return false;
  }

  public @Nullable ReplicaStatus getStatus(int groupId) {
    return null;
  }

  /** Returns the status of every replica, in order of group id. */
  public List<ReplicaStatus> getStatuses() {
    return List.of();
  }

  /** Starts a node-wide checkpoint round, and runs {@code onDurable} on this loop after it. */
  public void checkpointNode(Runnable onDurable) {}
}
