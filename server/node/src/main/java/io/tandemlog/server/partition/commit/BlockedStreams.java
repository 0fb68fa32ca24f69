package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and reports the streams that have waited for a vote for longer than a failover takes. */
final class BlockedStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockedStreams.class);

  /** An outage blocks many quiet streams. Only one with this many waiting writes is logged. */
  private static final int MIN_LOGGED_WRITE_COUNT = 16;

  private final LoopContext context;
  private final LatencyTimeout voteTimeout;
  private final Set<Attempt> loggedBlockers = Collections.newSetFromMap(new IdentityHashMap<>(0));

  BlockedStreams(LoopContext context, LatencyTimeout voteTimeout) {
    this.voteTimeout = voteTimeout;
    this.context = context;
  }

  boolean isBlocked(Attempt attempt) {
    return findBlockedStream(attempt) != null;
  }

  /**
   * Returns the refusal of a new attempt that has a blocked stream, or null. Queued there, it would
   * take the budgets of its client and its gateway for the whole outage.
   */
  @Nullable ErrorDetail checkWrites(Attempt attempt) {
    Stream stream = findBlockedStream(attempt);
    if (stream == null) {
      return null;
    }
    Attempt blocker = (Attempt) requireNonNull(stream.getFirstPending()).transaction;
    int partitionId = findAwaitedPartition(blocker);
    context.counters().increment("commit.refused_behind_outage");
    String cause = countCause(blocker);
    int writeCount = stream.getOverlay().getPendingCount();
    if (writeCount >= MIN_LOGGED_WRITE_COUNT && loggedBlockers.add(blocker)) {
      loggedBlockers.removeIf(Attempt::isDecided);
      LOGGER.warn(
          "Stream \"{}\" is blocked with {} writes until partition {} votes on a transaction, {}",
          stream,
          writeCount,
          partitionId,
          cause);
    }
    String message =
        "a stream of the transaction waits for an overdue vote of partition " + partitionId;
    return new ErrorDetail(
        ErrorCode.UNAVAILABLE, message, "", ErrorDetail.OUTAGE_CONDITION, partitionId);
  }

  /** Counts and describes why this leader has not aborted {@code blocker}. */
  private String countCause(Attempt blocker) {
    if (blocker.isInherited) {
      context.counters().increment("commit.blocked_by_inherited");
      return "which an earlier leader has logged";
    } else if (blocker.isCoordinator()) {
      context.counters().increment("commit.blocked_as_sender");
      return "of which it is the sender";
    }
    context.counters().increment("commit.blocked_as_receiver");
    return "of which it is a receiver";
  }

  private @Nullable Stream findBlockedStream(Attempt attempt) {
    for (PendingWrite write : attempt.writes) {
      PendingWrite first = write.stream.getFirstPending();
      if (write.offset == PendingWrite.UNPUBLISHED
          && first != null
          && first.transaction instanceof Attempt blocker
          && findAwaitedPartition(blocker) >= 0) {
        return write.stream;
      }
    }
    return null;
  }

  /**
   * Returns a partition whose vote is overdue, or -1. If it has a leader, it may itself wait for a
   * third partition, which only time shows.
   */
  private int findAwaitedPartition(Attempt blocker) {
    long ageNanos = context.loop().getNanos() - blocker.startNanos;
    if (blocker.isDecided() || ageNanos < Timeouts.RECOVERY_NANOS) {
      return -1;
    }
    boolean isOverdue =
        ageNanos >= Timeouts.MAX_RECOVERY_NANOS + Timeouts.getRecoveryNanos(blocker.getPrepare())
            && ageNanos >= voteTimeout.computeNanos(context.loop().getNanos());
    for (int i = 0; i < blocker.votes.getCount(); i++) {
      int peer = blocker.votes.getPartition(i);
      if (!blocker.votes.hasAnyFlag(i, PeerVotes.VOTED)
          && (isOverdue || context.cluster().getLeader(peer) == ClusterView.NO_NODE)) {
        return peer;
      }
    }
    return -1;
  }
}
