package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Remembers which peers have a damaged copy too, for each record whose repair keeps failing. */
final class RepairFailures<K> {
  /** A read error may pass, and a read may fail because the cleaner has just moved the record. */
  private static final long MIN_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A record is forgotten after one such interval without an attempt. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LoopContext context;
  private final Map<K, Failure> failures = new HashMap<>();

  private static final class Failure {
    final long startNanos;
    final IntSet damagedPeers = new IntArraySet();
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

  void recordDamagedPeer(K record, int peerId) {
    Failure failure = failures.get(record);
    if (failure != null) {
      failure.damagedPeers.add(peerId);
    }
  }

  /** Called when a peer has sent an intact copy. */
  void forgetRecord(K record) {
    failures.remove(record);
  }

  /** Returns whether a majority has damaged copies, and no other replica is running. */
  boolean isIrreparable(K record, int[] peerIds) {
    Failure failure = failures.get(record);
    if (failure == null || context.loop().getNanos() - failure.startNanos < MIN_FAILURE_NANOS) {
      return false;
    }
    int damagedCount = 1;
    for (int peerId : peerIds) {
      if (failure.damagedPeers.contains(peerId)) {
        damagedCount++;
      } else if (context.cluster().isPeerAlive(peerId)) {
        return false;
      }
    }
    return 2 * damagedCount > peerIds.length + 1;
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
