package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;

/**
 * Visits a partition's stored index chunks in order of stream and offset, one page per job, so that
 * the walk holds no worker for long and its memory does not depend on the index's size.
 */
public final class IndexWalk {
  private static final int PAGE_CHUNKS = 2048;

  private final KeyValueReader store;
  private final byte[] endKey;
  private final Visitor visitor;

  /** Its values may be out of date, which only makes trimmed records look untrimmed. */
  private final FirstOffsetReader firstOffsets;

  private byte[] nextKey;
  private int pageChunkCount;
  private boolean isPageCut;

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
    this.visitor = visitor;
    this.endKey = endKey;
    nextKey = startKey;
    firstOffsets = new FirstOffsetReader(store, partitionId);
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
        Math.clamp(
            firstOffsets.readFirstOffset(name), chunk.getFirstOffset(), chunk.getEndOffset());
    boolean isVisited = visitor.visitChunk(name, chunk, liveOffset);
    nextKey = isVisited ? StoreKeys.getSuccessor(key) : key;
    isPageCut = !isVisited || ++pageChunkCount == PAGE_CHUNKS;
    return !isPageCut;
  }
}
