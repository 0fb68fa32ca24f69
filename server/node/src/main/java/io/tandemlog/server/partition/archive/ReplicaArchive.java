package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the archive. It gives up the local records of each committed upload, once
 * this node has found that object in the store. While it leads, it also uploads and sweeps.
 */
public final class ReplicaArchive {
  final int partitionId;
  final Replica replica;
  final PartitionState state;

  private final ArchiveService service;
  private final LoopContext context;
  private final ExportReader reader;

  // They exist while this replica leads, and the last two only on a node with an archive.
  private @Nullable UsageReporter reporter;
  private @Nullable Archiver archiver;
  private @Nullable ArchiveSweeper sweeper;

  private boolean isWritingExtents;
  private boolean isClosed;

  ReplicaArchive(
      ArchiveService service, Replica replica, PartitionState state, ExportReader reader) {
    this.service = service;
    this.replica = replica;
    this.state = state;
    this.reader = reader;
    context = service.context;
    partitionId = state.getPartitionId();
  }

  public void onLeaderStart(EntryWriter entries) {
    ObjectStore archive = context.loop().getArchive();
    if (archive != null) {
      archiver = new Archiver(service, this, new ObjectUploader(service, archive, reader, entries));
      sweeper = new ArchiveSweeper(service, archive, partitionId);
    }
    reporter = new UsageReporter(context, this, archiver);
  }

  public void onLeaderStop() {
    if (reporter != null) {
      reporter.close();
    }
    if (archiver != null && sweeper != null) {
      archiver.uploader.close();
      sweeper.close();
    }
    reporter = null;
    archiver = null;
    sweeper = null;
  }

  public void onCheckpointWritten() {
    if (archiver != null) {
      archiver.onCheckpointWritten();
    }
    writeStoredUploads();
  }

  /** Starts to move the stored uploads to the index. */
  public void writeStoredUploads() {
    if (!isWritingExtents && state.getArchive().pollStoredUploads()) {
      isWritingExtents = true;
      readNextUpload();
    }
  }

  public void close() {
    isClosed = true;
    service.removeReplica(this);
  }

  @Nullable UsageReporter getReporter() {
    return reporter;
  }

  RewriteSelector createRewriteSelector(List<Long> sparseIds) {
    return new RewriteSelector(context.cluster(), replica, sparseIds, service.eraseDeadline);
  }

  /** Returns whether the stored index has every applied upload, and otherwise hastens that. */
  boolean advanceIndex() {
    boolean needsCheckpoint = !state.getArchive().listUnstoredUploads().isEmpty();
    if (needsCheckpoint) {
      replica.requestCheckpoint();
    }
    return !needsCheckpoint && !isWritingExtents;
  }

  private void readNextUpload() {
    if (isClosed) {
      return;
    }
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            new UploadTable(context.store(), partitionId)::readFirstEntry,
            entry ->
                entry.ifPresentOrElse(
                    first -> checkObject(first, 0),
                    () -> {
                      isWritingExtents = false;
                      writeStoredUploads();
                    }));
  }

  /** Otherwise a node whose archive is not the leader's would lose its only readable copy. */
  private void checkObject(UploadTable.Entry entry, int failureCount) {
    if (isClosed) {
      return;
    }
    ExtentWriter writer = new ExtentWriter(context.store(), partitionId, entry);
    ClusterIdentity cluster = context.cluster().getCluster();
    Runnable retry =
        () -> service.scheduleRetry(failureCount, () -> checkObject(entry, failureCount + 1));
    service.callStore(
        () -> readFooter(context.loop().getArchive(), cluster, entry.upload()),
        _ -> writeExtents(writer),
        () ->
            context
                .loop()
                .runBlocking(
                    Priority.MAINTENANCE,
                    writer::isObsolete,
                    isObsolete -> {
                      if (isObsolete) {
                        writeExtents(writer);
                      } else {
                        retry.run();
                      }
                    }));
  }

  private static ObjectReference readFooter(
      @Nullable ObjectStore archive, ClusterIdentity cluster, ArchiveUpload upload) {
    if (archive == null) {
      throw new ObjectStoreException(
          "this node lacks the setting archive-url, so it keeps archived records on its disk");
    }
    String name = ArchiveNames.getName(cluster, upload.getObject());
    ObjectReference found = ArchiveFormat.readReference(archive, name, upload.getObjectBytes());
    if (found.getChecksum() != upload.getFooterChecksum()) {
      throw new DamagedObjectException(name, "has another checksum than its row states");
    }
    return found;
  }

  private void writeExtents(ExtentWriter writer) {
    if (isClosed) {
      return;
    }
    context
        .loop()
        .runInStoreOrder(
            writer::writePage,
            hasMore -> {
              if (hasMore) {
                writeExtents(writer);
              } else {
                context.counters().increment("archive.object_indexed");
                Cleaner.reportGarbage(context);
                readNextUpload();
              }
            });
  }
}
