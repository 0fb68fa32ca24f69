package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.operation.StreamWrite;

/** A prepared transaction's write to one stream, until the transaction finishes. */
public final class PendingWrite implements CacheWarmer.Source {
  static final long UNPUBLISHED = -1;

  final Transaction transaction;
  final StreamWrite write;
  final Stream stream;

  /** The distance of the first record from the start of the transaction's payload. */
  final int payloadIndex;

  long offset = UNPUBLISHED;
  int heapIndex;

  PendingWrite(Transaction transaction, StreamWrite write, Stream stream, int payloadIndex) {
    this.transaction = transaction;
    this.write = write;
    this.stream = stream;
    this.payloadIndex = payloadIndex;
  }

  public int getStreamIndex() {
    return write.streamIndex();
  }

  /** Returns the offset of the first record, once the write is published. */
  public long getOffset() {
    return offset;
  }

  @Override
  public void addReferences(CacheWarmer warmer) {
    warmer.addLeaf(write);
    warmer.add(stream);
  }
}
