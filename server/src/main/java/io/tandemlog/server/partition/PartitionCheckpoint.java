package io.tandemlog.server.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.core.StoreKeys;
import io.tandemlog.server.replication.StateMachine;
import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.PartitionKeys;
import io.tandemlog.server.stream.RecentIndex;
import io.tandemlog.server.stream.StreamName;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Moves a partition's changes since its last checkpoint from memory to the store. */
public final class PartitionCheckpoint implements StateMachine.Checkpoint {
  private final PartitionState state;
  private final byte[] encodedState;
  private final RecentIndex index;
  private final RecentKeys keys;
  private final Runnable onStored;
  private final List<PayloadLocation> payloads = new ArrayList<>();
  private final List<ChangedStream> changedStreams = new ArrayList<>();

  private record ChangedStream(StreamName name, StreamState state, long lastEntry) {}

  /**
   * Captures the state on the loop, in time proportional to the changed streams.
   *
   * @param onTrimsStored runs once the checkpoint is written, if it has trims
   */
  public PartitionCheckpoint(PartitionState state, Runnable onTrimsStored) {
    onStored = state.hasUnstoredTrims ? onTrimsStored : () -> {};
    state.hasUnstoredTrims = false;
    this.state = state;
    encodedState = StateCodec.encode(state);
    index = state.recentIndex.createView();
    keys = state.recentKeys;
    state.recentKeys = keys.startNextGeneration();
    for (Transaction transaction : state.transactions.getUnfinished()) {
      if (transaction.unpublishedCount > 0) {
        int length = transaction.getPrepare().getPayloadBytes();
        payloads.add(new PayloadLocation(transaction.ordinal, transaction.payloadPosition, length));
      }
    }
    for (Stream stream : state.streams.startCheckpoint()) {
      changedStreams.add(new ChangedStream(stream, stream.getStoredState(), stream.getLastEntry()));
    }
  }

  @Override
  public void write(KeyValueStore.Batch batch) {
    int partitionId = state.partitionId;
    batch.put(StoreKeys.getTableStart(partitionId, PartitionKeys.STATE_TABLE), encodedState);
    PayloadLocation.store(batch, partitionId, payloads);
    // The store inserts ascending keys several times faster than scattered ones.
    changedStreams.sort(
        Comparator.comparing(next -> next.name.getBytes(), Arrays::compareUnsigned));
    ByteBuf scratch = Unpooled.buffer();
    for (ChangedStream stream : changedStreams) {
      stream.state.write(scratch.clear());
      batch.put(
          PartitionKeys.getStreamKey(partitionId, stream.name), ByteBufUtil.getBytes(scratch));
    }
    for (ChangedStream stream : changedStreams) {
      long nextOffset = stream.state.nextOffset();
      IndexChunk chunk =
          index.find(stream.lastEntry, nextOffset, stream.state.firstOffset(), nextOffset);
      chunk.store(batch, partitionId, stream.name, scratch);
    }
    keys.store(batch, partitionId);
  }

  @Override
  public void onWritten() {
    state.recentIndex.discard(index);
    state.oldestUnstoredKeys = state.recentKeys;
    state.streams.finishCheckpoint();
    state.checkpointCount++;
    onStored.run();
  }
}
