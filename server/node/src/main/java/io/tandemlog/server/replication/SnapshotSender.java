package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.tandemlog.raft.Progress;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.transfer.BulkScheduler;
import io.tandemlog.server.replication.transfer.ExportSlots;
import io.tandemlog.server.replication.wire.SnapshotChunk;
import io.tandemlog.server.replication.wire.SnapshotReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to one follower. It keeps the unacknowledged chunks, so a transfer resumes
 * after a session reset. However it ends, Raft probes the follower and decides what comes next.
 */
final class SnapshotSender {
  static final long NO_POSITION = -1;

  /** Bounds the chunks that are being read or are unacknowledged. */
  static final int WINDOW_CHUNK_COUNT = 16;

  private static final long TICK_NANOS = 100_000_000;
  private static final int RESEND_TICK_COUNT = 10;

  /**
   * Silence for this long ends the transfer, which releases its pin and its export slot. So do
   * replies without progress, if another node needs the slot.
   */
  private static final int ABANDON_TICK_COUNT = 100;

  private static final int DAMAGE_RETRY_TICK_COUNT = 20;

  private final HostServices host;
  private final GroupMember member;
  private final Progress follower;
  private final int groupId;
  private final long term;
  private final long transferId;
  private final List<SnapshotChunk.Fragment> unacknowledged = new ArrayList<>();

  /** The parts that are laid out but not yet in {@link #unacknowledged}, in order. */
  private final ArrayDeque<SnapshotExport.PendingPart> reading = new ArrayDeque<>();

  /** The parts that have a chunk in {@link #unacknowledged}, in order. */
  private final ArrayDeque<FilledPart> filledParts = new ArrayDeque<>();

  /** The export slot's share of the node's budget. It always admits one part. */
  private final Budget budget;

  private @Nullable SnapshotExport export;
  private long nextEntryPosition = NO_POSITION;
  private int acknowledgedCount;
  private int sentCount;
  private int silentTickCount;

  /** The ticks for which chunks have been unacknowledged, even if the receiver has replied. */
  private int stalledTickCount;

  private ExportSlots.@Nullable Request slot;
  private boolean isExportStarted;

  /** The checkpoint or the export's jobs that are running. The export stays open until they end. */
  private int runningJobCount;

  private boolean canLayOut;

  private boolean isSuspended;
  private boolean isClosed;
  private boolean isLogReleased;

  private record FilledPart(int endSequence, long heapBytes) {}

  SnapshotSender(HostServices host, GroupMember member, Progress follower) {
    this.host = host;
    this.member = member;
    this.follower = follower;
    this.groupId = member.group.state.groupId;
    this.term = member.raft.getTerm();
    this.transferId = host.loop.getRandom().nextLong();
    this.budget =
        host.node.exportBudget.createChild(
            0, getWindowBytes(host.settings, host.node.getLoopCount()));
    host.loop.schedule(TICK_NANOS, this::onTick);
  }

  /** Returns the heap for the parts of one export. */
  static long getWindowBytes(ReplicationSettings settings, int loopCount) {
    long shareBytes = settings.getTransferBytes() / ExportSlots.SLOT_COUNT / loopCount;
    // A smaller window prolongs the export, which pins the log.
    return Math.max(shareBytes, (long) WINDOW_CHUNK_COUNT * settings.chunkBytes());
  }

  /**
   * Returns the position of the entry after the snapshot, or {@link #NO_POSITION} before its
   * export.
   */
  long getNextEntryPosition() {
    return nextEntryPosition;
  }

  /**
   * Returns whether the transfer has failed because the cleaner needed the space of its records.
   */
  boolean isLogReleased() {
    return isLogReleased;
  }

  void sendChunks() {
    if (isClosed) {
      return;
    }
    if (!isExportStarted) {
      startExport();
      return;
    }
    while (!isSuspended
        && sentCount < acknowledgedCount + Math.min(unacknowledged.size(), WINDOW_CHUNK_COUNT)
        && !host.messenger.isCongested(follower.getMemberId(), Lane.BULK)) {
      sendChunk(unacknowledged.get(sentCount - acknowledgedCount));
      sentCount++;
    }
    SnapshotExport source = export;
    if (canLayOut
        && source != null
        && (budget.getUsedBytes() == 0 || budget.getFreeBytes() > 0)
        && reading.size() + unacknowledged.size() < WINDOW_CHUNK_COUNT) {
      canLayOut = false;
      runningJobCount++;
      host.loop.runBlocking(getPriority(), source::layOutPart, part -> onPartLaidOut(source, part));
    }
  }

  void onReply(SnapshotReply reply) {
    if (isClosed || reply.transferId() != transferId) {
      return;
    }
    if (reply.isEnd()) {
      endTransfer();
      return;
    }
    if (host.cluster.isPeerAlive(follower.getMemberId())) {
      silentTickCount = 0;
    }
    for (; acknowledgedCount < reply.importedCount(); acknowledgedCount++) {
      unacknowledged.removeFirst();
      stalledTickCount = 0;
    }
    member.exportDamage.recordProgress(acknowledgedCount);
    while (!filledParts.isEmpty() && filledParts.getFirst().endSequence <= acknowledgedCount) {
      budget.releaseBytes(filledParts.removeFirst().heapBytes);
    }
    if (reply.resendSequence() != SnapshotReply.NO_SEQUENCE) {
      sentCount = Math.min(sentCount, reply.resendSequence());
    }
    sentCount = Math.max(sentCount, acknowledgedCount);
  }

  /** Resends at the next tick, because a message to an unreachable node causes another reset. */
  void onPeerReset() {
    if (sentCount > acknowledgedCount) {
      host.counters.increment("replication.snapshot_resumed");
    }
    sentCount = acknowledgedCount;
    isSuspended = true;
  }

  void close() {
    isClosed = true;
    budget.releaseBytes(budget.getUsedBytes());
    if (export != null) {
      export.cancelReads();
    }
    if (runningJobCount == 0) {
      releaseExport();
    }
  }

  private void sendChunk(SnapshotChunk.Fragment fragment) {
    new SnapshotChunk(
            term,
            transferId,
            sentCount,
            member.isNeededForQuorum(follower),
            requireNonNull(export).getHeader(),
            fragment)
        .send(host.messenger, follower.getMemberId(), groupId);
  }

  /**
   * Checkpoints first, so that the snapshot covers the entry that could not be sent. The leader
   * need not be active: its first entry may commit only after this transfer.
   */
  private void startExport() {
    // Until the state machine is loaded, its tables may hold only a part of an imported snapshot.
    if (!member.replica.isLoaded()) {
      return;
    }
    if (slot == null) {
      slot = host.exportSlots.requestSlot(follower.getMemberId(), member::scheduleUpdate);
    }
    if (!slot.isGranted()) {
      return;
    }
    isExportStarted = true;
    runningJobCount++;
    host.checkpointer.checkpointGroup(
        member.group,
        () -> {
          if (finishStep()) {
            host.counters.increment("replication.snapshot_started");
            export = new SnapshotExport(host, groupId, member.exportDamage.isAccepted());
            nextEntryPosition = findNextEntryPosition();
            canLayOut = true;
          }
        });
  }

  private long findNextEntryPosition() {
    GroupState state = member.group.state;
    EntryLocations locations = state.entries.locations;
    return state.checkpointIndex + 1 < locations.getEndIndex()
        ? locations.getPosition(state.checkpointIndex + 1)
        : host.log.getEndPosition();
  }

  private void onPartLaidOut(SnapshotExport source, SnapshotExport.PendingPart part) {
    if (!finishStep() || endOnFailure(part)) {
      return;
    }
    canLayOut = !part.isLast;
    reading.add(part);
    part.heapBytes = part.content.getHeapBytes();
    budget.chargeBytes(part.heapBytes);
    runningJobCount++;
    host.bulkScheduler.submit(
        getPriority(),
        /* allocatedBytes= */ 0,
        () -> source.fillPart(part),
        _ -> onPartFilled(part));
  }

  private Priority getPriority() {
    return BulkScheduler.getPriority(member.isNeededForQuorum(follower));
  }

  private void onPartFilled(SnapshotExport.PendingPart part) {
    if (!finishStep() || endOnFailure(part)) {
      return;
    }
    part.isFilled = true;
    while (!reading.isEmpty() && reading.getFirst().isFilled) {
      SnapshotExport.PendingPart next = reading.removeFirst();
      unacknowledged.addAll(next.content.splitIntoFragments(next.isLast));
      filledParts.add(new FilledPart(acknowledgedCount + unacknowledged.size(), next.heapBytes));
    }
  }

  /** Ends the transfer if {@code part} cannot be sent, and returns whether it did. */
  private boolean endOnFailure(SnapshotExport.PendingPart part) {
    if (part.failure == SnapshotExport.Failure.LOG_RELEASED) {
      host.counters.increment("replication.snapshot_log_released");
      isLogReleased = true;
      endTransfer();
    } else if (part.failure == SnapshotExport.Failure.DAMAGED) {
      host.counters.increment("replication.snapshot_damaged");
      member.exportDamage.recordFailure(
          part.failureCause, acknowledgedCount + unacknowledged.size());
      close();
      member.raft.transferLeadership(Raft.NO_MEMBER);
      host.loop.schedule(DAMAGE_RETRY_TICK_COUNT * TICK_NANOS, this::endTransfer);
    }
    return part.failure != null;
  }

  /** Ends a checkpoint or a job of the export, and returns whether the transfer goes on. */
  private boolean finishStep() {
    if (--runningJobCount == 0 && isClosed) {
      releaseExport();
    }
    member.scheduleUpdate();
    return !isClosed;
  }

  private void onTick() {
    if (isClosed) {
      return;
    }
    member.exportDamage.recordActivity();
    boolean isPeerAlive = host.cluster.isPeerAlive(follower.getMemberId());
    silentTickCount = unacknowledged.isEmpty() && isPeerAlive ? 0 : silentTickCount + 1;
    stalledTickCount = unacknowledged.isEmpty() ? 0 : stalledTickCount + 1;
    if (silentTickCount >= ABANDON_TICK_COUNT
        || (stalledTickCount >= ABANDON_TICK_COUNT && requireNonNull(slot).isBlockingOtherNode())
        || (!isPeerAlive && !isExportStarted)) {
      host.counters.increment("replication.snapshot_abandoned");
      endTransfer();
      return;
    }
    isSuspended = false;
    if (silentTickCount % RESEND_TICK_COUNT == RESEND_TICK_COUNT - 1) {
      // An empty chunk asks what has arrived. A repeated one would delay a slow link further.
      if (sentCount > acknowledgedCount
          && !host.messenger.isCongested(follower.getMemberId(), Lane.BULK)) {
        sendChunk(new SnapshotChunk.Fragment(false, false, Unpooled.EMPTY_BUFFER));
      }
    }
    member.scheduleUpdate();
    host.loop.schedule(TICK_NANOS, this::onTick);
  }

  private void endTransfer() {
    close();
    if (member.raft.getFollowers().contains(follower)
        && follower.getMode() == Progress.Mode.SNAPSHOT) {
      member.raft.probeFollower(follower);
      member.scheduleUpdate();
    }
  }

  private void releaseExport() {
    if (export != null) {
      export.close();
      export = null;
    }
    if (slot != null) {
      slot.release();
      slot = null;
    }
  }
}
