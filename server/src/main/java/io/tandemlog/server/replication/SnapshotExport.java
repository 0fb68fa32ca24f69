package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one group's checkpoint from an immutable view of the store. The chunks are laid out in
 * order, one at a time. Their records are scattered over the log and cost one disk read each, so
 * several chunks are then filled in parallel.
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
  private volatile boolean isCancelled;

  /** Why a chunk cannot be sent. */
  enum Failure {
    DAMAGED,
    LOG_RELEASED
  }

  /** One chunk. It belongs to a worker during each of its two jobs, and otherwise to the loop. */
  static final class Chunk {
    final ByteBuf data;
    boolean isLast;
    boolean isFilled;
    @Nullable Failure failure;
    private final List<Runnable> reads = new ArrayList<>();

    private Chunk(int capacityBytes) {
      data = Unpooled.buffer(capacityBytes);
    }
  }

  SnapshotExport(HostServices host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    this.factory = host.factories.apply(groupId);
    // The pin precedes the view, so that no position in the view can be released. It is not at the
    // log's start, which earlier exports hold: overlapping exports would keep that for ever.
    this.unpin = host.readPins.pinPosition(host.node.getUnreferencedPosition());
    this.view = host.store.openSnapshot();
  }

  /** Returns the next chunk, without its log data. Blocks; calls must not overlap. */
  Chunk layOutChunk() {
    Chunk chunk = new Chunk(host.settings.chunkBytes());
    runStep(
        chunk,
        () ->
            chunk.isLast =
                !openExporter()
                    .exportChunk(host.settings.chunkBytes(), chunk.data, chunk.reads::add));
    return chunk;
  }

  /** Reads the chunk's log data, and returns all its bytes. Blocks. */
  ByteBuf fillChunk(Chunk chunk) {
    runStep(
        chunk,
        () -> {
          for (int i = 0; i < chunk.reads.size() && !isCancelled; i++) {
            chunk.reads.get(i).run();
          }
        });
    return isCancelled ? Unpooled.EMPTY_BUFFER : chunk.data;
  }

  /** Returns the snapshot's last entry and configuration, once a chunk has been laid out. */
  RaftLog.Image getImage() {
    return image;
  }

  /** Skips the reads that have not started. */
  void cancelReads() {
    isCancelled = true;
  }

  /** Releases the view and the pin. No job may be running. */
  void close() {
    view.close();
    unpin.run();
  }

  private StateMachine.SnapshotExporter openExporter() {
    if (exporter == null) {
      GroupCheckpoint checkpoint = ReplicationTables.readCheckpoint(view, groupId);
      RaftLog raftLog = new RaftLog(checkpoint.logImage());
      long index = checkpoint.getAppliedIndex();
      image =
          RaftLog.Image.ofSnapshot(
              new EntryId(raftLog.getTerm(index), index), raftLog.getConfigurationAt(index));
      exporter = factory.openExporter(groupId, view, host.log);
    }
    return exporter;
  }

  private void runStep(Chunk chunk, Runnable step) {
    try {
      step.run();
    } catch (CorruptionException e) {
      LOGGER.warn("The snapshot of group {} cannot be exported: {}", groupId, e.getMessage());
      chunk.failure = Failure.DAMAGED;
    } catch (LogReleasedException e) {
      LOGGER.warn(
          "The snapshot of group {} starts again, because the disk has no room to keep its records: {}",
          groupId,
          e.getMessage());
      chunk.failure = Failure.LOG_RELEASED;
    }
  }
}
