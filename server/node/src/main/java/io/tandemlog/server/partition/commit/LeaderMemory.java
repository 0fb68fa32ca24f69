package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionHeap;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * One leader's share of the memory that all leaders of its loop have for transactions. An attempt
 * is charged from its PREPARE until it is forgotten, whatever its gateway and its client do.
 */
final class LeaderMemory {
  /** A partition may use this part of a budget even while the others have exhausted it. */
  private static final int MINIMUM_SHARE_DIVISOR = 32;

  /** The part of the heap budget that the transactions behind others in doubt may fill. */
  private static final int BLOCKED_SHARE_DIVISOR = 2;

  /** The messages that wait, and the entries that the replica has not accepted. */
  final Budget queueBudget;

  private final LeaderBudgets loopBudgets;
  private final Budget heapBudget;
  private final LatencyTimeout voteTimeout;

  /** These are charged to the loop, and not to {@code heapBudget}. */
  private final Set<Attempt> blockedAttempts = Collections.newSetFromMap(new IdentityHashMap<>(0));

  LeaderMemory(LeaderServices services) {
    loopBudgets = services.budgets();
    voteTimeout = services.voteTimeout();
    long shareBytes = loopBudgets.heap.getLimitBytes() / MINIMUM_SHARE_DIVISOR;
    heapBudget = loopBudgets.heap.createChild(shareBytes);
    long maxQueuedBytes = services.settings().maxQueuedBytes();
    queueBudget =
        loopBudgets.queue.createChild(Math.min(shareBytes, maxQueuedBytes), maxQueuedBytes);
  }

  boolean tryAdmit(Prepare prepare) {
    int encodedBytes = prepare.getEncoded().length;
    int heapBytes = TransactionHeap.estimateBytes(1, encodedBytes, prepare.writeCount, 0);
    if (queueBudget.canAdmit((long) encodedBytes + prepare.payloadBytes)
        && heapBudget.canAdmit(heapBytes)) {
      loopBudgets.recordAdmission(prepare);
      return true;
    }
    return loopBudgets.mayExceedLimits(prepare)
        && queueBudget.getUsedBytes() < queueBudget.getLimitBytes();
  }

  /**
   * Returns whether a write must not queue in {@code stream}. Such a queue can stay for a whole
   * outage, so it has to leave memory for the other streams.
   */
  boolean isQueueFull(Stream stream, long nowNanos) {
    PendingWrite first = stream.getFirstPending();
    long shareBytes = loopBudgets.heap.getLimitBytes() / BLOCKED_SHARE_DIVISOR;
    if (first == null || loopBudgets.heap.getUsedBytes() < shareBytes) {
      return false;
    }
    Attempt attempt = (Attempt) first.transaction;
    long queuedBytes =
        (long) stream.getOverlay().getPendingCount() * TransactionHeap.estimateBytes(1, 0, 1, 0);
    long timeoutNanos = Math.max(Timeouts.RECOVERY_NANOS, voteTimeout.computeNanos(nowNanos));
    return nowNanos - attempt.startNanos >= timeoutNanos || queuedBytes >= shareBytes;
  }

  void chargePrepare(Attempt attempt) {
    int encodedBytes = attempt.getPrepare().getEncoded().length;
    changeCharge(attempt, TransactionHeap.estimateBytes(1, encodedBytes, 0, 0));
  }

  void chargeWrites(Attempt attempt) {
    changeCharge(attempt, estimateWriteBytes(attempt));
  }

  /** Must precede the removal of the attempt's writes. */
  void releaseWrites(Attempt attempt) {
    changeCharge(attempt, -estimateWriteBytes(attempt));
  }

  void releaseAttempt(Attempt attempt) {
    changeCharge(attempt, -attempt.chargedBytes);
    if (!blockedAttempts.isEmpty()) {
      blockedAttempts.remove(attempt);
    }
  }

  /** The attempts are cold, and only the cache misses of a short loop overlap. */
  void releaseAttempts(List<Attempt> attempts) {
    if (!blockedAttempts.isEmpty()) {
      attempts.forEach(this::releaseAttempt);
      return;
    }
    long bytes = 0;
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      bytes += attempt.chargedBytes;
      attempt.chargedBytes = 0;
    }
    heapBudget.releaseBytes(bytes);
  }

  boolean isBlockedShareExceeded() {
    return loopBudgets.isBlockedShareExceeded();
  }

  /** Records whether the attempt waits for a partition without a leader. */
  void setBlocked(Attempt attempt, boolean isBlocked) {
    if (isBlocked != blockedAttempts.contains(attempt)) {
      int bytes = attempt.chargedBytes;
      releaseAttempt(attempt);
      if (isBlocked) {
        blockedAttempts.add(attempt);
      }
      changeCharge(attempt, bytes);
    }
  }

  /** Returns all that this leader has charged to its loop. */
  void close() {
    blockedAttempts.forEach(attempt -> loopBudgets.chargeBlockedBytes(-attempt.chargedBytes));
    heapBudget.releaseBytes(heapBudget.getUsedBytes());
    queueBudget.releaseBytes(queueBudget.getUsedBytes());
  }

  private void changeCharge(Attempt attempt, int bytes) {
    attempt.chargedBytes += bytes;
    if (!blockedAttempts.isEmpty() && blockedAttempts.contains(attempt)) {
      loopBudgets.chargeBlockedBytes(bytes);
    } else {
      heapBudget.chargeBytes(bytes);
    }
  }

  private static int estimateWriteBytes(Attempt attempt) {
    int cursorCount = 0;
    int previousMetadataBytes = 0;
    for (PendingWrite write : attempt.writes) {
      cursorCount += write.conditions == null ? 0 : write.conditions.cursors().size();
      previousMetadataBytes += write.setsMetadata() ? Limits.MAX_METADATA_BYTES : 0;
    }
    return TransactionHeap.estimateWriteBytes(attempt.writes.length, cursorCount)
        + previousMetadataBytes;
  }
}
