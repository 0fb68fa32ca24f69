package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.partition.state.PendingWrite;

/** A prepared transaction's write to one stream. */
final class QueuedWrite {
  final LegacyTransaction transaction;
  final LegacyWrite content;

  /** The distance of the first record from the start of the transaction's payload. */
  final int payloadIndex;

  long offset = PendingWrite.UNPUBLISHED;

  /** Its key in the {@link WriteQueue}: the commit timestamp, or until then the proposal. */
  long orderTimestamp;

  QueuedWrite(LegacyTransaction transaction, LegacyWrite content, int payloadIndex) {
    this.transaction = transaction;
    this.content = content;
    this.payloadIndex = payloadIndex;
  }

  boolean isPublished() {
    return offset != PendingWrite.UNPUBLISHED;
  }
}
