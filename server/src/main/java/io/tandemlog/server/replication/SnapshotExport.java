package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one group's checkpoint, chunk by chunk, from an immutable view of the store. It is created
 * and closed on the loop, and read by one worker at a time.
 */
final class SnapshotExport {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotExport.class);

  private final HostServices host;
  private final int groupId;
  private final StateMachine.Factory factory;
  private final Runnable unpin;
  private final KeyValueStore.Snapshot view;
  private StateMachine.@Nullable SnapshotExporter exporter;
  private RaftLog.Image image = RaftLog.Image.EMPTY;
  private boolean isFinished;
  private boolean isDamaged;

  SnapshotExport(HostServices host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    this.factory = host.factories.apply(groupId);
    // The pin precedes the view, so that no position in the view can be released.
    this.unpin = host.pins.pinPosition(host.log.getStartPosition());
    this.view = host.store.openSnapshot();
  }

  /** Returns the next chunk's data. Blocks. */
  ByteBuf readChunk() {
    ByteBuf data = Unpooled.buffer(host.settings.chunkBytes());
    try {
      if (exporter == null) {
        GroupCheckpoint checkpoint = ReplicationTables.readCheckpoint(view, groupId);
        RaftLog raftLog = new RaftLog(checkpoint.logImage());
        long index = checkpoint.getAppliedIndex();
        image =
            RaftLog.Image.ofSnapshot(
                new EntryId(raftLog.getTerm(index), index), raftLog.getConfigurationAt(index));
        exporter = factory.openExporter(groupId, view, host.log);
      }
      isFinished = !exporter.exportChunk(host.settings.chunkBytes(), data);
    } catch (CorruptionException e) {
      LOGGER.warn("The snapshot of group {} cannot be exported: {}", groupId, e.getMessage());
      isDamaged = true;
    }
    return data;
  }

  /** Returns the snapshot's last entry and configuration, once a chunk has been read. */
  RaftLog.Image getImage() {
    return image;
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  void close() {
    view.close();
    unpin.run();
  }
}
