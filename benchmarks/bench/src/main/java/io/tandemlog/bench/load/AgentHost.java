package io.tandemlog.bench.load;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.Acknowledgement;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Latency;
import io.tandemlog.bench.workload.Exchange;
import io.tandemlog.bench.workload.ExchangeSource;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The agents of one client, as senders. One generator thread calls {@link #submitDue}; the
 * package's other methods are thread-safe unless they say otherwise.
 *
 * <p>While the client's buffer is full, the host stops drawing from its source and retries. The
 * backlog is then only a position in the source: it takes no memory, keeps its order, and its
 * latency still counts from the intended send time.
 */
final class AgentHost {
  private static final long RETRY_MICROS = 1000;
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MIN_PRUNE_SIZE = 4096;

  private record Resubmission(long dueMicros, PendingExchange pending) {}

  private final RunContext context;
  private final int clientIndex;
  private final boolean isCrashing;
  private final ExchangeSource source;
  private final BlockedSenders blockedSenders;
  private final ArrayDeque<PendingExchange> submitted = new ArrayDeque<>();
  private final ArrayDeque<PendingExchange> lostInCrash = new ArrayDeque<>();
  private final PriorityQueue<Resubmission> resubmissions =
      new PriorityQueue<>(Comparator.comparingLong(Resubmission::dueMicros));
  private final AtomicLong awaitedResultCount = new AtomicLong();
  private final LongAccumulator highestSeenTimestamp = new LongAccumulator(Math::max, 0);
  private volatile @Nullable DriverClient client;
  private volatile boolean isIdle;
  private @Nullable DriverClient lastUsedClient;
  private @Nullable Exchange nextExchange;
  private long lastRefusalMicros = Long.MIN_VALUE;
  private long lastDeferralMicros = Long.MIN_VALUE;
  private int pruneSize = MIN_PRUNE_SIZE;

  AgentHost(RunContext context, int clientIndex) {
    this.context = context;
    this.clientIndex = clientIndex;
    isCrashing = context.isCrashingClient(clientIndex);
    source = new ExchangeSource(context.population, clientIndex);
    blockedSenders = new BlockedSenders(context);
    nextExchange = source.createNextExchange();
    client = context.createAgentClient(clientIndex);
    lastUsedClient = client;
  }

  int getClientIndex() {
    return clientIndex;
  }

  boolean isCrashing() {
    return isCrashing;
  }

  /** Returns the client, or null between its crash and its restart. */
  @Nullable DriverClient getClient() {
    return client;
  }

  void setClient(@Nullable DriverClient client) {
    this.client = client;
  }

  long getHighestSeenTimestamp() {
    return highestSeenTimestamp.get();
  }

  void recordSeenTimestamp(long timestamp) {
    highestSeenTimestamp.accumulate(timestamp);
  }

  /** Returns whether nothing is left to submit, and every submission has its result. */
  boolean isDrained() {
    return isIdle && awaitedResultCount.get() == 0;
  }

  /**
   * Submits what is due, and returns when to call again.
   *
   * @param submitsNewExchanges false once the run has given up on the backlog
   */
  long submitDue(long nowMicros, boolean submitsNewExchanges, DriverClient resubmissionClient) {
    DriverClient current = client;
    if (current == null || !submitLostInCrash(current)) {
      isIdle = false;
      return nowMicros + RETRY_MICROS;
    }
    // Refused resubmissions hold back new exchanges, which bounds their queue.
    long nextMicros = Long.MAX_VALUE;
    if (!submitResubmissions(resubmissionClient, nowMicros)) {
      lastRefusalMicros = nowMicros;
      nextMicros = nowMicros + RETRY_MICROS;
    } else if (submitsNewExchanges) {
      nextMicros = Math.min(submitNew(current, nowMicros), submitDeferred(current, nowMicros));
    }
    Resubmission nextResubmission = resubmissions.peek();
    if (nextResubmission != null) {
      nextMicros = Math.min(nextMicros, nextResubmission.dueMicros());
    }
    pruneFinished();
    isIdle = nextMicros == Long.MAX_VALUE && (!isCrashing || submitted.isEmpty());
    return nextMicros;
  }

  // A restarted host submits its unfinished exchanges again, in order and with the same keys.
  private boolean submitLostInCrash(DriverClient current) {
    if (!current.equals(lastUsedClient)) {
      lastUsedClient = current;
      lostInCrash.clear();
      submitted.stream().filter(pending -> !pending.isFinished()).forEach(lostInCrash::add);
    }
    while (!lostInCrash.isEmpty() && trySubmit(lostInCrash.getFirst(), current, true)) {
      lostInCrash.removeFirst();
      context.metrics.add(Counter.RESUBMISSIONS, 1);
    }
    return lostInCrash.isEmpty();
  }

  private long submitNew(DriverClient current, long nowMicros) {
    for (int count = 0; nextExchange != null; count++) {
      Exchange exchange = nextExchange;
      long intendedMicros = exchange.getIntendedMicros();
      if (intendedMicros > nowMicros || count == MAX_BATCH_SIZE) {
        return intendedMicros;
      }
      if (!blockedSenders.deferIfAffected(exchange)
          && submitExchange(exchange, current, nowMicros, lastRefusalMicros) == null) {
        lastRefusalMicros = nowMicros;
        return nowMicros + RETRY_MICROS;
      }
      nextExchange = source.createNextExchange();
    }
    return Long.MAX_VALUE;
  }

  /** Exchanges that wait for an outage leave half of the client's buffer to the other senders. */
  private long submitDeferred(DriverClient current, long nowMicros) {
    for (int count = 0; count < MAX_BATCH_SIZE; count++) {
      Exchange exchange = blockedSenders.peekFirst();
      if (exchange == null) {
        return Long.MAX_VALUE;
      }
      PendingExchange pending =
          current.isMostlyEmpty()
              ? submitExchange(
                  exchange, current, nowMicros, Math.max(lastRefusalMicros, lastDeferralMicros))
              : null;
      if (pending == null) {
        lastDeferralMicros = nowMicros;
        return nowMicros + RETRY_MICROS;
      }
      blockedSenders.removeFirst(pending);
    }
    return nowMicros;
  }

  /**
   * Returns null if the client is full. The exchange counts as refused if it was due by {@code
   * refusalMicros}.
   */
  private @Nullable PendingExchange submitExchange(
      Exchange exchange, DriverClient current, long nowMicros, long refusalMicros) {
    PendingExchange pending = new PendingExchange(context, this, exchange);
    if (!trySubmit(pending, current, true)) {
      return null;
    }
    submitted.addLast(pending);
    boolean isRefused = exchange.getIntendedMicros() <= refusalMicros;
    context.metrics.recordOffered(exchange.getResultId(), isRefused);
    if (!isRefused && !isCrashing) {
      context.metrics.recordLatency(
          Latency.GENERATOR_LAG, exchange.getIntendedMicros(), context.clock.getMicros());
    }
    if (exchange.isResubmitted()) {
      resubmissions.add(new Resubmission(nowMicros + exchange.getResubmitDelayMicros(), pending));
    }
    return pending;
  }

  private boolean submitResubmissions(DriverClient resubmissionClient, long nowMicros) {
    for (Resubmission next = resubmissions.peek();
        next != null && next.dueMicros() <= nowMicros;
        next = resubmissions.peek()) {
      if (!trySubmit(next.pending(), resubmissionClient, false)) {
        return false;
      }
      resubmissions.remove();
      context.metrics.add(Counter.RESUBMISSIONS, 1);
    }
    return true;
  }

  private boolean trySubmit(PendingExchange pending, DriverClient target, boolean isOwnClient) {
    awaitedResultCount.incrementAndGet();
    boolean isAccepted =
        pending.trySubmit(
            target,
            new DriverClient.CommitListener() {
              @Override
              public void onCommitted(Acknowledgement acknowledgement) {
                pending.onCommitted(acknowledgement);
                awaitedResultCount.decrementAndGet();
              }

              @Override
              public void onFailed(boolean isOutcomeKnown, String message) {
                boolean isCrashed = isOwnClient && !target.equals(client);
                if (!isCrashed) {
                  pending.onFailed(isOutcomeKnown, message);
                }
                awaitedResultCount.decrementAndGet();
              }
            });
    if (!isAccepted) {
      awaitedResultCount.decrementAndGet();
    }
    return isAccepted;
  }

  private void pruneFinished() {
    while (!submitted.isEmpty() && submitted.getFirst().isFinished()) {
      submitted.removeFirst();
    }
    // One transaction in doubt must not keep all later ones in memory.
    if (submitted.size() > pruneSize) {
      submitted.removeIf(PendingExchange::isFinished);
      pruneSize = Math.max(MIN_PRUNE_SIZE, 2 * submitted.size());
    }
  }

  /**
   * Accounts for everything unfinished, with the time until now as its latency, and passes on the
   * streams of exchanges with an unknown outcome. Call it after the generator thread has ended.
   */
  void abandonUnfinished(IntConsumer unknownStreamListener) {
    long nowMicros = context.clock.getMicros();
    for (PendingExchange pending : submitted) {
      if (pending.abandon()) {
        Exchange exchange = pending.getExchange();
        context.metrics.add(Counter.UNKNOWN, 1);
        recordUnfinishedLatency(exchange, nowMicros);
        IntStream.range(0, exchange.getAppendCount())
            .map(exchange::getStream)
            .forEach(unknownStreamListener);
      }
    }
    for (Exchange exchange; (exchange = blockedSenders.peekFirst()) != null; ) {
      recordNeverSubmitted(exchange, nowMicros);
      blockedSenders.removeFirst(null);
    }
    for (; nextExchange != null; nextExchange = source.createNextExchange()) {
      recordNeverSubmitted(nextExchange, nowMicros);
    }
  }

  private void recordNeverSubmitted(Exchange exchange, long nowMicros) {
    context.metrics.add(Counter.NEVER_SUBMITTED, 1);
    context.metrics.recordOffered(exchange.getResultId(), true);
    recordUnfinishedLatency(exchange, nowMicros);
  }

  private void recordUnfinishedLatency(Exchange exchange, long nowMicros) {
    context.metrics.recordLatency(Latency.ACK, exchange.getIntendedMicros(), nowMicros);
    context.metrics.recordDelivery(exchange.getResultId(), nowMicros);
  }
}
