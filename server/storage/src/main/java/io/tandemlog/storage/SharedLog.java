package io.tandemlog.storage;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A node's append-only log, shared by all its Raft groups. All methods are thread-safe.
 *
 * <p>A position is a byte address that is never reused for other synced data. Byte {@code k} of a
 * record appended at position {@code p} has position {@code p + k}, so callers can address any
 * range inside a record. Recent bytes are served from the memory that they were written from.
 */
public interface SharedLog {
  /** The result of {@link #append} when unsynced data fills the buffer. */
  long BUFFER_FULL = -1;

  /** The largest record: the largest transaction plus its metadata. */
  int MAX_RECORD_BYTES = 24 << 20;

  /**
   * Appends one record, the readable bytes of {@code parts} in order, without blocking or changing
   * their indexes. Returns its position, or {@link #BUFFER_FULL}: retry after the next sync.
   */
  long append(ByteBuf... parts);

  /** Requests a group commit of everything appended so far. A loop calls it once per iteration. */
  void requestSync();

  /** Returns the position below which every record is durable. */
  long getSyncedPosition();

  /** Returns a position above all appended records and at or below all later ones. */
  long getEndPosition();

  /** Returns the lowest position from which the log has no released range. */
  long getStartPosition();

  /** Returns the ranges that are not released, in ascending order. The last one is unbounded. */
  List<LogRange> listStoredRanges();

  boolean isReleased(long position);

  /** Returns the size of a segment, the unit in which a release frees space. */
  int getSegmentBytes();

  /** Returns false if the log still starts with the first record that it ever had. */
  boolean hasReleasedRecords();

  /** Adds a listener that runs on the writer's thread after each group commit. */
  void addSyncListener(Runnable listener);

  /** Appends the range to {@code output} if it is in memory, synced or not. Does not block. */
  boolean readCached(long position, int length, ByteBuf output);

  /**
   * Appends the range to {@code output}, from memory or disk. Blocks. Returns false if the range
   * was released. The caller verifies the range against a checksum that is stored elsewhere,
   * because a faulty disk can return valid bytes of another position. A block that the disk cannot
   * read, or whose file is missing, reads as zeros.
   */
  boolean read(long position, int length, ByteBuf output);

  /**
   * Reads the whole record at {@code position}, as {@link #read} does, and verifies its checksum.
   *
   * @throws CorruptionException if the checksum does not match
   */
  boolean readRecord(long position, int length, ByteBuf output);

  /**
   * Passes each intact record at or after {@code fromPosition} to {@code visitor}, also those after
   * damage, discards a torn tail, syncs what remains and enables appends. Blocks; called once,
   * before any append.
   *
   * @param fromPosition 0, a record's position or an earlier value of {@link #getEndPosition} that
   *     was synced
   * @param syncedPosition a position that the caller knows to have been synced. An invalid batch
   *     that starts below it is damaged, not torn.
   * @throws CorruptionException if either position is outside the log's segments, or if the
   *     manifest is from before the last recovery
   * @throws ReadOutageException if failed reads may hide intact records. The log is unchanged, and
   *     the call can be repeated with a new visitor.
   */
  void recover(long fromPosition, long syncedPosition, RecordVisitor visitor);

  /** Recovers for a caller that knows of no synced position above {@code fromPosition}. */
  default void recover(long fromPosition, RecordVisitor visitor) {
    recover(fromPosition, fromPosition, visitor);
  }

  /** Reads a synced range as {@link #read} does, but from disk even if it is in memory. */
  boolean readUncached(long position, int length, ByteBuf output);

  /**
   * Appends a range of one record as {@link #read} does, and returns whether it has the bytes that
   * were appended at {@code position}. For a caller that has no checksum of its own: it may read
   * that whole record, and returns false if any part of it is damaged or released. Blocks.
   *
   * @param isUncached whether the record, which must then be synced, has to be intact on disk even
   *     if it is in memory
   * @param isWellFormed rejects bytes that need no such read to be known as damaged
   */
  boolean readVerified(
      long position,
      int length,
      ByteBuf output,
      boolean isUncached,
      Predicate<ByteBuf> isWellFormed);

  /**
   * Returns a verifier of the synced log, which reports damaged frames to {@code inspector} and
   * goes on. Blocks.
   */
  Verifier openVerifier(DamageInspector inspector);

  /**
   * Like {@link #openVerifier}, but passes each intact record to {@code visitor} too. It skips
   * released ranges.
   *
   * @param fromPosition 0 or a record's position
   */
  Verifier openScan(long fromPosition, RecordVisitor visitor);

  /**
   * Extends a synced range to the nearest batch boundaries, or to released positions. Damage to a
   * boundary extends it further. Blocks.
   */
  LogRange extendToBatches(long start, long end);

  /**
   * Releases the synced batches that lie wholly between {@code start} and {@code end}, if that
   * allows a segment to be recycled, and returns whether it does. A recovery cannot start below
   * them afterwards. Blocks.
   */
  boolean releaseRange(long start, long end);

  /**
   * Returns a task that removes the bytes of all positions that were released before this call from
   * the log's files. Each call does a small part, blocks, and returns false once none was left.
   */
  BooleanSupplier openEraser();

  /** Allows the segments wholly below {@code position} to be recycled. Blocks. */
  default void releaseBefore(long position) {
    releaseRange(0, position);
  }

  /**
   * Returns 0 while the free space above the reserve is at least the reserve's size and an eighth
   * of the log's. From there the value rises to 1, at which the disk {@link #isNearlyFull}. It is
   * also 1 while the ledger {@link SpaceLedger#hasWaitingJob}.
   */
  default double getSpacePressure() {
    return predictSpacePressure(0);
  }

  /** Returns what {@link #getSpacePressure} would be after {@code byteCount} more bytes. */
  double predictSpacePressure(long byteCount);

  /** Returns whether free disk space is below the reserve, so that new payloads must be refused. */
  boolean isNearlyFull();

  /**
   * Returns whether {@code byteCount} more bytes leave the reserve free, and a quarter of its size
   * above it for commits and for the cleaner's copies.
   */
  boolean hasSpareSpace(long byteCount);

  /** Returns the free space above the reserve, or 0. */
  long getHeadroomBytes();

  /**
   * Returns the space that the log can still take, including its reserve and the bytes that it
   * otherwise leaves to the store.
   */
  long getFreeBytes();

  /** Returns whether half of the reserve is used, so that payloads from peers must wait too. */
  boolean isReserveLow();

  /** Returns the ledger of the disk that this log shares with the store. */
  SpaceLedger getSpaceLedger();

  /** Takes part in a verification, on the verifier's thread. */
  interface DamageInspector {
    /** Returns false if the record, which passes the log's checksum, was damaged when appended. */
    boolean isIntactPayload(ByteBuffer payload);

    /** The positions from {@code start} to {@code end} (exclusive) contain damage. */
    void onDamagedRange(long start, long end);
  }

  /** Receives records during recovery. {@code record} is valid until the call returns. */
  interface RecordVisitor {
    void visitRecord(long position, ByteBuf record);

    /**
     * Reports, in order with the records, that any records from {@code start} to {@code end}
     * (exclusive) are lost. By default this ends the recovery, which has then discarded nothing.
     */
    default void visitDamage(long start, long end) {
      throw new CorruptionException(
          "the log is damaged from position " + start + " to position " + end);
    }

    /**
     * Reports that the tail from {@code start} is about to be discarded as torn, although it has an
     * intact seal. It may instead have been synced, and damaged before a mark covered it. No later
     * recovery reports it again once this call has returned.
     */
    default void visitSealedTail(long start) {}
  }
}
