package io.tandemlog.client;

import java.util.concurrent.atomic.AtomicLongArray;

/** Live counts of a client's retries and recoveries. Thread-safe. */
public final class ClientStatistics {
  /** What is counted. */
  public enum Counter {
    /** Transmissions that the gateway refused. */
    REFUSALS,
    /** Sequences that the coordinator aborted for a reason other than their idempotency key. */
    ABORTS,
    /** Transmissions of a sequence after its first. */
    RESENDS,
    /** Established connections that ended, other than by closing the client. */
    RECONNECTS,
    /** Times that a stalled follow's records were dropped, to be fetched again. */
    REWINDS,
    /** Follows that a gateway has confirmed, for the first time or when they resumed. */
    FOLLOW_OPENS
  }

  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

  ClientStatistics() {}

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  public long getCount(Counter counter) {
    return counts.get(counter.ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  void increment(Counter counter) {
    counts.incrementAndGet(counter.ordinal());
  }
}
