package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.SplitPoint;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryReader;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.Operations;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Drives a group's {@link StateMachine}: applies entries, and serves its proposals and reads. */
final class LocalReplica implements Replica {
  private static final long NOT_LEADING = 0;
  private static final int PREFETCH_ENTRY_COUNT = 256;

  /** Limits one iteration's work, so that a backlog does not delay the loop's other groups. */
  private static final int MAX_APPLY_BYTES = 128 << 10;

  private static final long BURST_INTERVAL_NANOS = 60_000_000;

  private static final int RELOAD_CHUNK_COUNT = 4;

  /** A reload keeps no payload, so it reads up to this multiple of its memory. */
  private static final int RELOAD_READ_FACTOR = 8;

  /**
   * A follower's backlog limit: this many entries, or this multiple of a leader's unapplied bytes.
   */
  private static final int MAX_BACKLOG_ENTRY_COUNT = 4096;

  private static final int MAX_BACKLOG_WINDOW_COUNT = 4;

  /**
   * A follower at its backlog limit waits this long to apply half, because a quorum may need it.
   */
  private static final long BACKLOG_PAUSE_NANOS = 500_000_000;

  private final HostServices host;
  private final GroupMember member;
  private final Raft raft;
  private final GroupState state;
  private final GroupAge age;
  private final long openingTerm;
  private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
  private @Nullable StateMachine machine;
  private long activeTerm = NOT_LEADING;

  /** The term in which this replica has proposed a split. */
  private long sealingTerm = NOT_LEADING;

  private @Nullable SplitPoint splitPoint;

  /** The last applied entry other than an age mark, which never changes the state machine. */
  private long lastChangeIndex;

  private long prefetchedIndex;
  private long burstEndIndex;
  private long nextBurstNanos;
  private boolean isBurstScheduled;
  private boolean isServing;

  /** Whether this replica of a retired group may lead, only to log the split that it has missed. */
  private boolean isSealingRetiredGroup;

  private boolean isApplyPaused;
  private boolean isReloading;
  private boolean isProposerWaiting;
  private boolean isLeaderWaiting;
  private long backlogPauseEndNanos;
  private boolean isCheckpointRequested;

  private record PendingRead(long round, long commitIndex, Runnable callback) {}

  LocalReplica(HostServices host, GroupMember member) {
    this.host = host;
    this.member = member;
    this.raft = member.raft;
    this.state = member.group.state;
    openingTerm = raft.getTerm();
    age = new GroupAge(host, state, this);
    nextBurstNanos = host.loop.getNanos();
  }

  @Override
  public int getGroupId() {
    return state.groupId;
  }

  /** Keeps returning the term that the state machine leads until it has been told to stop. */
  @Override
  public long getTerm() {
    return activeTerm != NOT_LEADING ? activeTerm : raft.getTerm();
  }

  @Override
  public long getAppliedIndex() {
    return state.appliedIndex;
  }

  @Override
  public long getUnprovenTerm() {
    return state.raftLog.getConfiguration().getUnprovenTerm();
  }

  @Override
  public boolean isAwaitingUnprovenElection() {
    return !raft.hasProof()
        && (raft.getTerm() == openingTerm || state.hardState.votedFor() == Raft.NO_MEMBER)
        && state.raftLog.getLastEntry().term() <= openingTerm
        && raft.getLeaderId() == Raft.NO_MEMBER
        && state.raftLog.getConfiguration().isVoter(host.cluster.getLocalNodeId());
  }

  @Override
  public void resign() {
    raft.resign();
    member.scheduleUpdate();
  }

  @Override
  public void startAgeMarks(long intervalNanos, LongSupplier timestampSource) {
    age.startMarks(intervalNanos, timestampSource);
  }

  @Override
  public long getExpiredTimestamp(long minAgeMicros) {
    return age.getExpiredTimestamp(minAgeMicros);
  }

  @Override
  public boolean propose(ByteBuf operations, ByteBuf payload) {
    if (payload.isReadable() && host.log.isReserveLow() && isActiveLeader()) {
      // The proposer's queue can exceed the disk reserve, and waiting would block the trims behind
      // it. The end of the term drops the queue.
      host.counters.increment("replication.resigned_for_disk_space");
      raft.resign();
      member.scheduleUpdate();
    }
    boolean isAppended =
        hasProposalCapacity() && appendEntry(RecordType.COMMAND, operations, payload);
    isProposerWaiting |= !isAppended;
    return isAppended;
  }

  @Override
  public boolean proposeSplit(PartitionSplit split, Function<SplitPoint, ByteBuf> encoder) {
    EntryDigest last = state.raftLog.getDigest(state.raftLog.getLastIndex());
    SplitPoint point =
        new SplitPoint(
            split,
            new EntryDigest(raft.getTerm(), last.index() + 1, last.hash()),
            state.raftLog.getConfiguration());
    if (!raft.isConfigurationCommitted() || !propose(encoder.apply(point), Unpooled.EMPTY_BUFFER)) {
      return false;
    }
    sealingTerm = activeTerm;
    return true;
  }

  @Override
  public void onSplitApplied(SplitPoint point) {
    splitPoint = point;
    host.loop.deferWork(() -> member.childBuilders.values().forEach(ChildBuilder::finishIfSealed));
  }

  @Nullable SplitPoint getSplitPoint() {
    return splitPoint;
  }

  /** Returns whether a split is applied, or is in the log of the term that this replica leads. */
  boolean isSealed() {
    return splitPoint != null || (sealingTerm != NOT_LEADING && sealingTerm == raft.getTerm());
  }

  String requestSplit(PartitionSplit split) {
    return requireNonNull(machine).requestSplit(split);
  }

  /** See {@link StateMachine#sealRetiredGroup}. The caller repeats the call. */
  void sealRetiredGroup(PartitionSplit split) {
    isSealingRetiredGroup = true;
    member.scheduleUpdate();
    if (isActiveLeader()) {
      requireNonNull(machine).sealRetiredGroup(split);
    }
  }

  /** Ignores the window of unapplied bytes, which an overloaded state machine keeps full. */
  boolean proposeAgeMark(ByteBuf body) {
    return raft.canPropose()
        && !isSealed()
        && appendEntry(RecordType.AGE_MARK, body, Unpooled.EMPTY_BUFFER);
  }

  private boolean appendEntry(int type, ByteBuf operations, ByteBuf payload) {
    long index = state.raftLog.getLastIndex() + 1;
    ByteBuf header = host.headerBuffer.clear();
    long hash =
        EntryRecord.writeHeader(
            header,
            type,
            state.groupId,
            new EntryId(activeTerm, index),
            state.raftLog.getDigest(index - 1).hash(),
            raft.getCommitIndex(),
            operations,
            payload);
    long position = member.group.writer.append(header, operations, payload);
    if (position == SharedLog.BUFFER_FULL) {
      return false;
    }
    int payloadOffset = header.readableBytes() + operations.readableBytes();
    int length = payloadOffset + payload.readableBytes();
    // A leader keeps its operations whatever the budget: the window of unapplied bytes bounds them.
    state.entries.putEntry(
        index,
        position,
        length,
        new Operations(type, ByteBufUtil.getBytes(operations), payloadOffset));
    member.onProposalStored(length, hash);
    return true;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (isActiveLeader()) {
      reads.add(new PendingRead(raft.requestReadRound(), raft.getCommitIndex(), callback));
      member.scheduleUpdate();
    }
  }

  @Override
  public void resumeApply() {
    isApplyPaused = false;
    member.scheduleUpdate();
  }

  @Override
  public void requestCheckpoint() {
    if (!isCheckpointRequested && !member.isClosed()) {
      isCheckpointRequested = true;
      host.markDirty(state);
      host.checkpointer.checkpointAppliedEntries(member.group);
    }
  }

  @Override
  public @Nullable String findWriteRefusal(long tokenVersion) {
    int voterCount = state.raftLog.getConfiguration().voters().size();
    return host.cluster.findWriteRefusal(state.groupId, voterCount, tokenVersion);
  }

  @Override
  public void fetchPayload(int nodeId, long position, int length, Consumer<ByteBuf> consumer) {
    // The lookup scans the locations of all entries, which is too slow for every repair.
    if (member.exportDamage.isBlocking()) {
      member.group.payloadFetcher.fetchPayload(nodeId, position, length, consumer);
    }
  }

  @Override
  public Runnable pinStoredRecords() {
    return host.exportPins.pinPosition(host.node.getViewGeneration());
  }

  @Override
  public int[] getPeerVoters() {
    int localId = host.cluster.getLocalNodeId();
    return state.raftLog.getConfiguration().voters().stream()
        .mapToInt(id -> id)
        .filter(id -> id != localId)
        .toArray();
  }

  /**
   * Returns whether a follower may store another entry. One that cannot apply as fast as it stores
   * thus falls behind in the log, where it slows the leader only if a quorum needs it. Otherwise it
   * could win an election and stall its partition for as long as its backlog takes.
   */
  boolean admitEntry() {
    if (isBacklogAbove(1)) {
      host.counters.increment("replication.apply_backlog_full");
      isLeaderWaiting = true;
      backlogPauseEndNanos = host.loop.getNanos() + BACKLOG_PAUSE_NANOS;
    }
    return !isLeaderWaiting && !member.integrity.isHalted();
  }

  boolean isLoaded() {
    return machine != null;
  }

  boolean isActiveLeader() {
    return raft.isLeader() && activeTerm == raft.getTerm() && sealingTerm != activeTerm;
  }

  void attachStateMachine(Function<Replica, StateMachine> constructor) {
    lastChangeIndex = 0;
    prefetchedIndex = 0;
    splitPoint = null;
    isApplyPaused = false;
    try {
      machine = constructor.apply(this);
    } catch (RuntimeException e) {
      member.failureHandler.onFailure(e);
    }
    member.scheduleUpdate();
  }

  /** Returns the state at the applied index, or null if the store has it. May lower that index. */
  StateMachine.@Nullable Checkpoint startCheckpoint() {
    boolean isNeeded = isCheckpointRequested || lastChangeIndex > state.checkpointIndex;
    isCheckpointRequested = false;
    try {
      if (machine != null && isNeeded) {
        return machine.startCheckpoint();
      }
    } catch (RuntimeException e) {
      member.failureHandler.onFailure(e);
    }
    member.failureHandler.rewindIfDue();
    return null;
  }

  /** Tells the state machine what has changed. Each call to it may close this replica. */
  void update() {
    try {
      if (machine != null) {
        updateMachine(machine);
      }
    } catch (RuntimeException e) {
      member.failureHandler.onFailure(e);
    }
  }

  private void updateMachine(StateMachine loaded) {
    if (!isActiveLeader()) {
      stopLeading(loaded);
    }
    if (isApplyDue()) {
      prefetchEntries(loaded);
      applyEntries(loaded);
    }
    if (activeTerm == NOT_LEADING
        && raft.isLeader()
        && state.appliedIndex >= raft.getFirstLeaderIndex()
        && !isSealed()
        && (isSealingRetiredGroup || host.cluster.admitLeader(state.groupId, raft.getTerm()))) {
      startLeading(loaded);
    }
    if (!isServing && !isSealingRetiredGroup && isActiveLeader() && loaded.tryStartServing()) {
      isServing = true;
      long term = activeTerm;
      host.loop.deferWork(() -> host.listener.onLeaderStart(state.groupId, term));
    }
    while (isActiveLeader() && !reads.isEmpty() && isConfirmed(reads.getFirst())) {
      reads.removeFirst().callback().run();
    }
    if (isLeaderWaiting
        && !member.isClosed()
        && !isBacklogAbove(host.loop.getNanos() - backlogPauseEndNanos < 0 ? 2 : 1)) {
      isLeaderWaiting = false;
      raft.onStorageReady();
    }
    if (isProposerWaiting && hasProposalCapacity()) {
      isProposerWaiting = false;
      loaded.onProposeReady();
    }
  }

  void close() {
    StateMachine loaded = machine;
    machine = null;
    if (loaded != null) {
      stopLeading(loaded);
      loaded.close();
    }
  }

  /**
   * A follower applies in bursts. A transaction's operations then meet its state in the processor's
   * cache, instead of milliseconds apart. See {@code journal/measurements/speed.md}.
   */
  private boolean isApplyDue() {
    // The children of a split have no majority until a follower has applied it.
    if (raft.isLeader() || state.appliedIndex < burstEndIndex || !member.childBuilders.isEmpty()) {
      return true;
    }
    if (state.appliedIndex == state.commitIndex || isBurstScheduled) {
      return false;
    }
    long delayNanos = nextBurstNanos - host.loop.getNanos();
    if (delayNanos > 0) {
      isBurstScheduled = true;
      host.loop.schedule(
          delayNanos,
          () -> {
            isBurstScheduled = false;
            member.scheduleUpdate();
          });
      return false;
    }
    // The jitter keeps the bursts of a loop's groups apart.
    nextBurstNanos =
        host.loop.getNanos()
            + BURST_INTERVAL_NANOS
            + host.loop.getRandom().nextLong(BURST_INTERVAL_NANOS / 2);
    burstEndIndex = state.commitIndex;
    return true;
  }

  /**
   * Returns whether the committed, unapplied entries exceed 1/{@code divisor} of a follower's
   * limit.
   */
  private boolean isBacklogAbove(int divisor) {
    long entryCount = state.commitIndex - state.appliedIndex;
    return entryCount > MAX_BACKLOG_ENTRY_COUNT / divisor
        || (entryCount > 0
            && state.entries.locations.sumLengths(state.appliedIndex + 1, state.commitIndex + 1)
                > MAX_BACKLOG_WINDOW_COUNT * host.settings.unappliedBytes() / divisor);
  }

  private boolean hasProposalCapacity() {
    if (!isActiveLeader()
        || !raft.canPropose()
        || member.group.writer.isWaitingForCapacity()
        || !member.group.writer.hasReserveSpace()) {
      return false;
    }
    EntryLocations locations = state.entries.locations;
    return locations.sumLengths(state.appliedIndex + 1, locations.getEndIndex())
        < host.settings.unappliedBytes();
  }

  private boolean isConfirmed(PendingRead read) {
    return read.round() <= raft.getConfirmedReadRound() && read.commitIndex() <= state.appliedIndex;
  }

  private void startLeading(StateMachine loaded) {
    activeTerm = raft.getTerm();
    isProposerWaiting = false;
    isServing = false;
    loaded.onLeaderStart();
  }

  private void stopLeading(StateMachine loaded) {
    long term = activeTerm;
    if (term != NOT_LEADING) {
      activeTerm = NOT_LEADING;
      reads.clear();
      host.loop.deferWork(() -> host.listener.onLeaderStop(state.groupId, term));
      loaded.onLeaderStop();
    }
  }

  private void prefetchEntries(StateMachine loaded) {
    long lastIndex =
        Math.min(state.raftLog.getLastIndex(), state.appliedIndex + PREFETCH_ENTRY_COUNT);
    prefetchedIndex = Math.max(prefetchedIndex, state.appliedIndex);
    while (prefetchedIndex < lastIndex && !member.isClosed()) {
      Operations operations = state.entries.getOperations(prefetchedIndex + 1);
      if (operations == null) {
        return;
      }
      prefetchedIndex++;
      if (!operations.isInternal()) {
        loaded.prefetch(operations.bytes);
      }
    }
  }

  private void applyEntries(StateMachine loaded) {
    int appliedBytes = 0;
    while (!member.isClosed() && !isApplyPaused && state.appliedIndex < state.commitIndex) {
      if (appliedBytes >= MAX_APPLY_BYTES) {
        host.loop.execute(member::scheduleUpdate);
        return;
      }
      long index = state.appliedIndex + 1;
      Operations operations = state.entries.getOperations(index);
      if (operations == null) {
        reloadOperations(index);
        return;
      }
      // Paused beforehand, so that a call of resumeApply from within apply is not lost.
      isApplyPaused = true;
      boolean isApplied = operations.isInternal() || applyOperations(loaded, index, operations);
      if (!isApplied || member.isClosed()) {
        return;
      }
      isApplyPaused = false;
      if (operations.type == RecordType.AGE_MARK) {
        age.applyMark(operations.bytes, isActiveLeader());
      } else {
        lastChangeIndex = index;
      }
      state.appliedIndex = index;
      state.entries.setOperations(index, null);
      host.markDirty(state, operations.type);
      appliedBytes += operations.getHeapBytes();
    }
  }

  private boolean applyOperations(StateMachine loaded, long index, Operations operations) {
    try {
      return loaded.apply(
          index,
          operations.bytes,
          state.entries.locations.getPosition(index) + operations.payloadOffset);
    } catch (RuntimeException e) {
      member.failureHandler.onApplyFailure(e);
      return false;
    }
  }

  /** Reads committed operations that are not on the heap. */
  private void reloadOperations(long startIndex) {
    if (isReloading) {
      return;
    }
    isReloading = true;
    host.counters.increment("replication.operations_reloaded");
    EntryLocations all = state.entries.locations;
    long maxBytes =
        Math.min(
            (long) RELOAD_CHUNK_COUNT * host.settings.chunkBytes(),
            host.reloads.getShareBytes(host.groups.size()));
    long endIndex =
        Math.min(
            state.commitIndex + 1, all.findBatchEnd(startIndex, RELOAD_READ_FACTOR * maxBytes));
    EntryLocations locations = all.copyRange(startIndex, endIndex);
    host.reloads.submit(
        Math.clamp(maxBytes, all.getLength(startIndex), locations.sumLengths()),
        () -> EntryReader.readOperations(host.log, state.groupId, locations, maxBytes),
        operations -> {
          if (!member.isClosed()) {
            onOperationsReloaded(locations, operations);
          }
        });
  }

  private void onOperationsReloaded(EntryLocations locations, List<Operations> operations) {
    long startIndex = locations.getFirstIndex();
    if (operations.isEmpty()) {
      member.group.repair.onEntryDamaged(startIndex, locations.getPosition(startIndex));
    }
    long endIndex = Math.min(startIndex + operations.size(), state.commitIndex + 1);
    for (long index = startIndex; index < endIndex; index++) {
      if (state.entries.locations.getPosition(index) != locations.getPosition(index)) {
        break; // A repair has moved the entry during the read, or a recovery has replaced it.
      }
      state.entries.setOperations(index, operations.get((int) (index - startIndex)));
    }
    isReloading = false;
    member.scheduleUpdate();
  }
}
