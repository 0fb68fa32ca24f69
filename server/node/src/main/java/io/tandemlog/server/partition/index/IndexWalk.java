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

  /** The search for the end of the archived chunks costs about as much as visiting this many. */
  private static final int MAX_VISITED_ARCHIVED_CHUNKS = 32;

  private final KeyValueReader store;
  private final int partitionId;
  private final byte[] endKey;
  private final Visitor visitor;

  /** Its values may be out of date, which only makes trimmed records look untrimmed. */
  private final FirstOffsetReader firstOffsets;

  private byte[] nextKey;
  private int pageChunkCount;
  private boolean isPageCut;
  private boolean skipsArchivedChunks;

  // The last visited chunk, and how many archived ones of its stream end with it.
  private StreamName lastStream = new StreamName(new byte[0]);
  private long lastEndOffset;
  private int archivedChunkCount;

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
    firstOffsets = new FirstOffsetReader(store, partitionId);
  }

  /**
   * Lets the walk omit archived chunks that follow an untrimmed, archived one of the same stream.
   * Its cost then depends on the local records, and not on the archive's size.
   */
  public IndexWalk skipArchivedChunks() {
    skipsArchivedChunks = true;
    return this;
  }

  /** Visits the next page, and returns whether there may be more. Blocks. */
  public boolean visitPage() {
    pageChunkCount = 0;
    isPageCut = false;
    store.scan(nextKey, endKey, this::visitEntry);
    if (archivedChunkCount == MAX_VISITED_ARCHIVED_CHUNKS) {
      archivedChunkCount = 0;
      skipArchivedOffsets();
    }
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
    boolean canSkip =
        skipsArchivedChunks && isVisited && chunk.isArchived() && liveOffset < chunk.getEndOffset();
    archivedChunkCount = canSkip ? (name.equals(lastStream) ? archivedChunkCount : 0) + 1 : 0;
    lastStream = name;
    lastEndOffset = chunk.getEndOffset();
    isPageCut =
        !isVisited
            || ++pageChunkCount == PAGE_CHUNKS
            || archivedChunkCount == MAX_VISITED_ARCHIVED_CHUNKS;
    return !isPageCut;
  }

  /**
   * A stream's untrimmed records are archived up to some offset, which a galloping search finds.
   */
  private void skipArchivedOffsets() {
    StreamName name = lastStream;
    long archivedEnd = lastEndOffset;
    boolean isGrowing = true;
    for (long step = 1; step > 0; step = isGrowing ? 2 * step : step / 2) {
      IndexChunk chunk = PartitionKeys.findChunk(store, partitionId, name, archivedEnd + step - 1);
      if (chunk != null && chunk.isArchived()) {
        archivedEnd = chunk.getEndOffset();
      } else {
        isGrowing = false;
      }
    }
    nextKey = PartitionKeys.getChunkKey(partitionId, name, archivedEnd + 1);
  }
}
