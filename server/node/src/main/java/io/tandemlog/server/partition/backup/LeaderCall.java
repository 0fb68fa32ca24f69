package io.tandemlog.server.partition.backup;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.state.PartitionState;
import java.util.concurrent.TimeUnit;

/** A call that a partition's leader serves within one term. */
record LeaderCall(
    LoopContext context, BackupSource source, CommitDriver commits, CallResponder responder) {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  PartitionState getState() {
    return source.getState();
  }

  boolean isLeading() {
    return commits.equals(source.findCommits());
  }

  void refuseRetryably(String problem) {
    responder.sendError(
        ErrorCode.UNAVAILABLE, "partition " + getState().getPartitionId() + " " + problem);
  }

  /** Refuses the call, and returns true, while it is not known which names the partition owns. */
  boolean refuseIfUnroutable() {
    PartitionMap partitions = context.cluster().getPartitions();
    if (partitions.getHashRule() == HashRule.UNDECIDED) {
      refuseRetryably("has not checked its stream names for placement keys since the upgrade");
    } else if (!partitions.containsId(getState().getPartitionId())) {
      refuseRetryably("is in a split");
    }
    return responder.isAnswered();
  }

  /**
   * Runs {@code step} until the call is answered. If the term or the timeout ends first, it refuses
   * the call, because a leader drops its callbacks with its term.
   *
   * @param awaited what the call waits for, for the error
   */
  void pollUntilAnswered(String awaited, Runnable step) {
    pollUntil(context.loop().getNanos() + TIMEOUT_NANOS, awaited, step);
  }

  private void pollUntil(long deadlineNanos, String awaited, Runnable step) {
    if (responder.isAnswered()) {
      return;
    }
    if (!isLeading()) {
      refuseRetryably("has changed its leader");
    } else if (context.loop().getNanos() - deadlineNanos >= 0) {
      refuseRetryably("is still waiting for " + awaited);
    } else {
      step.run();
      context.loop().schedule(POLL_NANOS, () -> pollUntil(deadlineNanos, awaited, step));
    }
  }
}
