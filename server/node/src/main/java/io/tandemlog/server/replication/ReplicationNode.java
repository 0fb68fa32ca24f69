package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node-wide part of replication: recovery, and the part of the log that it still needs. */
public final class ReplicationNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationNode.class);

  final ReplicationSettings settings;
  final CheckpointRounds rounds;
  private final Map<Integer, GroupState> recoveredGroups = new TreeMap<>();
  private final Operations.Budget budget;
  private final SharedLog log;
  private final LostReplicas lostReplicas;
  private boolean hasReplayedDamage;
  private volatile @Nullable HostServices services;
  private volatile long unreferencedPosition;
  private volatile @Nullable Continuity continuity;

  private ReplicationNode(SharedLog log, KeyValueStore store, ReplicationSettings settings) {
    this.settings = settings;
    this.log = log;
    this.lostReplicas = new LostReplicas(settings);
    budget = new Operations.Budget(settings.operationsBytes());
    // After a crash of the process alone, the store can show writes that are not durable yet.
    store.flush();
    ReplicationTables.scanCheckpoints(
        store,
        (groupId, checkpoint) -> {
          GroupState state = lostReplicas.createState(store, groupId, budget, checkpoint);
          state.importPosition = ReplicationTables.readImportPosition(store, groupId);
          recoveredGroups.put(groupId, state);
        });
    long replayPosition = ReplicationTables.readReplayPosition(store);
    replayLog(replayPosition);
    lostReplicas.storeReplicas(store);
    long recoveryPosition = replayPosition;
    for (GroupState state : recoveredGroups.values()) {
      checkRecoveredGroup(state, store);
      recoveryPosition = Math.min(recoveryPosition, state.checkpointPosition);
      recoveryPosition = Math.min(recoveryPosition, state.importPosition);
    }
    rounds = new CheckpointRounds(this, replayPosition, recoveryPosition, log.getStartPosition());
  }

  /**
   * Rebuilds every replica's Raft state from its checkpoint and the log after it. Blocks, and is
   * the one caller of {@link SharedLog#recover}.
   *
   * @throws CorruptionException if the store refers to positions outside the log's segments
   */
  public static ReplicationNode recover(
      SharedLog log, KeyValueStore store, ReplicationSettings settings) {
    return new ReplicationNode(log, store, settings);
  }

  /** Sets the replicas' proofs. Called once, before {@link #startHost}. */
  public void setContinuity(Continuity newContinuity) {
    continuity = newContinuity;
    // Damage may hide a vote or the last entries.
    streamRecoveredGroups()
        .filter(state -> state.hasReplayedDamage)
        .forEach(state -> newContinuity.withdrawProof(state.groupId));
  }

  Continuity getContinuity() {
    return requireNonNull(continuity);
  }

  /**
   * Opens the recovered replicas, which then vote. Called once.
   *
   * @param factories gives the factory for a group id
   */
  public ReplicationHost startHost(
      LoopContext context,
      IntFunction<StateMachine.Factory> factories,
      ReplicationListener listener) {
    HostServices started = new HostServices(context, this, factories, listener);
    services = started;
    rounds.start(started);
    List<Integer> lostGroupIds =
        lostReplicas.getGroupIds().stream().filter(recoveredGroups::containsKey).toList();
    lostGroupIds.forEach(started.continuity::withdrawProof);
    ReplicationHost host = new ReplicationHost(started, rounds, budget, recoveredGroups.values());
    lostGroupIds.forEach(
        id -> lostReplicas.awaitRestoration(started, requireNonNull(started.groups.get(id))));
    recoveredGroups.clear();
    return host;
  }

  /**
   * Returns the highest cluster time that the disk records, or 0. Called before the host starts.
   */
  public long getRecoveredClusterMicros() {
    return streamRecoveredGroups().mapToLong(state -> state.recoveredClusterMicros).max().orElse(0);
  }

  /** Returns the lowest log position that a restart reads. Thread-safe. */
  public long getRecoveryPosition() {
    return rounds.getRecoveryPosition();
  }

  /** Returns the lowest position that a restart or a snapshot import needs. Thread-safe. */
  public long getLowestNeededPosition() {
    return Math.min(getRecoveryPosition(), findLowestPin(host -> host.importPins));
  }

  /**
   * Returns the lowest position that a snapshot export or a lagging follower reads, or {@link
   * Long#MAX_VALUE}. A release above it makes that transfer start again. A caller that moves
   * records reads it after it has updated the store, because an export that started earlier still
   * uses the old positions. Thread-safe.
   */
  public long getLowestReadPosition() {
    return findLowestPin(host -> host.readPins);
  }

  /** Lets later exports pin the log from {@code position}: the store refers to nothing below it. */
  public void setUnreferencedPosition(long position) {
    unreferencedPosition = position;
  }

  long getUnreferencedPosition() {
    return Math.max(unreferencedPosition, log.getStartPosition());
  }

  private long findLowestPin(Function<HostServices, LogPins> selectPins) {
    HostServices host = services;
    return host == null ? Long.MAX_VALUE : selectPins.apply(host).getLowestPosition();
  }

  private void replayLog(long replayPosition) {
    // A checkpoint is written only after the records that it covers are synced.
    long syncedPosition =
        streamRecoveredGroups().mapToLong(state -> state.endPosition).max().orElse(0);
    SharedLog.RecordVisitor visitor =
        new SharedLog.RecordVisitor() {
          @Override
          public void visitRecord(long position, ByteBuf record) {
            replayRecord(position, record);
          }

          @Override
          public void visitDamage(long start, long end) {
            LOGGER.warn("The replay skips damage between log positions {} and {}", start, end);
            hasReplayedDamage = true;
            streamRecoveredGroups()
                .forEach(state -> state.hasReplayedDamage |= state.endPosition < end);
          }
        };
    log.recover(
        lostReplicas.getScanPosition(log, replayPosition),
        Math.max(replayPosition, syncedPosition),
        lostReplicas.filterRecords(replayPosition, visitor));
    streamRecoveredGroups().forEach(EntryLinker::attachEntries);
  }

  private Stream<GroupState> streamRecoveredGroups() {
    return recoveredGroups.values().stream();
  }

  private GroupState createGroupState(int groupId) {
    GroupState state = new GroupState(groupId, budget);
    state.hasReplayedDamage = hasReplayedDamage;
    return state;
  }

  private void replayRecord(long position, ByteBuf record) {
    int startIndex = record.readerIndex();
    if (record.readUnsignedByte() < RecordType.FIRST_FOREIGN) {
      int groupId = Wire.readVarintAsInt(record);

      recoveredGroups
          .computeIfAbsent(groupId, this::createGroupState)
          .replayRecord(position, record.readerIndex(startIndex));
    }
  }

  private static void checkRecoveredGroup(GroupState state, KeyValueStore store) {

    if (state.importPosition != GroupState.NO_IMPORT
        && !StagedTables.isComplete(store, state.groupId, state.importPosition)) {
      LOGGER.warn(
          "The store is older than the log, and lacks the snapshot of group {}; its leader rebuilds the replica",
          state.groupId);
      state.hardState = state.hardState.withDiscardedLog(state.getLastKnownEntry());
      state.discardLog(false);
      state.isDirty = true;
    }

    // Tables without an applied entry are the remains of an unfinished import of release 0.1.0.
    if (state.appliedIndex == 0 && ReplicationTables.hasStateMachineTables(store, state.groupId)) {
      state.hasStaleTables = true;
      state.isDirty = true;
    }
  }
}
