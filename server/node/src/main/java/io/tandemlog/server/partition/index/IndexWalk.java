package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Visits a partition's stored index chunks in order of stream and offset, one page per job, so that
 * the walk holds no worker for long and its memory does not depend on the index's size.
 */
public final class IndexWalk {
  private static final int PAGE_CHUNKS = 2048;
  private static final int READ_AHEAD_STREAMS = 256;

  private final KeyValueReader store;
  private final int partitionId;
  private final byte[] endKey;
  private final Visitor visitor;

  /** The first offsets of the next streams. One scan costs far less than a lookup for each. */
  private final ArrayDeque<StreamStart> nextStreams = new ArrayDeque<>();

  private byte[] nextKey;
  private int pageChunkCount;
  private boolean isPageCut;

  @SuppressWarnings("ArrayRecordComponent")
  private record StreamStart(byte[] key, long firstOffset) {
    int compareName(byte[] name) {
      return Arrays.compareUnsigned(key, StoreKeys.PREFIX_BYTES, key.length, name, 0, name.length);
    }
  }

  /** Receives chunks on a worker. */
  public interface Visitor {
    /**
     * Returns false to end the page; the next page then starts with the same chunk.
     *
     * @param liveOffset the chunk's first offset that is not trimmed, or its end offset
     */
    boolean visitChunk(StreamName name, IndexChunk chunk, long liveOffset);
  }

  public IndexWalk(KeyValueReader store, int partitionId, Visitor visitor) {
    this(
        store,
        partitionId,
        StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE),
        StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE + 1),
        visitor);
  }

  /** Creates a walk over the chunk keys from {@code startKey} to {@code endKey} (exclusive). */
  public IndexWalk(
      KeyValueReader store, int partitionId, byte[] startKey, byte[] endKey, Visitor visitor) {
    this.store = store;
    this.partitionId = partitionId;
    this.visitor = visitor;
    this.endKey = endKey;
    nextKey = startKey;
  }

  /** Visits the next page, and returns whether there may be more. Blocks. */
  public boolean visitPage() {
    pageChunkCount = 0;
    isPageCut = false;
    store.scan(nextKey, endKey, this::visitEntry);
    return isPageCut;
  }

  private boolean visitEntry(byte[] key, byte[] value) {
    StreamName name = PartitionKeys.getChunkStream(key);
    IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
    long liveOffset =
        Math.clamp(findFirstOffset(name), chunk.getFirstOffset(), chunk.getEndOffset());
    boolean isVisited = visitor.visitChunk(name, chunk, liveOffset);
    nextKey = isVisited ? StoreKeys.getSuccessor(key) : key;
    isPageCut = !isVisited || ++pageChunkCount == PAGE_CHUNKS;
    return !isPageCut;
  }

  /** The value may be out of date, which only makes trimmed records look untrimmed. */
  private long findFirstOffset(StreamName name) {
    if (!skipToStream(name)) {
      nextStreams.clear();
      store.scan(
          PartitionKeys.getStreamKey(partitionId, name),
          StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
          (key, value) -> {
            long firstOffset = StreamValueCodec.decode(value).getFirstOffset();
            nextStreams.add(new StreamStart(key, firstOffset));
            return nextStreams.size() < READ_AHEAD_STREAMS;
          });
    }
    return skipToStream(name) ? nextStreams.element().firstOffset : 0;
  }

  /** Drops the streams before {@code name}, and returns whether that stream is then the next. */
  private boolean skipToStream(StreamName name) {
    for (; !nextStreams.isEmpty(); nextStreams.remove()) {
      int order = nextStreams.element().compareName(name.getBytes());
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }
}
