package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.replication.api.LogReleasedException;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.state.SnapshotHeader;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StoreDamageException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one group's checkpoint from an immutable view of the store. The parts are laid out in
 * order, one at a time. Their records are scattered over the log and cost one disk read each, so
 * several parts are then filled in parallel.
 */
final class SnapshotExport {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotExport.class);

  private final HostServices host;
  private final int groupId;
  private final boolean allowsDamage;
  private final StateMachine.Factory factory;
  private final Runnable unpin;
  private final KeyValueStore.Snapshot view;

  private StateMachine.@Nullable SnapshotExporter exporter;
  private @Nullable SnapshotHeader header;
  private volatile boolean isCancelled;

  /** Why a part cannot be sent. */
  enum Failure {
    DAMAGED,
    LOG_RELEASED
  }

  /** One part. It belongs to a worker during each of its two jobs, and otherwise to the loop. */
  static final class PendingPart {
    final SnapshotPart content;
    long heapBytes;
    boolean isLast;
    boolean isFilled;
    @Nullable Failure failure;
    String failureCause = "";

    private PendingPart(int targetBytes, boolean allowsDamage) {
      content = new SnapshotPart(targetBytes, allowsDamage);
    }
  }

  SnapshotExport(HostServices host, int groupId, boolean allowsDamage) {
    this.allowsDamage = allowsDamage;
    this.host = host;
    this.groupId = groupId;
    this.factory = host.factories.apply(groupId);
    // The pin precedes the view, so that no position in the view can be released.
    this.unpin = host.exportPins.pinPosition(host.node.getViewGeneration());
    this.view = host.store.openSnapshot();
  }

  /** Returns the next part, without its deferred reads. Blocks; calls must not overlap. */
  PendingPart layOutPart() {
    PendingPart part = new PendingPart(host.settings.chunkBytes(), allowsDamage);
    runStep(part, () -> part.isLast = !openExporter().exportPart(part.content));
    return part;
  }

  /** Runs the part's deferred reads, and returns all its bytes. Blocks. */
  ByteBuf fillPart(PendingPart part) {
    List<Runnable> reads = part.content.deferredReads;
    runStep(
        part,
        () -> {
          for (int i = 0; i < reads.size() && !isCancelled; i++) {
            reads.get(i).run();
          }
        });
    return isCancelled ? Unpooled.EMPTY_BUFFER : part.content.encode();
  }

  /** Returns the snapshot's header, once a part has been laid out. */
  SnapshotHeader getHeader() {
    return requireNonNull(header);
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
      header = SnapshotHeader.ofCheckpoint(ReplicationTables.readCheckpoint(view, groupId));
      exporter = factory.openExporter(groupId, view, host.log);
    }
    return exporter;
  }

  private void runStep(PendingPart part, Runnable step) {
    try {
      step.run();
    } catch (StoreDamageException e) {
      throw e; // The host repairs the store.
    } catch (LogReleasedException e) {
      LOGGER.warn(
          "The snapshot of group {} starts again, because the disk has no room to keep its records: {}",
          groupId,
          e.getMessage());
      part.failure = Failure.LOG_RELEASED;
    } catch (RuntimeException e) {
      LOGGER.warn("The snapshot of group {} cannot be exported: {}", groupId, e.toString());
      part.failure = Failure.DAMAGED;
      part.failureCause = e.toString();
    }
  }
}
