package io.tandemlog.server.partition.commit;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The prepared attempts from the low-water mark on, by ordinal and by id. A ring holds a record of
 * primitives for each, with which the watermark and the mark pass an attempt without reading it.
 *
 * <p>A hash bucket has the latest ordinal with its hash, and each record links to the preceding
 * one. A chain ends at the mark, so a removal changes no bucket.
 */
final class RecentAttempts {
  /** The peer of a result that is settled as soon as it is durable. */
  static final int NO_PEER = -1;

  static final int SEVERAL_PEERS = -2;

  private static final int CLIENT_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int PREVIOUS_ORDINAL = 2;
  private static final int PREPARE_MICROS = 3;
  private static final int FINAL_ENTRY = 4;
  private static final int OUTCOME = 5;
  private static final int PEER = 6;
  private static final int START_NANOS = 7;
  private static final int FIELD_COUNT = 8;

  private static final int MIN_CAPACITY = 8;
  private static final int BUCKETS_PER_SLOT = 2;

  /**
   * Sequences that differ only in these low bits get adjacent buckets, and so share cache lines.
   */
  private static final int RUN_BITS = 8;

  /** A client chooses its sequences, and must not be able to put them into one chain. */
  private final long hashSeed;

  private @Nullable Attempt[] attempts = {};
  private long[] records = {};

  /** The lower halves of ordinals. A stale one can lead into another chain, which is harmless. */
  private int[] buckets = {};

  private long mark;
  private long nextOrdinal;

  RecentAttempts(long mark, long hashSeed) {
    this.mark = mark;
    this.hashSeed = hashSeed;
    nextOrdinal = mark;
    resizeRing(MIN_CAPACITY);
  }

  long getMark() {
    return mark;
  }

  long getNextOrdinal() {
    return nextOrdinal;
  }

  /** Returns null if the attempt has been removed, or the mark has passed it. */
  @Nullable Attempt getAttempt(long ordinal) {
    return ordinal < mark ? null : attempts[getSlot(ordinal)];
  }

  long getClientId(long ordinal) {
    return getField(ordinal, CLIENT_ID);
  }

  long getSequence(long ordinal) {
    return getField(ordinal, SEQUENCE);
  }

  long getStartNanos(long ordinal) {
    return getField(ordinal, START_NANOS);
  }

  long getPrepareMicros(long ordinal) {
    return getField(ordinal, PREPARE_MICROS);
  }

  /** Returns {@link Attempt#getFinalEntry}. The outcome and the peer are valid once it is known. */
  long getFinalEntry(long ordinal) {
    return getField(ordinal, FINAL_ENTRY);
  }

  long getOutcome(long ordinal) {
    return getField(ordinal, OUTCOME);
  }

  /** Returns a partition id, {@link #NO_PEER} or {@link #SEVERAL_PEERS}. */
  int getPeer(long ordinal) {
    return (int) getField(ordinal, PEER);
  }

  @Nullable Attempt findAttempt(long clientId, long sequence) {
    long ordinal = getFirstCandidate(clientId, sequence);
    while (ordinal >= mark
        && (getSequence(ordinal) != sequence || getClientId(ordinal) != clientId)) {
      ordinal = getField(ordinal, PREVIOUS_ORDINAL);
    }
    return getAttempt(ordinal);
  }

  /** Returns the ordinal with which a search for the id starts, or else the one before the mark. */
  long getFirstCandidate(long clientId, long sequence) {
    return Math.max(mark - 1, getLatestOrdinal(getBucket(clientId, sequence)));
  }

  /** Loads the record of any {@code ordinal} into the processor's cache, if the result is used. */
  long prefetchRecord(long ordinal) {
    return getField(ordinal, CLIENT_ID) + getField(ordinal, FIELD_COUNT - 1);
  }

  /** Adds the attempt that has the next ordinal. */
  void addAttempt(Attempt attempt) {
    if (nextOrdinal - mark == attempts.length) {
      resizeRing(2 * attempts.length);
    }
    attempts[getSlot(nextOrdinal)] = attempt;
    int index = FIELD_COUNT * getSlot(nextOrdinal);
    records[index + CLIENT_ID] = attempt.getClientId();
    records[index + SEQUENCE] = attempt.getSequence();
    records[index + PREPARE_MICROS] = attempt.prepareMicros;
    records[index + START_NANOS] = attempt.startNanos;
    records[index + FINAL_ENTRY] = Attempt.UNKNOWN_ENTRY;
    linkNextOrdinal();
  }

  /** Copies the result of a prepared attempt to its record, unless the mark has passed it. */
  void updateRecord(Attempt attempt) {
    if (attempt.ordinal >= mark) {
      int index = FIELD_COUNT * getSlot(attempt.ordinal);
      int peerCount = attempt.isAborted() ? 0 : attempt.votes.getCount();
      records[index + FINAL_ENTRY] = attempt.getFinalEntry();
      records[index + OUTCOME] = attempt.outcome;
      records[index + PEER] =
          peerCount == 0 ? NO_PEER : peerCount == 1 ? attempt.votes.getPartition(0) : SEVERAL_PEERS;
    }
  }

  void removeAttempt(long ordinal) {
    attempts[getSlot(ordinal)] = null;
  }

  /** All attempts below {@code newMark} must have been removed. */
  void raiseMark(long newMark) {
    long usedCount = newMark == nextOrdinal ? 0 : nextOrdinal - mark;
    mark = newMark;
    int capacity = (int) Math.max(MIN_CAPACITY, 4 * Long.highestOneBit(usedCount));
    if (capacity < attempts.length) {
      resizeRing(capacity);
    }
  }

  private void resizeRing(int capacity) {
    @Nullable Attempt[] oldAttempts = attempts;
    long[] oldRecords = records;
    long endOrdinal = nextOrdinal;
    attempts = new Attempt[capacity];
    records = new long[FIELD_COUNT * capacity];
    buckets = new int[BUCKETS_PER_SLOT * capacity];
    for (nextOrdinal = mark; nextOrdinal < endOrdinal; linkNextOrdinal()) {
      int oldSlot = (int) nextOrdinal & (oldAttempts.length - 1);
      int slot = getSlot(nextOrdinal);
      attempts[slot] = oldAttempts[oldSlot];
      System.arraycopy(oldRecords, FIELD_COUNT * oldSlot, records, FIELD_COUNT * slot, FIELD_COUNT);
    }
  }

  private void linkNextOrdinal() {
    int bucket = getBucket(getClientId(nextOrdinal), getSequence(nextOrdinal));
    records[FIELD_COUNT * getSlot(nextOrdinal) + PREVIOUS_ORDINAL] = getLatestOrdinal(bucket);
    buckets[bucket] = (int) nextOrdinal++;
  }

  /** Returns the highest ordinal below {@code nextOrdinal} whose lower half the bucket has. */
  private long getLatestOrdinal(int bucket) {
    long lastOrdinal = nextOrdinal - 1;
    return lastOrdinal - Integer.toUnsignedLong((int) lastOrdinal - buckets[bucket]);
  }

  private int getBucket(long clientId, long sequence) {
    long hash = HashCommon.mix(HashCommon.mix(clientId ^ hashSeed) ^ (sequence >>> RUN_BITS));
    return (int) (HashCommon.mix(hash) + sequence) & (buckets.length - 1);
  }

  private long getField(long ordinal, int field) {
    return records[FIELD_COUNT * getSlot(ordinal) + field];
  }

  private int getSlot(long ordinal) {
    return (int) ordinal & (attempts.length - 1);
  }
}
