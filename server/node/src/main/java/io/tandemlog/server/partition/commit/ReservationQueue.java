package io.tandemlog.server.partition.commit;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one value among the transactions that clash on it, in rounds.
 *
 * <p>A refused client gets a reservation in the next round. A write without a reservation in the
 * current round is refused if it clashes with a reservation in it. The open writes therefore end,
 * and the contender's retry passes. Its reservation ends with that transaction, and a round with
 * its last reservation.
 */
final class ReservationQueue {
  /**
   * How long an expired reservation prevents new ones of its cause, which bounds the time they
   * waste.
   */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final int MAX_RESERVATIONS_PER_ROUND = 1024;

  // The attempts that a reservation serves grow with each turn that did not suffice.
  private static final int MIN_ATTEMPT_COUNT = 2;
  private static final int ATTEMPT_GROWTH_FACTOR = 4;
  private static final int MAX_ATTEMPT_COUNT = 32;

  private Map<Contender, Reservation> currentRound = new HashMap<>();
  private Map<Contender, Reservation> nextRound = new HashMap<>();

  private final Map<Cause, Long> suspensionEndNanos = new EnumMap<>(Cause.class);

  private final Map<Contender, Integer> raisedAttemptLimits = new HashMap<>();
  private final LongSupplier attemptNanos;
  private long lastReservationNanos;

  /**
   * The contender whose turn ended the previous round. It had no time to reserve the current one.
   */
  private @Nullable Contender lastWinner;

  /** A client's kinds of access are separate contenders, because they can starve each other. */
  record Contender(long clientId, boolean isCheck, boolean isSet) {}

  enum Cause {
    /** The client retries by itself, after a backoff of up to 100 ms. */
    CONFLICT(500),

    /** The application may try again with the value that its failed check has reported. */
    FAILURE(100);

    private final long timeoutNanos;

    Cause(long timeoutMillis) {
      timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }
  }

  private record Reservation(Cause cause, long expiryNanos, int attemptCount) {}

  /** {@code attemptNanos} is added to the timeout of a conflict's reservation. */
  ReservationQueue(LongSupplier attemptNanos) {
    this.attemptNanos = attemptNanos;
  }

  long getLastReservationNanos() {
    return lastReservationNanos;
  }

  /**
   * Returns whether {@code contender} may access the value now. A reservation serves several
   * attempts, so that a transaction can collect the turns of all its values. Without a limit, two
   * transactions that each have one of them would deadlock.
   */
  boolean tryAccess(Contender contender, long nowNanos) {
    dropExpiredReservations(nowNanos);
    Reservation reservation = currentRound.get(contender);
    if (reservation == null) {
      return currentRound.entrySet().stream()
          .noneMatch(entry -> blocksContender(entry.getKey(), entry.getValue().cause, contender));
    }
    int attemptLimit = raisedAttemptLimits.getOrDefault(contender, MIN_ATTEMPT_COUNT);
    if (reservation.attemptCount + 1 >= attemptLimit) {
      endTurn(contender, nowNanos);
      if (raisedAttemptLimits.size() >= MAX_RESERVATIONS_PER_ROUND) {
        raisedAttemptLimits.clear();
      }
      raisedAttemptLimits.put(
          contender, Math.min(MAX_ATTEMPT_COUNT, ATTEMPT_GROWTH_FACTOR * attemptLimit));
    } else {
      long expiryNanos =
          reservation.attemptCount == 0
              ? reservation.expiryNanos
              : computeExpiryNanos(reservation.cause, nowNanos);
      currentRound.put(
          contender, new Reservation(reservation.cause, expiryNanos, reservation.attemptCount + 1));
    }
    return true;
  }

  /** Adds or renews the reservation of a refused {@code contender}. */
  void addReservation(Contender contender, Cause cause, long nowNanos) {
    lastReservationNanos = nowNanos;
    dropExpiredReservations(nowNanos);
    Map<Contender, Reservation> round =
        currentRound.containsKey(contender) ? currentRound : nextRound;
    if (contender.equals(lastWinner)) {
      round = currentRound;
      lastWinner = null;
    }
    Reservation previous = round.get(contender);
    boolean isRepeated = previous != null && previous.cause == cause;
    if (!isRepeated && isSuspended(cause, nowNanos)) {
      round.remove(contender);
    } else if (isRepeated && cause == Cause.FAILURE) {
      // A client that repeats a stale check must not hold the others for ever.
      return;
    } else if (previous != null || round.size() < MAX_RESERVATIONS_PER_ROUND) {
      round.put(contender, new Reservation(cause, computeExpiryNanos(cause, nowNanos), 0));
    }
    // A failure alone starts no round: nobody may be using the value any more.
    if (currentRound.isEmpty() && (cause == Cause.CONFLICT || previous != null)) {
      startNextRound(nowNanos);
    }
  }

  /** Reserves the value for a retry. A running turn gets more time, but no more attempts. */
  void keepReservation(Contender contender, long nowNanos) {
    Reservation turn = currentRound.get(contender);
    if (turn == null || turn.cause != Cause.CONFLICT) {
      addReservation(contender, Cause.CONFLICT, nowNanos);
    } else {
      lastReservationNanos = nowNanos;
      currentRound.put(
          contender,
          new Reservation(turn.cause, computeExpiryNanos(turn.cause, nowNanos), turn.attemptCount));
    }
  }

  /** Reports that a transaction of {@code contender} needs no retry. */
  void endTurn(Contender contender, long nowNanos) {
    nextRound.remove(contender);
    raisedAttemptLimits.remove(contender);
    boolean hadReservation = currentRound.remove(contender) != null;
    if (currentRound.isEmpty()) {
      startNextRound(nowNanos);
      lastWinner = hadReservation && !currentRound.isEmpty() ? contender : null;
    } else if (hadReservation) {
      extendReservations(nowNanos);
    }
  }

  /** A failed check only needs the value to stay as reported, unless its own client changes it. */
  private static boolean blocksContender(Contender holder, Cause cause, Contender other) {
    return cause == Cause.FAILURE
        ? other.isSet && other.clientId != holder.clientId
        : (holder.isCheck && other.isSet) || (holder.isSet && other.isCheck);
  }

  private long computeExpiryNanos(Cause cause, long nowNanos) {
    return nowNanos + cause.timeoutNanos + (cause == Cause.CONFLICT ? attemptNanos.getAsLong() : 0);
  }

  private boolean isSuspended(Cause cause, long nowNanos) {
    return nowNanos - suspensionEndNanos.getOrDefault(cause, nowNanos) < 0;
  }

  private void dropExpiredReservations(long nowNanos) {
    for (Iterator<Reservation> reservations = currentRound.values().iterator();
        reservations.hasNext(); ) {
      Reservation reservation = reservations.next();
      if (nowNanos - reservation.expiryNanos >= 0) {
        reservations.remove();
        suspensionEndNanos.put(reservation.cause, reservation.expiryNanos + SUSPENSION_NANOS);
        if (currentRound.isEmpty()) {
          startNextRound(nowNanos);
          return;
        }
      }
    }
  }

  private void startNextRound(long nowNanos) {
    Map<Contender, Reservation> emptyRound = currentRound;
    currentRound = nextRound;
    nextRound = emptyRound;
    lastWinner = null;
    if (isSuspended(Cause.FAILURE, nowNanos)) {
      currentRound.values().removeIf(reservation -> reservation.cause == Cause.FAILURE);
    }
    extendReservations(nowNanos);
  }

  /** After the value has changed, each contender needs time to learn it and to try again. */
  private void extendReservations(long nowNanos) {
    long expiryNanos = nowNanos + Cause.FAILURE.timeoutNanos;
    currentRound.replaceAll(
        (_, reservation) ->
            reservation.expiryNanos - expiryNanos < 0
                ? new Reservation(reservation.cause, expiryNanos, reservation.attemptCount)
                : reservation);
  }
}
