package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.api.ReplicationListener;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.Continuity;
import io.tandemlog.server.replication.log.LogPins;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.EntryLinker;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.store.MirroringStore;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.server.replication.transfer.ExportSlots;
import io.tandemlog.server.replication.transfer.TransferBudget;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.ForkArchive;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.SpaceRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node-wide part of replication: recovery, and the part of the log that it still needs. */
public final class ReplicationNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationNode.class);

  private static final int FREE_BYTES_PER_UNCLEANED_BYTE = 4;

  final ReplicationSettings settings;
  final CheckpointRounds rounds;
  final TransferBudget transferBudget;

  /** The received parts of snapshots that are not imported yet. */
  final Budget importBudget;

  /** The heap of the snapshot parts that are being read or sent. */
  final Budget exportBudget;

  /** The groups whose open replica started from a checkpoint or a snapshot with entries. */
  final Set<Integer> populatedGroupIds = ConcurrentHashMap.newKeySet();

  private final List<LoopSlot> slots = new ArrayList<>();
  private final SharedLog log;
  final LostReplicas lostReplicas;
  private final LogRange replayedRange;
  private boolean hasReplayedDamage;
  private final MirroringStore store;

  /** The order of the imports that take turns; see {@link ImportSpace}. */
  final NavigableSet<Long> importTickets = new ConcurrentSkipListSet<>();

  final AtomicLong lastImportTicket = new AtomicLong();
  private final AtomicLong exhaustedRunCount = new AtomicLong();

  /** The end of the log when the cleaner last had nothing more to free. */
  private volatile long cleanedPosition = Long.MAX_VALUE;

  private volatile boolean isErasing;
  private final AtomicLong viewGeneration = new AtomicLong();
  private volatile @Nullable Continuity continuity;
  private volatile @Nullable ForkArchive forkArchive;

  /** One loop's recovered groups and, once it has started, its services. */
  private static final class LoopSlot {
    final Map<Integer, GroupState> recovered = new TreeMap<>();
    final Budget budget;
    volatile @Nullable HostServices services;

    LoopSlot(MemoryPool memory, long operationsBytes) {
      budget = Budget.createRoot(operationsBytes, /* reserveBytes= */ 0).joinPool(memory);
    }
  }

  private ReplicationNode(
      SharedLog log,
      KeyValueStore store,
      long knownSyncedPosition,
      int loopCount,
      ReplicationSettings settings,
      MemoryPool memory) {
    this.settings = settings;
    this.transferBudget =
        new TransferBudget(memory, settings.getTransferBytes(), settings.chunkBytes());
    this.importBudget = Budget.createSharedRoot(settings.getTransferBytes(), 0).joinPool(memory);
    long exportBytes =
        SnapshotSender.getWindowBytes(settings, loopCount) * ExportSlots.SLOT_COUNT * loopCount;
    this.exportBudget = Budget.createSharedRoot(exportBytes, 0).joinPool(memory);
    this.log = log;
    this.store = new MirroringStore(store);
    this.lostReplicas = new LostReplicas(settings);
    for (int i = 0; i < loopCount; i++) {
      slots.add(new LoopSlot(memory, settings.operationsBytes() / loopCount));
    }
    // After a crash of the process alone, the store can show writes that are not durable yet.
    store.flush();
    ReplicationTables.scanCheckpoints(
        store,
        (groupId, checkpoint) -> {
          LoopSlot slot = getSlot(groupId);
          GroupState state = lostReplicas.createState(store, groupId, slot.budget, checkpoint);
          state.importPosition = ReplicationTables.readImportPosition(store, groupId);
          loadEntryBeforeDamage(state);
          slot.recovered.put(groupId, state);
        });
    long replayPosition = ReplicationTables.readReplayPosition(store);
    replayLog(replayPosition, knownSyncedPosition);
    replayedRange = new LogRange(replayPosition, log.getEndPosition());
    lostReplicas.storeReplicas(store, log, id -> requireNonNull(getSlot(id).recovered.get(id)));
    long recoveryPosition = replayPosition;
    for (LoopSlot slot : slots) {
      for (GroupState state : slot.recovered.values()) {
        checkRecoveredGroup(state, store);
        recoveryPosition = Math.min(recoveryPosition, state.checkpointPosition);
        recoveryPosition = Math.min(recoveryPosition, state.importPosition);
      }
    }
    rounds = new CheckpointRounds(this, replayPosition, recoveryPosition, log.getStartPosition());
  }

  /**
   * Rebuilds every replica's Raft state from its checkpoint and the log after it. Blocks, and is
   * the one caller of {@link SharedLog#recover}.
   *
   * @param knownSyncedPosition a synced position above the records that the store refers to outside
   *     the groups' checkpoints
   * @throws CorruptionException if the store refers to positions outside the log's segments
   */
  public static ReplicationNode recover(
      SharedLog log,
      KeyValueStore store,
      long knownSyncedPosition,
      int loopCount,
      ReplicationSettings settings,
      MemoryPool memory) {
    return new ReplicationNode(log, store, knownSyncedPosition, loopCount, settings, memory);
  }

  /** Sets the replicas' proofs. Called once, before {@link #startHost}. */
  public void setContinuity(Continuity newContinuity) {
    continuity = newContinuity;
    for (GroupState state : streamRecoveredGroups().toList()) {
      state.commitIndex =
          Math.max(state.commitIndex, newContinuity.findCommitIndex(state.groupId, state.raftLog));
    }

    for (GroupState state : streamRecoveredGroups().toList()) {
      EntryId durableEntry = newContinuity.getDurableEntry(state.groupId);
      if (!durableEntry.equals(EntryId.NONE)) {
        state.lastEntryBeforeDamage = null;
      }
      // Damage may hide a vote or the last entries.
      if (state.hasReplayedDamage) {
        newContinuity.withdrawProof(state.groupId);
        if (!state.isRemoved && durableEntry.compareTo(state.getLastKnownEntry()) > 0) {
          state.detached.raiseRequiredEntry(durableEntry, state.commitIndex);
        }
      }
    }
  }

  /** Called once, before {@link #startHost}. */
  public void setForkArchive(ForkArchive archive) {
    forkArchive = archive;
  }

  /** Returns the store through which every write to a group's tables must go. */
  public MirroringStore getStore() {
    return store;
  }

  ForkArchive getForkArchive() {
    return requireNonNull(forkArchive);
  }

  Continuity getContinuity() {
    return requireNonNull(continuity);
  }

  /**
   * Opens the loop's recovered replicas, which then vote. Called once on each loop.
   *
   * @param factories gives the factory for a group id
   */
  public ReplicationHost startHost(
      LoopContext context,
      IntFunction<StateMachine.Factory> factories,
      ReplicationListener listener) {
    LoopSlot slot = slots.get(context.loop().getIndex());
    HostServices services = new HostServices(context, this, slot.budget, factories, listener);
    List<Integer> lostGroupIds =
        lostReplicas.getGroupIds().stream().filter(slot.recovered::containsKey).toList();
    lostGroupIds.forEach(services.continuity::withdrawProof);
    ReplicationHost host = new ReplicationHost(services, rounds, slot.recovered.values());
    lostGroupIds.forEach(id -> requireNonNull(slot.recovered.get(id)).hasLostTables = true);
    lostReplicas.continueReplay(services);
    lostGroupIds.forEach(
        id -> lostReplicas.awaitRestoration(services, requireNonNull(services.groups.get(id))));
    slot.recovered.clear();
    slot.services = services;
    if (context.loop().getIndex() == 0) {
      rounds.watchLog(services);
    }
    return host;
  }

  /**
   * Returns the highest cluster time that the disk records, or 0. Called before any host starts.
   */
  public long getRecoveredClusterMicros() {
    return streamRecoveredGroups().mapToLong(state -> state.recoveredClusterMicros).max().orElse(0);
  }

  /** Returns the lowest log position that a restart reads. Thread-safe. */
  public long getRecoveryPosition() {
    return rounds.getRecoveryPosition();
  }

  /**
   * Returns the lowest position that a replay, a snapshot import or a rebuild needs. Below it, only
   * {@link #listUnappliedRanges} and what the state machines have stored are needed. Thread-safe.
   */
  public long getLowestNeededPosition() {
    return Math.min(rounds.getDurableReplayPosition(), getLowestImportPosition());
  }

  /**
   * Returns the ranges of the log that imports, rebuilds and the stored checkpoints need. Blocks.
   */
  public List<LogRange> listUnappliedRanges() {
    LogRanges ranges = new LogRanges();
    // A loop pins its imports and its lost replicas when it starts.
    boolean isStarted = getStartedHosts().size() == slots.size();
    ranges.addRange(isStarted ? getLowestImportPosition() : 0, Long.MAX_VALUE);
    ranges.addRange(findLowestPin(host -> host.recoveredLogPins), replayedRange.end());
    ranges.addRange(0, lostReplicas.getPinnedEndPosition());
    ReplicationTables.scanCheckpoints(
        store,
        (_, checkpoint) -> {
          LogRange range = checkpoint.getNeededRange(replayedRange);
          ranges.addRange(range.start(), range.end());
        });
    return ranges.listRanges();
  }

  /**
   * Returns the lowest position of the records that a snapshot import or a rebuild has not indexed
   * yet, or {@link Long#MAX_VALUE}. Thread-safe.
   */
  public long getLowestImportPosition() {
    return findLowestPin(host -> host.importPins);
  }

  /**
   * Returns the lowest position of an entry that a lagging follower needs, or {@link
   * Long#MAX_VALUE}. After a release above it, that follower needs a snapshot. Thread-safe.
   */
  public long getLowestReadPosition() {
    return findLowestPin(host -> host.readPins);
  }

  /**
   * Returns the generation in which the oldest running export has opened its view of the store, or
   * {@link Long#MAX_VALUE}. That view has the old positions of records that were moved or trimmed
   * before a later generation. Thread-safe.
   */
  public long getLowestExportGeneration() {
    return findLowestPin(host -> host.exportPins);
  }

  /** Returns a new generation, whose views show all earlier writes to the store. Thread-safe. */
  public long startViewGeneration() {
    return viewGeneration.incrementAndGet();
  }

  /** Lets commands use another part of the disk reserve. Thread-safe. */
  public void onLogCleaned() {
    cleanedPosition = log.getEndPosition();
  }

  /** Counts a run of the cleaner that has freed all that it can. Thread-safe. */
  public void onGarbageExhausted() {
    exhaustedRunCount.incrementAndGet();
  }

  long getExhaustedRunCount() {
    return exhaustedRunCount.get();
  }

  /**
   * Returns whether commands must wait for the cleaner. Each trim takes a block of the reserve,
   * which only a run frees again, so a client could otherwise use it up between two runs.
   * Thread-safe.
   */
  boolean isCleanerBehind() {
    return log.isReserveLow()
        && log.getEndPosition() - cleanedPosition
            > log.getFreeBytes() / FREE_BYTES_PER_UNCLEANED_BYTE;
  }

  /** See {@link ReplicaSplits#mustFreeTables}. Thread-safe. */
  public void setErasing(boolean isErasing) {
    this.isErasing = isErasing;
  }

  boolean isErasing() {
    return isErasing;
  }

  long getViewGeneration() {
    return viewGeneration.get();
  }

  private long findLowestPin(Function<HostServices, LogPins> selectPins) {
    return getStartedHosts().stream()
        .mapToLong(host -> selectPins.apply(host).getLowestPosition())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  int getLoopCount() {
    return slots.size();
  }

  List<HostServices> getStartedHosts() {
    List<HostServices> hosts = new ArrayList<>();
    for (LoopSlot slot : slots) {
      HostServices services = slot.services;
      if (services != null) {
        hosts.add(services);
      }
    }
    return hosts;
  }

  private LoopSlot getSlot(int groupId) {
    return slots.get(MessageTargets.getLoopIndex(groupId, slots.size()));
  }

  private void replayLog(long replayPosition, long knownSyncedPosition) {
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
                .filter(state -> state.endPosition < end)
                .forEach(GroupState::onDamageSkipped);
          }

          @Override
          public void visitSealedTail(long start) {
            LOGGER.info(
                "The replay discards a torn or damaged last write at log position {}", start);
            storeEntriesBeforeTail();
          }
        };
    log.recover(
        lostReplicas.getScanPosition(log, replayPosition),
        Math.max(Math.max(replayPosition, syncedPosition), knownSyncedPosition),
        lostReplicas.filterRecords(replayPosition, visitor));
    streamRecoveredGroups().forEach(EntryLinker::attachEntries);
  }

  /** Precedes the discarding of the log's tail, of which no later replay finds a trace. */
  private void storeEntriesBeforeTail() {
    List<GroupState> states = streamRecoveredGroups().toList();
    for (GroupState state : states) {
      state.recordEntryBeforeDamage();
      state.isDamageStored = true;
    }
    try {
      store.write(
          log.getSpaceLedger().getAccount(SpaceLedger.Job.CLEANUP),
          batch ->
              states.forEach(
                  state ->
                      ReplicationTables.putEntryBeforeDamage(
                          batch, state.groupId, state.lastEntryBeforeDamage)));
      store.flush();
    } catch (SpaceRefusedException _) {
      // Only a running node can free space. The next checkpoints store the entries.
      LOGGER.warn("The disk is too full to store that a tail of the log was discarded");
    }
  }

  private void loadEntryBeforeDamage(GroupState state) {
    state.lastEntryBeforeDamage = ReplicationTables.readEntryBeforeDamage(store, state.groupId);
    state.isDamageStored = state.lastEntryBeforeDamage != null;
  }

  private Stream<GroupState> streamRecoveredGroups() {
    return slots.stream().flatMap(each -> each.recovered.values().stream());
  }

  private GroupState createGroupState(int groupId) {
    GroupState state = new GroupState(groupId, getSlot(groupId).budget);
    state.hasReplayedDamage = hasReplayedDamage;
    loadEntryBeforeDamage(state);
    return state;
  }

  private void replayRecord(long position, ByteBuf record) {
    int startIndex = record.readerIndex();
    if (RecordType.hasGroup(record.readUnsignedByte())) {
      int groupId = Wire.readVarintAsInt(record);
      LoopSlot slot = getSlot(groupId);
      slot.recovered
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
