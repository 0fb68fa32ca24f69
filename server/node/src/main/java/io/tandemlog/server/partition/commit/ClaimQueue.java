package io.tandemlog.server.partition.commit;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares one value among the transactions that clash on it, in rounds.
 *
 * <p>A refused client gets a claim in the next round. A write without a claim in the current round
 * is refused if it clashes with a claim in it. The open writes therefore end, and the claimant's
 * retry passes. Its claim ends with that transaction, and a round with its last claim.
 */
final class ClaimQueue {
  /** How long an expired claim prevents new ones of its cause, which bounds the time they waste. */
  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final int MAX_CLAIMS_PER_ROUND = 1024;

  // The attempts that a claim serves grow with each turn that did not suffice.
  private static final int MIN_ATTEMPT_COUNT = 2;
  private static final int ATTEMPT_GROWTH_FACTOR = 4;
  private static final int MAX_ATTEMPT_COUNT = 32;

  private Map<Claimant, Claim> currentRound = new HashMap<>();
  private Map<Claimant, Claim> nextRound = new HashMap<>();

  private final Map<Cause, Long> suspensionEndNanos = new EnumMap<>(Cause.class);

  private final Map<Claimant, Integer> raisedAttemptLimits = new HashMap<>();
  private long lastClaimNanos;

  /** The claimant whose turn ended the previous round. It had no time to claim the current one. */
  private @Nullable Claimant lastWinner;

  /** A client's kinds of access are separate claimants, because they can starve each other. */
  record Claimant(long clientId, boolean isCheck, boolean isSet) {}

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

  private record Claim(Cause cause, long expiryNanos, int attemptCount) {}

  long getLastClaimNanos() {
    return lastClaimNanos;
  }

  /**
   * Returns whether {@code claimant} may access the value now. A claim serves several attempts, so
   * that a transaction can collect the turns of all its values. Without a limit, two transactions
   * that each have one of them would deadlock.
   */
  boolean tryAccess(Claimant claimant, long nowNanos) {
    dropExpiredClaims(nowNanos);
    Claim claim = currentRound.get(claimant);
    if (claim == null) {
      return currentRound.entrySet().stream()
          .noneMatch(entry -> blocksClaimant(entry.getKey(), entry.getValue().cause, claimant));
    }
    int attemptLimit = raisedAttemptLimits.getOrDefault(claimant, MIN_ATTEMPT_COUNT);
    if (claim.attemptCount + 1 >= attemptLimit) {
      endTurn(claimant, nowNanos);
      if (raisedAttemptLimits.size() >= MAX_CLAIMS_PER_ROUND) {
        raisedAttemptLimits.clear();
      }
      raisedAttemptLimits.put(
          claimant, Math.min(MAX_ATTEMPT_COUNT, ATTEMPT_GROWTH_FACTOR * attemptLimit));
    } else {
      long expiryNanos =
          claim.attemptCount == 0 ? claim.expiryNanos : nowNanos + claim.cause.timeoutNanos;
      currentRound.put(claimant, new Claim(claim.cause, expiryNanos, claim.attemptCount + 1));
    }
    return true;
  }

  /** Adds or renews the claim of a refused {@code claimant}. */
  void addClaim(Claimant claimant, Cause cause, long nowNanos) {
    lastClaimNanos = nowNanos;
    dropExpiredClaims(nowNanos);
    Map<Claimant, Claim> round = currentRound.containsKey(claimant) ? currentRound : nextRound;
    if (claimant.equals(lastWinner)) {
      round = currentRound;
      lastWinner = null;
    }
    Claim previous = round.get(claimant);
    boolean isRepeated = previous != null && previous.cause == cause;
    if (!isRepeated && isSuspended(cause, nowNanos)) {
      round.remove(claimant);
    } else if (isRepeated && cause == Cause.FAILURE) {
      // A client that repeats a stale check must not hold the others for ever.
      return;
    } else if (previous != null || round.size() < MAX_CLAIMS_PER_ROUND) {
      round.put(claimant, new Claim(cause, nowNanos + cause.timeoutNanos, 0));
    }
    // A failure alone starts no round: nobody may be using the value any more.
    if (currentRound.isEmpty() && (cause == Cause.CONFLICT || previous != null)) {
      startNextRound(nowNanos);
    }
  }

  /** Reports that a transaction of {@code claimant} needs no retry. */
  void endTurn(Claimant claimant, long nowNanos) {
    nextRound.remove(claimant);
    raisedAttemptLimits.remove(claimant);
    boolean hadClaim = currentRound.remove(claimant) != null;
    if (currentRound.isEmpty()) {
      startNextRound(nowNanos);
      lastWinner = hadClaim && !currentRound.isEmpty() ? claimant : null;
    } else if (hadClaim) {
      extendClaims(nowNanos);
    }
  }

  /** A failed check only needs the value to stay as reported, unless its own client changes it. */
  private static boolean blocksClaimant(Claimant holder, Cause cause, Claimant other) {
    return cause == Cause.FAILURE
        ? other.isSet && other.clientId != holder.clientId
        : (holder.isCheck && other.isSet) || (holder.isSet && other.isCheck);
  }

  private boolean isSuspended(Cause cause, long nowNanos) {
    return nowNanos - suspensionEndNanos.getOrDefault(cause, nowNanos) < 0;
  }

  private void dropExpiredClaims(long nowNanos) {
    for (Iterator<Claim> claims = currentRound.values().iterator(); claims.hasNext(); ) {
      Claim claim = claims.next();
      if (nowNanos - claim.expiryNanos >= 0) {
        claims.remove();
        suspensionEndNanos.put(claim.cause, claim.expiryNanos + SUSPENSION_NANOS);
        if (currentRound.isEmpty()) {
          startNextRound(nowNanos);
          return;
        }
      }
    }
  }

  private void startNextRound(long nowNanos) {
    Map<Claimant, Claim> emptyRound = currentRound;
    currentRound = nextRound;
    nextRound = emptyRound;
    lastWinner = null;
    if (isSuspended(Cause.FAILURE, nowNanos)) {
      currentRound.values().removeIf(claim -> claim.cause == Cause.FAILURE);
    }
    extendClaims(nowNanos);
  }

  /** After the value has changed, each claimant needs time to learn it and to try again. */
  private void extendClaims(long nowNanos) {
    long expiryNanos = nowNanos + Cause.FAILURE.timeoutNanos;
    currentRound.replaceAll(
        (_, claim) ->
            claim.expiryNanos - expiryNanos < 0
                ? new Claim(claim.cause, expiryNanos, claim.attemptCount)
                : claim);
  }
}
