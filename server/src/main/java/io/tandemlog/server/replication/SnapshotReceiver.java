package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Imports one snapshot into a replica that has just been reset. The stored replica stays empty,
 * whatever its tables hold, until one write of its checkpoint switches it to the snapshot.
 */
final class SnapshotReceiver {
  private static final long TICK_NANOS = 1_000_000_000;

  /**
   * A stall for this long ends the import, whose pin keeps the cleaner from freeing any later log.
   */
  private static final int ABANDON_TICK_COUNT = 10;

  private final HostServices host;
  private final ReplicaGroup group;
  private final int groupId;
  private final int leaderId;
  private final long transferId;
  private final StateMachine.Factory factory;
  private final long startPosition;
  private final Runnable unpin;

  /** The chunks that are not imported yet. The sender's window bounds them. */
  private final ArrayDeque<SnapshotChunk> chunks = new ArrayDeque<>();

  private StateMachine.@Nullable SnapshotImporter importer;
  private int importedCount;
  private int stalledTickCount;
  private boolean isBusy = true;
  private boolean isClosed;

  private record LoggedChunk(SnapshotChunk chunk, long dataPosition) {}

  SnapshotReceiver(HostServices host, ReplicaGroup group, int leaderId, SnapshotChunk firstChunk) {
    this.host = host;
    this.group = group;
    this.groupId = group.state.groupId;
    this.leaderId = leaderId;
    this.transferId = firstChunk.transferId();
    this.factory = host.factories.apply(groupId);
    this.startPosition = host.log.getEndPosition();
    this.unpin = host.importPins.pinPosition(startPosition);
    host.loop.schedule(TICK_NANOS, this::onTick);
    host.checkpointer.checkpointGroup(
        group,
        () -> {
          isBusy = false;
          importChunks();
        });
  }

  long getTransferId() {
    return transferId;
  }

  void onChunk(SnapshotChunk chunk) {
    if (chunk.sequence() == importedCount + chunks.size()) {
      chunks.add(chunk);
      importChunks();
    } else {
      sendProgress();
    }
  }

  /**
   * Imports all queued chunks in one job, because each job may wait for a checkpoint or a flush.
   */
  void importChunks() {
    if (isBusy || isClosed || chunks.isEmpty() || !group.writer.hasDiskSpace()) {
      return;
    }
    List<LoggedChunk> logged = appendChunks();
    if (logged.isEmpty()) {
      return;
    }
    isBusy = true;
    stalledTickCount = 0;
    HostServices.runMaintenance(
        host.loop, () -> logged.forEach(this::writeChunk), () -> onChunksWritten(logged));
  }

  void close() {
    isClosed = true;
    unpin.run();
  }

  private List<LoggedChunk> appendChunks() {
    List<LoggedChunk> logged = new ArrayList<>();
    for (SnapshotChunk chunk : chunks) {
      ByteBuf header = host.headerBuffer.clear();
      RaftCodec.writeFields(header, RecordType.SNAPSHOT_CHUNK, groupId);
      long position = group.writer.append(header, chunk.data());
      if (position == SharedLog.BUFFER_FULL) {
        break;
      }
      logged.add(new LoggedChunk(chunk, position + header.readableBytes()));
    }
    return logged;
  }

  private void writeChunk(LoggedChunk logged) {
    StateMachine.SnapshotImporter target =
        importer != null ? importer : factory.openImporter(groupId);
    importer = target;
    ByteBuf data = logged.chunk.data();
    if (data.isReadable()) {
      host.store.write(batch -> target.importChunk(data, logged.dataPosition, batch));
    }
  }

  private void onChunksWritten(List<LoggedChunk> logged) {
    SnapshotChunk last = logged.getLast().chunk;
    if (last.isLast()) {
      host.checkpointer.submit(onDone -> installSnapshot(last.image(), onDone));
    } else if (!isClosed) {
      isBusy = false;
      logged.forEach(_ -> chunks.removeFirst());
      importedCount += logged.size();
      sendProgress();
      importChunks();
    }
  }

  private void onTick() {
    GroupMember member = group.getMember();
    if (isClosed || member == null) {
      return;
    }
    boolean hasLostSender =
        member.raft.getLeaderId() != leaderId || !host.cluster.isPeerAlive(leaderId);
    // The space that the import waits for may be garbage behind its own pin.
    boolean isWaitingForSpace = importedCount > 0 && host.log.isReserveLow();
    stalledTickCount = !isBusy && (hasLostSender || isWaitingForSpace) ? stalledTickCount + 1 : 0;
    if (stalledTickCount == ABANDON_TICK_COUNT) {
      group.abandonImport();
    } else {
      host.loop.schedule(TICK_NANOS, this::onTick);
    }
  }

  /**
   * Flushes the store before the replica accepts entries, because a replay could not attach them to
   * an empty log. A reset meanwhile is a later log record, so it wins in a replay too.
   */
  private void installSnapshot(RaftLog.Image image, Runnable onDone) {
    GroupCheckpoint checkpoint =
        GroupCheckpoint.ofSnapshot(group.state.hardState, group.state.endPosition, image);
    group.writer.runWhenDurable(
        () -> {
          if (isClosed) {
            onDone.run();
            return;
          }
          HostServices.runMaintenance(
              host.loop,
              () -> {
                host.store.write(
                    batch -> ReplicationTables.putCheckpoint(batch, groupId, checkpoint));
                host.store.flush();
              },
              () -> {
                if (!isClosed) {
                  host.counters.increment("replication.snapshot_installed");
                  group.activateSnapshot(image, startPosition);
                  SnapshotReply.ofEnd(transferId).send(host, leaderId, groupId);
                }
                onDone.run();
              });
        });
  }

  private void sendProgress() {
    new SnapshotReply(transferId, importedCount, false).send(host, leaderId, groupId);
  }
}
