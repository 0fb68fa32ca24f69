package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.replication.Replica;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a leader knows, with the services that all parts of the commit protocol
 * share. It is dropped with the leadership, and the next leader rebuilds it from the live rows.
 */
final class Overlay {
  final LoopContext context;
  final Replica replica;
  final PartitionState state;
  final LeaderSettings settings;
  final LeaderClock clock;
  final EntryWriter entries;
  final Watermarks watermarks;
  final Timeouts timeouts = new Timeouts();

  /** The prepared attempts that the low-water mark has not passed, in order of ordinal. */
  final ArrayDeque<Attempt> recentAttempts = new ArrayDeque<>();

  final AttemptTable attempts = new AttemptTable();
  final AttemptPrefetcher prefetcher;
  private final ArrayReader reader = new ArrayReader();
  private final PendingWrite.Parser writeParser;
  private boolean isClosed;

  Overlay(LoopContext context, Replica replica, PartitionState state, LeaderServices services) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    settings = services.settings();
    prefetcher = services.prefetcher();
    clock = new LeaderClock(context.cluster(), state.getCeiling());
    entries =
        new EntryWriter(
            context, replica, clock, settings.targetEntryBytes(), state.getRecoveryNumber());
    watermarks = new Watermarks(state, clock, entries, services.peerWatermarks());
    writeParser = new PendingWrite.Parser(state.getStreams());
  }

  long getNanos() {
    return context.loop().getNanos();
  }

  void countEvent(String name) {
    context.counters().increment(name);
  }

  @Nullable Attempt findAttempt(TransactionId id) {
    return attempts.find(id);
  }

  Attempt createAttempt(TransactionId id) {
    Attempt attempt = new Attempt(id, getNanos());
    attempts.add(attempt);
    return attempt;
  }

  void setPrepare(Attempt attempt, Prepare prepare) {
    attempt.setPrepare(prepare, prepare.findPeers(context.cluster().getPartitionCount(), reader));
  }

  /** Sets the attempt's writes. Their streams stay in memory until the next entry is applied. */
  void resolveWrites(Attempt attempt) {
    attempt.writes = writeParser.parseWrites(attempt, attempt.getPrepare());
    attempt.unpublishedCount = attempt.writes.length;
  }

  void removeAttempt(Attempt attempt) {
    attempt.stage = Attempt.Stage.REMOVED;
    attempts.remove(attempt);
    timeouts.cancelDeadline(attempt);
  }

  boolean hasAttempts() {
    return !attempts.isEmpty();
  }

  /** Returns a copy of the attempts, in any order. */
  List<Attempt> listAttempts() {
    return attempts.toList();
  }

  /** Returns whether the attempt has a committed PREPARE, and so may vote and query. */
  boolean isPrepareCommitted(Attempt attempt) {
    return attempt.stage == Attempt.Stage.PREPARED && entries.isApplied(attempt.prepareEntry);
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    entries.close();
    for (Attempt attempt : listAttempts()) {
      for (PendingWrite write : attempt.writes) {
        write.stream.dropOverlay();
      }
    }
  }
}
