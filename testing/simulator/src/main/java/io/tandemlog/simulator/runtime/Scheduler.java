package io.tandemlog.simulator.runtime;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs events in virtual time on the calling thread. The seed determines the whole run. */
public final class Scheduler {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  String activeHostName = "";
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private long maxEventCount = 200_000_000;
  private long traceHash;
  private @Nullable Consumer<String> traceOutput;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns the virtual time since the start of the run. */
  public long getNanos() {
    return nowNanos;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns an independent generator, so that one component's draws do not shift another's. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  /**
   * Runs {@code task} after {@code delayNanos}. Events with equal times run in submission order.
   */
  public void schedule(long delayNanos, Runnable task) {
    long boundedDelayNanos = Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2);
    events.add(new Event(nowNanos + boundedDelayNanos, nextSequence++, task));
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Runs events until {@code condition} holds. Returns false if the timeout passes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      if (++eventCount > maxEventCount) {
        throw new IllegalStateException(
            "livelock: more than " + maxEventCount + " events by " + formatTime(nowNanos));
      }
      events.remove();
      nowNanos = event.timeNanos;
      addToTraceHash(nowNanos);
      event.task.run();
    }
    return true;
  }

  /** Returns a delay that is usually below {@code typicalNanos}, and rarely 30 times as long. */
  public long drawDelay(long typicalNanos) {
    int scale = random.nextInt(64);
    return 1 + random.nextLong(1 + typicalNanos * (scale == 0 ? 30 : scale < 5 ? 4 : 1));
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Sets the event count at which the run fails as a livelock. */
  public void setMaxEventCount(long maxEventCount) {
    this.maxEventCount = maxEventCount;
  }

  /** Returns a hash of every event's time and every byte that was sent. */
  public long getTraceHash() {
    return traceHash;
  }

  public void addToTraceHash(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  public void setTraceOutput(Consumer<String> traceOutput) {
    this.traceOutput = traceOutput;
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  /** Returns the host whose process ran a task last, to label the lines that it logs. */
  public String getActiveHostName() {
    return activeHostName;
  }

  /** Writes a line to the trace output, if there is one. Tracing never changes the run. */
  public void trace(Supplier<String> line) {
    if (traceOutput != null) {
      traceOutput.accept(formatTime(nowNanos) + " " + line.get());
    }
  }

  public static String formatTime(long nanos) {
    return String.format("%d.%06d s", nanos / SECOND, nanos % SECOND / MICROSECOND);
  }

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }
}
