package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.TrimQueue;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What a partition's state tells retention, on every replica: its trims and its checkpoints. The
 * index is in the store, as of the last checkpoint, and each replica derives its own. Owned by the
 * partition's loop.
 */
public final class RetentionIndex {
  final int partitionId;

  // The trims since the last checkpoint began, and in that one.
  private Map<StreamName, Trim> recentTrims = new LinkedHashMap<>();
  private Map<StreamName, Trim> checkpointTrims = Map.of();

  private long changeCount;
  private long builtVersion = -1;

  // The change counts at the latest trim, and at the starts of the latest and the stored
  // checkpoint.
  private long lastTrimChangeCount;
  private long checkpointChangeCount;
  private long storedChangeCount;

  private long finishedCheckpointCount;

  /** Raised by a checkpoint's worker before it changes the store. */
  private volatile long startedWriteCount;

  /**
   * The change of a stream's first offset between two checkpoints.
   *
   * @param changeCount the value of {@link #getChangeCount} after its latest part
   * @param cutoffTimestamp at or above the timestamp of every trimmed record, or 0 if unknown
   */
  record Trim(
      StreamName name,
      long oldFirstOffset,
      long firstOffset,
      long changeCount,
      long cutoffTimestamp) {
    Trim mergeLater(Trim later) {
      return new Trim(
          name, oldFirstOffset, later.firstOffset, later.changeCount, later.cutoffTimestamp);
    }

    Trim withCutoff(long timestamp) {
      return new Trim(name, oldFirstOffset, firstOffset, changeCount, timestamp);
    }
  }

  /** A copy of the trims that the store may lack, for a worker. */
  final class UnstoredTrims {
    /** A stream's second trim continues its first. */
    final List<Trim> trims = new ArrayList<>(checkpointTrims.values());

    final long listedChangeCount = changeCount;
    final long listedCheckpointCount = finishedCheckpointCount;

    private UnstoredTrims() {
      trims.addAll(recentTrims.values());
    }

    /** Returns false only if no view that was opened before this call has any of these trims. */
    boolean mayBeStored() {
      return startedWriteCount != listedCheckpointCount;
    }
  }

  public RetentionIndex(int partitionId) {
    this.partitionId = partitionId;
  }

  /** Returns the stored index's disjoint ranges, whose rules have a limit, in order. Blocks. */
  public static List<NameRange> listExpiringNames(KeyValueReader store, int partitionId) {
    return new IndexTable(store, partitionId)
        .readSummaries().getAll().stream().map(summary -> summary.range).toList();
  }

  /** Records that a stream's first offset has risen, for any reason. */
  public void recordTrim(StreamName name, long oldFirstOffset, long firstOffset) {
    lastTrimChangeCount = ++changeCount;
    recentTrims.merge(
        name, new Trim(name, oldFirstOffset, firstOffset, changeCount, 0), Trim::mergeLater);
  }

  /**
   * Notes the cutoff of an applied page, so that a {@link SizeMeter} need not read the records of
   * its trims. Returns the argument of {@link #areTrimsStored} that covers the page.
   */
  long recordAppliedPage(RetentionPass.Page page) {
    page.expiries()
        .forEach(
            (name, firstOffset) ->
                recentTrims.computeIfPresent(
                    name,
                    (_, trim) ->
                        trim.firstOffset <= firstOffset
                            ? trim.withCutoff(page.cutoffTimestamp())
                            : trim));
    return lastTrimChangeCount;
  }

  boolean areTrimsStored(long trimChangeCount) {
    return trimChangeCount <= storedChangeCount;
  }

  /** Returns what the checkpoint's worker calls with its batch, while the store is unchanged. */
  public Function<KeyValueStore.Batch, IndexUpdate> startCheckpoint(KeyValueReader store) {
    Map<StreamName, Trim> trims = recentTrims;
    checkpointTrims = recentTrims;
    checkpointChangeCount = changeCount;
    recentTrims = new LinkedHashMap<>();
    long checkpointCount = finishedCheckpointCount + 1;
    return batch -> {
      startedWriteCount = checkpointCount;
      TrimQueue.addEntries(
          batch,
          partitionId,
          trims.values().stream()
              .map(trim -> new TrimQueue.Entry(trim.name, trim.oldFirstOffset))
              .toList(),
          /* isRecount= */ false);
      return new IndexUpdate(new IndexTable(store, partitionId), batch, trims);
    };
  }

  public void finishCheckpoint() {
    checkpointTrims = Map.of();
    storedChangeCount = checkpointChangeCount;
    finishedCheckpointCount++;
    changeCount++;
  }

  /** Returns a number that differs whenever the totals may differ. */
  long getChangeCount() {
    return changeCount;
  }

  UnstoredTrims listUnstoredTrims() {
    return new UnstoredTrims();
  }

  boolean isBuiltFor(RetentionPolicy policy) {
    return builtVersion == policy.version();
  }

  void onBuildStep(RetentionPolicy policy, boolean isBuilt) {
    builtVersion = isBuilt ? policy.version() : -1;
    changeCount++;
  }
}
