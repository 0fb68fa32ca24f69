package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.DeferredTask;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.Vote;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finishes the transactions whose messages are late or lost, by asking the other partitions. Its
 * timeouts affect only how soon that happens, never the outcome's safety. None of them expires
 * while the loop's other votes take about as long.
 */
final class InDoubtResolver {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Any vote of a peer carries its watermark, and the time between two grows with the number of
   * partitions. A query before then would add two packets to most transactions of a large cluster.
   */
  private static final long WATERMARK_NANOS_PER_PARTITION = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long MAX_WATERMARK_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int LATE_VOTE_ROUND_COUNT = 3;
  private static final AbortReason LATE_VOTE =
      new AbortReason.Refusal(
          ErrorDetail.of(
              ErrorCode.ABORTED, "another partition of the transaction did not vote in time"));

  private final Overlay overlay;
  private final Admission admission;
  private final AttemptDriver driver;
  private final CommitMessages messages;
  private final Forgetter forgetter;
  private final DeferredTask resetTask;

  // A failed node resets many routes at once, and one pass over the attempts serves them all.
  private final BitSet resetPartitions = new BitSet();
  private final BitSet resetNodes = new BitSet();

  private final Timer tickTimer;
  private boolean isExpediting;

  /** The value of {@link Overlay#voteTimeout} in this tick, with the extension for congestion. */
  private long minTimeoutNanos;

  InDoubtResolver(
      Overlay overlay, Admission admission, AttemptDriver driver, CommitMessages messages) {
    this.overlay = overlay;
    tickTimer = overlay.timers.createTimer(this::runTick);
    this.admission = admission;
    this.driver = driver;
    this.messages = messages;
    forgetter = new Forgetter(overlay);
    resetTask = new DeferredTask(overlay.context.loop(), this::recoverAfterResets);
  }

  /** Makes sure that ticks run. They stop when the overlay is empty. */
  void scheduleTick() {
    if (!tickTimer.isScheduled() && overlay.hasAttempts()) {
      tickTimer.scheduleWithin(TICK_NANOS);
    }
  }

  /** Recovers the transactions that involve a partition whose messages may have been lost. */
  void onRouteReset(int partitionId) {
    resetPartitions.set(partitionId);
    resetTask.markReady();
  }

  /** Recovers the transactions whose gateway may have died before it reached every partition. */
  void onPeerReset(int nodeId) {
    resetNodes.set(nodeId);
    resetTask.markReady();
  }

  /** Asks the peers for what the attempt lacks, as soon as its PREPARE is committed. */
  void requestQuery(Attempt attempt) {
    if (overlay.isPrepareCommitted(attempt)) {
      messages.queryMissingAnswers(attempt);
    } else {
      attempt.needsQuery = true;
    }
  }

  /**
   * Forgets or queries every attempt that can be, without the delays that save rows and messages.
   */
  void expediteAttempts() {
    long nowNanos = overlay.getNanos();
    forgetter.advanceMark(nowNanos, /* minAgeNanos= */ 0);
    for (Attempt attempt : overlay.listAttempts()) {
      if (attempt.isKept && overlay.watermarks.isDurable(attempt)) {
        attempt.nextQueryNanos = nowNanos;
        overlay.timeouts.setDeadline(attempt, nowNanos);
      }
    }
    isExpediting = true;
    runTick();
    isExpediting = false;
  }

  /** Gives the attempts with a retired peer their peers in the current map, and asks those. */
  void replaceRetiredPeers() {
    PartitionMap partitions = overlay.context.cluster().getPartitions();
    List<Attempt> affected = overlay.listAttempts();
    affected.removeIf(attempt -> !attempt.votes.hasPeerOutside(partitions));
    if (affected.isEmpty()) {
      return;
    }
    // A published attempt has released its PREPARE. It is live until it needs no peer any more.
    Long2ObjectOpenHashMap<Prepare> livePrepares = new Long2ObjectOpenHashMap<>();
    overlay
        .state
        .getTransactions()
        .forEach((live, ordinal) -> livePrepares.put(ordinal, live.getPrepare()));
    for (Attempt attempt : affected) {
      Prepare prepare =
          attempt.prepare != null ? attempt.prepare : livePrepares.get(attempt.ordinal);
      if (prepare != null) {
        overlay.countEvent("commit.peers_replaced");
        attempt.votes = attempt.votes.withPeers(prepare.findPeers(partitions), partitions);
        if (attempt.stage == Attempt.Stage.PREPARED && attempt.hasAllRows()) {
          overlay.recentAttempts.updateRecord(attempt);
        }
        releaseLastVote(attempt);
        requestQuery(attempt);
      }
    }
  }

  /**
   * Gives each attempt of a retired partition the answer of peers that have forgotten it, which is
   * a durable no. The other replicas have settled every attempt before they split, and no peer
   * answers a retired id. The partition's own descendants are not peers.
   */
  void abandonPeers() {
    PartitionMap partitions = overlay.context.cluster().getPartitions();
    IntList ownIds = partitions.listOwnerIds(overlay.state.getPartitionId());
    int recoveryNumber = overlay.entries.getRecoveryNumber();
    for (Attempt attempt : overlay.listAttempts()) {
      int[] peers =
          IntStream.range(0, attempt.votes.getCount())
              .map(attempt.votes::getPartition)
              .filter(id -> !ownIds.contains(id))
              .toArray();
      attempt.votes = new PeerVotes(peers);
      for (int i = 0; i < attempt.votes.getCount(); i++) {
        attempt.votes.addVote(i, Vote.ofAbort(recoveryNumber, AbortReason.UNKNOWN), recoveryNumber);
        attempt.votes.setFlag(i, PeerVotes.DURABLE);
      }
      if (attempt.stage == Attempt.Stage.PREPARED) {
        driver.advanceAttempt(attempt);
      }
    }
  }

  /**
   * Makes a last voter vote now, because its peer sends nothing before it has all votes. A
   * coordinator does so after a release, and after a split that has added a participant.
   */
  void releaseLastVote(Attempt attempt) {
    if (attempt.isLastVoter()) {
      overlay.countEvent("commit.last_vote_released");
      attempt.clearLastVoter();
      if (attempt.stage == Attempt.Stage.PREPARED) {
        driver.advanceAttempt(attempt);
      } else {
        admission.onVote(attempt);
      }
    }
  }

  private void recoverAfterResets() {
    if (overlay.isClosed()) {
      return;
    }
    messages.repeatNoVotes(resetPartitions);
    for (Attempt attempt : overlay.listAttempts()) {
      boolean isAffected = resetNodes.get(attempt.gatewayNodeId);
      for (int i = 0; i < attempt.votes.getCount(); i++) {
        if (resetPartitions.get(attempt.votes.getPartition(i))) {
          isAffected = true;
          // The answer to a new leader's query may have taken the old route.
          if (overlay.isPrepareCommitted(attempt)
              && (attempt.outcome <= 0 || !overlay.watermarks.isDurableAtPeer(attempt, i))) {
            messages.repeatVote(attempt, attempt.votes.getPartition(i));
          }
        }
      }
      if (isAffected) {
        requestQuery(attempt);
      }
    }
    resetPartitions.clear();
    resetNodes.clear();
  }

  private void runTick() {

    long nowNanos = overlay.getNanos();
    minTimeoutNanos =
        overlay.voteTimeout.computeNanos(nowNanos)
            + overlay.context.cluster().getTimeoutExtensionNanos();
    forgetter.sweepRecentAttempts(nowNanos, recent -> reviewAttempt(recent, nowNanos));
    for (Attempt attempt = overlay.timeouts.pollDue(nowNanos);
        attempt != null;
        attempt = overlay.timeouts.pollDue(nowNanos)) {
      if (attempt.stage != Attempt.Stage.PREPARED && isDelayUsual(attempt, nowNanos)) {
        overlay.timeouts.setDeadline(attempt, nowNanos + 1);
        continue;
      }
      switch (attempt.stage) {
        case AWAITING_PREPARE -> overlay.removeAttempt(attempt);
        case HELD -> admission.onHoldTimeout(attempt);
        case PREPARED -> reviewKeptAttempt(attempt, nowNanos);
        case FENCED, REMOVED ->
            throw new IllegalStateException(
                "attempt " + attempt + " has a deadline in stage " + attempt.stage);
      }
    }
    forgetter.logMark();
    scheduleTick();
  }

  private void reviewKeptAttempt(Attempt attempt, long nowNanos) {
    if (forgetter.tryForget(attempt, /* mayLogResult= */ true)) {
      return;
    }
    reviewAttempt(attempt, nowNanos);
    overlay.memory.setBlocked(attempt, waitsForOutage(attempt));
    boolean isChangeExpected =
        mayAbortAlone(attempt)
            || (attempt.hasAllRows() && !overlay.watermarks.isDurable(attempt))
            || nowNanos - attempt.nextQueryNanos >= 0;
    overlay.timeouts.setDeadline(attempt, isChangeExpected ? nowNanos + 1 : attempt.nextQueryNanos);
  }

  /** Returns whether the attempt's messages are most likely in a queue, and not lost. */
  private boolean isDelayUsual(Attempt attempt, long nowNanos) {
    return !isExpediting
        && nowNanos - attempt.startNanos < minTimeoutNanos
        && overlay.findLeaderlessPeer(attempt) < 0;
  }

  private void reviewAttempt(Attempt attempt, long nowNanos) {
    if (isDelayUsual(attempt, nowNanos)) {
      return;
    }
    if (mayAbortAlone(attempt)
        && attempt.isCommitHandled
        && nowNanos - attempt.prepareCommitNanos >= getLateVoteNanos(attempt)
        && shouldAbortAlone(attempt)) {
      overlay.countEvent("commit.aborted_by_last_voter");
      if (!attempt.isCoordinator()) {
        admission.markCoordinatorLate(attempt.votes.getPartition(0));
      }
      driver.logAbort(attempt, LATE_VOTE);
    }
    if (nowNanos - attempt.nextQueryNanos < 0) {
      return;
    }
    attempt.nextQueryNanos =
        nowNanos
            + Math.clamp(
                nowNanos - attempt.startNanos,
                Timeouts.RECOVERY_NANOS,
                Math.max(Timeouts.MAX_RECOVERY_NANOS, minTimeoutNanos));
    if (!attempt.isDecided()) {
      overlay.countEvent("commit.recovery_timeout");
    }
    if (attempt.isKept && overlay.watermarks.isDurable(attempt)) {
      queryDurability(attempt, nowNanos);
    } else {
      requestQuery(attempt);
    }
  }

  private boolean waitsForOutage(Attempt attempt) {
    return overlay.findLeaderlessPeer(attempt) >= 0 || overlay.blockedStreams.isBlocked(attempt);
  }

  /** A successor's vote takes up to three replication rounds, which slow syncs make long. */
  private static long getLateVoteNanos(Attempt attempt) {
    return Timeouts.LATE_VOTE_NANOS
        + LATE_VOTE_ROUND_COUNT * (attempt.prepareCommitNanos - attempt.startNanos);
  }

  private static boolean mayAbortAlone(Attempt attempt) {
    return !attempt.isDecided() && attempt.isLastVoter();
  }

  /**
   * A coordinator waits for a participant that is only slow, because it would abort each retry too.
   * In an outage, new writes to the attempt's streams would be refused instead of waiting for it.
   */
  private boolean shouldAbortAlone(Attempt attempt) {
    int leaderlessPeer = overlay.findLeaderlessPeer(attempt);
    return leaderlessPeer < 0
        ? !attempt.isCoordinator() && blocksOtherWrites(attempt)
        : blocksOtherWrites(attempt) || overlay.context.cluster().hasOutage(leaderlessPeer);
  }

  private static boolean blocksOtherWrites(Attempt attempt) {
    return Arrays.stream(attempt.writes)
        .anyMatch(write -> write.stream.getOverlay().hasCommitAbove(attempt.proposal));
  }

  /** A peer's watermark stays behind if it sends nothing, or has another transaction in doubt. */
  private void queryDurability(Attempt attempt, long nowNanos) {
    int partitionCount = overlay.context.cluster().getPartitions().getCount();
    boolean isWatermarkOverdue =
        isExpediting
            || nowNanos - attempt.startNanos - minTimeoutNanos
                >= Math.min(WATERMARK_NANOS_PER_PARTITION * partitionCount, MAX_WATERMARK_NANOS);
    for (int i = 0; i < attempt.votes.getCount(); i++) {
      boolean lacksOffsets =
          attempt.isCoordinator()
              && !attempt.votes.hasAnyFlag(i, PeerVotes.SENT_OFFSETS | PeerVotes.VOTED_NO);
      if (lacksOffsets || (isWatermarkOverdue && !overlay.watermarks.isDurableAtPeer(attempt, i))) {
        overlay.countEvent("commit.durability_queried");
        messages.sendQuery(attempt, attempt.votes.getPartition(i));
      }
    }
  }
}
