package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  /** No failover takes this long. */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Cause REPEATED_RESEND = new Cause(ErrorCode.UNKNOWN, 0);

  /** An error code, and the partition that the error names in its actual value. */
  record Cause(ErrorCode code, long partition) {}

  private final ClientContext context;
  private final Consumer<SenderChain> onReady;
  private final Runnable onOutage;
  private final Map<Cause, ArrayDeque<SenderChain>> queues = new HashMap<>();

  /** The chain that each queue has released last. The queue outlives that probe. */
  private final Map<Cause, SenderChain> lastProbes = new HashMap<>();

  /** When each queue for an unavailable partition was created, oldest first. */
  private final Map<Cause, Long> outageStartNanos = new LinkedHashMap<>();

  /** {@code onOutage} runs at intervals while {@link #listOutageChains} can have a chain. */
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
    ArrayDeque<SenderChain> queue = queues.get(cause);
    if (queue == null) {
      queue = new ArrayDeque<>();
      queues.put(cause, queue);
      if (cause.code() == ErrorCode.UNAVAILABLE && cause.partition() >= 0) {
        outageStartNanos.put(cause, context.loop.getNanos());
      }
      scheduleProbes(cause, Math.min(chain.failureCount, PROBE_BACKOFF_LEVEL));
    }
    queue.add(chain);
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

  /** Returns the chains that wait for partitions that have been unavailable beyond a failover. */
  List<SenderChain> listOutageChains() {
    return outageStartNanos.keySet().stream()
        .filter(this::isOutage)
        .flatMap(
            cause ->
                Stream.concat(
                    requireNonNull(queues.get(cause)).stream(),
                    Stream.ofNullable(findProbe(cause))))
        .toList();
  }

  /** Returns whether a partition has been unavailable for longer than its last answers take. */
  boolean hasOutage() {
    return !outageStartNanos.isEmpty()
        && context.loop.getNanos() - outageStartNanos.values().iterator().next()
            >= OUTAGE_NANOS / 5;
  }

  private boolean isOutage(Cause cause) {
    Long startNanos = outageStartNanos.get(cause);
    return startNanos != null && context.loop.getNanos() - startNanos >= OUTAGE_NANOS;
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
    if (cause != null && !cause.equals(newCause)) {
      boolean isOverload = cause.code() == ErrorCode.OVERLOADED;
      release(cause, isOverload ? RELEASES_PER_SUCCESS_UNDER_OVERLOAD : RELEASES_PER_SUCCESS);
    }
  }

  private void scheduleProbes(Cause cause, int backoffLevel) {
    context.loop.schedule(context.getBackoffNanos(backoffLevel), () -> sendProbes(cause));
  }

  private void sendProbes(Cause cause) {
    int waitingCount = requireNonNull(queues.get(cause)).size();
    if (waitingCount == 0 && findProbe(cause) == null) {
      queues.remove(cause);
      lastProbes.remove(cause);
      outageStartNanos.remove(cause);
    } else {
      if (isOutage(cause) && cause.equals(outageStartNanos.keySet().iterator().next())) {
        onOutage.run();
      }
      release(cause, 1 + (int) Math.sqrt(waitingCount) / 8);
      scheduleProbes(cause, PROBE_BACKOFF_LEVEL);
    }
  }

  /** Returns the chain released last for {@code cause}, or null if it awaits no answer. */
  private @Nullable SenderChain findProbe(Cause cause) {
    SenderChain probe = lastProbes.get(cause);
    return probe != null && probe.getHead() != null && cause.equals(probe.probedCause)
        ? probe
        : null;
  }

  private void release(Cause cause, int chainCount) {
    ArrayDeque<SenderChain> queue = queues.get(cause);
    while (queue != null && chainCount > 0 && !queue.isEmpty()) {
      SenderChain chain = queue.remove();
      if (chain.getHead() != null) {
        chainCount--;
        chain.probedCause = cause;
        lastProbes.put(cause, chain);
        resume(chain);
      }
    }
  }

  private void resume(SenderChain chain) {
    chain.isBackingOff = false;
    onReady.accept(chain);
  }
}
