package io.tandemlog.server.follow;

import org.jspecify.annotations.Nullable;

/** One follow: a position and its credit, never a buffer. Its fields are sized to fit 48 bytes. */
final class Follow extends FollowId {
  enum Phase {
    /** The start offset, or the stream's tail, is not known yet. */
    OPENING,
    /** At the tail, out of credit, or waiting for its partition to have a leader. */
    IDLE,
    /** Behind, and waiting for its turn to fetch. */
    QUEUED,
    FETCHING,
    ENDED
  }

  static final long UNRESOLVED = -1;
  private static final int LARGE_RECORD_UNIT_BYTES = 32 << 10;

  final ConnectionFollows owner;
  final boolean isHeadersOnly;
  @Nullable Subscription subscription;
  @Nullable Follow previous;
  @Nullable Follow next;
  long nextOffset = UNRESOLVED;
  int recordCredit;
  int byteCredit;
  boolean hasCaughtUp;

  /** The history that the client has seen, as in FOLLOW_OPENED, or 0 for none. */
  byte historyId;

  private byte phase;

  /** The size of a record that a fetch must have room for, in unsigned units of 32 KiB. */
  private byte largeRecordUnits;

  private static final Phase[] PHASES = Phase.values();

  Follow(ConnectionFollows owner, int id, boolean isHeadersOnly) {
    super(id);
    this.owner = owner;
    this.isHeadersOnly = isHeadersOnly;
  }

  Phase getPhase() {
    return PHASES[phase];
  }

  @SuppressWarnings("EnumOrdinal") // A reference would make the object 8 bytes larger.
  void setPhase(Phase newPhase) {
    phase = (byte) newPhase.ordinal();
  }

  int getLargeRecordBytes() {
    return Byte.toUnsignedInt(largeRecordUnits) * LARGE_RECORD_UNIT_BYTES;
  }

  void setLargeRecordBytes(int bytes) {
    largeRecordUnits = (byte) Math.ceilDiv(bytes, LARGE_RECORD_UNIT_BYTES);
  }

  boolean hasCredit() {
    return recordCredit > 0 && byteCredit > 0;
  }

  void addCredit(long records, long bytes) {
    recordCredit = addSaturating(recordCredit, records);
    byteCredit = addSaturating(byteCredit, bytes);
  }

  /** Adds an unsigned {@code amount}, and limits the sum to {@link Integer#MAX_VALUE}. */
  static int addSaturating(int credit, long amount) {
    long bounded = Long.compareUnsigned(amount, 1L << 32) > 0 ? 1L << 32 : amount;
    return (int) Math.min(Integer.MAX_VALUE, credit + bounded);
  }
}
