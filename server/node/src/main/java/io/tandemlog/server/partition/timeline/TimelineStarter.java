package io.tandemlog.server.partition.timeline;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.HistoryEpochs;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.Timelines;
import io.tandemlog.server.replication.Replica;
import org.jspecify.annotations.Nullable;

/**
 * A leader's steps before it serves: it starts a timeline if an election without proof or a
 * recovery calls for one, and has it verified. Both steps are logged, so a successor continues
 * them.
 */
public final class TimelineStarter {
  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final TimelineVerifier verifier;
  private @Nullable Timelines proposed;
  private @Nullable Verification verification;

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
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    if (proposed != null && !proposed.equals(current)) {
      return false;
    } else if (replica.getUnprovenTerm() > current.unprovenTerm() || epoch > current.epoch()) {
      proposeTimelines(
          current.createSuccessor(
              replica.getUnprovenTerm(),
              epoch,
              state.getLastEntryIndex(),
              state.getCeiling(),
              context.loop().getRandom()),
          "partition.timeline_started");
      return false;
    } else if (current.isVerified()) {
      return true;
    }
    if (verification == null) {
      verification = verifier.startVerification(state, this::advanceStart);
    }
    if (verification.hasPassed()) {
      proposeTimelines(current.withVerification(), "partition.timeline_verified");
    }
    return false;
  }

  public TimelineStatus getStatus() {
    return verification != null && verification.hasConflict()
        ? TimelineStatus.CONFLICTING
        : TimelineStatus.UNVERIFIED;
  }

  public void close() {
    if (verification != null) {
      verifier.stopVerification(verification);
    }
  }

  private void proposeTimelines(Timelines timelines, String counterName) {
    if (replica.propose(Rows.encodeTimelineEntry(state, timelines), Unpooled.EMPTY_BUFFER)) {
      proposed = timelines;
      context.counters().increment(counterName);
    }
  }
}
