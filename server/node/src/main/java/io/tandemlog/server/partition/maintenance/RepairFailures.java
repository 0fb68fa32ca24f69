package io.tandemlog.server.partition.maintenance;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.FetchRefusal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Remembers the peers' refusals for each record whose repair keeps failing.
 *
 * <p>That a peer's copy is damaged does not make a record irreparable: the peer may be storing a
 * repaired copy, or have an intact one in a damaged frame, which another replica's checksum
 * verifies. So the peer's own repair must have failed too.
 */
final class RepairFailures<K> {
  /** A read error may pass, and a read may fail because the cleaner has just moved the record. */
  private static final long MIN_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A record is forgotten after one such interval without an attempt. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LoopContext context;
  private final Map<K, Failure> failures = new HashMap<>();

  /** A peer's consecutive refusals for damage, which include the result of the last attempt. */
  private record Refusals(long firstNanos, long lastNanos, ErrorDetail lastRefusal) {
    boolean isConclusive() {
      return lastNanos - firstNanos >= MIN_FAILURE_NANOS
          && !lastRefusal.equals(FetchRefusal.DAMAGED);
    }
  }

  private static final class Failure {
    final long startNanos;
    final Map<Integer, Refusals> refusalsByPeer = new HashMap<>();
    boolean hasNewAttempt = true;

    Failure(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  RepairFailures(LoopContext context) {
    this.context = context;
  }

  void recordAttempt(K record) {
    Failure failure = failures.get(record);
    if (failure == null) {
      failure = new Failure(context.loop().getNanos());
      failures.put(record, failure);
      checkExpiry(record, failure);
    } else {
      failure.hasNewAttempt = true;
    }
  }

  void recordDamagedPeer(K record, int peerId, ErrorDetail refusal) {
    Failure failure = failures.get(record);
    if (failure != null) {
      long nowNanos = context.loop().getNanos();
      Refusals previous = failure.refusalsByPeer.get(peerId);
      failure.refusalsByPeer.put(
          peerId,
          new Refusals(previous == null ? nowNanos : previous.firstNanos, nowNanos, refusal));
    }
  }

  /** Called when an attempt has failed for another reason than the peer's damage. */
  void forgetPeer(K record, int peerId) {
    Failure failure = failures.get(record);
    if (failure != null) {
      failure.refusalsByPeer.remove(peerId);
    }
  }

  /** Called when a peer has sent an intact copy. */
  void forgetRecord(K record) {
    failures.remove(record);
  }

  /**
   * Returns the {@link FetchRefusal} for a record that is unreadable here. It is irreparable if a
   * majority has failed to repair it, and no other replica is running.
   */
  ErrorDetail getRefusal(K record, int[] peerIds) {
    Failure failure = failures.get(record);
    if (failure == null) {
      return FetchRefusal.DAMAGED;
    }
    boolean isConclusive = context.loop().getNanos() - failure.startNanos >= MIN_FAILURE_NANOS;
    int failedCount = 1;
    for (int peerId : peerIds) {
      Refusals refusals = failure.refusalsByPeer.get(peerId);
      if (refusals != null && refusals.isConclusive()) {
        failedCount++;
      } else if (context.cluster().isPeerAlive(peerId)) {
        if (refusals == null) {
          return FetchRefusal.DAMAGED;
        }
        isConclusive = false;
      }
    }
    return isConclusive && 2 * failedCount > peerIds.length + 1
        ? FetchRefusal.IRREPARABLE
        : FetchRefusal.UNREPAIRED;
  }

  private void checkExpiry(K record, Failure failure) {
    if (failure.hasNewAttempt) {
      failure.hasNewAttempt = false;
      context.loop().schedule(EXPIRY_NANOS, () -> checkExpiry(record, failure));
    } else {
      failures.remove(record, failure);
    }
  }
}
