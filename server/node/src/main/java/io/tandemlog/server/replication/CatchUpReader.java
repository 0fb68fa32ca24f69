package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Priority;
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
  private final Runnable onBatchRead;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long nextIndex;
  private long pendingBytes;
  private @Nullable EntryLocations storedLocations;
  private boolean isLookingUp;
  private boolean isLocationMissing;
  private volatile boolean isClosed;

  /** A range of entries, and those of them that could be read, as {@link EntryReader} returns. */
  static final class Batch {
    final EntryLocations locations;
    @Nullable ByteBuf entries;

    private Batch(EntryLocations locations) {
      this.locations = locations;
    }
  }

  CatchUpReader(HostServices host, GroupState state, long firstIndex, Runnable onBatchRead) {
    this.host = host;
    this.state = state;
    this.nextIndex = firstIndex;
    this.onBatchRead = onBatchRead;
  }

  /** Returns the index at which the next batch starts. */
  long getFirstPendingIndex() {
    return batches.isEmpty() ? nextIndex : batches.getFirst().locations.getFirstIndex();
  }

  /** Returns the next batch if it has been read. One without entries means that they are gone. */
  @Nullable Batch pollBatch() {
    if (batches.isEmpty() && isLocationMissing) {
      Batch missing = new Batch(new EntryLocations(nextIndex));
      missing.entries = Unpooled.EMPTY_BUFFER;
      return missing;
    }
    if (batches.isEmpty() || batches.getFirst().entries == null) {
      return null;
    }
    Batch batch = batches.removeFirst();
    pendingBytes -= batch.locations.sumLengths();
    return batch;
  }

  void readAhead(boolean isNeededForQuorum) {
    Priority priority = BulkScheduler.getPriority(isNeededForQuorum);
    int chunkBytes = host.settings.chunkBytes();
    while (batches.size() < READ_AHEAD_CHUNK_COUNT
        && pendingBytes < (long) READ_AHEAD_CHUNK_COUNT * chunkBytes
        && nextIndex <= state.raftLog.getLastIndex()) {
      EntryLocations known =
          nextIndex >= state.entries.locations.getFirstIndex()
              ? state.entries.locations
              : storedLocations;
      if (known == null || nextIndex >= known.getEndIndex()) {
        lookUpLocations(priority);
        return;
      }
      Batch batch =
          new Batch(known.copyRange(nextIndex, known.findBatchEnd(nextIndex, chunkBytes)));
      batches.add(batch);
      nextIndex = batch.locations.getEndIndex();
      pendingBytes += batch.locations.sumLengths();
      host.bulkScheduler.submit(
          priority,
          () ->
              isClosed
                  ? Unpooled.EMPTY_BUFFER
                  : EntryReader.readEntries(host.log, state.groupId, batch.locations),
          entries -> {
            batch.entries = entries;
            onBatchRead.run();
          });
    }
  }

  /** Skips the reads that have not started. */
  void close() {
    isClosed = true;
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
