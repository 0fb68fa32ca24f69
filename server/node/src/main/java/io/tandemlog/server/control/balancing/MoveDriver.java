package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.ChangeResult;
import io.tandemlog.server.control.balancing.MoveStep.Action;
import io.tandemlog.server.control.controller.MovePermit;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Takes the {@link MoveStep}s of the groups that one loop leads. Runs on that loop.
 *
 * <p>Steps need the controller's permit, so that stale metadata cannot undo a later move. A permit
 * lasts for its term. A later move can finish only under this leader, which has then dropped the
 * permit, or in a later term, when this leader commits nothing.
 */
public final class MoveDriver {
  private final LoopView view;
  private final ReplicationHost host;
  private final Counters counters;
  private final Reporter reporter;
  private final Function<ReplicaStatus, ChangeResult> leadershipTransfer;
  private final Map<Integer, MovePermit> permitsByGroup = new HashMap<>();

  /** Sends a leader's messages to the controller. */
  public interface Reporter {
    /** Requests {@code permit}, or reports that the group has reached that placement. */
    void reportMove(MovePermit permit, boolean isFinished);
  }

  /** {@code leadershipTransfer} hands a group to a voter of its target, if one can take it now. */
  MoveDriver(
      LoopView view,
      ReplicationHost host,
      Counters counters,
      Reporter reporter,
      Function<ReplicaStatus, ChangeResult> leadershipTransfer) {
    this.view = view;
    this.host = host;
    this.counters = counters;
    this.reporter = reporter;
    this.leadershipTransfer = leadershipTransfer;
  }

  void onPermit(MovePermit permit) {
    permitsByGroup.put(permit.groupId(), permit);
    advanceMove(permit.groupId());
  }

  /** Takes the next step if this node leads the group. */
  void advanceMove(int groupId) {
    ReplicaStatus status = host.getStatus(groupId);
    if (status != null && status.isActiveLeader()) {
      advanceMove(status);
    }
  }

  /** Takes an active leader's next step, if the group needs one. */
  void advanceMove(ReplicaStatus status) {
    if (!status.isConfigurationCommitted() || !view.getMetadata().containsGroup(status.groupId())) {
      return;
    }
    int groupId = status.groupId();
    Placement placement = view.getMetadata().getPlacement(groupId);
    MovePermit permit = new MovePermit(groupId, placement.version(), status.term());
    MoveStep step = MoveStep.chooseStep(placement, status.configuration(), describeMembers(status));
    if (step.action() == Action.FINISH && placement.isMoving()) {
      // The report can retire a disk, so it must not come from a deposed leader.
      host.confirmLeadership(groupId, () -> reporter.reportMove(permit, true));
    } else if (step.action() == Action.FINISH || step.action() == Action.WAIT) {
      return;
    } else if (!permit.equals(permitsByGroup.get(groupId))) {
      reporter.reportMove(permit, false);
    } else if (startStep(status, step) == ChangeResult.STARTED) {
      counters.increment("cluster.move_step_started");
    }
  }

  private ChangeResult startStep(ReplicaStatus status, MoveStep step) {
    return switch (step.action()) {
      case ADD_LEARNER -> host.addLearner(status.groupId(), step.nodeId());
      case PROMOTE_LEARNER -> host.promoteLearner(status.groupId(), step.nodeId());
      case REMOVE_MEMBER -> host.removeMember(status.groupId(), step.nodeId());
      case TRANSFER_LEADERSHIP -> leadershipTransfer.apply(status);
      case WAIT, FINISH -> ChangeResult.UNCHANGED;
    };
  }

  private MoveStep.Members describeMembers(ReplicaStatus status) {
    int localId = view.getLocalNodeId();
    IntPredicate isAlive = id -> id == localId || (view.isPeerAlive(id) && !view.isRetired(id));
    return new MoveStep.Members(
        localId,
        isAlive,
        id -> !isAlive.test(id) && view.getMetadata().isLost(id),
        status::isFollowerCaughtUp);
  }
}
