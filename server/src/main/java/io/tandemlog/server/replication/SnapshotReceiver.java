package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Imports one snapshot into a replica that has just been reset. The stored replica stays empty,
 * whatever its tables hold, until one write of its checkpoint switches it to the snapshot.
 */
final class SnapshotReceiver {
  private final HostServices host;
  private final ReplicaGroup group;
  private final int groupId;
  private final int leaderId;
  private final long transferId;
  private final StateMachine.Factory factory;
  private final Runnable unpin;

  /** The chunks that are not imported yet. The sender's window bounds them. */
  private final ArrayDeque<SnapshotChunk> chunks = new ArrayDeque<>();

  private StateMachine.@Nullable SnapshotImporter importer;
  private int importedCount;
  private boolean isBusy = true;
  private boolean isClosed;

  SnapshotReceiver(HostServices host, ReplicaGroup group, int leaderId, SnapshotChunk firstChunk) {
    this.host = host;
    this.group = group;
    this.groupId = group.state.groupId;
    this.leaderId = leaderId;
    this.transferId = firstChunk.transferId();
    this.factory = host.factories.apply(groupId);
    this.unpin = host.pins.pinPosition(host.log.getEndPosition());
    host.checkpointer.checkpointGroup(
        group,
        () -> {
          isBusy = false;
          importNextChunk();
        });
  }

  long getTransferId() {
    return transferId;
  }

  void onChunk(SnapshotChunk chunk) {
    if (chunk.sequence() == importedCount + chunks.size()) {
      chunks.add(chunk);
      importNextChunk();
    } else {
      sendProgress();
    }
  }

  void importNextChunk() {
    if (isBusy || isClosed || chunks.isEmpty() || !group.writer.hasDiskSpace()) {
      return;
    }
    SnapshotChunk chunk = chunks.getFirst();
    ByteBuf header = host.headerBuffer.clear();
    RaftCodec.writeFields(header, RecordType.SNAPSHOT_CHUNK, groupId);
    long position = group.writer.append(header, chunk.data());
    if (position == SharedLog.BUFFER_FULL) {
      return;
    }
    long dataPosition = position + header.readableBytes();
    isBusy = true;
    HostServices.runMaintenance(
        host.loop,
        () -> writeChunk(chunk.data(), dataPosition),
        () -> {
          if (chunk.isLast()) {
            host.checkpointer.submit(onDone -> installSnapshot(chunk.image(), onDone));
          } else if (!isClosed) {
            isBusy = false;
            chunks.removeFirst();
            importedCount++;
            sendProgress();
            importNextChunk();
          }
        });
  }

  void close() {
    isClosed = true;
    unpin.run();
  }

  private void writeChunk(ByteBuf data, long dataPosition) {
    StateMachine.SnapshotImporter target =
        importer != null ? importer : factory.openImporter(groupId);
    importer = target;
    if (data.isReadable()) {
      host.store.write(batch -> target.importChunk(data, dataPosition, batch));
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
                  group.activateSnapshot(image);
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
