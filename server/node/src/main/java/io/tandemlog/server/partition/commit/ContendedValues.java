package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.state.PendingWrite;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Shares a cursor or a next offset among the clients that compete to compare and set it.
 *
 * <p>A winner knows the new value before the others, and so would win every time. It is therefore
 * refused, retryably, until each client that has lost has won too. An uncontended value has no
 * state.
 */
final class ContendedValues {
  /**
   * Enough for a competitor's backoff, its failure that reports the value, and its next attempt.
   */
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long nobody yields after a yield has timed out. It limits the cost of those to 10%. */
  private static final long SUSPENSION_NANOS = 9 * YIELD_NANOS;

  private static final int MAX_VALUE_COUNT = 256;
  private static final int MAX_CLIENTS_PER_ROUND = 1024;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In order of {@code lastLossNanos}. */
  private final LinkedHashMap<Value, Contention> contentions = new LinkedHashMap<>();

  /** {@code cursorName} is empty for the stream's next offset. */
  private record Value(StreamName stream, String cursorName) {}

  /** One value's current round, in which each client wins at most once. */
  private static final class Contention {
    final LongSet winners = new LongOpenHashSet(2);

    /** The clients that have lost or yielded since their last win. */
    final LongSet competitors = new LongOpenHashSet(2);

    /** The number of {@code competitors} that are not {@code winners}. */
    int waitingCount;

    long lastLossNanos;
    long yieldEndNanos;
    long suspensionEndNanos;

    Contention(long nowNanos) {
      suspensionEndNanos = nowNanos;
    }

    void recordLoss(long clientId, long nowNanos) {
      if (nowNanos - suspensionEndNanos >= 0
          && competitors.size() < MAX_CLIENTS_PER_ROUND
          && competitors.add(clientId)
          && !winners.contains(clientId)
          && waitingCount++ == 0) {
        yieldEndNanos = nowNanos + YIELD_NANOS;
      }
    }

    boolean mustYield(long clientId, long nowNanos) {
      return waitingCount > 0 && winners.contains(clientId) && nowNanos - yieldEndNanos < 0;
    }

    void recordWin(long clientId, long nowNanos) {
      boolean isFirstWin = winners.add(clientId);
      if (waitingCount > 0 && (!isFirstWin || winners.size() > MAX_CLIENTS_PER_ROUND)) {
        // The waiting clients did not try again in time.
        competitors.clear();
        waitingCount = 0;
        suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
      } else if (competitors.remove(clientId)) {
        waitingCount--;
      }
      if (waitingCount == 0) {
        winners.clear();
        waitingCount = competitors.size();
      }
      yieldEndNanos = nowNanos + YIELD_NANOS;
    }
  }

  /** Reports that the transaction of {@code write} has failed, conflicted or yielded. */
  void recordLoss(PendingWrite write, long nowNanos) {
    for (Value value : listComparedAndSetValues(write)) {
      Contention contention = contentions.computeIfAbsent(value, _ -> new Contention(nowNanos));
      contentions.putLast(value, contention);
      contention.lastLossNanos = nowNanos;
      contention.recordLoss(write.transaction.getClientId(), nowNanos);
    }
  }

  boolean mustYield(PendingWrite write, long nowNanos) {
    for (Contention contention : listContentions(write)) {
      if (contention.mustYield(write.transaction.getClientId(), nowNanos)) {
        return true;
      }
    }
    return false;
  }

  void recordWin(PendingWrite write, long nowNanos) {
    for (Contention contention : listContentions(write)) {
      contention.recordWin(write.transaction.getClientId(), nowNanos);
    }
  }

  void dropExpired(long nowNanos) {
    while (contentions.size() > MAX_VALUE_COUNT
        || (!contentions.isEmpty()
            && nowNanos - contentions.firstEntry().getValue().lastLossNanos > EXPIRY_NANOS)) {
      contentions.pollFirstEntry();
    }
  }

  private List<Contention> listContentions(PendingWrite write) {
    return contentions.isEmpty()
        ? List.of()
        : listComparedAndSetValues(write).stream()
            .filter(contentions::containsKey)
            .map(contentions::get)
            .toList();
  }

  private static List<Value> listComparedAndSetValues(PendingWrite write) {
    List<Value> values = new ArrayList<>();
    if (write.conditions != null) {
      if (write.conditions.checksOffset()) {
        values.add(new Value(write.stream, ""));
      }
      for (CursorChange cursor : write.conditions.cursors()) {
        if (cursor.isCheck() && cursor.isSet()) {
          values.add(new Value(write.stream, cursor.name()));
        }
      }
    }
    return values;
  }
}
