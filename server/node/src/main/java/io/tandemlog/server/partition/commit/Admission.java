package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.DeferredTask;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.state.ClientTable;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.partition.state.TransactionResult;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes a new transaction's PREPARE: logs a yes vote with a proposal, or a fence.
 *
 * <p>A PREPARE is held in memory until its streams and its key are loaded, and the outcome of the
 * sender's preceding transaction is known. Even a transaction that will fail waits, so that its
 * successors cannot overtake that predecessor.
 */
final class Admission {
  private static final AbortReason PREDECESSOR_ABORTED =
      new AbortReason.Refusal(
          ErrorDetail.of(
              ErrorCode.ABORTED, "the sender's preceding transaction did not commit in time"));
  private static final long DISK_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A smaller payload would keep the buffer of a whole batch of messages. */
  private static final int MAX_COPIED_BYTES = 256 << 10;

  /** A stream with this many unpublished writes counts as busy. */
  private static final int BUSY_PENDING_COUNT = 4;

  /** A released transaction takes about this many replication rounds longer than a held one. */
  private static final int LEAD_ROUND_COUNT = 2;

  final Conditions conditions;

  /** Whether a {@link SplitDrain} is running. */
  boolean isDraining;

  private final Overlay overlay;
  private final LoopContext context;
  private final StreamCache streams;
  private final KeyChecker keys;
  private final AttemptDriver driver;
  private final CommitMessages messages;
  private final DeferredTask resumeTask;

  /** Held candidates to examine again. With a queue, a long chain needs no recursion. */
  private final ArrayDeque<Candidate> resumedCandidates = new ArrayDeque<>();

  /** The coordinators whose votes come so late that their PREPAREs would block other records. */
  private final BitSet lateCoordinators = new BitSet();

  private final long resendEndNanos;
  private long diskCheckNanos;
  private boolean isDiskFull;

  /** A PREPARE that is not executed yet. Running it has it examined again. */
  final class Candidate implements Runnable {
    final Attempt attempt;
    final long seenTimestamp;
    ByteBuf payload;
    @Nullable Attempt predecessor;
    @Nullable ErrorDetail gatewayRefusal;
    KeyChecker.@Nullable Lookup keyLookup;
    int loadCount;
    boolean awaitsVote;

    /** Null unless it is held for a predecessor, in a cluster that releases participants. */
    @Nullable HeldChain chain;

    /** Whether it is held for the PREPARE of {@code predecessor}, and not yet for its outcome. */
    boolean awaitsResend;

    Candidate(Attempt attempt, long seenTimestamp, ByteBuf payload) {
      this.attempt = attempt;
      this.seenTimestamp = seenTimestamp;
      this.payload = payload;
    }

    @Override
    public void run() {
      resumedCandidates.add(this);
      resumeTask.markReady();
    }

    void onStreamLoaded() {
      if (--loadCount == 0) {
        run();
      }
    }

    boolean isPredecessorUndecided() {
      return predecessor != null && !predecessor.isDecided();
    }

    boolean isVoteMissing() {
      return awaitsVote && attempt.isLastVoter() && !attempt.votes.allHaveAnyFlag(PeerVotes.VOTED);
    }

    long getHeapBytes() {
      return (long) payload.readableBytes()
          + attempt.getPrepare().getEncoded().length
          + Limits.COMMIT_OVERHEAD_BYTES;
    }
  }

  Admission(Overlay overlay, KeyChecker keys, AttemptDriver driver, CommitMessages messages) {
    this.messages = messages;
    this.overlay = overlay;
    this.keys = keys;
    this.driver = driver;
    conditions = new Conditions(overlay.contendedValues, overlay.memory);
    context = overlay.context;
    streams = overlay.state.getStreams();
    resumeTask = new DeferredTask(context.loop(), this::resumeCandidates);
    diskCheckNanos = overlay.getNanos();
    resendEndNanos = overlay.getNanos() + Timeouts.RESEND_NANOS;
  }

  /**
   * Executes the attempt's PREPARE, now or later. {@code payload} is valid only during the call.
   */
  void admit(
      Attempt attempt,
      long seenTimestamp,
      long tokenVersion,
      @Nullable ErrorDetail gatewayRefusal,
      ByteBuf payload) {
    Candidate candidate = new Candidate(attempt, seenTimestamp, payload);
    candidate.gatewayRefusal = gatewayRefusal;
    ErrorDetail refusal = findRefusal(attempt, seenTimestamp, tokenVersion);
    if (refusal != null) {
      overlay.countEvent("commit.refused_by_leader." + refusal.code());
      if (refusal.code() == ErrorCode.DISK_FULL) {
        int target = MessageTargets.ofLoop(attempt.gatewayLoopIndex);
        context.messenger().send(attempt.gatewayNodeId, target, CommitProtocol.DISK_FULL, refusal);
      }
      driver.logFence(attempt, new AbortReason.Refusal(refusal));
    } else if (!linkPredecessor(candidate)) {
      driver.logFence(attempt, PREDECESSOR_ABORTED);
    } else {
      candidate.keyLookup =
          attempt.getPrepare().getKey() == null
              ? null
              : new KeyChecker.Lookup(attempt.getPrepare(), candidate);
      loadStreams(candidate);
      candidate.awaitsVote =
          attempt.isLastVoter()
              && !attempt.isCoordinator()
              && (attempt.getPrepare().hasLargePeers()
                  || hasBusyStream(attempt)
                  || lateCoordinators.get(attempt.votes.getPartition(0)));
      attempt.outcomeDueNanos =
          overlay.getNanos() + Timeouts.getRecoveryNanos(attempt.getPrepare());
      if (isReady(candidate)) {
        executePrepare(candidate);
      } else {
        holdCandidate(candidate);
      }
    }
  }

  /**
   * A PREPARE row without the vote would make such a stream wait for its slowest sender, and a next
   * leader could not abort it.
   */
  private boolean hasBusyStream(Attempt attempt) {
    for (PendingWrite write : attempt.writes) {
      if (write.stream.getOverlay().getPendingCount() >= BUSY_PENDING_COUNT) {
        return context.cluster().canHavePartialOutage();
      }
    }
    return false;
  }

  /** Holds the coordinator's next PREPAREs until their votes arrive, as long as those are late. */
  void markCoordinatorLate(int partitionId) {
    lateCoordinators.set(partitionId);
  }

  /** Fences a held attempt that still waits for another partition, to free its other streams. */
  void onHoldTimeout(Attempt attempt) {
    Candidate candidate = requireNonNull(attempt.candidate);
    if (candidate.isPredecessorUndecided() || candidate.isVoteMissing()) {
      overlay.countEvent("commit.hold_timed_out");
      endHold(candidate);
      driver.logFence(attempt, candidate.awaitsVote ? AbortReason.UNKNOWN : PREDECESSOR_ABORTED);
      candidate.payload.release();
    }
  }

  boolean isAnyDiskFull() {
    long nowNanos = overlay.getNanos();
    if (nowNanos - diskCheckNanos >= 0) {
      diskCheckNanos = nowNanos + DISK_CHECK_INTERVAL_NANOS;
      isDiskFull =
          context.log().isNearlyFull()
              || Arrays.stream(overlay.replica.getPeerVoters())
                  .anyMatch(context.cluster()::isPeerDiskNearlyFull);
    }
    return isDiskFull;
  }

  void close() {
    for (Attempt attempt : overlay.listAttempts()) {
      Candidate candidate = attempt.candidate;
      if (candidate != null) {
        endHold(candidate);
        candidate.payload.release();
      }
    }
  }

  private @Nullable ErrorDetail findRefusal(
      Attempt attempt, long seenTimestamp, long tokenVersion) {
    String refusal =
        isDraining ? "it is being split" : overlay.replica.findWriteRefusal(tokenVersion);
    if (refusal != null) {
      return createRefusal(ErrorCode.UNAVAILABLE, refusal);
    }
    // The remaining memory is for the transactions that can finish during the outage.
    if ((overlay.memory.isBlockedShareExceeded() && overlay.findLeaderlessPeer(attempt) >= 0)
        || !overlay.memory.tryAdmit(attempt.getPrepare())) {
      return createRefusal(ErrorCode.OVERLOADED, "its leader's queue is full");
    }
    if (isAnyDiskFull()) {
      return createRefusal(ErrorCode.DISK_FULL, "a replica's disk is nearly full");
    }
    String problem = overlay.clock.checkSeenTimestamp(seenTimestamp);
    return problem == null ? null : createRefusal(ErrorCode.UNAVAILABLE, problem);
  }

  private ErrorDetail createRefusal(ErrorCode code, String problem) {
    int partitionId = overlay.state.getPartitionId();
    return new ErrorDetail(
        code, "partition " + partitionId + " refuses writes: " + problem, "", "", partitionId);
  }

  /** Returns false if the predecessor is unknown, or has finished with an abort that cascades. */
  private boolean linkPredecessor(Candidate candidate) {
    Prepare prepare = candidate.attempt.getPrepare();
    if (prepare.getPreviousSequence() == 0) {
      return true;
    }
    TransactionId previousId = new TransactionId(prepare.clientId, prepare.getPreviousSequence());
    Attempt predecessor = overlay.findAttempt(previousId);
    // This PREPARE may have overtaken the resend of a predecessor that the last leader dropped.
    boolean expectsResends = overlay.getNanos() - resendEndNanos < 0;
    if (predecessor == null) {
      ClientTable clients = overlay.state.getClients();
      TransactionResult result = clients.findResult(previousId);
      if (result != null) {
        return !prepare.hasOtherPredecessor(result.submitMicros(), result.vote().contentDigest())
            && (result.vote().value() != Vote.ABORT || survivesAbort(result.vote().reason()));
      } else if (!expectsResends || clients.isObsolete(previousId, Long.MAX_VALUE)) {
        return false;
      }
      predecessor = new Attempt(previousId, overlay.getNanos());
      overlay.addToMap(predecessor);
      overlay.timeouts.setDeadline(predecessor, resendEndNanos);
    }
    candidate.predecessor = predecessor;
    return expectsResends || predecessor.stage != Attempt.Stage.AWAITING_PREPARE;
  }

  /**
   * Returns whether a transaction goes on after its predecessor has aborted with {@code reason}.
   */
  private static boolean survivesAbort(AbortReason reason) {
    return reason.isFinal();
  }

  private void loadStreams(Candidate candidate) {
    overlay.resolveWrites(candidate.attempt);
    for (PendingWrite write : candidate.attempt.writes) {
      if (!write.isStreamLoaded()) {
        overlay.countEvent("commit.waited_for_stream");
        candidate.loadCount++;
        streams.loadForWrite(write, candidate::onStreamLoaded);
      }
    }
  }

  /** The key comes first, so that its read overlaps the other waits. */
  private boolean isReady(Candidate candidate) {
    return (candidate.keyLookup == null || keys.tryResolve(candidate.keyLookup))
        && candidate.loadCount == 0
        && !candidate.isPredecessorUndecided()
        && !candidate.isVoteMissing();
  }

  private void holdCandidate(Candidate candidate) {
    Attempt attempt = candidate.attempt;
    ByteBuf payload = candidate.payload;
    candidate.payload =
        payload.readableBytes() > MAX_COPIED_BYTES
            ? payload.retainedSlice()
            : context.loop().getAllocator().buffer(payload.readableBytes()).writeBytes(payload);
    attempt.candidate = candidate;
    overlay.addToMap(attempt);
    overlay.memory.queueBudget.chargeBytes(candidate.getHeapBytes());
    for (PendingWrite write : attempt.writes) {
      streams.pinForWrite(write.stream);
    }
    if (candidate.isPredecessorUndecided()) {
      addToChain(candidate);
      awaitPredecessor(candidate);
    } else if (candidate.isVoteMissing()) {
      overlay.countEvent("commit.held_for_late_vote");
      long transferNanos = Prepare.getTransferNanos(attempt.getPrepare().peerBytes);
      overlay.timeouts.setDeadline(
          attempt, overlay.getNanos() + Timeouts.MAX_RECOVERY_NANOS + transferNanos);
    }
  }

  private void addToChain(Candidate candidate) {
    if (context.cluster().canReleaseParticipants()) {
      Candidate previous = requireNonNull(candidate.predecessor).candidate;
      candidate.chain =
          previous == null || previous.chain == null ? new HeldChain() : previous.chain;
      candidate.chain.addAttempt(candidate.attempt);
    }
  }

  private void awaitPredecessor(Candidate candidate) {
    Attempt attempt = candidate.attempt;
    Attempt predecessor = requireNonNull(candidate.predecessor);
    predecessor.addListener(candidate);
    attempt.outcomeDueNanos += Math.max(0, predecessor.outcomeDueNanos - attempt.outcomeDueNanos);
    candidate.awaitsResend = predecessor.stage == Attempt.Stage.AWAITING_PREPARE;
    if (candidate.awaitsResend) {
      overlay.countEvent("commit.held_for_resend");
    }
    overlay.timeouts.cancelDeadline(attempt);
    overlay.timeouts.setDeadline(
        attempt, candidate.awaitsResend ? resendEndNanos : attempt.outcomeDueNanos);
  }

  /** Reports that a held attempt has received a vote. */
  void onVote(Attempt attempt) {
    Candidate candidate = attempt.candidate;
    if (candidate != null && candidate.awaitsVote) {
      candidate.run();
    }
  }

  private void resumeCandidates() {
    while (!resumedCandidates.isEmpty()) {
      Candidate candidate = resumedCandidates.remove();
      if (overlay.isClosed() || candidate.attempt.stage != Attempt.Stage.HELD) {
        continue;
      }
      if (isReady(candidate)) {
        endHold(candidate);
        executePrepare(candidate);
        candidate.payload.release();
      } else if (candidate.awaitsResend
          && candidate.isPredecessorUndecided()
          && requireNonNull(candidate.predecessor).prepare != null) {
        awaitPredecessor(candidate);
      }
    }
  }

  /** The caller releases the payload. */
  private void endHold(Candidate candidate) {
    candidate.attempt.candidate = null;
    overlay.memory.queueBudget.releaseBytes(candidate.getHeapBytes());
    overlay.timeouts.cancelDeadline(candidate.attempt);
    for (PendingWrite write : candidate.attempt.writes) {
      streams.unpinForWrite(write.stream);
    }
  }

  private void executePrepare(Candidate candidate) {
    Attempt attempt = candidate.attempt;
    if (candidate.awaitsVote
        && overlay.getNanos() - attempt.startNanos < Timeouts.LATE_VOTE_NANOS) {
      lateCoordinators.clear(attempt.votes.getPartition(0));
    }
    if (candidate.predecessor != null && !candidate.predecessor.isAborted()) {
      // The checks below, and the order of the two, rely on the timestamp.
      driver.logTimestamp(candidate.predecessor);
    }
    AbortReason reason = findAbortReason(candidate);
    if (reason == null) {
      if (candidate.chain != null) {
        candidate.chain.releaseParticipants(attempt, messages);
      }
      driver.logPrepare(attempt, takeProposal(candidate), candidate.payload);
      if (candidate.awaitsVote && attempt.isDecided() && !attempt.isAborted()) {
        // The next leader then needs no vote either.
        driver.logTimestamp(attempt);
      }
    } else {
      driver.logFence(attempt, reason);
    }
  }

  /**
   * A participant that logs without the vote that it has awaited proposes a later timestamp, so
   * that the records that it logs in the meantime do not wait for the outcome.
   */
  private long takeProposal(Candidate candidate) {
    if (!candidate.awaitsVote || candidate.attempt.votes.allHaveAnyFlag(PeerVotes.VOTED)) {
      return overlay.clock.takeProposal(candidate.seenTimestamp);
    }
    long leadNanos = LEAD_ROUND_COUNT * overlay.entries.getMeanLatencyNanos();
    return overlay.clock.takeLateProposal(
        candidate.seenTimestamp, TimeUnit.NANOSECONDS.toMicros(leadNanos));
  }

  /** A stream that has had a record has passed this check, so most writes need no second hash. */
  private @Nullable ErrorDetail checkHashRange(Attempt attempt) {
    ErrorDetail error = null;
    for (PendingWrite write : attempt.writes) {
      if (error == null && write.stream.getNextOffset() == 0) {
        error =
            context
                .cluster()
                .getPartitions()
                .checkOwner(overlay.state.getPartitionId(), write.stream.getBytes());
      }
    }
    return error;
  }

  /** In any other order, a final reason could be false or could hide that the key has committed. */
  private @Nullable AbortReason findAbortReason(Candidate candidate) {
    if (overlay.state.getRestore().isBlocking()) {
      return new AbortReason.Refusal(ErrorDetail.RESTORE_RUNNING);
    }
    Attempt attempt = candidate.attempt;
    Attempt predecessor = candidate.predecessor;
    if (predecessor != null
        && ((predecessor.isAborted() && !survivesAbort(predecessor.abortReason))
            || attempt
                .getPrepare()
                .hasOtherPredecessor(predecessor.submitMicros, predecessor.contentDigest))) {
      return PREDECESSOR_ABORTED;
    }
    if (overlay.state.getClients().isObsolete(attempt, attempt.submitMicros)) {
      return AbortReason.UNKNOWN;
    }
    AbortReason keyRefusal =
        candidate.keyLookup == null
            ? null
            : keys.findRefusal(candidate.keyLookup, attempt.submitMicros);
    if (keyRefusal != null) {
      return keyRefusal;
    } else if (candidate.gatewayRefusal != null) {
      return new AbortReason.Refusal(candidate.gatewayRefusal);
    }
    ErrorDetail rangeError = checkHashRange(attempt);
    if (rangeError != null) {
      return new AbortReason.Refusal(rangeError);
    }
    ErrorDetail outageError = overlay.blockedStreams.checkWrites(attempt);
    if (outageError != null) {
      return new AbortReason.Refusal(outageError);
    }
    ErrorDetail error = conditions.checkWrites(attempt.writes, overlay.getNanos());
    return error != null ? new AbortReason.Refusal(error) : attempt.votes.getAbortReason();
  }
}
