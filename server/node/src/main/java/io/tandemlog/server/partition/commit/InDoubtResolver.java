package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.partition.state.Transaction;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finishes the transactions whose messages may have been lost, by asking the other partitions. Its
 * timeouts affect only how soon that happens, never the outcome's safety.
 */
public final class InDoubtResolver {
  /** Lost sessions and elections start recovery at once. This covers a gateway that only hangs. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** The interval between queries doubles up to this, so that they do not add to an overload. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Allows for a large transaction's transfer at 10 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 100;

  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LoopContext context;
  private final Set<CommitAttempt> attempts;
  private final EntryWriter entries;
  private final CommitMessages messages;

  /** No attempt is due before this, so a scan until then visits none. */
  private long earliestDueNanos;

  private boolean isScanScheduled;

  InDoubtResolver(
      LoopContext context,
      Set<CommitAttempt> attempts,
      EntryWriter entries,
      CommitMessages messages) {
    this.context = context;
    this.attempts = attempts;
    this.entries = entries;
    this.messages = messages;
    earliestDueNanos = context.loop().getNanos();
  }

  void close() {
    attempts.clear();
  }

  /** Recovers the transactions that involve a partition whose messages may have been lost. */
  public void onRouteReset(int partitionId) {
    messages.repeatNoVotes(partitionId);
    for (CommitAttempt attempt : attempts) {
      if (attempt.hasPeer(partitionId)) {
        queryPeers(attempt);
      }
    }
  }

  /** Recovers the transactions whose gateway may have died before it reached every partition. */
  public void onPeerReset(int nodeId) {
    for (CommitAttempt attempt : attempts) {
      if (attempt.gatewayNodeId == nodeId) {
        queryPeers(attempt);
      }
    }
  }

  void startTimer(CommitAttempt attempt, int payloadBytes) {
    attempt.recoveryNanos =
        context.loop().getNanos() + TIMEOUT_NANOS + TIMEOUT_NANOS_PER_BYTE * payloadBytes;
    if (!isScanScheduled) {
      isScanScheduled = true;
      context.loop().schedule(SCAN_INTERVAL_NANOS, this::scanAttempts);
    }
  }

  /** Asks each peer for what is missing, and repeats what that peer may be missing. */
  void queryPeers(CommitAttempt attempt) {
    Transaction transaction = attempt.transaction;
    if (transaction == null) {
      // Its PREPARE is not applied yet. The next scan after that asks.
      if (attempt.isAdmitted) {
        attempt.recoveryNanos = context.loop().getNanos();
        earliestDueNanos = attempt.recoveryNanos;
      }
      return;
    }
    for (int peer : attempt.peers) {
      boolean needsVote = !transaction.isDecided() && !attempt.voters.contains(peer);
      boolean needsOffsets = attempt.isCoordinator && !attempt.hasPublished(peer);
      if (needsOffsets || !attempt.isCoordinator) {
        repeatAnswer(attempt, transaction, peer);
      }
      if (needsVote || needsOffsets) {
        context.counters().increment("commit.query_sent");
        messages.sendQuery(peer, transaction);
      }
    }
  }

  /** Sends this partition's vote and offsets again, as far as they are known. */
  void repeatAnswer(CommitAttempt attempt, Transaction transaction, int peer) {
    long vote = attempt.getOutgoingVote(transaction);
    if (vote != Transaction.UNDECIDED) {
      messages.sendYesVote(peer, transaction, vote);
    }
    if (!attempt.isCoordinator && transaction.isPublished()) {
      messages.sendPublished(peer, transaction);
    }
  }

  private void scanAttempts() {
    isScanScheduled = false;
    long nowNanos = context.loop().getNanos();
    if (nowNanos - earliestDueNanos >= 0) {
      recoverDueAttempts(nowNanos);
    }
    if (!attempts.isEmpty()) {
      isScanScheduled = true;
      context.loop().schedule(SCAN_INTERVAL_NANOS, this::scanAttempts);
    }
  }

  private void recoverDueAttempts(long nowNanos) {
    // An attempt that starts later is due after this.
    long minRemainingNanos = TIMEOUT_NANOS;
    attempts.removeIf(attempt -> !attempt.isAdmitted && nowNanos - attempt.recoveryNanos >= 0);
    for (CommitAttempt attempt : attempts) {
      Transaction transaction = attempt.transaction;
      if (transaction != null && nowNanos - attempt.recoveryNanos >= 0) {
        long ageNanos = nowNanos - attempt.startNanos;
        attempt.recoveryNanos = nowNanos + Math.clamp(ageNanos, TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
        // A decided transaction usually only waits for its turn in a stream.
        if (!transaction.isDecided() || ageNanos >= MAX_TIMEOUT_NANOS) {
          context.counters().increment("commit.recovery_timeout");
          releaseIfStuck(transaction, ageNanos);
          queryPeers(attempt);
        }
      }
      minRemainingNanos = Math.min(minRemainingNanos, attempt.recoveryNanos - nowNanos);
    }
    earliestDueNanos = nowNanos + minRemainingNanos;
  }

  /** A successor of a stuck transaction would otherwise hold up its receivers' streams. */
  private void releaseIfStuck(Transaction transaction, long ageNanos) {
    if (transaction.isWaiting() && ageNanos >= TIMEOUT_NANOS) {
      context.counters().increment("commit.successor_released");
      entries.append(new Operation.Release(transaction.getOrdinal()));
    }
  }
}
