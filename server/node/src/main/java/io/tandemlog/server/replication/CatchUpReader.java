package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.transfer.BulkScheduler;
import io.tandemlog.server.replication.transfer.TransferReader.Batch;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive entries from the log ahead of a lagging follower. A group's entries are
 * scattered over the shared log, so each costs one disk read: several batches are read in parallel
 * to outpace a busy group, and handed over in order.
 */
final class CatchUpReader {
  private static final int READ_AHEAD_CHUNK_COUNT = 4;

  private final HostServices host;
  private final GroupState state;
  private final int nodeId;
  private final Runnable onBatchRead;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long nextIndex;
  private long pendingBytes;
  private @Nullable EntryLocations storedLocations;
  private boolean isLookingUp;
  private boolean isLocationMissing;

  CatchUpReader(
      HostServices host, GroupState state, int nodeId, long firstIndex, Runnable onBatchRead) {
    this.nodeId = nodeId;
    this.host = host;
    this.state = state;
    this.nextIndex = firstIndex;
    this.onBatchRead = onBatchRead;
  }

  /** Returns the index at which the next batch starts. */
  long getFirstPendingIndex() {
    return batches.isEmpty() ? nextIndex : batches.getFirst().locations.getFirstIndex();
  }

  boolean hasBatches() {
    return !batches.isEmpty();
  }

  /** Returns whether the store has no location for {@link #getFirstPendingIndex}. */
  boolean isNextLocationMissing() {
    return batches.isEmpty() && isLocationMissing;
  }

  /** Returns the next batch if it has been read. One without entries means that they are gone. */
  @Nullable Batch pollBatch() {
    if (batches.isEmpty() || batches.getFirst().entries == null) {
      return null;
    }
    Batch batch = batches.removeFirst();
    pendingBytes -= batch.locations.sumLengths();
    return batch;
  }

  /** Starts reads as long as the earlier ones leave a part of {@code freeWindowBytes}. */
  void readAhead(boolean isNeededForQuorum, long freeWindowBytes) {
    Priority priority = BulkScheduler.getPriority(isNeededForQuorum);
    int chunkBytes = host.settings.chunkBytes();
    // One batch waits at a time. A later one could otherwise take the memory that it waits for.
    while ((batches.isEmpty() || batches.getLast().isStarted())
        && batches.size() < READ_AHEAD_CHUNK_COUNT
        && pendingBytes < Math.min(freeWindowBytes, (long) READ_AHEAD_CHUNK_COUNT * chunkBytes)
        && nextIndex <= state.raftLog.getLastIndex()) {
      EntryLocations known =
          nextIndex >= state.entries.locations.getFirstIndex()
              ? state.entries.locations
              : storedLocations;
      if (known == null || nextIndex >= known.getEndIndex()) {
        lookUpLocations(priority);
        return;
      }
      EntryLocations locations =
          known.copyRange(nextIndex, known.findBatchEnd(nextIndex, chunkBytes));
      batches.add(
          host.transferReader.readBatch(
              nodeId, state.groupId, locations, priority, _ -> onBatchRead.run()));
      nextIndex = locations.getEndIndex();
      pendingBytes += locations.sumLengths();
    }
  }

  void close() {
    batches.forEach(Batch::cancelRead);
  }

  private void lookUpLocations(Priority priority) {
    if (isLookingUp || isLocationMissing) {
      return;
    }
    isLookingUp = true;
    long index = nextIndex;
    host.loop.runBlocking(
        priority,
        () -> ReplicationTables.readLocations(host.store, state.groupId, index),
        locations -> {
          isLookingUp = false;
          isLocationMissing = locations.getEndIndex() <= index;
          storedLocations = locations;
          onBatchRead.run();
        });
  }
}
