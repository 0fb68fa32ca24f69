package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.WarmableSet;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Transaction;
import io.tandemlog.server.partition.state.TransactionTable;
import io.tandemlog.server.replication.Replica;
import it.unimi.dsi.fastutil.Hash;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Drives a partition's transactions while this replica leads it: exchanges votes, logs decisions
 * and reports results. Everything it sends is a fact from the applied log, so a deposed leader that
 * keeps running can only repeat true statements.
 */
public final class CommitDriver {
  private static final ErrorDetail RECOVERY_ABORT =
      ErrorDetail.of(ErrorCode.ABORTED, "the transaction was aborted during recovery");

  /** How long a client has to restore a lost PREPARE, by sending its transaction again. */
  private static final long RESEND_GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoopContext context;
  private final Replica replica;
  private final long startNanos;
  private final TransactionTable transactions;
  private final EntryWriter entries;
  private final CommitMessages messages;
  private final Admission admission;
  private final InDoubtResolver inDoubtResolver;
  private final ExpiryDriver expiry;
  private final WarmableSet<CommitAttempt> attempts =
      new WarmableSet<>(64, Hash.VERY_FAST_LOAD_FACTOR);

  public CommitDriver(
      LoopContext context,
      Replica replica,
      PartitionState state,
      EntryWriter entries,
      LeaderSettings settings) {
    this.context = context;
    this.replica = replica;
    startNanos = context.loop().getNanos();
    this.transactions = state.getTransactions();
    this.entries = entries;
    messages = new CommitMessages(context, state.getPartitionId());
    admission = new Admission(context, replica, state, entries, settings);
    inDoubtResolver = new InDoubtResolver(context, attempts, entries, messages);
    expiry = new ExpiryDriver(context, replica, state, entries, settings);
  }

  /** Takes over the transactions that earlier leaders left unfinished. */
  public void start() {
    for (Transaction transaction : transactions.getUnfinished()) {
      context.counters().increment("commit.inherited");
      CommitAttempt attempt = getOrCreateAttempt(transaction);
      Prepare prepare = transaction.getPrepare();
      attempt.isAdmitted = true;
      if (prepare.key() != null) {
        admission.claimKey(attempt, prepare.key());
      }
      attempt.attach(transaction);
      advanceTransaction(attempt, transaction);
      inDoubtResolver.queryPeers(attempt);
    }
    expiry.start();
  }

  public void close() {
    attempts.forEach(CommitAttempt::detach);
    admission.close();
    inDoubtResolver.close();
    expiry.close();
  }

  public boolean isAnyDiskFull() {
    return admission.isAnyDiskFull();
  }

  public InDoubtResolver getInDoubtResolver() {
    return inDoubtResolver;
  }

  public void warmPrepare(ByteBuf body, CacheWarmer warmer) {
    TransactionId id = Prepare.readId(body.skipBytes(1 + Long.BYTES));
    warmAttempt(id, warmer);
    transactions.warmClient(id, warmer);
  }

  public void warmAttempt(TransactionId id, CacheWarmer warmer) {
    attempts.warmLookup(id.hashCode(), warmer);
  }

  public void onPrepare(int gatewayNodeId, CommitProtocol.PrepareView message) {
    Prepare prepare = message.getPrepare();
    CommitAttempt attempt = getOrCreateAttempt(prepare.id());
    attempt.gatewayNodeId = gatewayNodeId;

    if (attempt.transaction != null) {
      context.counters().increment("commit.prepare_repeated");
      attempt.isVoteSent = false;
      advanceTransaction(attempt, attempt.transaction);
      return;
    }
    attempt.peers = prepare.peers();
    attempt.isCoordinator = prepare.isCoordinator();
    if (!attempt.isAdmitted
        && !finishIfKnown(attempt, prepare.submitMicros(), prepare.contentDigest())) {
      attempt.isAdmitted = true;
      inDoubtResolver.startTimer(attempt, message.getPayload().readableBytes());
      admission.admit(attempt, prepare, message.getSeenTimestamp(), message.getPayload());
    }
  }

  public void onVote(ByteBuf body) {
    TransactionId id = TransactionId.read(body);
    int peer = Wire.readVarintAsInt(body);
    long vote = body.readLong();
    ErrorDetail refusal = vote == Operation.ABORT ? ErrorDetail.read(body) : null;
    CommitAttempt attempt = attempts.get(id);
    if (attempt == null) {
      Transaction finished = transactions.find(id);
      if (finished != null) {
        if (finished.isAborted() && refusal == null) {
          messages.sendNoVote(peer, id, getAbortReason(finished));
        }
        return;
      }
      // The vote overtook the PREPARE. If that never arrives, the timer drops the attempt.
      attempt = getOrCreateAttempt(id);
    }
    if (attempt.isForeignPartition(peer)) {
      return;
    }
    if (refusal == null) {
      attempt.addYesVote(peer, vote, body.readInt());
    } else {
      attempt.addNoVote(peer, refusal);
    }
    if (attempt.transaction != null) {
      advanceTransaction(attempt, attempt.transaction);
    }
  }

  public void onQuery(ByteBuf body) {
    TransactionId id = TransactionId.read(body);
    int peer = Wire.readVarintAsInt(body);
    long submitMicros = body.readLong();
    boolean isFromCoordinator = body.readBoolean();
    int contentDigest = body.readInt();
    if (isOtherTransaction(id, peer, isFromCoordinator)) {
      messages.sendNoVote(peer, id, RECOVERY_ABORT);
      return;
    }
    CommitAttempt attempt = getOrCreateAttempt(id);
    if (attempt.transaction != null) {
      inDoubtResolver.repeatAnswer(attempt, attempt.transaction, peer);
      return;
    }
    attempt.addPeer(peer);
    if (!attempt.isAdmitted && !finishIfKnown(attempt, submitMicros, contentDigest)) {
      context.counters().increment("commit.fenced");
      attempt.isAdmitted = true;
      entries.append(new Operation.Fence(id, submitMicros));
    }
  }

  public void onPublished(ByteBuf body) {
    TransactionId id = TransactionId.read(body);
    int peer = Wire.readVarintAsInt(body);
    long submitMicros = body.readLong();
    CommitAttempt attempt = attempts.get(id);
    if (attempt == null || attempt.transaction == null) {
      // A participant publishes only after this partition's PREPARE, so an obsolete id has settled.
      if (transactions.find(id) != null || transactions.isObsolete(id, submitMicros)) {
        context.counters().increment("commit.settle_repeated");
        messages.sendSettled(peer, id);
      } else {
        settleIfLost(id, peer);
      }
      return;
    }
    if (!attempt.isCoordinator || attempt.isForeignPartition(peer)) {
      // A client has reused the id after this partition forgot it, so the peer has no coordinator.
      messages.sendSettled(peer, id);
      return;
    }
    long[] offsets = attempt.collectOffsets(attempt.transaction);
    for (int remaining = Wire.readLength(body); remaining > 0; remaining--) {
      int streamIndex = Wire.readVarintAsInt(body);
      long offset = Wire.readVarint(body);
      // The index is out of range only if a client has sent one id with different contents.
      if (streamIndex < offsets.length) {
        offsets[streamIndex] = offset;
      }
    }
    attempt.publishers = attempt.publishers != null ? attempt.publishers : new PartitionSet();
    attempt.publishers.add(peer);
    advanceTransaction(attempt, attempt.transaction);
  }

  public void onSettled(ByteBuf body) {
    CommitAttempt attempt = attempts.get(TransactionId.read(body));
    if (attempt != null
        && attempt.transaction != null
        && attempt.transaction.isPublished()
        && !attempt.isCoordinator) {
      logSettle(attempt, attempt.transaction, new long[0]);
    }
  }

  public void onFinish(Operation.Finish finish) {
    if (transactions.hasClient(finish.clientId())) {
      entries.appendLazily(finish);
    }
  }

  /** Handles a PREPARE or FENCE that had no effect, because its id became obsolete meanwhile. */
  public void onIgnored(TransactionId id) {
    finishObsoleteAttempt(requireNonNull(attempts.get(id)));
  }

  public void onProgress(Transaction transaction) {
    CommitAttempt attempt =
        transaction.getLeaderState() instanceof CommitAttempt attached
            ? attached
            : requireNonNull(attempts.get(transaction));
    if (transaction.isFinished()) {
      finish(attempt, transaction);
      return;
    }
    if (attempt.transaction == null) {
      attempt.attach(transaction);
    }
    advanceTransaction(attempt, transaction);
  }

  /** Returns the partitions whose vote an undecided transaction still needs. */
  public int[] findMissingVoters(Transaction transaction) {
    CommitAttempt attempt = requireNonNull(attempts.get(transaction));
    return Arrays.stream(attempt.peers).filter(peer -> !attempt.voters.contains(peer)).toArray();
  }

  /**
   * Returns whether what this partition knows under {@code id} cannot be the transaction that
   * {@code peer} asks about. Either a client has reused the id, and without a no vote the peer
   * would wait for ever, or the asking leader is deposed and can log nothing.
   */
  private boolean isOtherTransaction(TransactionId id, int peer, boolean isPeerCoordinator) {
    CommitAttempt attempt = attempts.get(id);
    if (attempt != null && attempt.transaction != null) {
      return attempt.isForeignPartition(peer) || attempt.isCoordinator == isPeerCoordinator;
    }
    Transaction finished = transactions.find(id);
    return isPeerCoordinator && finished != null && !finished.isAborted();
  }

  private CommitAttempt getOrCreateAttempt(TransactionId id) {
    CommitAttempt attempt = attempts.get(id);
    if (attempt == null) {
      attempt = new CommitAttempt(id, context.loop().getNanos());
      attempts.add(attempt);
      inDoubtResolver.startTimer(attempt, 0);
    }
    return attempt;
  }

  /** Takes every step that the transaction's state and the received messages allow. */
  private void advanceTransaction(CommitAttempt attempt, Transaction transaction) {
    if (attempt.peers.length == 0) {
      return;
    }
    long vote = attempt.isVoteSent ? Transaction.UNDECIDED : attempt.getOutgoingVote(transaction);
    if (vote != Transaction.UNDECIDED) {
      attempt.isVoteSent = true;
      for (int peer : attempt.peers) {
        messages.sendYesVote(peer, transaction, vote);
      }
    }
    if (!transaction.isDecided()) {
      logDecisionIfKnown(attempt, transaction);
    } else if (transaction.isPublished()) {
      reportPublication(attempt, transaction);
    }
  }

  private void logDecisionIfKnown(CommitAttempt attempt, Transaction transaction) {
    long remoteVote = attempt.getRemoteVote();
    if (remoteVote == Transaction.UNDECIDED) {
      return;
    }
    if (!attempt.isDecideLogged) {
      attempt.isDecideLogged = true;
      // A failed condition is reported only from here, where this partition's key check has passed.
      transaction.setAbortReason(attempt.remoteRefusal);
      entries.append(new Operation.Decide(transaction.getOrdinal(), remoteVote));
    }
  }

  private void reportPublication(CommitAttempt attempt, Transaction transaction) {
    if (!attempt.isCoordinator) {
      if (!attempt.isPublicationReported) {
        attempt.isPublicationReported = true;
        messages.sendPublished(attempt.peers[0], transaction);
      }
      return;
    }
    long[] offsets = attempt.collectOffsets(transaction);
    boolean isComplete = attempt.haveAllPeersPublished();
    if (isComplete) {
      messages.sendOffsets(attempt, CommitStatus.COMMITTED, transaction.getOutcome(), offsets);
      logSettle(attempt, transaction, offsets);
    } else if (attempt.remoteRefusal != null) {
      // That peer will never publish, because it lost its part in a recovery. The result waits for
      // the log.
      logSettle(attempt, transaction, involvesRecoveredPartition(attempt) ? new long[0] : offsets);
    }
  }

  private boolean involvesRecoveredPartition(CommitAttempt attempt) {
    return isRecovered(replica.getGroupId())
        || Arrays.stream(attempt.peers).anyMatch(this::isRecovered);
  }

  private boolean isRecovered(int partitionId) {
    return context.cluster().getHistoryEpoch(partitionId) > 0;
  }

  /**
   * Releases a participant whose coordinator's PREPARE was lost in a recovery. A deposed leader
   * also lacks PREPAREs, so leadership is confirmed first.
   */
  private void settleIfLost(TransactionId id, int peer) {
    if (isRecovered(replica.getGroupId())
        && context.loop().getNanos() - startNanos > RESEND_GRACE_NANOS) {
      replica.confirmLeadership(
          () -> {
            CommitAttempt attempt = attempts.get(id);
            if (transactions.find(id) == null && (attempt == null || !attempt.isAdmitted)) {
              context.counters().increment("commit.coordinator_lost");
              messages.sendSettled(peer, id);
            }
          });
    }
  }

  private void logSettle(CommitAttempt attempt, Transaction transaction, long[] offsets) {
    if (!attempt.isSettleLogged) {
      attempt.isSettleLogged = true;
      entries.appendLazily(new Operation.Settle(transaction.getOrdinal(), offsets));
    }
  }

  /** Answers for an id that has finished or is obsolete, and returns whether it is either. */
  private boolean finishIfKnown(CommitAttempt attempt, long submitMicros, int contentDigest) {
    Transaction finished = transactions.find(attempt);
    if (finished != null) {
      context.counters().increment("commit.answer_repeated");
      if (!finished.isAborted()) {
        voteOnSettled(attempt, finished, contentDigest);
      }
      finish(attempt, finished);
      return true;
    }
    if (transactions.isObsolete(attempt, submitMicros)) {
      finishObsoleteAttempt(attempt);
      return true;
    }
    return false;
  }

  /**
   * Every partition of a settled transaction has logged its decision, so a peer that still needs a
   * vote has other content under the id, or a deposed leader. The exception is a participant that
   * lost its part in a recovery, and now has it again from the client.
   */
  private void voteOnSettled(CommitAttempt attempt, Transaction settled, int contentDigest) {
    for (int peer : attempt.peers) {
      if (isRecovered(peer)) {
        messages.sendYesVote(peer, settled, settled.getOutcome(), contentDigest);
      } else {
        messages.sendNoVote(peer, settled, RECOVERY_ABORT);
      }
    }
  }

  private void finish(CommitAttempt attempt, Transaction transaction) {
    removeAttempt(attempt);
    if (!transaction.isAborted()) {
      long[] offsets = transaction.getSettledOffsets();
      messages.sendOffsets(attempt, CommitStatus.COMMITTED, transaction.getOutcome(), offsets);
      for (int i = 0; attempt.isCoordinator && i < attempt.peers.length; i++) {
        messages.sendSettled(attempt.peers[i], transaction);
      }
      return;
    }
    context.counters().increment("commit.aborted");
    if (attempt.localRefusal != null) {
      transaction.setAbortReason(attempt.localRefusal);
    }
    ErrorDetail reason = getAbortReason(transaction);
    for (int peer : attempt.peers) {
      messages.sendNoVote(peer, transaction, reason);
    }
    if (attempt.original != null) {
      int status = attempt.isKeyMismatch ? CommitStatus.KEY_MISMATCH : CommitStatus.DUPLICATE;
      messages.sendOffsets(
          attempt, status, attempt.original.timestamp(), attempt.original.offsets());
    } else {
      messages.sendAborted(attempt, reason);
    }
  }

  /**
   * An obsolete id can never be prepared here again, but it may have committed and been forgotten.
   */
  private void finishObsoleteAttempt(CommitAttempt attempt) {
    context.counters().increment("commit.obsolete_id");
    removeAttempt(attempt);
    for (int peer : attempt.peers) {
      messages.sendNoVote(peer, attempt, RECOVERY_ABORT);
    }
    messages.sendExpired(attempt);
  }

  private void removeAttempt(CommitAttempt attempt) {
    attempts.remove(attempt);
    attempt.detach();
    admission.releaseKey(attempt);
  }

  private static ErrorDetail getAbortReason(Transaction transaction) {
    return Objects.requireNonNullElse(transaction.getAbortReason(), RECOVERY_ABORT);
  }
}
