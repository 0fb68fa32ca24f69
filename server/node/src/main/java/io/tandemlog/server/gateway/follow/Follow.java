package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** One follow: a position and its credit, never a buffer. Its fields are sized to fit 48 bytes. */
final class Follow extends FollowId {
  enum Phase {
    /** The stream's leader has not resolved the start yet. */
    OPENING,
    /** At the tail, out of credit, or waiting for its partition to have a leader. */
    IDLE,
    /** Behind, and waiting for its turn to fetch. */
    QUEUED,
    FETCHING,
    ENDED
  }

  static final long UNRESOLVED = -1;
  private static final int CAUGHT_UP_FLAG = 1;
  private static final int SNAPSHOT_FLAG = 2;
  private static final int STARTING_FLAG = 4;
  private static final int SUSPENDED_FLAG = 8;
  private static final int FLAG_BITS = 4;
  private static final int FLAG_MASK = (1 << FLAG_BITS) - 1;
  private static final int PHASE_BITS = 3;
  private static final int PHASE_MASK = (1 << PHASE_BITS) - 1;
  private static final int MAX_STORED_RECORD_BYTES =
      Limits.MAX_RECORD_DATA_BYTES + 2 * Limits.MAX_RECORD_HEADER_BYTES;

  final ConnectionFollows owner;
  final boolean isHeadersOnly;
  boolean endsAtExpiry;
  @Nullable Subscription subscription;
  @Nullable Follow previous;
  @Nullable Follow next;
  long nextOffset = UNRESOLVED;
  int recordCredit;
  int byteCredit;

  /** The flags in the low bits, and above them the scale of {@link #getUrgentFetchBytes}. */
  private byte flags;

  /** The phase in the low bits, and above them the binary logarithm of the large record's size. */
  private byte packedState;

  private static final Phase[] PHASES = Phase.values();

  Follow(ConnectionFollows owner, int id, boolean isHeadersOnly) {
    super(id);
    this.owner = owner;
    this.isHeadersOnly = isHeadersOnly;
  }

  Phase getPhase() {
    return PHASES[packedState & PHASE_MASK];
  }

  @SuppressWarnings("EnumOrdinal") // A reference would make the object 8 bytes larger.
  void setPhase(Phase newPhase) {
    if (getPhase() == Phase.OPENING) {
      owner.onOpeningEnded();
    }
    packedState = (byte) ((packedState & ~PHASE_MASK) | newPhase.ordinal());
  }

  /** Returns the size of a record that a fetch must have room for, rounded up. */
  int getLargeRecordBytes() {
    return Math.min(1 << (Byte.toUnsignedInt(packedState) >> PHASE_BITS), MAX_STORED_RECORD_BYTES);
  }

  void setLargeRecordBytes(int bytes) {
    int exponent = Integer.SIZE - Integer.numberOfLeadingZeros(bytes);
    packedState = (byte) ((exponent << PHASE_BITS) | (packedState & PHASE_MASK));
  }

  /** Returns the size of the fetch that takes a busy stream's follow to the tail, or else 0. */
  int getUrgentFetchBytes() {
    int scale = Byte.toUnsignedInt(flags) >> FLAG_BITS;
    return scale == 0 ? 0 : CatchUpScheduler.MIN_FETCH_BYTES << (scale - 1);
  }

  /** Rounds {@code bytes} up to a power of two. It may be 0, and at most 64 MiB. */
  void setUrgentFetchBytes(int bytes) {
    int unitCount = Math.max(0, bytes - 1) / CatchUpScheduler.MIN_FETCH_BYTES;
    int scale = bytes == 0 ? 0 : 1 + Integer.SIZE - Integer.numberOfLeadingZeros(unitCount);
    flags = (byte) ((scale << FLAG_BITS) | (flags & FLAG_MASK));
  }

  /** Returns whether the client needs no further FOLLOW_CAUGHT_UP. */
  boolean hasCaughtUp() {
    return (flags & CAUGHT_UP_FLAG) != 0;
  }

  void markCaughtUp() {
    flags |= CAUGHT_UP_FLAG;
  }

  /** Marks a follow that delivers the records of a read. */
  void markSnapshot() {
    flags |= SNAPSHOT_FLAG | CAUGHT_UP_FLAG;
  }

  boolean isSnapshot() {
    return (flags & SNAPSHOT_FLAG) != 0;
  }

  /**
   * A follow whose start the gateway chose is starting until it reaches the tail or uses up its
   * credit.
   */
  void setStarting(boolean isStarting) {
    flags = (byte) (isStarting ? flags | STARTING_FLAG : flags & ~STARTING_FLAG);
  }

  /** Returns whether it still gets records that were trimmed after its start was resolved. */
  boolean acceptsTrimmed() {
    return (flags & (SNAPSHOT_FLAG | STARTING_FLAG)) != 0;
  }

  /** Returns whether its subscription skips it when the stream grows. */
  boolean isSuspended() {
    return (flags & SUSPENDED_FLAG) != 0;
  }

  void setSuspended(boolean isSuspended) {
    flags = (byte) (isSuspended ? flags | SUSPENDED_FLAG : flags & ~SUSPENDED_FLAG);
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
