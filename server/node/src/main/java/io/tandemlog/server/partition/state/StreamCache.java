package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.WarmableSet;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a partition that are in memory. The store holds the others.
 *
 * <p>A stream stays while it is pinned, subscribed, pending or changed since the last checkpoint.
 * Of the rest, a bounded number of written streams stay, and streams that were only read do not.
 * Which streams are here differs between replicas, and never affects the replicated state.
 */
public final class StreamCache {
  private static final int MAX_LOAD_BATCH = 512;
  private static final int MAX_LOAD_JOBS = 2;

  private final int partitionId;
  private final NodeLoop loop;
  private final KeyValueStore store;
  private final IntSupplier capacity;
  private final WarmableSet<Stream> streams = new WarmableSet<>(4, Hash.FAST_LOAD_FACTOR);
  private final ArrayDeque<Stream> evictionOrder = new ArrayDeque<>();
  private final ObjectArrayFIFOQueue<Load> writeLoads = new ObjectArrayFIFOQueue<>();
  private final ObjectArrayFIFOQueue<Load> readLoads = new ObjectArrayFIFOQueue<>();
  private ChangedStreams changes = new ChangedStreams(0);

  /** The changes of the running checkpoint, or else {@code changes}. */
  private ChangedStreams oldestChanges = changes;

  private int loadJobCount;
  private boolean isLoadScheduled;
  private boolean isClosed;

  /**
   * Whether every stream in the store is also here. A stream that is not here then needs no load.
   */
  private boolean hasAllStreams;

  private record Load(Stream stream, Runnable callback) {}

  /** {@code capacity} gives the number of written streams to keep after they become clean. */
  public StreamCache(int partitionId, NodeLoop loop, KeyValueStore store, IntSupplier capacity) {
    this.partitionId = partitionId;
    this.loop = loop;
    this.store = store;
    this.capacity = capacity;
  }

  /** Checks whether the store has streams, before the loop uses this cache. Blocks. */
  public void inspectStore(KeyValueReader reader) {
    hasAllStreams =
        !reader.containsAny(
            StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE),
            StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1));
  }

  public @Nullable Stream find(StreamName name) {
    return streams.get(name);
  }

  void warmLookup(StreamName name, CacheWarmer warmer) {
    streams.warmLookup(name.hashCode(), warmer);
  }

  /** Returns the stream, which may not be loaded yet, and keeps it until {@link #unpin}. */
  public Stream pin(StreamName name) {
    Stream stream = getOrCreate(name);
    stream.pinCount++;
    return stream;
  }

  public void unpin(Stream stream) {
    stream.pinCount--;
    evictIfUnused(stream);
  }

  /** Runs {@code callback} once the pinned stream is loaded, at once if it is already. */
  public void whenLoaded(Stream stream, Runnable callback) {
    if (stream.isLoaded) {
      callback.run();
    } else {
      enqueueLoad(readLoads, new Load(stream, callback));
    }
  }

  /** Returns the stream if it is loaded, for a write. It stays until {@link #evictExcess}. */
  @Nullable Stream findForWrite(StreamName name) {
    Stream stream = getOrCreate(name);
    if (!stream.isCached) {
      stream.isCached = true;
      evictionOrder.add(stream);
    }
    return stream.isLoaded ? stream : null;
  }

  /** Loads a stream that {@link #findForWrite} did not return, ahead of the loads for reads. */
  void loadForWrite(StreamName name, Runnable callback) {
    Stream stream = pin(name);
    Runnable completion =
        () -> {
          unpin(stream);
          callback.run();
        };
    enqueueLoad(writeLoads, new Load(stream, completion));
  }

  /** Loads a stream on the calling worker, before the loop uses this cache. */
  Stream loadBlocking(StreamName name, KeyValueReader reader) {
    if (findForWrite(name) == null) {
      getOrCreate(name).load(reader.get(PartitionKeys.getStreamKey(partitionId, name)));
    }
    return getOrCreate(name);
  }

  public void evictIfUnused(Stream stream) {
    if (!stream.isCached && stream.pinCount == 0 && stream.getSubscriberCount() == 0) {
      streams.remove(stream);
      hasAllStreams &= stream.changeNumber < 0;
    }
  }

  /** Examines up to {@code maxSteps} of the oldest streams while the cache is over capacity. */
  void evictExcess(int maxSteps) {
    int limit = capacity.getAsInt();
    for (int step = 0; step < maxSteps && evictionOrder.size() > limit; step++) {
      Stream stream = evictionOrder.remove();
      if (stream.changeNumber >= oldestChanges.getFirstNumber() || stream.pending != null) {
        evictionOrder.add(stream);
      } else {
        stream.isCached = false;
        evictIfUnused(stream);
      }
    }
  }

  /** Returns the stream's slot for {@link Stream#appendRecord}. */
  int prepareAppend(Stream stream) {
    return changes.addStream(stream);
  }

  /** Records that the stream's first offset, seal or cursors have changed. */
  void markDirty(Stream stream) {
    changes.updateStream(stream);
  }

  int getDirtyCount() {
    return changes.getStreams().size();
  }

  /** Returns the changed streams, and keeps them in memory until {@link #finishCheckpoint}. */
  ChangedStreams startCheckpoint() {
    oldestChanges = changes;
    changes = changes.createSuccessor();
    return oldestChanges;
  }

  void finishCheckpoint() {
    oldestChanges = changes;
  }

  /** Passes each stream whose state in the store may be out of date, possibly twice. */
  public void forEachChanged(Consumer<Stream> visitor) {
    if (oldestChanges.getFirstNumber() < changes.getFirstNumber()) {
      oldestChanges.getStreams().forEach(visitor);
    }
    changes.getStreams().forEach(visitor);
  }

  /** Returns all streams in memory. It reads none of them, so it is fast. */
  public Stream[] copyStreams() {
    return streams.toArray(new Stream[0]);
  }

  /** Returns a copy of the set of streams that have subscribers. */
  public List<Stream> listSubscribed() {
    return streams.stream().filter(stream -> stream.getSubscriberCount() > 0).toList();
  }

  public void close() {
    isClosed = true;
  }

  private Stream getOrCreate(StreamName name) {
    Stream stream = streams.get(name);
    if (stream == null) {
      stream = new Stream(name);
      stream.isLoaded = hasAllStreams;
      streams.add(stream);
    }
    return stream;
  }

  private void enqueueLoad(ObjectArrayFIFOQueue<Load> queue, Load load) {
    queue.enqueue(load);
    if (!isLoadScheduled) {
      isLoadScheduled = true;
      loop.deferWork(
          () -> {
            isLoadScheduled = false;
            startLoads();
          });
    }
  }

  private void startLoads() {
    while (loadJobCount < MAX_LOAD_JOBS && !(writeLoads.isEmpty() && readLoads.isEmpty())) {
      ObjectArrayFIFOQueue<Load> queue = writeLoads.isEmpty() ? readLoads : writeLoads;
      List<Load> batch = new ArrayList<>();
      while (batch.size() < MAX_LOAD_BATCH && !queue.isEmpty()) {
        batch.add(queue.dequeue());
      }
      loadJobCount++;
      loop.runBlocking(
          NodeLoop.WorkClass.LOOKUP, () -> readStates(batch), states -> finishLoads(batch, states));
    }
  }

  private byte[] @Nullable [] readStates(List<Load> batch) {
    byte[] @Nullable [] states = new byte[batch.size()][];
    for (int i = 0; i < states.length; i++) {
      states[i] = store.get(PartitionKeys.getStreamKey(partitionId, batch.get(i).stream));
    }
    return states;
  }

  private void finishLoads(List<Load> batch, byte[] @Nullable [] states) {
    loadJobCount--;
    if (isClosed) {
      return;
    }
    for (int i = 0; i < states.length; i++) {
      Load load = batch.get(i);
      // An earlier load of the same stream wins: the stream may have changed since.
      if (!load.stream.isLoaded) {
        load.stream.load(states[i]);
      }
      load.callback.run();
    }
    startLoads();
  }
}
