package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Vote;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.ObjLongConsumer;

/**
 * The prepared transactions that no leader has forgotten, by ordinal: all from the low-water mark
 * on, in a ring of reused instances, and the older ones that MARK rows have kept.
 */
public final class LiveTransactions {
  private static final int MIN_RING_SIZE = 4;

  /** In order of ordinal. */
  private final Long2ObjectLinkedOpenHashMap<LoggedTransaction> older =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private LoggedTransaction[] ring = {};
  private long mark;
  private long nextOrdinal;

  LiveTransactions() {
    resizeRing(MIN_RING_SIZE);
  }

  public long getMark() {
    return mark;
  }

  public long getNextOrdinal() {
    return nextOrdinal;
  }

  public int getCount() {
    return older.size() + (int) (nextOrdinal - mark);
  }

  /** Returns the number of transactions whose outcome is in no committed row. */
  public int countUndecided() {
    int[] count = {0};
    forEach((transaction, _) -> count[0] += transaction.outcome == Vote.UNDECIDED ? 1 : 0);
    return count[0];
  }

  public LoggedTransaction get(long ordinal) {
    if (ordinal >= mark && ordinal < nextOrdinal) {
      return ring[getIndex(ordinal)];
    }
    LoggedTransaction transaction = older.get(ordinal);
    if (transaction == null) {
      throw new IllegalStateException(
          "ordinal %d is not live: the mark is %d, and nextOrdinal is %d"
              .formatted(ordinal, mark, nextOrdinal));
    }
    return transaction;
  }

  /** Visits each transaction with its ordinal, in ascending order. */
  public void forEach(ObjLongConsumer<LoggedTransaction> visitor) {
    older
        .long2ObjectEntrySet()
        .fastForEach(entry -> visitor.accept(entry.getValue(), entry.getLongKey()));
    for (long ordinal = mark; ordinal < nextOrdinal; ordinal++) {
      visitor.accept(ring[getIndex(ordinal)], ordinal);
    }
  }

  /** Returns the instance for the next ordinal, which the caller initializes. */
  LoggedTransaction append() {
    if (nextOrdinal - mark == ring.length) {
      resizeRing(2 * ring.length);
    }
    return ring[getIndex(nextOrdinal++)];
  }

  void applyMark(long newMark, long[] keptOrdinals, long[] releasedOrdinals) {
    for (long ordinal : keptOrdinals) {
      LoggedTransaction transaction = get(ordinal);
      transaction.detachFromEntry();
      older.put(ordinal, transaction);
      ring[getIndex(ordinal)] = new LoggedTransaction();
    }
    for (; mark < newMark; mark++) {
      ring[getIndex(mark)].releaseEntry();
    }
    for (long ordinal : releasedOrdinals) {
      older.remove(ordinal);
    }
    if (mark == nextOrdinal && ring.length > MIN_RING_SIZE) {
      resizeRing(MIN_RING_SIZE);
    }
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(mark), getCount());
    forEach((transaction, ordinal) -> transaction.write(output.writeLong(ordinal)));
  }

  void read(ByteBuf input) {
    mark = input.readLong();
    nextOrdinal = mark;
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      long ordinal = input.readLong();
      (ordinal < mark ? older.computeIfAbsent(ordinal, _ -> new LoggedTransaction()) : append())
          .read(input);
    }
  }

  private void resizeRing(int size) {
    LoggedTransaction[] resized = new LoggedTransaction[size];
    for (long ordinal = mark; ordinal < mark + size; ordinal++) {
      resized[(int) ordinal & (size - 1)] =
          ordinal < nextOrdinal ? ring[getIndex(ordinal)] : new LoggedTransaction();
    }
    ring = resized;
  }

  private int getIndex(long ordinal) {
    return (int) ordinal & (ring.length - 1);
  }
}
