package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.transport.TimerScope;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.replication.api.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a leader knows, with the services that all parts of the commit protocol
 * share. It is dropped with the leadership, and the next leader rebuilds it from the live rows.
 */
final class Overlay {
  /** PREPARE, PUBLISH, RESULT and MARK each take one round, and can wait for an earlier one. */
  private static final int LIFETIME_ROUND_COUNT = 8;

  final LoopContext context;

  /** Closes when the term ends. */
  final TimerScope timers;

  final Replica replica;
  final PartitionState state;
  final LeaderSettings settings;
  final LeaderClock clock;
  final DependencyLogger dependencies;
  final LeaderMemory memory;
  final EntryWriter entries;
  final Watermarks watermarks;
  final BlockedStreams blockedStreams;
  final LatencyTimeout voteTimeout;
  final Timeouts timeouts = new Timeouts();
  final ContendedValues contendedValues = new ContendedValues(this::estimateLifetimeNanos);

  final RecentAttempts recentAttempts;
  final CommittedPrepares committedPrepares;

  /**
   * The attempts that have no PREPARE row, or that the mark has passed. The keys are plain ids,
   * which the map can order if their hashes collide.
   */
  private Map<TransactionId, Attempt> otherAttempts = new HashMap<>();

  private final PendingWrite.Parser writeParser;
  private boolean isClosed;
  private Runnable closeListener = () -> {};

  Overlay(LoopContext context, Replica replica, PartitionState state, LeaderServices services) {
    this.context = context;
    timers = new TimerScope(context.loop());
    this.replica = replica;
    this.state = state;
    settings = services.settings();
    committedPrepares = services.committedPrepares();
    recentAttempts =
        new RecentAttempts(state.getTransactions().getMark(), context.loop().getNanos());
    clock = new LeaderClock(context.cluster(), state.getCeiling());
    dependencies = new DependencyLogger(services.peerWatermarks());
    voteTimeout = services.voteTimeout();
    blockedStreams = new BlockedStreams(context, voteTimeout);
    memory = new LeaderMemory(services);
    entries =
        new EntryWriter(
            context,
            timers,
            replica,
            clock,
            dependencies,
            memory.queueBudget,
            settings.targetEntryBytes(),
            state.getRecoveryNumber());
    watermarks =
        new Watermarks(
            state, clock, entries, recentAttempts, services.peerWatermarks(), dependencies);
    writeParser = new PendingWrite.Parser(state.getStreams());
  }

  /**
   * Returns the clock for an answer to a client, which covers every publication and committed row.
   * A crash can undo a value above the committed ceiling, and all leaders would then refuse it as a
   * seen timestamp.
   */
  long getDurableTimestamp() {
    return Math.min(clock.getMicros(), state.getCeiling());
  }

  long getNanos() {
    return context.loop().getNanos();
  }

  /** Returns how long a transaction may take without a fault, at the recent latencies. */
  long estimateLifetimeNanos() {
    return LIFETIME_ROUND_COUNT * entries.getSustainedLatencyNanos()
        + voteTimeout.computeNanos(getNanos());
  }

  void countEvent(String name) {
    context.counters().increment(name);
  }

  @Nullable Attempt findAttempt(TransactionId id) {
    Attempt attempt = recentAttempts.findAttempt(id.getClientId(), id.getSequence());
    return attempt != null || otherAttempts.isEmpty() ? attempt : otherAttempts.get(id);
  }

  /** Lets {@link #findAttempt} find an attempt that is not in {@code recentAttempts}. */
  void addToMap(Attempt attempt) {
    attempt.isInMap = true;
    otherAttempts.put(attempt.copyId(), attempt);
  }

  void removeFromMap(Attempt attempt) {
    if (attempt.isInMap) {
      attempt.isInMap = false;
      otherAttempts.remove(attempt.copyId());
      // The table never shrinks, and a large one costs each lookup a cache miss.
      otherAttempts = otherAttempts.isEmpty() ? new HashMap<>() : otherAttempts;
    }
  }

  void setPrepare(Attempt attempt, Prepare prepare) {
    attempt.setPrepare(prepare, prepare.findPeers(context.cluster().getPartitions()));
    memory.chargePrepare(attempt);
  }

  /** Sets the attempt's writes. Their streams stay in memory until the next entry is applied. */
  void resolveWrites(Attempt attempt) {
    attempt.writes = writeParser.parseWrites(attempt, attempt.getPrepare());
    attempt.unpublishedCount = attempt.writes.length;
    memory.chargeWrites(attempt);
  }

  void removeAttempt(Attempt attempt) {
    attempt.stage = Attempt.Stage.REMOVED;
    memory.releaseAttempt(attempt);
    if (attempt.isInMap) {
      removeFromMap(attempt);
    } else {
      recentAttempts.removeAttempt(attempt.ordinal);
    }
    timeouts.cancelDeadline(attempt);
  }

  boolean hasAttempts() {
    return recentAttempts.getMark() < recentAttempts.getNextOrdinal() || !otherAttempts.isEmpty();
  }

  /** Returns a copy of the attempts, in any order. */
  List<Attempt> listAttempts() {
    List<Attempt> attempts = new ArrayList<>(otherAttempts.values());
    for (long ordinal = recentAttempts.getMark();
        ordinal < recentAttempts.getNextOrdinal();
        ordinal++) {
      Attempt attempt = recentAttempts.getAttempt(ordinal);
      if (attempt != null) {
        attempts.add(attempt);
      }
    }
    return attempts;
  }

  /** Returns whether the attempt has a committed PREPARE, and so may vote and query. */
  boolean isPrepareCommitted(Attempt attempt) {
    return attempt.stage == Attempt.Stage.PREPARED && entries.isApplied(attempt.prepareEntry);
  }

  /** Returns one of the attempt's other partitions that has no leader, or -1. */
  int findLeaderlessPeer(Attempt attempt) {
    for (int i = 0; i < attempt.votes.getCount(); i++) {
      if (context.cluster().getLeader(attempt.votes.getPartition(i)) == ClusterView.NO_NODE) {
        return attempt.votes.getPartition(i);
      }
    }
    return -1;
  }

  boolean isClosed() {
    return isClosed;
  }

  void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  void close() {
    isClosed = true;
    timers.close();
    closeListener.run();
    entries.close();
    for (Attempt attempt : listAttempts()) {
      for (PendingWrite write : attempt.writes) {
        write.stream.dropOverlay();
      }
    }
  }

  /**
   * Returns whether any of the partitions has been recovered under a higher number. Every recovery
   * is higher than {@code Vote.MIXED}.
   */
  boolean isAnyRecoveredSince(IntStream partitionIds, int recoveryNumber) {
    return partitionIds.anyMatch(
        id -> context.cluster().getRecoveryNumber(id) > Math.max(0, recoveryNumber));
  }

  int getOwnEpoch() {
    return RecoveryNumbers.getNumber(replica.getTerm());
  }

  boolean isPeerRecoveredSince(Prepare prepare, int recoveryNumber) {
    return isAnyRecoveredSince(
        IntStream.of(prepare.findPeers(context.cluster().getPartitions())), recoveryNumber);
  }
}
