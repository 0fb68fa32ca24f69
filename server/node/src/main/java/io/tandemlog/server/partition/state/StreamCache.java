package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.NameTable;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.TrimBoundary;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a partition that are in memory. The store holds the others.
 *
 * <p>A stream stays while it is pinned, subscribed, pending or changed since the last checkpoint.
 * Of the rest, written streams stay up to a capacity in bytes, and streams that were only read do
 * not. Which streams are here differs between replicas, and never affects the replicated state.
 *
 * <p>Every change of a stream's heap is charged here: to the capacity while the stream is cached,
 * and otherwise to the budget of the subscriptions. A stream that is not cached omits its cursors
 * and its metadata, unless they are small and that budget is mostly free.
 */
public final class StreamCache {
  /** The number of passes that {@link #prefetchStream} needs. */
  public static final int PREFETCH_PASS_COUNT = 3;

  private static final int MAX_LOAD_BATCH = 512;
  private static final int MAX_LOAD_JOBS = 2;

  /** A load job ends once it has read this many bytes, since cursors can make a state large. */
  private static final int MAX_LOAD_BATCH_BYTES = 64 << 10;

  /**
   * The heap of a pending load: its stream, its queue entry and its callback. It covers two cached
   * streams, because queued entries can still need those of the previous batch of loads.
   */
  private static final int LOAD_BYTES = 320;

  /** The heap of a request that waits for a load, with its stream, but without that name. */
  private static final int WAITING_READ_BYTES = 576;

  /**
   * A load omits longer metadata, and the cursors of a longer state, unless it needs them. A small
   * cache lowers the limit.
   */
  private static final int MAX_EAGER_STATE_BYTES = 128;

  /** The heap of a stream's cursors and metadata up to which they count as small. */
  private static final int MAX_SMALL_STATE_BYTES = 512;

  /**
   * Streams that are not cached keep a small state up to this part of {@code subscriptionBudget}.
   */
  private static final int SMALL_STATE_SHARE_DIVISOR = 4;

  /** A stream with a larger heap would not fit into an entry of {@link EvictedStreams}. */
  private static final int MAX_EVICTED_HEAP_BYTES = 2048;

  private final int partitionId;
  private final NodeLoop loop;
  private final KeyValueStore store;
  private final LongSupplier capacityBytes;

  /** Has the {@link Stream#getStateBytes} of the streams that are in memory, but not cached. */
  private final Budget uncachedBudget;

  private final Budget subscriptionBudget;

  /** Has the requests that wait for a load. */
  private final Budget readBudget;

  /** Has no stream that is in {@link #streams}, so its entries cannot become outdated. */
  private final EvictedStreams evictedStreams;

  private final long ownerId;
  private final NameTable<Stream> streams = new NameTable<>();
  private final ArrayDeque<Stream> evictionOrder = new ArrayDeque<>();
  private final ObjectArrayFIFOQueue<Load> writeLoads = new ObjectArrayFIFOQueue<>();
  private final ObjectArrayFIFOQueue<Load> readLoads = new ObjectArrayFIFOQueue<>();

  /**
   * The further reads that wait for a queued load of cursors. With a load of its own, each would
   * keep those cursors in memory until its turn.
   */
  private final Map<Stream, List<Runnable>> joinedReads = new HashMap<>();

  private int joinedReadCount;
  private ChangedStreams changes = new ChangedStreams(0);

  /** The changes of the running checkpoint, or else {@code changes}. */
  private ChangedStreams oldestChanges = changes;

  /** The heap of the streams in {@code evictionOrder} and {@code overdueStreams}. */
  private long cachedBytes;

  /**
   * Streams with a large state that were due for eviction, but changed. At the end of {@code
   * evictionOrder}, each would displace many newer streams.
   */
  private final ArrayDeque<Stream> overdueStreams = new ArrayDeque<>();

  /** How many of the first {@code overdueStreams} have not been examined since a checkpoint. */
  private int unexaminedOverdueCount;

  /** Further steps for the next eviction, so that it keeps up with the loads of large streams. */
  private int extraEvictionSteps;

  /**
   * Whether streams have been loaded for queued entries. They may exceed the capacity, because
   * evicting them would cost a disk read for each entry.
   */
  private boolean hasPreloadedStreams;

  /** Whether an entry waits for loads. An eviction could then make it wait again and again. */
  private boolean hasWaitingEntry;

  private int loadJobCount;
  private boolean isLoadScheduled;
  private boolean isClosed;

  /**
   * Whether every stream in the store is also here. A stream that is not here then needs no load.
   */
  private boolean hasAllStreams;

  private boolean hadStoredStreams;

  /** False while a worker restores this cache, so only the loop uses {@code evictedStreams}. */
  private boolean hasEvictedStream;

  /**
   * The callback of an optional load may run while its stream is still not loaded.
   *
   * @param needsCursors whether it loads all cursors and the metadata
   * @param write a write whose cursors and metadata it loads even without {@code needsCursors}
   */
  private record Load(
      Stream stream,
      boolean needsCursors,
      @Nullable PendingWrite write,
      boolean isOptional,
      Runnable callback) {}

  /** {@code capacityBytes} gives the heap of written streams above which clean ones are evicted. */
  public StreamCache(
      int partitionId,
      NodeLoop loop,
      KeyValueStore store,
      LongSupplier capacityBytes,
      Budget subscriptionBudget,
      Budget loopReadBudget,
      EvictedStreams evictedStreams) {
    uncachedBudget = subscriptionBudget.createChild(/* minimumShareBytes= */ 0);
    this.subscriptionBudget = subscriptionBudget;
    readBudget = loopReadBudget.createChild(/* minimumShareBytes= */ 0);
    this.evictedStreams = evictedStreams;
    ownerId = evictedStreams.createOwnerId();
    this.partitionId = partitionId;
    this.loop = loop;
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  /** Checks whether the store has streams, before the loop uses this cache. Blocks. */
  public void inspectStore(KeyValueReader reader) {
    hasAllStreams =
        !reader.containsAny(
            StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE),
            StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1));
    hadStoredStreams = !hasAllStreams;
  }

  /** Returns whether any applied row has changed a stream. Replicas agree on that. */
  boolean hasAnyStream() {
    return hadStoredStreams || changes.getFirstNumber() > 0 || !changes.getStreams().isEmpty();
  }

  /**
   * Loads a stream into the processor's cache, if the caller uses the result. Each {@code pass}
   * branches only on what the earlier ones have loaded, so its misses overlap across a batch.
   */
  public long prefetchStream(int nameHash, int pass) {
    if (pass == 0) {
      return streams.getSlot(nameHash) == null ? 0 : 1;
    }
    Stream stream = streams.getSlot(nameHash);
    if (pass == 2 && stream != null && stream.hashCode() != nameHash) {
      stream = streams.getSlot(nameHash + 1);
    }
    return stream == null
        ? 0
        : stream.prefetchFields() + (pass == 2 ? stream.prefetchReferences() : 0);
  }

  public @Nullable Stream find(StreamName name) {
    return streams.find(name);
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

  /** Returns whether requests must be refused, because too many of them wait for a load. */
  public boolean isReadQueueFull() {
    int queuedCount = readLoads.size() + joinedReadCount;
    return queuedCount >= getMaxLoadCount() || (queuedCount > 0 && readBudget.getFreeBytes() <= 0);
  }

  /** Returns the limit of pending loads, for reads and for queued entries each. */
  public long getMaxLoadCount() {
    return Math.max(MAX_LOAD_BATCH, capacityBytes.getAsLong() / 2 / LOAD_BYTES);
  }

  /** Like {@link #loadForRead}, for a {@code callback} that reads no cursor and no metadata. */
  public void whenOffsetsLoaded(Stream stream, Runnable callback) {
    loadForRead(stream, false, callback);
  }

  /**
   * Runs {@code callback} once the pinned stream is loaded, at once if it is already. With {@code
   * needsCursors} it has its cursors and its metadata, which may be omitted again when that
   * returns.
   */
  public void loadForRead(Stream stream, boolean needsCursors, Runnable callback) {
    if (stream.isLoaded(needsCursors)) {
      callback.run();
      return;
    }
    int waitingBytes = WAITING_READ_BYTES + stream.getBytes().length;
    chargeRead(waitingBytes);
    enqueueRead(
        stream,
        needsCursors,
        () -> {
          chargeRead(-waitingBytes);
          callback.run();
        });
  }

  private void chargeRead(int bytes) {
    if (!isClosed) {
      readBudget.chargeBytes(bytes);
    }
  }

  private void enqueueRead(Stream stream, boolean needsCursors, Runnable callback) {
    if (joinedReads.containsKey(stream)) {
      joinedReads.get(stream).add(callback);
      joinedReadCount++;
    } else if (needsCursors) {
      List<Runnable> joined = new ArrayList<>();
      joinedReads.put(stream, joined);
      Runnable completion =
          () -> {
            joinedReads.remove(stream);
            joinedReadCount -= joined.size();
            callback.run();
            joined.forEach(Runnable::run);
          };
      enqueueLoad(readLoads, new Load(stream, true, null, false, completion));
    } else {
      enqueueLoad(readLoads, new Load(stream, false, null, false, callback));
    }
  }

  /**
   * Returns the stream whose name is in the given range of {@code array}. It may not be loaded, and
   * stays in memory until {@link #evictExcess}. A wrong {@code nameHash} only costs time.
   */
  Stream getForWrite(byte[] array, int nameIndex, int nameLength, int nameHash) {
    Stream stream = streams.find(array, nameIndex, nameLength, nameHash);
    if (stream == null) {
      stream =
          getOrCreate(new StreamName(Arrays.copyOfRange(array, nameIndex, nameIndex + nameLength)));
    }
    addToCache(stream);
    return stream;
  }

  /** Keeps the stream of a write in memory until {@link #unpinForWrite}. */
  public void pinForWrite(Stream stream) {
    stream.pinCount++;
  }

  /** Releases a pin. The stream stays in memory until {@link #evictExcess}. */
  public void unpinForWrite(Stream stream) {
    stream.pinCount--;
    addToCache(stream);
  }

  /** Loads what a leader's {@code write} needs, ahead of the loads for reads. */
  public void loadForWrite(PendingWrite write, Runnable callback) {
    enqueueWriteLoad(
        write.stream, /* needsCursors= */ false, write, /* isOptional= */ false, callback);
  }

  /**
   * Loads a stream for an entry that waits. With {@code isOptional} it is skipped if the earlier
   * states of its batch are large.
   */
  void loadForEntry(Stream stream, boolean needsCursors, boolean isOptional, Runnable callback) {
    hasWaitingEntry = true;
    hasPreloadedStreams = true;
    enqueueWriteLoad(stream, needsCursors, null, isOptional, callback);
  }

  /** Loads a stream with its cursors on the calling worker, before the loop uses this cache. */
  void loadBlocking(Stream stream, KeyValueReader reader) {
    loadStream(
        stream,
        /* needsCursors= */ true,
        null,
        reader.get(PartitionKeys.getStreamKey(partitionId, stream)));
  }

  private void enqueueWriteLoad(
      Stream stream,
      boolean needsCursors,
      @Nullable PendingWrite write,
      boolean isOptional,
      Runnable callback) {
    pinForWrite(stream);
    Runnable completion =
        () -> {
          unpinForWrite(stream);
          callback.run();
        };
    enqueueLoad(writeLoads, new Load(stream, needsCursors, write, isOptional, completion));
  }

  private void addToCache(Stream stream) {
    if (!stream.isCached) {
      chargeBytes(stream, -stream.getStateBytes());
      stream.isCached = true;
      cachedBytes += stream.getHeapBytes();
      evictionOrder.add(stream);
      // A stream of a transaction that aborts is in no row, and must be evicted too.
      extraEvictionSteps++;
    }
  }

  public void evictIfUnused(Stream stream) {
    if (stream.isCached || stream.pinCount > 0) {
      return;
    }
    if (stream.getSubscriberCount() == 0) {
      hasAllStreams &= stream.changeNumber < 0;
      // A sweep of subscriptions can pass an object that a newer one has replaced.
      if (!streams.remove(stream)) {
        return;
      }
      chargeBytes(stream, -stream.getStateBytes());
      if (!hasAllStreams
          && evictedStreams.isEnabled()
          && stream.isLoaded(/* needsCursors= */ true)
          && stream.getHeapBytes() <= MAX_EVICTED_HEAP_BYTES) {
        hasEvictedStream = true;
        evictedStreams.putState(ownerId, stream, stream.encodeEvicted());
      }
    } else {
      omitUncachedState(stream);
    }
  }

  private void omitUncachedState(Stream stream) {
    int omittableBytes = stream.getOmittableBytes();
    if (omittableBytes > MAX_SMALL_STATE_BYTES
        || (omittableBytes > 0
            && subscriptionBudget.getUsedBytes()
                > subscriptionBudget.getLimitBytes() / SMALL_STATE_SHARE_DIVISOR)) {
      stream.omitState();
      chargeBytes(stream, -omittableBytes);
    }
  }

  /** Records that the heap of a stream in memory has changed by {@code bytes}. */
  private void chargeBytes(Stream stream, int bytes) {
    if (stream.isCached) {
      cachedBytes += bytes;
    } else if (bytes != 0 && !isClosed) {
      uncachedBudget.chargeBytes(bytes);
    }
  }

  /** Visits all streams in memory, and returns their heap. Throws unless the charges match it. */
  public long measureHeap() {
    long heapBytes = 0;
    long unchargedCachedBytes = -cachedBytes;
    long unchargedOtherBytes = -uncachedBudget.getUsedBytes();
    for (Stream stream : copyStreams()) {
      heapBytes += stream.getHeapBytes();
      unchargedCachedBytes += stream.isCached ? stream.getHeapBytes() : 0;
      unchargedOtherBytes += stream.isCached ? 0 : stream.getStateBytes();
    }
    if (unchargedCachedBytes != 0 || unchargedOtherBytes != 0) {
      throw new IllegalStateException(
          "partition %d has not charged %d bytes of cached streams and %d bytes of other streams"
              .formatted(partitionId, unchargedCachedBytes, unchargedOtherBytes));
    }
    return heapBytes;
  }

  public long getCachedBytes() {
    return cachedBytes;
  }

  /** Evicts the clean streams above the capacity, in slices, even if no entry is applied. */
  public void scheduleEviction(BulkWork bulkWork) {
    if (cachedBytes > getLimitBytes()) {
      int[] remainingSteps = {countEvictionCandidates()};
      bulkWork.submit(
          () -> {
            evictExcess(BulkWork.ITEMS_PER_STEP);
            remainingSteps[0] -= BulkWork.ITEMS_PER_STEP;
            return !isClosed && remainingSteps[0] > 0 && cachedBytes > getLimitBytes();
          });
    }
  }

  /** Evicts in proportion to the {@code streamCount} streams of the entry. */
  void onEntryApplied(int streamCount, boolean hasPreloadedStreams) {
    this.hasPreloadedStreams = hasPreloadedStreams;
    hasWaitingEntry = false;
    evictExcess(2 * streamCount);
  }

  /** Examines about {@code stepCount} of the oldest streams while the cache is over capacity. */
  private void evictExcess(int stepCount) {
    long limitBytes = getLimitBytes();
    int maxSteps = Math.min(stepCount + extraEvictionSteps, countEvictionCandidates());
    extraEvictionSteps = 0;
    for (int step = 0; step < maxSteps && cachedBytes > limitBytes; step++) {
      Stream stream = takeEvictionCandidate();
      boolean isChanged = stream.changeNumber >= oldestChanges.getFirstNumber();
      if (isChanged && stream.getOmittableBytes() > MAX_SMALL_STATE_BYTES) {
        overdueStreams.add(stream);
      } else if (isChanged || stream.hasUnappliedWrites() || stream.pinCount > 0) {
        evictionOrder.add(stream);
      } else {
        stream.isCached = false;
        cachedBytes -= stream.getHeapBytes();
        chargeBytes(stream, stream.getStateBytes());
        evictIfUnused(stream);
      }
    }
  }

  private int countEvictionCandidates() {
    return unexaminedOverdueCount + evictionOrder.size();
  }

  private Stream takeEvictionCandidate() {
    if (unexaminedOverdueCount == 0) {
      return evictionOrder.remove();
    }
    unexaminedOverdueCount--;
    return overdueStreams.remove();
  }

  /** Returns the stream's slot for {@link Stream#appendRecord}. */
  int prepareAppend(Stream stream) {
    return changes.addStream(stream);
  }

  /** Records that the stream's first offset, attributes or cursors have changed. */
  void markDirty(Stream stream) {
    changes.updateStream(stream);
  }

  /** Raises the first offset of a cached stream. */
  void trimStream(Stream stream, long firstOffset, TrimBoundary boundary) {
    cachedBytes -= stream.getHeapBytes();
    stream.firstOffset = firstOffset;
    stream.trimBoundary = boundary;
    cachedBytes += stream.getHeapBytes();
    markDirty(stream);
  }

  /** Gives a cached stream without records the state of a stored {@code value}. */
  void replaceValue(Stream stream, byte[] value) {
    stream.isLoaded = false;
    loadStream(stream, /* needsCursors= */ true, null, value);
    markDirty(stream);
  }

  /** Replaces the attributes of a cached stream. */
  void setAttributes(Stream stream, StreamAttributes attributes) {
    cachedBytes += attributes.getHeapBytes() - stream.attributes.getHeapBytes();
    stream.attributes = attributes;
    markDirty(stream);
  }

  /** Removes all cursors of a cached stream. */
  void clearCursors(Stream stream) {
    cachedBytes -= stream.getCursorBytes();
    stream.clearCursors();
    markDirty(stream);
  }

  /** Changes the cursors of a cached stream. */
  void setCursors(Stream stream, List<CursorChange> cursorChanges) {
    cachedBytes -= stream.getCursorBytes();
    stream.setCursors(cursorChanges);
    cachedBytes += stream.getCursorBytes();
    markDirty(stream);
  }

  /** Returns the heap of the streams that cannot be evicted before a checkpoint is written. */
  long getChangedBytes() {
    boolean hasOlderChanges = oldestChanges.getFirstNumber() < changes.getFirstNumber();
    return changes.getHeapBytes() + (hasOlderChanges ? oldestChanges.getHeapBytes() : 0);
  }

  /** Returns the changed streams, and keeps them in memory until {@link #finishCheckpoint}. */
  ChangedStreams startCheckpoint() {
    oldestChanges = changes;
    changes = changes.createSuccessor();
    return oldestChanges;
  }

  /** Returns the list of the running checkpoint, or else the current one. */
  ChangedStreams getOldestChanges() {
    return oldestChanges;
  }

  boolean isCurrentChangeList(ChangedStreams list) {
    return changes.equals(list);
  }

  void finishCheckpoint() {
    oldestChanges = changes;
    unexaminedOverdueCount = overdueStreams.size();
  }

  /** Returns the streams whose state in the store may be out of date, in constant time. */
  public ChangedStreamView createChangedView() {
    return new ChangedStreamView(oldestChanges, changes);
  }

  /** Returns all streams in memory. It reads none of them, so it is fast. */
  public List<Stream> copyStreams() {
    return streams.toList();
  }

  /** Returns a copy of the set of streams that have subscribers. */
  public List<Stream> listSubscribed() {
    return streams.toList().stream().filter(stream -> stream.getSubscriberCount() > 0).toList();
  }

  public void close() {
    isClosed = true;
    uncachedBudget.releaseBytes(uncachedBudget.getUsedBytes());
    readBudget.releaseBytes(readBudget.getUsedBytes());
  }

  private long getLimitBytes() {
    return capacityBytes.getAsLong() + (hasPreloadedStreams ? getMaxLoadCount() * LOAD_BYTES : 0);
  }

  private int getMaxEagerBytes() {
    return (int) Math.min(MAX_EAGER_STATE_BYTES, capacityBytes.getAsLong() / MAX_LOAD_BATCH);
  }

  private void loadStream(
      Stream stream, boolean needsCursors, @Nullable PendingWrite write, byte @Nullable [] stored) {
    int previousBytes = stream.getStateBytes();
    int maxBytes = needsCursors ? Integer.MAX_VALUE : getMaxEagerBytes();
    stream.load(
        stored,
        maxBytes,
        write == null ? List.of() : write.getCursorChanges(),
        write != null && write.setsMetadata() ? Integer.MAX_VALUE : maxBytes);
    int addedBytes = stream.getStateBytes() - previousBytes;
    chargeBytes(stream, addedBytes);
    if (stream.isCached) {
      extraEvictionSteps += 2 * addedBytes / Stream.OVERHEAD_BYTES;
    }
  }

  private Stream getOrCreate(StreamName name) {
    Stream stream = streams.find(name);
    if (stream == null) {
      stream = new Stream(name);
      stream.isLoaded = hasAllStreams;
      byte[] state = hasEvictedStream ? evictedStreams.takeState(ownerId, name) : null;
      if (state != null) {
        stream.loadEvicted(state);
        chargeBytes(stream, stream.getStateBytes());
      }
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
          Priority.COMMIT, () -> readStates(batch), states -> finishLoads(queue, batch, states));
    }
  }

  /** Returns the states of a prefix of {@code batch}. */
  private byte[] @Nullable [] readStates(List<Load> batch) {
    byte[] @Nullable [] states = new byte[batch.size()][];
    int readCount = 0;
    for (int readBytes = 0;
        readCount < states.length && readBytes < MAX_LOAD_BATCH_BYTES;
        readCount++) {
      byte[] state =
          store.get(PartitionKeys.getStreamKey(partitionId, batch.get(readCount).stream));
      states[readCount] = state;
      readBytes += state == null ? 0 : state.length;
    }
    return Arrays.copyOf(states, readCount);
  }

  /** Eviction cannot release the state of a stream that is pinned, pending or changed. */
  private void finishCursorRead(Load load, byte @Nullable [] stored) {
    Stream stream = load.stream;
    Stream.LoadedParts previous = stream.isLoaded ? stream.getLoadedParts() : null;
    loadStream(stream, /* needsCursors= */ true, null, stored);
    Stream.LoadedParts loaded = stream.getLoadedParts();
    stream.pinCount++;
    load.callback.run();
    if (!stream.isCached && stream.pinCount > 1) {
      omitUncachedState(stream);
    } else if (stream.isCached
        && stored != null
        && stored.length > getMaxEagerBytes()
        && cachedBytes > getLimitBytes()) {
      int loadedBytes = stream.getStateBytes();
      stream.undoLoad(previous, loaded);
      chargeBytes(stream, stream.getStateBytes() - loadedBytes);
    }
    unpin(stream);
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishLoads(
      ObjectArrayFIFOQueue<Load> queue, List<Load> batch, byte[] @Nullable [] states) {
    loadJobCount--;
    if (isClosed) {
      return;
    }
    for (Load load : batch.subList(states.length, batch.size()).reversed()) {
      if (!load.isOptional) {
        queue.enqueueFirst(load);
      }
    }
    for (int i = 0; i < batch.size(); i++) {
      Load load = batch.get(i);
      if (i < states.length && queue == readLoads && load.needsCursors) {
        finishCursorRead(load, states[i]);
        continue;
      }
      if (i < states.length) {
        loadStream(load.stream, load.needsCursors, load.write, states[i]);
      }
      if (i < states.length || load.isOptional) {
        load.callback.run();
      }
    }
    if (!hasWaitingEntry) {
      // A read may have added cursors to a cached stream.
      evictExcess(0);
    }
    startLoads();
  }
}
