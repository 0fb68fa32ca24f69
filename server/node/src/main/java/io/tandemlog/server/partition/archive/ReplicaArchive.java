package io.tandemlog.server.partition.archive;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.ArchiveProblems;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.Replica;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the archive. It gives up the local records of each committed upload, once
 * this node has verified that object. While it leads, it also uploads and sweeps.
 */
public final class ReplicaArchive {
  final int partitionId;
  final Replica replica;
  final PartitionState state;

  final ExportReader reader;
  final UploadIndexer indexer;
  final DamagedRecords damagedRecords;

  private final ArchiveService service;
  private final LoopContext context;
  private final SubstituteUploader substitutes;
  private final ForeignObjectCheck foreignObjectCheck;
  private @Nullable SweepHistory sweepHistory;
  private @Nullable LostSplitSweeps lostSplitSweeps;

  // They exist while this replica leads, and the last two only on a node with an archive.
  private @Nullable UsageReporter reporter;
  private @Nullable Archiver archiver;
  private @Nullable ArchiveSweeper sweeper;

  ReplicaArchive(
      ArchiveService service, Replica replica, PartitionState state, ExportReader reader) {
    this.service = service;
    this.replica = replica;
    this.state = state;
    this.reader = reader;
    context = service.context;
    partitionId = state.getPartitionId();
    substitutes = new SubstituteUploader(service, this);
    indexer = new UploadIndexer(service, state.getArchive(), partitionId, this::onLastingWait);
    foreignObjectCheck = new ForeignObjectCheck(service, this);
    damagedRecords = new DamagedRecords(service, partitionId);
  }

  public void onLeaderStart(EntryWriter entries) {
    if (context.loop().getArchive() != null) {
      long timelineId = state.getTimelines().id();
      if (sweepHistory == null || sweepHistory.timelineId != timelineId) {
        long delayNanos = context.loop().getRandom().nextLong(service.getSweepIntervalNanos());
        sweepHistory = new SweepHistory(timelineId, context.loop().getNanos() + delayNanos);
        lostSplitSweeps = new LostSplitSweeps(service, this, timelineId);
      }
      long hashStart = context.cluster().getPartitions().getRange(partitionId).start();
      sweeper = new ArchiveSweeper(service, this, sweepHistory, hashStart);
      requireNonNull(lostSplitSweeps).onLeaderStart();
      archiver = new Archiver(service, this, new ObjectUploader(service, replica, entries));
    } else {
      foreignObjectCheck.onLeaderStart();
    }
    reporter = new UsageReporter(service, this, archiver);
  }

  public void onLeaderStop() {
    if (reporter != null) {
      reporter.close();
    }
    if (archiver != null && sweeper != null) {
      archiver.uploader.close();
      sweeper.close();
      requireNonNull(lostSplitSweeps).onLeaderStop();
    }
    foreignObjectCheck.onLeaderStop();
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
    indexer.startIfDue();
  }

  public void close() {
    indexer.close();
    substitutes.close();
    damagedRecords.close();
    service.removeReplica(this);
  }

  @Nullable UsageReporter getReporter() {
    return reporter;
  }

  RewriteSelector createRewriteSelector(List<Long> sparseIds) {
    return new RewriteSelector(context.cluster(), replica, sparseIds, service.eraseDeadline);
  }

  /** Returns whether the upload table has every applied upload, and otherwise hastens that. */
  boolean storeUploads() {
    boolean needsCheckpoint = !state.getArchive().listUnstoredUploads().isEmpty();
    if (needsCheckpoint) {
      replica.requestCheckpoint();
    }
    return !needsCheckpoint;
  }

  /** See {@link SweepHistory#needsClaim}. */
  boolean needsClaim() {
    return sweepHistory != null && sweepHistory.needsClaim();
  }

  /** Returns the failure of a leader's upload or deletion, which other requests must not hide. */
  Optional<String> findLastingFailure() {
    return archiver == null || sweepHistory == null
        ? Optional.empty()
        : Optional.ofNullable(archiver.uploader.getFailure())
            .or(() -> Optional.ofNullable(requireNonNull(sweepHistory).deletionFailure));
  }

  void reportMissingObject() {
    if (archiver != null) {
      archiver.search.requestInventory();
    }
  }

  /** See {@link ObjectSearch#isSubstituteObsolete}. */
  boolean isSubstituteObsolete(long id) {
    return archiver != null && archiver.search.isSubstituteObsolete(id);
  }

  Stream<String> streamProblems() {
    return Stream.of(
            Optional.ofNullable(archiver).flatMap(leader -> leader.search.findProblem()),
            foreignObjectCheck.findProblem(),
            damagedRecords.findProblem(),
            Optional.ofNullable(sweeper == null ? null : sweepHistory)
                .flatMap(SweepHistory::findProblem),
            Optional.ofNullable(indexer.getWait())
                .map(UploadIndexer.Wait::upload)
                .map(this::describeUnreadableUpload))
        .flatMap(Optional::stream)
        .map(predicate -> ArchiveProblems.describePartition(partitionId, predicate));
  }

  /** An upload that no checkpoint has stored yet may end the wait. */
  private void onLastingWait(ArchiveUpload upload) {
    storeUploads();
    substitutes.uploadSubstitute(upload);
  }

  private String describeUnreadableUpload(ArchiveUpload upload) {
    return "keeps old records on node %d, because the archive's object %s is missing or damaged, or its requests fail"
        .formatted(
            context.cluster().getLocalNodeId(),
            ArchiveNames.getName(context.cluster().getCluster(), upload.getObject()));
  }
}
