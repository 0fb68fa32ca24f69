package io.tandemlog.server.replication.log;

/** The part of an entry that stays on the heap until it is applied. */
public final class Operations {
  /** Stands for one of Raft's own entries, which the state machine does not see. */
  static final Operations INTERNAL = new Operations(RecordType.NO_OP, new byte[0], 0);

  private static final int OVERHEAD_BYTES = 40;

  /** The entry's {@link RecordType}. */
  public final int type;

  public final byte[] bytes;

  /** Where the payload starts, counted from the start of the entry's record. */
  public final int payloadOffset;

  public Operations(int type, byte[] bytes, int payloadOffset) {
    this.type = type;
    this.bytes = bytes;
    this.payloadOffset = payloadOffset;
  }

  public boolean isInternal() {
    return type != RecordType.COMMAND;
  }

  public int getHeapBytes() {
    return bytes.length + OVERHEAD_BYTES;
  }
}
