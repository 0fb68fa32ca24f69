package io.tandemlog.server.partition.index;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Visits stored index chunks of many streams. Starting a scan of the store costs as much as
 * stepping over about 60 chunks, so streams that are close together share one. Blocks.
 */
public final class ChunkScan {
  private static final int MAX_SKIPPED_CHUNKS = 64;
  private static final int MIN_SKIPPED_CHUNKS = 4;

  private final KeyValueReader store;
  private final int partitionId;
  private final List<Request> requests = new ArrayList<>();
  private int requestIndex;
  private int skippedChunkCount;

  /** Halves after each gap that needed a new scan, and doubles after each shorter one. */
  private int skipLimit = MAX_SKIPPED_CHUNKS;

  @SuppressWarnings("ArrayRecordComponent")
  private record Request(byte[] startKey, byte[] endKey, Predicate<IndexChunk> visitor) {}

  public ChunkScan(KeyValueReader store, int partitionId) {
    this.store = store;
    this.partitionId = partitionId;
  }

  /**
   * Adds a stream, at most once. {@code visitor} gets its chunks that end above {@code offset},
   * until it returns false.
   */
  public void addStream(StreamName name, long offset, Predicate<IndexChunk> visitor) {
    requests.add(
        new Request(
            PartitionKeys.getChunkKey(partitionId, name, offset + 1),
            PartitionKeys.getChunkKey(partitionId, name, Long.MAX_VALUE),
            visitor));
  }

  /** Visits the added streams, in order of name. */
  public void visitStreams() {
    if (requests.isEmpty()) {
      return;
    }
    requests.sort(Comparator.comparing(Request::startKey, Arrays::compareUnsigned));
    while (true) {
      skippedChunkCount = 0;
      store.scan(requests.get(requestIndex).startKey, requests.getLast().endKey, this::visitEntry);
      if (skippedChunkCount < skipLimit) {
        return;
      }
      skipLimit = Math.max(MIN_SKIPPED_CHUNKS, skipLimit / 2);
    }
  }

  private boolean visitEntry(byte[] key, byte[] value) {
    while (Arrays.compareUnsigned(key, requests.get(requestIndex).endKey) >= 0) {
      requestIndex++;
    }
    Request request = requests.get(requestIndex);
    if (Arrays.compareUnsigned(key, request.startKey) < 0) {
      return ++skippedChunkCount < skipLimit;
    }

    if (skippedChunkCount > 0) {
      skipLimit = Math.min(MAX_SKIPPED_CHUNKS, 2 * skipLimit);
      skippedChunkCount = 0;
    }
    IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
    return request.visitor.test(chunk) || ++requestIndex < requests.size();
  }
}
