package io.tandemlog.server.partition.backup;

import static java.util.Objects.requireNonNull;

import io.tandemlog.archive.schema.HistoryMark;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.state.ChangeLog;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Timelines;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint of a replica with its records, and the changes since, kept for one attempt at a
 * backup. Sealing it at a timestamp yields a {@link PartitionImage}, which needs the replica no
 * more.
 */
final class CheckpointPin implements BackupSource.CheckpointObserver {
  /** The longest time for which clients' removals wait, if the command is slow or has died. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  final long term;
  long lastUseNanos;

  private final LoopContext context;
  private final BackupSource source;
  private final PartitionMap partitions;
  private final ChangeLog changes;
  private final long restoredBackupId;
  private KeyValueStore.@Nullable Snapshot view;
  private Runnable unpinRecords = () -> {};
  private Runnable unpinObjects = () -> {};
  private @Nullable PartitionImage image;
  private long backupTimestamp = -1;
  private boolean areRemovalsApplied;
  private boolean isSealed;
  private boolean isClosed;

  /** The owner's, until it closes the pin, and one for each running export. */
  private int referenceCount = 1;

  CheckpointPin(LoopContext context, BackupSource source, Budget changeBudget) {
    this.context = context;
    this.source = source;
    term = source.getReplica().getTerm();
    partitions = context.cluster().getPartitions();
    changes = new ChangeLog(changeBudget);
    restoredBackupId = source.getState().getRestore().getRestoredBackupId();
    lastUseNanos = context.loop().getNanos();
  }

  @Override
  public void onCaptured() {
    if (!isClosed) {
      source.getState().attachChangeLog(changes);
    }
  }

  @Override
  public void onWritten() {
    if (!isClosed) {
      // The pin precedes the view, so that no position in the view can be released.
      unpinRecords = source.getReplica().pinStoredRecords();
      unpinObjects = source.getState().getArchive().pinObjects();
      view = context.store().openSnapshot();
    }
  }

  boolean hasCheckpoint() {
    return view != null;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns why the checkpoint and the changes are incomplete, or null. */
  @Nullable String findProblem() {
    if (changes.isOverflowed()) {
      return "has no memory for the changes since the checkpoint";
    } else if (changes.hasLateRemoval(backupTimestamp)) {
      return "has trimmed or deleted a stream while the backup was fixing its timestamp";
    }
    // The changes have no restored rows. A restore imports nothing until all partitions have
    // started it, so one that starts after this seal is in no checkpoint of the backup.
    return !isSealed && source.getState().getRestore().getRestoredBackupId() != restoredBackupId
        ? "has started a restore since the checkpoint"
        : null;
  }

  /**
   * A removal that is logged while the clocks are read could get a timestamp at or below the
   * backup's, and follow another client's transaction above it. The backup could then lack both a
   * record and its copy.
   */
  void pauseRemovals() {
    if (backupTimestamp < 0) {
      changes.pauseRemovals(context.loop().getNanos() + MAX_PAUSE_NANOS);
    }
  }

  /** The leader's clock has reached {@code timestamp}, so each later removal is above it. */
  void setTimestamp(long timestamp, EntryWriter entries) {
    if (backupTimestamp < 0) {
      backupTimestamp = timestamp;
      changes.resumeRemovals();
      entries.commitRemovals(() -> areRemovalsApplied = true);
    }
  }

  boolean areRemovalsApplied() {
    return areRemovalsApplied;
  }

  /** Returns null until a worker has finished the seal. */
  @Nullable PartitionImage findImage() {
    return image;
  }

  /** The applied rows must have the whole of every transaction at or below {@code timestamp}. */
  void sealAt(long timestamp) {
    if (!isSealed) {
      isSealed = true;
      PartitionState state = source.getState();
      state.detachChangeLog(changes);
      KeyValueReader checkpoint = requireNonNull(view);
      ObjectSummary summary =
          ObjectSummary.newBuilder()
              .setClusterId(context.cluster().getCluster().toString())
              .setPartitionId(state.getPartitionId())
              .setTimestamp(timestamp)
              .setHistory(listHistory().getLast())
              .build();
      PeerRecoveries recoveries = PeerRecoveries.findRecoveries(context.cluster(), state);
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              () -> new PartitionImage(summary, partitions, checkpoint, changes, recoveries),
              built -> image = built);
    }
  }

  /**
   * Returns the last entry of each timeline that the replica knows, oldest first. A restore adds
   * records and keys with earlier timestamps, so it changes each id, and no earlier mark matches.
   */
  List<HistoryMark> listHistory() {
    Timelines timelines = source.getState().getTimelines();
    HashRange range = partitions.getRange(source.getState().getPartitionId());
    HistoryMark.Builder mark =
        HistoryMark.newBuilder()
            .setRecoveryNumber(timelines.epoch())
            .setHashStart(range.start())
            .setHashEnd(range.end());
    List<HistoryMark> marks = new ArrayList<>();
    for (Timelines.Ancestor ancestor : timelines.ancestors()) {
      marks.add(
          mark.setTimelineId(ancestor.id() ^ restoredBackupId)
              .setEntryIndex(ancestor.lastEntryIndex())
              .build());
    }
    marks.add(
        mark.setTimelineId(timelines.id() ^ restoredBackupId)
            .setEntryIndex(source.getState().getLastEntryIndex())
            .build());
    return marks;
  }

  /** Keeps the view open until the first run of the result. The pin must not be closed. */
  Runnable addReference() {
    referenceCount++;
    boolean[] isReleased = {false};
    return () -> {
      if (!isReleased[0]) {
        isReleased[0] = true;
        releaseReference();
      }
    };
  }

  private void releaseReference() {
    if (--referenceCount == 0) {
      changes.releaseBudget();
      unpinRecords.run();
      if (view != null) {
        view.close();
      }
    }
  }

  /** A running export may then fail to read the archive, but cannot delay its sweeps. */
  void close() {
    isClosed = true;
    unpinObjects.run();
    source.getState().detachChangeLog(changes);
    releaseReference();
  }
}
