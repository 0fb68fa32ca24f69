package io.tandemlog.bench.sender;

import io.tandemlog.client.TandemClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The schedule of one scenario, its count of successes and its first violation. Thread-safe. */
public final class SenderRun {
  /** Bounds the backlog, and so the time to drain it, if the cluster is slower than the rate. */
  private static final int MAX_UNFINISHED_COUNT = 4000;

  /** Bounds the wait for the first success, and for the last result. */
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final List<String> servers;
  private final int offeredPerSecond;

  /** The time of the first success, so that a scenario's setup takes none of the measured time. */
  private final AtomicLong startNanos = new AtomicLong(System.nanoTime() + TIMEOUT_NANOS);

  private final long warmupNanos;
  private final long durationNanos;
  private final AtomicLong measuredCount = new AtomicLong();
  private final AtomicReference<@Nullable String> violation = new AtomicReference<>();

  /** Submits the operation with the given index. */
  interface Submitter {
    void submitOperation(long index) throws InterruptedException;
  }

  public SenderRun(List<String> servers, int offeredPerSecond, Duration warmup, Duration duration) {
    this.servers = servers;
    this.offeredPerSecond = offeredPerSecond;
    warmupNanos = warmup.toNanos();
    durationNanos = duration.toNanos();
  }

  public double getSuccessesPerSecond() {
    return measuredCount.get() * 1e9 / durationNanos;
  }

  public @Nullable String getViolation() {
    return violation.get();
  }

  TandemClient connectClient() {
    return TandemClient.builder().servers(servers).connect();
  }

  boolean isRunning() {
    return getElapsedNanos() < warmupNanos + durationNanos && violation.get() == null;
  }

  /** Counts a success, and returns true, unless it is outside the measured period. */
  boolean countSuccess() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - startNanos.accumulateAndGet(nowNanos, Math::min);
    boolean isMeasured = elapsedNanos >= warmupNanos && elapsedNanos < warmupNanos + durationNanos;
    if (isMeasured) {
      measuredCount.incrementAndGet();
    }
    return isMeasured;
  }

  void reportViolation(String description) {
    violation.compareAndSet(null, description);
  }

  void checkEqual(String subject, long actualValue, long expectedValue) {
    if (actualValue != expectedValue) {
      reportViolation(subject + " is " + actualValue + ", expected " + expectedValue);
    }
  }

  /** Submits operations at the offered rate, waits for them all, and returns their count. */
  long offerOperations(Submitter submitter, LongSupplier finishedCount)
      throws InterruptedException {
    long submittedCount = 0;
    long offeredCount = 0;
    long offerStartNanos = System.nanoTime();
    while (isRunning()) {
      double dueCount = (System.nanoTime() - offerStartNanos) / 1e9 * offeredPerSecond;
      // An operation that finds the backlog full is dropped, so the warmup leaves no debt.
      for (; offeredCount < dueCount; offeredCount++) {
        if (submittedCount - finishedCount.getAsLong() < MAX_UNFINISHED_COUNT) {
          submitter.submitOperation(submittedCount++);
        }
      }
      Thread.sleep(1);
    }
    long drainEndNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (finishedCount.getAsLong() < submittedCount
        && violation.get() == null
        && System.nanoTime() < drainEndNanos) {
      Thread.sleep(1);
    }
    checkEqual("the count of finished operations", finishedCount.getAsLong(), submittedCount);
    return submittedCount;
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos.get();
  }
}
