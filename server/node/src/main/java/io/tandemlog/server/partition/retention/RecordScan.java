package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ChunkScan;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.storage.KeyValueReader;

/** Visits checkpointed records of many streams, with one {@link ChunkScan}. Blocks. */
final class RecordScan {
  private final ChunkScan chunks;

  /** Receives the records of a stream in order. */
  interface Visitor {
    /** Returns whether to continue. */
    boolean visitRecord(long offset, long timestamp, int length, int checksum);
  }

  RecordScan(KeyValueReader store, int partitionId) {
    chunks = new ChunkScan(store, partitionId);
  }

  /** Adds a stream, at most once. */
  void addStream(StreamName name, long firstOffset, Visitor visitor) {
    chunks.addStream(name, firstOffset, chunk -> visitChunk(chunk, firstOffset, visitor));
  }

  /** Visits the added streams, in order of name. */
  void visitStreams() {
    chunks.visitStreams();
  }

  private static boolean visitChunk(IndexChunk chunk, long firstOffset, Visitor visitor) {
    long startOffset = Math.max(firstOffset, chunk.getFirstOffset());
    for (long offset = startOffset; offset < chunk.getEndOffset(); offset++) {
      if (!visitor.visitRecord(
          offset, chunk.getTimestamp(offset), chunk.getLength(offset), chunk.getChecksum(offset))) {
        return false;
      }
    }
    return true;
  }
}
