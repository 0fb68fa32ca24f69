package io.tandemlog.server.replication;

/** The part of an entry that stays on the heap until it is applied. */
final class Operations {
  /** Stands for one of Raft's own entries, which the state machine does not see. */
  static final Operations INTERNAL = new Operations(RecordType.NO_OP, new byte[0], 0);

  private static final int OVERHEAD_BYTES = 40;

  /** The entry's {@link RecordType}. */
  final int type;

  final byte[] bytes;

  /** Where the payload starts, counted from the start of the entry's record. */
  final int payloadOffset;

  Operations(int type, byte[] bytes, int payloadOffset) {
    this.type = type;
    this.bytes = bytes;
    this.payloadOffset = payloadOffset;
  }

  boolean isInternal() {
    return type != RecordType.COMMAND;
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
