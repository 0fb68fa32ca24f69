package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.messages.operation.Prepare;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** At most one deadline per attempt. Only the attempts that are held or slow have one. */
final class Timeouts {
  /** Lost sessions and elections start recovery at once. This covers a gateway that only hangs. */
  static final long RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** The interval between queries doubles up to this, so that they do not add to an overload. */
  static final long MAX_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long after its own PREPARE has committed a last voter lets other records wait. */
  static final long LATE_VOTE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * How long a new leader waits for the PREPAREs that its predecessor has not logged, before a
   * query fences them or their successors abort. Clients resend them when the route changes, or
   * once they have left the same slow or dead node.
   */
  static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long a vote is kept for a large PREPARE that has not arrived. */
  static final long LARGE_PREPARE_NANOS =
      RECOVERY_NANOS + Prepare.getTransferNanos(Limits.MAX_TRANSACTION_BYTES);

  private final PriorityQueue<Timeout> queue =
      new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));

  /** The deadlines since the last poll. Most are cancelled by the next, and so never get sorted. */
  private List<Timeout> newTimeouts = new ArrayList<>();

  static final class Timeout {
    private final long dueNanos;

    /** Null once it is cancelled. */
    private @Nullable Attempt attempt;

    private Timeout(long dueNanos, Attempt attempt) {
      this.dueNanos = dueNanos;
      this.attempt = attempt;
    }
  }

  /** Returns how long the parts of {@code prepare}'s transaction may take to be logged. */
  static long getRecoveryNanos(Prepare prepare) {
    return RECOVERY_NANOS
        + Prepare.getTransferNanos((long) prepare.payloadBytes + prepare.peerBytes);
  }

  /** Sets the attempt's deadline, unless it has an earlier one. */
  void setDeadline(Attempt attempt, long dueNanos) {
    if (attempt.timeout == null || dueNanos - attempt.timeout.dueNanos < 0) {
      cancelDeadline(attempt);
      attempt.timeout = new Timeout(dueNanos, attempt);
      newTimeouts.add(attempt.timeout);
    }
  }

  void cancelDeadline(Attempt attempt) {
    if (attempt.timeout != null) {
      attempt.timeout.attempt = null;
      attempt.timeout = null;
    }
  }

  /** Removes and returns an attempt whose deadline has passed, if there is one. */
  @Nullable Attempt pollDue(long nowNanos) {
    if (!newTimeouts.isEmpty()) {
      for (Timeout timeout : newTimeouts) {
        if (timeout.attempt != null) {
          queue.add(timeout);
        }
      }
      newTimeouts = new ArrayList<>();
    }
    while (!queue.isEmpty()
        && (queue.element().attempt == null || nowNanos - queue.element().dueNanos >= 0)) {
      Attempt attempt = queue.remove().attempt;
      if (attempt != null) {
        attempt.timeout = null;
        return attempt;
      }
    }
    return null;
  }
}
