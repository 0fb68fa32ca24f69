package io.tandemlog.server.partition.timeline;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.Timelines;
import io.tandemlog.server.replication.api.Replica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's steps before it serves: it starts a timeline if an election without proof or a
 * recovery calls for one, and has it verified. Both steps are logged, so a successor continues
 * them. Unavailable partitions hold up no other: the verification then goes on while the leader
 * serves, unless an earlier one has logged a conflict, or an operator has restored the disks.
 */
public final class TimelineStarter {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimelineStarter.class);

  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final TimelineVerifier verifier;
  private @Nullable Timelines proposed;
  private @Nullable Verification verification;
  private boolean isServingUnverified;

  public TimelineStarter(
      LoopContext context, Replica replica, PartitionState state, TimelineVerifier verifier) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.verifier = verifier;
  }

  /** Takes the next step if it can, and returns whether the leader may serve. */
  public boolean advanceStart() {
    Timelines current = state.getTimelines();
    int epoch = RecoveryNumbers.getNumber(replica.getTerm());
    if (proposed != null && !proposed.equals(current)) {
      return false;
    } else if (replica.getUnprovenTerm() > current.unprovenTerm() || epoch > current.epoch()) {
      Timelines successor =
          current.createSuccessor(
              replica.getUnprovenTerm(),
              epoch,
              verifier.restoredDisk.isMarked(),
              state.getLastEntryIndex(),
              state.getCeiling(),
              context.loop().getRandom());
      proposeTimelines(applyRestoreMark(successor), "partition.timeline_started");
      return false;
    } else if (current.isVerified()) {
      return true;
    }
    if (verification == null) {
      verification = verifier.startVerification(state, this::onVerificationChange);
    }
    if (!verification.isFinished()) {
      isServingUnverified = verification.hasTimedOut() && !current.status().requiresAllLeaders();
      return isServingUnverified;
    } else if (verification.getConflict() == null) {
      proposeTimelines(current.withStatus(TimelineStatus.VERIFIED), "partition.timeline_verified");
    } else if (!hasLoggedConflict()) {
      proposeTimelines(
          current.withStatus(TimelineStatus.CONFLICTING), "partition.timeline_conflicting");
    }
    return false;
  }

  public TimelineStatus getStatus() {
    if (verification != null && verification.getConflict() != null) {
      return TimelineStatus.CONFLICTING;
    }
    Timelines current = state.getTimelines();
    return current.isVerified() ? TimelineStatus.UNVERIFIED : current.status();
  }

  public void close() {
    if (verification != null) {
      verifier.stopVerification(verification);
    }
  }

  /** The log carries the mark to a later leader, whose own disk may be a new one. */
  private Timelines applyRestoreMark(Timelines successor) {
    return successor.status() == TimelineStatus.UNVERIFIED && verifier.restoredDisk.isMarked()
        ? successor.withStatus(TimelineStatus.RESTORED)
        : successor;
  }

  private boolean hasLoggedConflict() {
    return state.getTimelines().status() == TimelineStatus.CONFLICTING;
  }

  private void onVerificationChange() {
    String conflict = requireNonNull(verification).getConflict();
    if (isServingUnverified) {
      // The dependencies have changed meanwhile, so the next leader compares them before it serves.
      replica.resign();
      return;
    } else if (conflict != null) {
      LOGGER.warn("Partition {} does not serve, because {}", state.getPartitionId(), conflict);
    }
    replica.resumeApply();
  }

  private void proposeTimelines(Timelines timelines, String counterName) {
    if (replica.propose(Rows.encodeTimelineEntry(state, timelines), Unpooled.EMPTY_BUFFER)) {
      proposed = timelines;
      context.counters().increment(counterName);
    }
  }
}
