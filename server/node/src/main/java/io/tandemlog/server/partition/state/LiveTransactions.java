package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.Vote;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;

/**
 * The prepared transactions that no leader has forgotten, by ordinal: all from the low-water mark
 * on, and the older ones that MARK rows have kept.
 *
 * <p>Only checkpoints and new leaders need more of them than the positions of their payloads. So a
 * replica retains their entries, and decodes those on demand. The mark passes most before then.
 */
public final class LiveTransactions {
  /** The payload position of each ordinal from the mark on. */
  private final LongArrayList positions = new LongArrayList();

  /** The payload position of each live ordinal below the mark. */
  private final Long2LongOpenHashMap keptPositions = new Long2LongOpenHashMap(0);

  /** In order of ordinal, the live transactions as they were before the undecoded entries. */
  private final Long2ObjectLinkedOpenHashMap<LoggedTransaction> decoded =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final ArrayDeque<AppliedEntry> undecodedEntries = new ArrayDeque<>();
  private long firstUndecodedOrdinal;
  private long mark;

  /** The rows of {@code operations} name only ordinals below {@code endOrdinal}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record AppliedEntry(byte[] operations, int recoveryNumber, long endOrdinal) {}

  LiveTransactions() {}

  public long getMark() {
    return mark;
  }

  public long getNextOrdinal() {
    return mark + positions.size();
  }

  public int getCount() {
    return keptPositions.size() + positions.size();
  }

  /** Returns the number of transactions whose outcome is in no committed row. */
  public int countUndecided() {
    int[] count = {0};
    forEach((transaction, _) -> count[0] += transaction.outcome == Vote.UNDECIDED ? 1 : 0);
    return count[0];
  }

  /** Returns where a live transaction's payload is in this node's log. */
  public long getPayloadPosition(long ordinal) {
    checkLive(ordinal);
    return ordinal < mark ? keptPositions.get(ordinal) : positions.getLong((int) (ordinal - mark));
  }

  /** Visits each transaction with its ordinal, in ascending order. */
  public void forEach(ObjLongConsumer<LoggedTransaction> visitor) {
    releaseEntries(getNextOrdinal());
    decoded
        .long2ObjectEntrySet()
        .fastForEach(entry -> visitor.accept(entry.getValue(), entry.getLongKey()));
  }

  void checkLive(long ordinal) {
    if (!isLive(ordinal)) {
      throw new IllegalStateException(
          "ordinal %d is not live: the mark is %d, and the next ordinal is %d"
              .formatted(ordinal, mark, getNextOrdinal()));
    }
  }

  void setPayloadPosition(long ordinal, long position) {
    checkLive(ordinal);
    if (ordinal < mark) {
      keptPositions.put(ordinal, position);
    } else {
      positions.set((int) (ordinal - mark), position);
    }
  }

  /** Gives the next ordinal to a PREPARE row. {@link #retainEntry} must follow. */
  void addPrepareRow(long payloadPosition) {
    positions.add(payloadPosition);
  }

  /** Takes an entry whose rows have been applied. */
  void retainEntry(byte[] operations, int recoveryNumber) {
    undecodedEntries.add(new AppliedEntry(operations, recoveryNumber, getNextOrdinal()));
    if (positions.isEmpty()) {
      releaseEntries(mark);
    }
  }

  /** Adds a transaction before any entry is applied. The ordinals must ascend. */
  void addTransaction(long ordinal, LoggedTransaction transaction, long payloadPosition) {
    decoded.put(ordinal, transaction);
    if (ordinal < mark) {
      keptPositions.put(ordinal, payloadPosition);
    } else {
      positions.add(payloadPosition);
      firstUndecodedOrdinal++;
    }
  }

  void applyMark(long newMark, long[] keptOrdinals, long[] releasedOrdinals) {
    for (long ordinal : keptOrdinals) {
      keptPositions.put(ordinal, getPayloadPosition(ordinal));
    }
    for (long ordinal = mark; ordinal < Math.min(newMark, firstUndecodedOrdinal); ordinal++) {
      if (!keptPositions.containsKey(ordinal)) {
        decoded.remove(ordinal);
      }
    }
    positions.removeElements(0, (int) (newMark - mark));
    if (positions.isEmpty()) {
      positions.trim();
    }
    mark = newMark;
    for (long ordinal : releasedOrdinals) {
      keptPositions.remove(ordinal);
      decoded.remove(ordinal);
    }
    releaseEntries(mark);
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(mark), getCount());
    forEach((transaction, ordinal) -> transaction.write(output.writeLong(ordinal)));
  }

  void read(ByteBuf input) {
    mark = input.readLong();
    firstUndecodedOrdinal = mark;
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      addTransaction(input.readLong(), LoggedTransaction.read(input), 0);
    }
  }

  private boolean isLive(long ordinal) {
    return ordinal < mark ? keptPositions.containsKey(ordinal) : ordinal < getNextOrdinal();
  }

  /**
   * Drops the entries that end by {@code endOrdinal}, and decodes those that can have live rows.
   */
  private void releaseEntries(long endOrdinal) {
    while (!undecodedEntries.isEmpty() && undecodedEntries.element().endOrdinal <= endOrdinal) {
      AppliedEntry entry = undecodedEntries.remove();
      if (entry.endOrdinal > mark || !keptPositions.isEmpty()) {
        decodeEntry(entry);
      }
      firstUndecodedOrdinal = entry.endOrdinal;
    }
  }

  private void decodeEntry(AppliedEntry entry) {
    for (RowCursor rows = new RowCursor(entry.operations); rows.moveToNext(); ) {
      switch (rows.getType()) {
        case Rows.PREPARE -> decodePrepare(firstUndecodedOrdinal++, rows, entry.recoveryNumber);
        case Rows.PUBLISH -> {
          new StreamWrite().read(rows.body);
          decodeChange(rows);
        }
        case Rows.DECIDE, Rows.ABORT, Rows.KEY -> decodeChange(rows);
        default -> {}
      }
    }
  }

  private void decodePrepare(long ordinal, RowCursor rows, int recoveryNumber) {
    if (isLive(ordinal)) {
      long proposal = rows.body.readLong();
      decoded.put(ordinal, new LoggedTransaction(rows.copyRemaining(), proposal, recoveryNumber));
    }
  }

  private void decodeChange(RowCursor rows) {
    LoggedTransaction transaction = decoded.get(rows.body.readVarint());
    if (transaction != null) {
      transaction.readRow(rows.getType(), rows.body);
    }
  }
}
