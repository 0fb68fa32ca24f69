package io.tandemlog.server.replication;

/** The part of an entry that stays on the heap until it is applied. */
final class Operations {
  /** Stands for one of Raft's own entries, which the state machine does not see. */
  static final Operations INTERNAL = new Operations(new byte[0], 0);

  private static final int OVERHEAD_BYTES = 40;

  final byte[] bytes;

  /** Where the payload starts, counted from the start of the entry's record. */
  final int payloadOffset;

  Operations(byte[] bytes, int payloadOffset) {
    this.bytes = bytes;
    this.payloadOffset = payloadOffset;
  }

  boolean isInternal() {
    return payloadOffset == 0;
  }

  int getHeapBytes() {
    return bytes.length + OVERHEAD_BYTES;
  }

  /** The heap that one loop's unapplied operations may use. */
  static final class Budget {
    long availableBytes;

    Budget(long availableBytes) {
      this.availableBytes = availableBytes;
    }
  }
}
