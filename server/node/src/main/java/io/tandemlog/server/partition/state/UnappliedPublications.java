package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.partition.index.IndexChunk;
import org.jspecify.annotations.Nullable;

/** A leader's published writes whose PUBLISH rows are not applied, in the order of the rows. */
final class UnappliedPublications {
  private static final int MIN_CAPACITY = 64;

  // The streams have their own array, so that applying a row reads no write.
  private @Nullable Stream[] streams = {};
  private @Nullable PendingWrite[] writes = {};
  private int startIndex;
  private int endIndex;

  void addWrite(PendingWrite write) {
    if (endIndex == writes.length) {
      // Unlike a ring, these arrays stay in the young generation, where a store needs no fence.
      int count = endIndex - startIndex;
      // Arrays.copyOfRange would use reflection under the node's PerMethodTrapLimit.
      Stream[] newStreams = new Stream[Math.max(MIN_CAPACITY, 2 * count)];
      PendingWrite[] newWrites = new PendingWrite[newStreams.length];
      System.arraycopy(streams, startIndex, newStreams, 0, count);
      System.arraycopy(writes, startIndex, newWrites, 0, count);
      streams = newStreams;
      writes = newWrites;
      startIndex = 0;
      endIndex = count;
    }
    streams[endIndex] = write.stream;
    writes[endIndex++] = write;
  }

  Stream getStream(int index) {
    return requireNonNull(streams[startIndex + index]);
  }

  void removeFirst(int count) {
    for (int i = 0; i < count; i++) {
      streams[startIndex] = null;
      writes[startIndex++] = null;
    }
  }

  /** Drops all publications, also from their streams. */
  void dropAll() {
    for (int i = 0; i < endIndex - startIndex; i++) {
      getStream(i).dropOverlay();
    }
    removeFirst(endIndex - startIndex);
  }

  /** Sets the entries of {@code chunk} for the publications in {@code stream}. */
  @SuppressWarnings("ReferenceEquality") // The scan must read no other stream.
  void fillChunk(Stream stream, IndexChunk chunk) {
    for (int i = startIndex; i < endIndex; i++) {
      if (streams[i] == stream) {
        PendingWrite write = requireNonNull(writes[i]);
        if (write.offset >= chunk.getEndOffset()) {
          return;
        }
        write.visitRecords(
            (_, offset, timestamp, position, length, checksum) -> {
              if (offset >= chunk.getFirstOffset() && offset < chunk.getEndOffset()) {
                chunk.set(offset, position, length, checksum, timestamp);
              }
            });
      }
    }
  }
}
