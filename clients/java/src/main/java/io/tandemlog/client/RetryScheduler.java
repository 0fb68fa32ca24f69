package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a sender's chain tries again. Runs on the loop.
 *
 * <p>Chains that failed for a shared cause, such as one partition without a leader, wait in one
 * queue per cause. A timer releases a few as probes, and each probe that gets past the cause
 * releases several more. Retry traffic is thus small while the cause lasts, the queue empties in a
 * few round trips after it ends, and no other cause waits behind it.
 */
final class RetryScheduler {
  private static final int PROBE_BACKOFF_LEVEL = 5;
  private static final int MAX_UNPACED_RESENDS = 10;
  private static final int RELEASES_PER_SUCCESS = 4;
  private static final int RELEASES_PER_SUCCESS_UNDER_OVERLOAD = 2;

  /** The chains of a queue that is this old hold a backlog, which must not delay the others. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** No failover takes this long. */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Cause REPEATED_RESEND = new Cause(ErrorCode.UNKNOWN, 0);

  /** An error code, and the partition that the error names in its actual value. */
  record Cause(ErrorCode code, long partition) {
    /** Returns whether it is a partition that accepts no writes. */
    boolean isPartitionFailure() {
      return (code == ErrorCode.UNAVAILABLE || code == ErrorCode.DISK_FULL) && partition >= 0;
    }
  }

  /** The chains that wait for one cause. */
  private static final class WaitQueue {
    final ArrayDeque<SenderChain> chains = new ArrayDeque<>();
    final long startNanos;

    /** Whether its chains are in {@code outageChains}. */
    boolean isOutage;

    /** The chain that it has released last. The queue outlives that probe. */
    @Nullable SenderChain lastProbe;

    WaitQueue(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /**
   * The chains that wait for partitions that have accepted no writes for longer than a failover.
   */
  final OutageChains outageChains = new OutageChains();

  private final ClientContext context;
  private final Consumer<SenderChain> onReady;
  private final Runnable onOutage;
  private final Map<Cause, WaitQueue> queues = new HashMap<>();

  /** The queues for partitions that accept no writes, oldest first. */
  private final Set<WaitQueue> failureQueues = new LinkedHashSet<>();

  /** {@code onOutage} runs at intervals while {@link #outageChains} can have a chain. */
  RetryScheduler(ClientContext context, Consumer<SenderChain> onReady, Runnable onOutage) {
    this.onOutage = onOutage;
    this.context = context;
    this.onReady = onReady;
  }

  /** Suspends {@code chain} after {@code error}, which is null for a RESEND. */
  void backOff(SenderChain chain, @Nullable ErrorDetail error) {
    if (chain.isBackingOff) {
      return;
    }
    Cause cause = getSharedCause(chain, error);
    finishProbe(chain, cause);
    chain.isBackingOff = true;
    chain.failureCount++;
    if (cause == null) {
      context.loop.schedule(context.getBackoffNanos(chain.failureCount), () -> resume(chain));
      return;
    }
    WaitQueue queue = queues.get(cause);
    if (queue == null) {
      queue = new WaitQueue(context.loop.getNanos());
      queues.put(cause, queue);
      if (cause.isPartitionFailure()) {
        failureQueues.add(queue);
      }
      scheduleProbes(cause, Math.min(chain.failureCount, PROBE_BACKOFF_LEVEL));
    }
    queue.chains.add(chain);
    if (queue.isOutage) {
      outageChains.addChain(chain);
    }
  }

  /** Records that a transaction of {@code chain} got a final answer. */
  void onProgress(SenderChain chain) {
    chain.failureCount = 0;
    chain.lastError = null;
    finishProbe(chain, null);
  }

  /** Resumes every chain that waits for a leader of the partition, which the gateway now has. */
  void onPartitionAvailable(long partition) {
    release(new Cause(ErrorCode.UNAVAILABLE, partition), Integer.MAX_VALUE);
  }

  /** Returns whether a partition has been unavailable for longer than its last answers take. */
  boolean hasOutage() {
    return !failureQueues.isEmpty()
        && getAgeNanos(failureQueues.iterator().next()) >= BACKLOG_NANOS;
  }

  /**
   * Returns whether {@code code} stands for a capacity that a burst of retries would exceed again.
   */
  static boolean isContended(@Nullable ErrorCode code) {
    return code == ErrorCode.OVERLOADED || code == ErrorCode.QUOTA_EXCEEDED;
  }

  private long getAgeNanos(WaitQueue queue) {
    return context.loop.getNanos() - queue.startNanos;
  }

  private static @Nullable Cause getSharedCause(SenderChain chain, @Nullable ErrorDetail error) {
    if (error == null) {
      return chain.failureCount < MAX_UNPACED_RESENDS ? null : REPEATED_RESEND;
    }
    return switch (error.code()) {
      case ABORTED, CONFLICT -> null;
      default -> new Cause(error.code(), error.actualValue());
    };
  }

  private void finishProbe(SenderChain chain, @Nullable Cause newCause) {
    Cause cause = chain.probedCause;
    chain.probedCause = null;
    if (cause != null) {
      chain.leaveOutageChains();
    }
    if (cause != null && !cause.equals(newCause)) {
      boolean isOverload = isContended(cause.code());
      release(cause, isOverload ? RELEASES_PER_SUCCESS_UNDER_OVERLOAD : RELEASES_PER_SUCCESS);
    }
  }

  private void scheduleProbes(Cause cause, int backoffLevel) {
    context.loop.schedule(context.getBackoffNanos(backoffLevel), () -> sendProbes(cause));
  }

  private void sendProbes(Cause cause) {
    WaitQueue queue = requireNonNull(queues.get(cause));
    int waitingCount = queue.chains.size();
    SenderChain probe = queue.lastProbe;
    boolean isProbing = probe != null && probe.getHead() != null && cause.equals(probe.probedCause);
    if (waitingCount == 0 && !isProbing) {
      queues.remove(cause);
      failureQueues.remove(queue);
    } else {
      if (!queue.isOutage && cause.isPartitionFailure() && getAgeNanos(queue) >= OUTAGE_NANOS) {
        queue.isOutage = true;
        queue.chains.forEach(outageChains::addChain);
      }
      // A probe still waits for the outage, and can be its only chain.
      if (queue.isOutage && isProbing && requireNonNull(probe).outageChains == null) {
        outageChains.addChain(probe);
      }
      if (queue.isOutage && queue.equals(failureQueues.iterator().next())) {
        onOutage.run();
      }
      release(cause, 1 + (int) Math.sqrt(waitingCount) / 8);
      scheduleProbes(cause, PROBE_BACKOFF_LEVEL);
    }
  }

  private void release(Cause cause, int chainCount) {
    WaitQueue queue = queues.get(cause);
    while (queue != null && chainCount > 0 && !queue.chains.isEmpty()) {
      SenderChain chain = queue.chains.remove();
      chain.leaveOutageChains();
      if (chain.getHead() != null) {
        chainCount--;
        if (getAgeNanos(queue) >= BACKLOG_NANOS) {
          chain.markBacklog();
        }
        chain.probedCause = cause;
        queue.lastProbe = chain;
        resume(chain);
      }
    }
  }

  private void resume(SenderChain chain) {
    chain.isBackingOff = false;
    onReady.accept(chain);
  }
}
