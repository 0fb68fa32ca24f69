package io.tandemlog.server.partition.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that are neither aborted nor settled, by ordinal. Recent ordinals are dense, so
 * they index a ring. One that is still unfinished when its slot is needed moves to a hash map.
 */
final class UnfinishedTransactions {
  private static final int MIN_RING_SIZE = 64;
  private static final int MAX_RING_SIZE = 8192;

  private @Nullable Transaction[] ring = new Transaction[MIN_RING_SIZE];
  private final Long2ObjectOpenHashMap<Transaction> displaced = new Long2ObjectOpenHashMap<>(0);

  @Nullable Transaction get(long ordinal) {
    Transaction transaction = getSlot(ordinal);
    return transaction != null && transaction.ordinal == ordinal
        ? transaction
        : displaced.get(ordinal);
  }

  /** Returns the ring's element for {@code ordinal}, which is usually that transaction. */
  @Nullable Transaction getSlot(long ordinal) {
    return ring[getIndex(ordinal)];
  }

  void add(Transaction transaction) {
    if (getSlot(transaction.ordinal) != null && ring.length < MAX_RING_SIZE) {
      growRing();
    }
    Transaction collidingTransaction = getSlot(transaction.ordinal);
    if (collidingTransaction != null) {
      displaced.put(collidingTransaction.ordinal, collidingTransaction);
    }
    ring[getIndex(transaction.ordinal)] = transaction;
  }

  void remove(Transaction transaction) {
    if (displaced.isEmpty() || displaced.remove(transaction.ordinal) == null) {
      ring[getIndex(transaction.ordinal)] = null;
    }
  }

  /** Returns a copy in order of ordinal. */
  List<Transaction> toList() {
    return stream().sorted(Comparator.comparingLong(Transaction::getOrdinal)).toList();
  }

  /** Returns the transactions in any order. */
  Stream<Transaction> stream() {
    return Stream.concat(displaced.values().stream(), Arrays.stream(ring).filter(Objects::nonNull));
  }

  private void growRing() {
    @Nullable Transaction[] smaller = ring;
    ring = new Transaction[2 * smaller.length];
    for (Transaction transaction : smaller) {
      if (transaction != null) {
        ring[getIndex(transaction.ordinal)] = transaction;
      }
    }
  }

  private int getIndex(long ordinal) {
    return (int) ordinal & (ring.length - 1);
  }
}
