package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.server.partition.retention.IdleIndex;
import io.tandemlog.server.partition.retention.IndexUpdate;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Moves a partition's changes since its last checkpoint from memory to the store. */
public final class PartitionCheckpoint implements StateMachine.Checkpoint {
  private final PartitionState state;
  private final KeyValueReader store;
  private final EncodedState encodedState;
  private final RecentIndex index;
  private final Consumer<KeyValueStore.Batch> keyWriter;
  private final Function<KeyValueStore.Batch, IndexUpdate> retentionUpdater;
  private final Runnable onStored;
  private final Runnable onReleased;
  private final ChangedStreams changes;
  private final List<UploadTable.Entry> uploads;

  /**
   * Captures the state on the loop, in time proportional to the transactions in progress.
   *
   * @param onTrimsStored runs once the checkpoint is written, if it has trims
   * @param onReleased runs once the checkpoint is written and has released its memory
   */
  public PartitionCheckpoint(
      PartitionState state,
      EncodedState encodedState,
      KeyValueReader store,
      KeyPolicy keyPolicy,
      KeyPolicy archivePolicy,
      Runnable onTrimsStored,
      Runnable onReleased) {
    this.onReleased = onReleased;
    onStored = state.hasUnstoredTrims ? onTrimsStored : () -> {};
    state.hasUnstoredTrims = false;
    this.state = state;
    this.store = store;
    this.encodedState = encodedState;
    index = state.recentIndex.createView();
    keyWriter =
        state
            .keys
            .startCheckpoint(keyPolicy)
            .andThen(state.clients.getArchive().startCheckpoint(archivePolicy));
    changes = state.streams.startCheckpoint();
    uploads = state.archive.startCheckpoint();
    state.storedClock = state.clock;
    retentionUpdater = state.retentionIndex.startCheckpoint(store);
  }

  @Override
  public void write(KeyValueStore.Batch batch) {
    int partitionId = state.partitionId;
    batch.put(
        StoreKeys.getTableStart(partitionId, PartitionKeys.STATE_TABLE), encodedState.value());
    PayloadLocation.store(batch, partitionId, encodedState.payloads());
    storeStreams(batch, partitionId);
    keyWriter.accept(batch);
    uploads.forEach(upload -> new UploadTable(store, partitionId).putEntry(batch, upload));
  }

  @Override
  public void onWritten() {
    state.recentIndex.discard(index);
    state.keys.finishCheckpoint();
    state.clients.getArchive().finishCheckpoint();
    state.streams.finishCheckpoint();
    state.archive.finishCheckpoint();
    state.retentionIndex.finishCheckpoint();
    onStored.run();
    onReleased.run();
  }

  private void storeStreams(KeyValueStore.Batch batch, int partitionId) {
    List<Stream> streams = changes.getStreams();
    RecentIndex.SlotGroups records = index.groupBySlot(streams.size());
    int[] slots = changes.sortSlots();
    IdleIndex idleIndex = new IdleIndex(store, partitionId);
    for (int slot : slots) {
      byte[] key = PartitionKeys.getStreamKey(partitionId, streams.get(slot));
      StreamValue stored =
          changes.hasOmittedState(slot)
              ? StreamValueCodec.decode(requireNonNull(store.get(key)))
              : StreamValue.getDefaultInstance();
      StreamValue value = changes.createValue(slot, records, stored);
      batch.put(key, StreamValueCodec.encode(value));
      idleIndex.updateStream(batch, streams.get(slot), value);
    }
    idleIndex.storeRanges(batch);
    IndexUpdate retention = retentionUpdater.apply(batch);
    for (int slot : slots) {
      long nextOffset = changes.getStartOffset(slot) + records.getRecordCount(slot);
      // A running read may still need trimmed entries. The cleaner drops them.
      long fromOffset = changes.isDeleted(slot) ? nextOffset : 0;
      IndexChunk chunk = records.getChunk(slot, fromOffset, nextOffset);
      chunk.store(batch, partitionId, streams.get(slot));
      retention.addStream(streams.get(slot), changes.getFirstOffset(slot), chunk);
    }
    retention.storeTotals();
  }
}
