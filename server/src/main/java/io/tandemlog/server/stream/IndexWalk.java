package io.tandemlog.server.stream;

import io.tandemlog.server.core.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import org.jspecify.annotations.Nullable;

/**
 * Visits a partition's stored index chunks in order of stream and offset, one page per job, so that
 * the walk holds no worker for long and its memory does not depend on the index's size.
 */
public final class IndexWalk {
  private static final int PAGE_CHUNKS = 2048;

  private final KeyValueReader store;
  private final int partitionId;
  private final Visitor visitor;
  private byte[] nextKey;
  private @Nullable StreamName stream;
  private long streamFirstOffset;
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
    this.store = store;
    this.partitionId = partitionId;
    this.visitor = visitor;
    nextKey = StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE);
  }

  /** Visits the next page, and returns whether there may be more. Blocks. */
  public boolean visitPage() {
    pageChunkCount = 0;
    isPageCut = false;
    store.scan(
        nextKey,
        StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE + 1),
        this::visitEntry);
    return isPageCut;
  }

  private boolean visitEntry(byte[] key, byte[] value) {
    StreamName name = PartitionKeys.getChunkStream(key);
    if (stream == null || !name.equals(stream)) {
      stream = name;
      streamFirstOffset = PartitionKeys.readFirstOffset(store, partitionId, name);
    }
    IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
    long liveOffset = Math.clamp(streamFirstOffset, chunk.getFirstOffset(), chunk.getEndOffset());
    boolean isVisited = visitor.visitChunk(name, chunk, liveOffset);
    nextKey = isVisited ? PartitionKeys.getSuccessor(key) : key;
    isPageCut = !isVisited || ++pageChunkCount == PAGE_CHUNKS;
    return !isPageCut;
  }
}
