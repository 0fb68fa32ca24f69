package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.Progress;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.core.Lane;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to one follower. It keeps the unacknowledged chunks, so a transfer resumes
 * after a session reset. However it ends, Raft probes the follower and decides what comes next.
 */
final class SnapshotSender {
  private static final int MAX_EXPORTS_PER_LOOP = 2;
  private static final int WINDOW_CHUNK_COUNT = 8;
  private static final long TICK_NANOS = 100_000_000;
  private static final int RESEND_TICK_COUNT = 10;

  /** Silence for this long ends the transfer, which releases its pin and its export slot. */
  private static final int ABANDON_TICK_COUNT = 100;

  private static final int DAMAGE_RETRY_TICK_COUNT = 20;

  private final HostServices host;
  private final GroupMember member;
  private final Progress follower;
  private final int groupId;
  private final long term;
  private final long transferId;
  private final List<SnapshotChunk> unacknowledged = new ArrayList<>();
  private @Nullable SnapshotExport export;
  private int acknowledgedCount;
  private int sentCount;
  private int silentTickCount;
  private boolean hasSlot;

  /** Whether a checkpoint or a read is running; the export is not touched until it ends. */
  private boolean isBusy;

  private boolean isSuspended;
  private boolean isClosed;

  SnapshotSender(HostServices host, GroupMember member, Progress follower) {
    this.host = host;
    this.member = member;
    this.follower = follower;
    this.groupId = member.group.state.groupId;
    this.term = member.raft.getTerm();
    this.transferId = host.loop.getRandom().nextLong();
    host.loop.schedule(TICK_NANOS, this::onTick);
  }

  void sendChunks() {
    if (isClosed) {
      return;
    }
    if (!hasSlot) {
      startExport();
      return;
    }
    while (!isSuspended
        && sentCount < acknowledgedCount + unacknowledged.size()
        && !host.messenger.isCongested(follower.getMemberId(), Lane.BULK)) {
      unacknowledged
          .get(sentCount++ - acknowledgedCount)
          .send(host, follower.getMemberId(), groupId);
    }
    SnapshotExport source = export;
    if (!isBusy
        && source != null
        && !source.isFinished()
        && unacknowledged.size() < WINDOW_CHUNK_COUNT) {
      isBusy = true;
      host.bulkScheduler.submit(
          member.isNeededForQuorum(follower), source::readChunk, data -> onChunkRead(source, data));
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
    if (!isBusy) {
      releaseExport();
    }
  }

  /**
   * Checkpoints first, so that the snapshot covers the entry that could not be sent. The leader
   * need not be active: its first entry may commit only after this transfer.
   */
  private void startExport() {
    if (host.exportCount == MAX_EXPORTS_PER_LOOP) {
      return;
    }
    host.exportCount++;
    hasSlot = true;
    isBusy = true;
    host.checkpointer.checkpointGroup(
        member.group,
        () -> {
          if (finishStep()) {
            host.counters.increment("replication.snapshot_started");
            export = new SnapshotExport(host, groupId);
          }
        });
  }

  private void onChunkRead(SnapshotExport source, ByteBuf data) {
    if (!finishStep()) {
      return;
    }
    if (!source.isDamaged()) {
      int sequence = acknowledgedCount + unacknowledged.size();
      unacknowledged.add(
          new SnapshotChunk(
              term, transferId, sequence, source.isFinished(), source.getImage(), data));
      return;
    }
    host.counters.increment("replication.snapshot_damaged");
    close();
    member.raft.transferLeadership(Raft.NO_MEMBER);
    host.loop.schedule(DAMAGE_RETRY_TICK_COUNT * TICK_NANOS, this::endTransfer);
  }

  /** Ends a checkpoint or a read, and returns whether the transfer goes on. */
  private boolean finishStep() {
    isBusy = false;
    if (isClosed) {
      releaseExport();
    }
    member.scheduleUpdate();
    return !isClosed;
  }

  private void onTick() {
    if (isClosed) {
      return;
    }
    boolean isPeerAlive = host.cluster.isPeerAlive(follower.getMemberId());
    silentTickCount = unacknowledged.isEmpty() && isPeerAlive ? 0 : silentTickCount + 1;
    if (silentTickCount >= ABANDON_TICK_COUNT || (!isPeerAlive && !hasSlot)) {
      host.counters.increment("replication.snapshot_abandoned");
      endTransfer();
      return;
    }
    isSuspended = false;
    if (silentTickCount % RESEND_TICK_COUNT == RESEND_TICK_COUNT - 1) {
      // A reply may have been lost. One repeated chunk fetches another.
      if (sentCount > acknowledgedCount
          && !host.messenger.isCongested(follower.getMemberId(), Lane.BULK)) {
        unacknowledged.getFirst().send(host, follower.getMemberId(), groupId);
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
    if (hasSlot) {
      hasSlot = false;
      host.exportCount--;
    }
  }
}
