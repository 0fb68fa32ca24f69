package io.tandemlog.server.replication;

import static io.tandemlog.server.replication.SnapshotSender.NO_POSITION;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Progress;
import io.tandemlog.raft.Progress.Mode;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryReader;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.transfer.TransferReader;
import io.tandemlog.server.replication.wire.RaftEnvelope;
import io.tandemlog.server.replication.wire.RepairRequest;
import io.tandemlog.server.replication.wire.SnapshotReply;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's entries to one follower, within a window of unacknowledged bytes. Recent entries
 * go from the log's memory to the commit lane; older ones are read by a worker for the bulk lane.
 * The lane changes only when nothing is in flight, because lanes overtake each other.
 */
final class EntrySender {
  /** An entry is recent while the log has grown by less than this many windows since it. */
  private static final int RECENT_WINDOW_COUNT = 4;

  private static final int MAX_PASSING_BYTES = 16 << 10;

  final Progress follower;
  private final HostServices host;
  private final GroupMember member;
  private final GroupState state;

  /** For each unacknowledged message, its last index, its size and its first entry's position. */
  private final LongArrayFIFOQueue inFlight = new LongArrayFIFOQueue();

  private long inFlightBytes;
  private long probeSequence;
  private Lane lane = Lane.COMMIT;
  private @Nullable CatchUpReader reader;
  private @Nullable Runnable unpin;
  private @Nullable Runnable rateRestorer;

  /** Whether a snapshot transfer has ended since the follower last kept up. */
  private boolean hasSentSnapshot;

  private @Nullable SnapshotSender snapshotSender;

  EntrySender(HostServices host, GroupMember member, Progress follower) {
    this.host = host;
    this.member = member;
    this.state = member.group.state;
    this.follower = follower;
  }

  boolean isCatchingUp() {
    return follower.getMode() == Mode.REPLICATE && lane == Lane.BULK;
  }

  boolean isReceivingRecentEntries() {
    return follower.getMode() == Mode.REPLICATE && lane == Lane.COMMIT;
  }

  void sendEntries() {
    if (probeSequence != follower.getProbeSequence()) {
      probeSequence = follower.getProbeSequence();
      inFlight.clear();
      inFlightBytes = 0;
      closeSources();
    }
    while (!inFlight.isEmpty() && inFlight.firstLong() <= follower.getMatchIndex()) {
      inFlight.dequeueLong();
      inFlightBytes -= inFlight.dequeueLong();
      // Not at the send: a follower may drop entries and ask for them again.
      advancePin(inFlight.dequeueLong());
    }
    boolean isProgressing = true;
    while (isProgressing && canSend()) {
      isProgressing = sendNextBatch();
    }
    // Other groups need the memory of batches that would wait for this group's acknowledgements.
    if (reader != null && reader.hasBatches() && (!canSend() || isWaitingForCommitLane())) {
      closeReader();
    }
    if (follower.getMode() == Mode.SNAPSHOT && probeSequence == follower.getProbeSequence()) {
      if (snapshotSender == null) {
        snapshotSender = new SnapshotSender(host, member, follower);
      }
      snapshotSender.sendChunks();
    }
    if (inFlight.isEmpty() && follower.getMatchIndex() == state.raftLog.getLastIndex()) {
      lane = Lane.COMMIT;
    }
    updatePin();
    if (hasSentSnapshot && isReceivingRecentEntries()) {
      restoreRateLimit();
    }
  }

  /**
   * Sends {@code probe} behind the entries of a catch-up, or returns false if there is none. If it
   * overtook them, the follower would ask for them a second time.
   */
  boolean trySendProbe(RaftMessage.Append probe) {
    if (lane == Lane.BULK) {
      RaftEnvelope.begin(
          host.messenger, follower.getMemberId(), lane, state.groupId, probe, /* entryBytes= */ 0);
      host.messenger.end();
    }
    return lane == Lane.BULK;
  }

  void onSnapshotReply(int sourceNodeId, SnapshotReply reply) {
    if (snapshotSender != null && sourceNodeId == follower.getMemberId()) {
      snapshotSender.onReply(reply);
    }
  }

  void onPeerReset(int nodeId) {
    if (snapshotSender != null && nodeId == follower.getMemberId()) {
      snapshotSender.onPeerReset();
    }
  }

  void close() {
    closeSources();
    unpinLog();
    restoreRateLimit();
  }

  /**
   * The log was released faster than the follower's rebuild read it, which would repeat for ever.
   */
  private void suspendRateLimit() {
    if (rateRestorer == null) {
      rateRestorer = host.bulkScheduler.suspendRateLimit();
    }
  }

  private void restoreRateLimit() {
    hasSentSnapshot = false;
    if (rateRestorer != null) {
      rateRestorer.run();
      rateRestorer = null;
    }
  }

  private void closeSources() {
    closeReader();
    if (snapshotSender != null) {
      if (snapshotSender.isLogReleased()) {
        suspendRateLimit();
      }
      hasSentSnapshot = true;
      snapshotSender.close();
      snapshotSender = null;
    }
  }

  /**
   * Keeps the entries that a live follower is catching up on. Otherwise those written during a long
   * snapshot transfer could be released as it ends, and the follower would need another snapshot. A
   * follower that waits for its export needs no entry yet.
   */
  private void updatePin() {
    long position =
        follower.getMode() != Mode.SNAPSHOT
            ? host.log.getStartPosition()
            : snapshotSender == null ? NO_POSITION : snapshotSender.getNextEntryPosition();
    if (isReceivingRecentEntries()
        || position == NO_POSITION
        || !host.cluster.isPeerAlive(follower.getMemberId())) {
      unpinLog();
    } else if (unpin == null && follower.getMode() != Mode.PROBE) {
      unpin = host.readPins.pinPosition(position);
    }
  }

  private void advancePin(long position) {
    Runnable previous = unpin;
    if (previous != null) {
      unpin = host.readPins.pinPosition(position);
      previous.run();
    }
  }

  private void unpinLog() {
    if (unpin != null) {
      unpin.run();
      unpin = null;
    }
  }

  private boolean canSend() {
    return follower.getMode() == Mode.REPLICATE
        && follower.getNextIndex() <= state.raftLog.getLastIndex()
        && inFlightBytes < host.settings.followerWindowBytes();
  }

  /** Returns whether it sent a batch, so that another may follow at once. */
  private boolean sendNextBatch() {
    if (follower.getNextIndex() <= state.raftLog.getBaseIndex()) {
      requireSnapshot();
      return false;
    }
    if (isNextEntryRecent()) {
      int entryBytes = state.entries.locations.getLength(follower.getNextIndex());
      if (!(acquireLane(Lane.COMMIT) || mayPassCongestion())
          || !host.messenger.hasCapacity(follower.getMemberId(), Lane.COMMIT, entryBytes)) {
        return false;
      }
      if (sendFromMemory()) {
        closeReader();
        return true;
      }
    }
    return acquireLane(Lane.BULK) && sendFromLog();
  }

  /**
   * A repaired entry can be in memory while its successors are not. Their batch then needs the
   * reader, for which {@link #sendNextBatch} has acquired the idle bulk lane.
   */
  private boolean isWaitingForCommitLane() {
    return isNextEntryRecent() && (lane == Lane.COMMIT || !inFlight.isEmpty());
  }

  private boolean isNextEntryRecent() {
    EntryLocations locations = state.entries.locations;
    long index = follower.getNextIndex();
    return index >= locations.getFirstIndex()
        && host.log.getSyncedPosition() - locations.getPosition(index) - locations.getLength(index)
            < RECENT_WINDOW_COUNT * host.settings.followerWindowBytes()
        && host.log.readCached(locations.getPosition(index), 1, host.headerBuffer.clear());
  }

  private boolean acquireLane(Lane requiredLane) {
    if (inFlight.isEmpty()) {
      lane = requiredLane;
    }
    return lane == requiredLane && !host.messenger.isCongested(follower.getMemberId(), lane);
  }

  /** One long entry of another group congests the lane, and a small message passes that. */
  private boolean mayPassCongestion() {
    EntryLocations locations = state.entries.locations;
    return inFlight.isEmpty()
        && locations.sumLengths(follower.getNextIndex(), locations.getEndIndex())
            <= MAX_PASSING_BYTES;
  }

  private boolean sendFromMemory() {
    EntryLocations locations = state.entries.locations;
    long startIndex = follower.getNextIndex();
    long endIndex = locations.findBatchEnd(startIndex, host.settings.chunkBytes());
    long byteCount = locations.sumLengths(startIndex, endIndex);
    ByteBuf output = beginAppend(Math.toIntExact(byteCount));
    for (long index = startIndex; index < endIndex; index++) {
      Wire.writeVarint(output, locations.getLength(index));
      Wire.reserveBytes(output, locations.getLength(index));
      if (!host.log.readCached(locations.getPosition(index), locations.getLength(index), output)) {
        host.messenger.cancel();
        return false;
      }
    }
    endAppend((int) (endIndex - startIndex), byteCount, locations.getPosition(startIndex));
    return true;
  }

  private boolean sendFromLog() {
    // They differ after a partial read, or when the follower acknowledges an earlier probe's
    // entries.
    if (reader != null && reader.getFirstPendingIndex() != follower.getNextIndex()) {
      closeReader();
    }
    if (reader == null) {
      reader =
          new CatchUpReader(
              host, state, follower.getMemberId(), follower.getNextIndex(), member::scheduleUpdate);
    }
    if (reader.isNextLocationMissing()) {
      onEntryUnreadable(new EntryLocations(follower.getNextIndex()));
      return false;
    }
    TransferReader.Batch batch = reader.pollBatch();
    if (batch == null) {
      reader.readAhead(
          member.isNeededForQuorum(follower), host.settings.followerWindowBytes() - inFlightBytes);
      return false;
    }
    ByteBuf entries = requireNonNull(batch.entries);
    if (!entries.isReadable()) {
      batch.cancelRead();
      onEntryUnreadable(batch.locations);
      return false;
    }
    host.counters.increment("replication.catch_up_batch");
    long position = batch.locations.getPosition(follower.getNextIndex());
    int entryCount = EntryReader.countEntries(entries);
    int byteCount = entries.readableBytes();
    beginAppend(byteCount).writeBytes(entries);
    endAppend(entryCount, byteCount, position);
    batch.markSent();
    return true;
  }

  private void onEntryUnreadable(EntryLocations locations) {
    closeReader();
    long index = follower.getNextIndex();
    if (index <= state.appliedIndex) {
      if (index < locations.getEndIndex()
          && locations.getPosition(index) >= host.log.getStartPosition()) {
        sendRepairHint(index);
      } else if (hasSentSnapshot) {
        suspendRateLimit();
      }
      requireSnapshot();
    } else {
      // No snapshot of this leader covers the entry, so another replica has to supply it.

      member.group.repair.onEntryDamaged(index, state.entries.locations.getPosition(index));
    }
  }

  /** Has the follower ask the other replicas, because a snapshot may need the damaged bytes too. */
  private void sendRepairHint(long index) {
    EntryId id = new EntryId(state.raftLog.getTerm(index), index);
    host.messenger.send(follower.getMemberId(), state.groupId, RepairRequest.HINT, id);
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private void requireSnapshot() {
    member.raft.requireSnapshot(follower);
    member.scheduleUpdate();
  }

  private ByteBuf beginAppend(int entryBytes) {
    return RaftEnvelope.begin(
        host.messenger,
        follower.getMemberId(),
        lane,
        state.groupId,
        member.raft.createAppend(follower),
        entryBytes);
  }

  private void endAppend(int entryCount, long byteCount, long position) {
    host.messenger.end();
    member.raft.onAppendSent(follower, entryCount);
    inFlight.enqueue(follower.getNextIndex() - 1);
    inFlight.enqueue(byteCount);
    inFlight.enqueue(position);
    inFlightBytes += byteCount;
  }
}
