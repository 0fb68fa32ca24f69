package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.state.PendingWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReservationQueue}s of the cursors and next offsets on which transactions have recently
 * clashed. An uncontended value has no state.
 */
final class ContendedValues {
  private static final int MAX_VALUE_COUNT =
      Limits.MAX_TRANSACTION_STREAMS + Limits.MAX_TRANSACTION_CURSORS;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In order of {@link ReservationQueue#getLastReservationNanos}. */
  private final LinkedHashMap<Value, ReservationQueue> queues = new LinkedHashMap<>();

  /** {@code cursorName} is empty for the stream's next offset. */
  private record Value(StreamName stream, String cursorName) {}

  private record Access(Value value, ReservationQueue.Contender contender) {}

  private final LongSupplier attemptNanos;

  /**
   * {@code attemptNanos} is how long a refused attempt may take until its client has the result.
   */
  ContendedValues(LongSupplier attemptNanos) {
    this.attemptNanos = attemptNanos;
  }

  /**
   * Returns whether {@code write} must be refused because of one value, and if so records a
   * reservation.
   *
   * @param cursor null for the stream's next offset
   * @param hasOpenClash whether it clashes with an open write on that value
   */
  boolean detectConflict(
      PendingWrite write, @Nullable CursorChange cursor, boolean hasOpenClash, long nowNanos) {
    if (!hasOpenClash && queues.isEmpty()) {
      return false;
    }
    Access access = createAccess(write, cursor);
    ReservationQueue queue = queues.get(access.value);
    if (!hasOpenClash && (queue == null || queue.tryAccess(access.contender, nowNanos))) {
      return false;
    }
    addReservation(access, ReservationQueue.Cause.CONFLICT, nowNanos);
    return true;
  }

  /** Reports that the transaction of {@code write} has a failed condition. */
  void recordFailure(PendingWrite write, long nowNanos) {
    for (Access access : listAccesses(write)) {
      if (access.contender.isCheck() && access.contender.isSet()) {
        addReservation(access, ReservationQueue.Cause.FAILURE, nowNanos);
      } else {
        endTurn(access, nowNanos);
      }
    }
  }

  /**
   * Reports that {@code write} has passed its checks. Its turns end with its transaction, unless
   * that has a conflict in another partition: the retry needs all its turns at once.
   */
  void recordSuccess(PendingWrite write, long nowNanos) {
    if (queues.isEmpty()) {
      return;
    }
    Attempt attempt = (Attempt) write.transaction;
    for (Access access : listAccesses(write)) {
      if (queues.containsKey(access.value)) {
        attempt.addListener(
            () -> {
              if (!isAbortedByConflict(attempt)) {
                endTurn(access, nowNanos);
              }
            });
      }
    }
  }

  /**
   * Reserves all values of an attempt that a conflict in any partition has aborted. The retry of a
   * wide transaction would otherwise clash on other values each time. Ends the turns of one that
   * gets no retry, since that may be known before its conditions are checked.
   */
  void recordAbort(Attempt attempt, long nowNanos) {
    dropExpired(nowNanos);
    boolean isConflict = isAbortedByConflict(attempt);
    AbortReason peerReason = attempt.votes.getAbortReason();
    boolean isLastAttempt =
        isConflict
            ? peerReason != null && peerReason.isFinal()
            : attempt.abortReason.isFinal() && !hasFailedCondition(attempt);
    if (isLastAttempt ? queues.isEmpty() : !isConflict) {
      return;
    }
    for (PendingWrite write : attempt.writes) {
      for (Access access : listAccesses(write)) {
        if (isLastAttempt) {
          endTurn(access, nowNanos);
        } else {
          renewQueue(access.value).keepReservation(access.contender, nowNanos);
        }
      }
    }
  }

  void dropExpired(long nowNanos) {
    while (queues.size() > MAX_VALUE_COUNT
        || (!queues.isEmpty()
            && nowNanos - queues.firstEntry().getValue().getLastReservationNanos()
                > EXPIRY_NANOS + attemptNanos.getAsLong())) {
      queues.pollFirstEntry();
    }
  }

  private void addReservation(Access access, ReservationQueue.Cause cause, long nowNanos) {
    renewQueue(access.value).addReservation(access.contender, cause, nowNanos);
  }

  private ReservationQueue renewQueue(Value value) {
    ReservationQueue queue = queues.computeIfAbsent(value, _ -> new ReservationQueue(attemptNanos));
    queues.putLast(value, queue);
    return queue;
  }

  private void endTurn(Access access, long nowNanos) {
    ReservationQueue queue = queues.get(access.value);
    if (queue != null) {
      queue.endTurn(access.contender, nowNanos);
    }
  }

  /** A conflict on a key is none on a value, and its retry is most likely a duplicate. */
  private static boolean isAbortedByConflict(Attempt attempt) {
    return attempt.abortReason instanceof AbortReason.Refusal refusal
        && refusal.error().code() == ErrorCode.CONFLICT
        && !refusal.error().condition().equals(KeyChecker.KEY_CONDITION);
  }

  /** {@link #recordFailure} or the listener of {@link #recordSuccess} handles its turns. */
  private static boolean hasFailedCondition(Attempt attempt) {
    return attempt.abortReason instanceof AbortReason.Refusal refusal
        && refusal.error().code() == ErrorCode.CONDITION_FAILED;
  }

  private static List<Access> listAccesses(PendingWrite write) {
    List<Access> accesses = new ArrayList<>(1);
    if (write.usesNextOffset()) {
      accesses.add(createAccess(write, null));
    }
    if (write.conditions != null) {
      write.conditions.cursors().forEach(cursor -> accesses.add(createAccess(write, cursor)));
    }
    return accesses;
  }

  /**
   * An append sets the next offset. One with an expected offset also checks it, as a close does.
   */
  private static Access createAccess(PendingWrite write, @Nullable CursorChange cursor) {
    long clientId = write.transaction.getClientId();
    if (cursor != null) {
      return new Access(
          new Value(write.stream, cursor.name()),
          new ReservationQueue.Contender(clientId, cursor.isCheck(), cursor.isSet()));
    }
    boolean isCheck = write.conditions != null && write.conditions.clashesWithAppends();
    return new Access(
        new Value(write.stream, ""),
        new ReservationQueue.Contender(clientId, isCheck, /* isSet= */ true));
  }
}
