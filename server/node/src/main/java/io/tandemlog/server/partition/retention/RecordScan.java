package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Visits checkpointed records of many streams. Starting a scan of the store costs as much as
 * stepping over about 30 chunks, so streams that are close together share one. Blocks.
 */
final class RecordScan {
  private static final int MAX_SKIPPED_CHUNKS = 16;

  private final KeyValueReader store;
  private final int partitionId;
  private final List<Request> requests = new ArrayList<>();
  private int requestIndex;
  private int skippedChunkCount;

  /** Receives the records of a stream in order. */
  interface Visitor {
    /** Returns whether to continue. */
    boolean visitRecord(long offset, long timestamp, int length, int checksum);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Request(byte[] startKey, byte[] endKey, long firstOffset, Visitor visitor) {}

  RecordScan(KeyValueReader store, int partitionId) {
    this.store = store;
    this.partitionId = partitionId;
  }

  /** Adds a stream, at most once. */
  void addStream(StreamName name, long firstOffset, Visitor visitor) {
    requests.add(
        new Request(
            PartitionKeys.getChunkKey(partitionId, name, firstOffset + 1),
            PartitionKeys.getChunkKey(partitionId, name, Long.MAX_VALUE),
            firstOffset,
            visitor));
  }

  /** Visits the added streams, in order of name. */
  void visitStreams() {
    if (requests.isEmpty()) {
      return;
    }
    requests.sort(Comparator.comparing(Request::startKey, Arrays::compareUnsigned));
    do {
      skippedChunkCount = 0;
      store.scan(requests.get(requestIndex).startKey, requests.getLast().endKey, this::visitEntry);
    } while (skippedChunkCount == MAX_SKIPPED_CHUNKS);
  }

  private boolean visitEntry(byte[] key, byte[] value) {
    while (Arrays.compareUnsigned(key, requests.get(requestIndex).endKey) >= 0) {
      requestIndex++;
    }
    Request request = requests.get(requestIndex);
    if (Arrays.compareUnsigned(key, request.startKey) < 0) {
      return ++skippedChunkCount < MAX_SKIPPED_CHUNKS;
    }

    skippedChunkCount = 0;
    IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
    long startOffset = Math.max(request.firstOffset, chunk.getFirstOffset());
    for (long offset = startOffset; offset < chunk.getEndOffset(); offset++) {
      if (!request.visitor.visitRecord(
          offset, chunk.getTimestamp(offset), chunk.getLength(offset), chunk.getChecksum(offset))) {
        return ++requestIndex < requests.size();
      }
    }
    return true;
  }
}
