package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** A transaction's id. Per-transaction state extends it, so that a hash set needs no key object. */
public class TransactionId implements Comparable<TransactionId> {
  private final long clientId;
  private final long sequence;

  public TransactionId(long clientId, long sequence) {
    this.clientId = clientId;
    this.sequence = sequence;
  }

  protected TransactionId(TransactionId id) {
    this(id.clientId, id.sequence);
  }

  public static TransactionId read(ByteBuf input) {
    return new TransactionId(input.readLong(), Wire.readVarint(input));
  }

  public final void writeId(ByteBuf output) {
    Wire.writeVarint(output.writeLong(clientId), sequence);
  }

  /** Returns an equal id that retains no state of a subclass. */
  public final TransactionId copyId() {
    return new TransactionId(this);
  }

  public final long getClientId() {
    return clientId;
  }

  public final long getSequence() {
    return sequence;
  }

  @Override
  public final int compareTo(TransactionId other) {
    int order = Long.compare(clientId, other.clientId);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof TransactionId id && sequence == id.sequence && clientId == id.clientId;
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(clientId + sequence);
  }

  @Override
  public final String toString() {
    return String.format("%016x-%d", clientId, sequence);
  }
}
