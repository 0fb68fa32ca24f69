package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.state.StateEditor;
import io.tandemlog.server.partition.state.Stream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Executes the operations of old entries, with the same results as the release that logged them.
 */
final class LegacyExecutor {
  final StateEditor editor;
  final LegacyTable table = new LegacyTable();
  final LegacyConditions conditions = new LegacyConditions();
  final LegacyStreams streams;
  final NavigableMap<String, RetentionRule> retentionRules = new TreeMap<>();
  long retentionVersion;
  long clock;

  private final ArrayDeque<LegacyTransaction> releasedSuccessors = new ArrayDeque<>();

  LegacyExecutor(StateEditor editor) {
    this.editor = editor;
    streams = new LegacyStreams(editor);
  }

  void raiseClock(long timestamp) {
    clock = Math.max(clock, timestamp);
  }

  void applyPrepare(LegacyPrepare prepare, long payloadPosition) {
    if (!table.isNewId(prepare.id(), prepare.submitMicros())) {
      return;
    }
    boolean hasPredecessor = prepare.previousSequence() != 0;
    LegacyTransaction predecessor =
        hasPredecessor ? table.findTransaction(prepare.getPreviousId()) : null;
    LegacyTransaction transaction =
        table.createTransaction(prepare.id(), prepare.submitMicros(), prepare.watermark());
    transaction.proposal = ++clock;
    boolean isChainBroken =
        hasPredecessor && (predecessor == null || predecessor.outcome == Vote.ABORT);
    if (isChainBroken || !checkWrites(prepare)) {
      decideChain(transaction, Vote.ABORT);
      return;
    }
    transaction.setPrepare(prepare);
    transaction.payloadPosition = payloadPosition;
    prepare.writes().forEach(conditions::clearIntents);
    transaction.writes.forEach(streams::addWrite);
    if (predecessor != null && !predecessor.isDecided()) {
      transaction.waitFor(predecessor);
    }
    if (prepare.peers().length == 0) {
      applyDecide(transaction.ordinal, transaction.proposal);
    }
  }

  void applyFence(TransactionId id, long submitMicros) {
    if (table.isNewId(id, submitMicros)) {
      decideChain(table.createTransaction(id, submitMicros, 0), Vote.ABORT);
    }
  }

  /** {@code remoteVote} is the highest proposal of the other partitions, or an abort. */
  void applyDecide(long ordinal, long remoteVote) {
    LegacyTransaction transaction = table.unfinished.get(ordinal);
    if (transaction == null || transaction.isDecided()) {
      return;
    }
    if (transaction.isWaiting && remoteVote != Vote.ABORT) {
      transaction.remoteVote = remoteVote;
    } else {
      decideChain(transaction, combineVotes(transaction, remoteVote));
    }
  }

  /** Aborts a transaction if it still waits for its predecessor. */
  void applyRelease(long ordinal) {
    LegacyTransaction transaction = table.unfinished.get(ordinal);
    if (transaction != null && transaction.isWaiting) {
      decideChain(transaction, Vote.ABORT);
    }
  }

  /** Finishes a transaction that all its partitions have published. */
  void applySettle(long ordinal, long[] offsets) {
    LegacyTransaction transaction = table.unfinished.get(ordinal);
    if (transaction != null && transaction.isPublished()) {
      IdempotencyKey key = transaction.getPrepare().key();
      if (key != null) {
        editor.addKey(key, transaction.outcome, offsets);
      }
      transaction.settledOffsets = offsets;
      table.finishTransaction(transaction);
    }
  }

  /** Version 0, which only data format 1 has, always applies. */
  void applyRetention(long version, RetentionRule rule) {
    if (version > retentionVersion || version == 0) {
      retentionVersion = version;
      retentionRules.compute(rule.prefix(), (_, _) -> rule.isRemoval() ? null : rule);
    }
  }

  private boolean checkWrites(LegacyPrepare prepare) {
    for (LegacyWrite write : prepare.writes()) {
      Stream stream = editor.getStream(write.name());
      if (!conditions.checkWrite(write, stream, streams.getQueue(stream))) {
        return false;
      }
    }
    return true;
  }

  private static long combineVotes(LegacyTransaction transaction, long remoteVote) {
    return remoteVote == Vote.ABORT ? Vote.ABORT : Math.max(transaction.proposal, remoteVote);
  }

  /** Decides a transaction, and then every successor whose outcome follows from that. */
  private void decideChain(LegacyTransaction transaction, long outcome) {
    setOutcome(transaction, outcome);
    while (!releasedSuccessors.isEmpty()) {
      LegacyTransaction successor = releasedSuccessors.remove();
      if (successor.remoteVote == Vote.UNDECIDED) {
        streams.publishStreams(successor.writes, this::settleIfLocal);
      } else {
        setOutcome(successor, combineVotes(successor, successor.remoteVote));
      }
    }
  }

  private void setOutcome(LegacyTransaction transaction, long outcome) {
    transaction.outcome = outcome;
    transaction.isWaiting = false;
    raiseClock(outcome);
    List<QueuedWrite> writes = transaction.writes;
    if (outcome == Vote.ABORT) {
      writes.forEach(streams::removeWrite);
      table.finishTransaction(transaction);
    } else {
      streams.reorderWrites(transaction);
    }
    releaseSuccessors(transaction);
    streams.publishStreams(writes, this::settleIfLocal);
  }

  private void releaseSuccessors(LegacyTransaction predecessor) {
    for (LegacyTransaction successor : predecessor.successors.reversed()) {
      if (!successor.isWaiting) {
        continue;
      }
      releasedSuccessors.add(successor);
      if (predecessor.outcome == Vote.ABORT) {
        successor.remoteVote = Vote.ABORT;
      } else {
        successor.isWaiting = false;
        successor.proposal = Math.max(successor.proposal, predecessor.outcome + 1);
        streams.reorderWrites(successor);
      }
    }
    predecessor.successors.clear();
  }

  /** A transaction within one partition has no SETTLE operation. */
  private void settleIfLocal(LegacyTransaction transaction) {
    if (transaction.getPrepare().peers().length == 0) {
      long[] offsets = new long[transaction.writes.size()];
      transaction.writes.forEach(write -> offsets[write.content.streamIndex()] = write.offset);
      applySettle(transaction.ordinal, offsets);
    }
  }
}
