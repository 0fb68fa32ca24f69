package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.messages.StreamName;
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

  /** The change of a stream's first offset between two checkpoints. */
  record Trim(long oldFirstOffset, long firstOffset) {}

  public RetentionIndex(int partitionId) {
    this.partitionId = partitionId;
  }

  /** Records that a stream's first offset has risen, for any reason. */
  public void recordTrim(StreamName name, long oldFirstOffset, long firstOffset) {
    recentTrims.merge(
        name,
        new Trim(oldFirstOffset, firstOffset),
        (earlier, later) -> new Trim(earlier.oldFirstOffset, later.firstOffset));
    changeCount++;
  }

  /** Returns what the checkpoint's worker calls with its batch, while the store is unchanged. */
  public Function<KeyValueStore.Batch, IndexUpdate> startCheckpoint(KeyValueReader store) {
    Map<StreamName, Trim> trims = recentTrims;
    checkpointTrims = recentTrims;
    recentTrims = new LinkedHashMap<>();
    return batch -> new IndexUpdate(new IndexTable(store, partitionId), batch, trims);
  }

  public void finishCheckpoint() {
    checkpointTrims = Map.of();
    changeCount++;
  }

  /** Returns a number that differs whenever the totals may differ. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the first offsets that the store may lack. A stream's later entry is the higher. */
  List<Map.Entry<StreamName, Long>> listUnstoredTrims() {
    List<Map.Entry<StreamName, Long>> trims = new ArrayList<>();
    checkpointTrims.forEach((name, trim) -> trims.add(Map.entry(name, trim.firstOffset)));
    recentTrims.forEach((name, trim) -> trims.add(Map.entry(name, trim.firstOffset)));
    return trims;
  }

  boolean isBuiltFor(RetentionPolicy policy) {
    return builtVersion == policy.version();
  }

  void onBuildStep(RetentionPolicy policy, boolean isBuilt) {
    builtVersion = isBuilt ? policy.version() : -1;
    changeCount++;
  }
}
