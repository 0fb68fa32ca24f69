package io.tandemlog.bench.load;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Runs the timed events of agents and observers on one thread. Times are those of the run. */
final class Timeline {
  private final RunContext context;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bench-timeline").daemon().factory());

  Timeline(RunContext context) {
    this.context = context;
  }

  void schedule(long micros, Runnable event) {
    var _ =
        executor.schedule(
            () -> runEvent(event), micros - context.clock.getMicros(), TimeUnit.MICROSECONDS);
  }

  /** Runs {@code event} at {@code firstMicros} and then periodically, until the last phase ends. */
  void scheduleRepeating(long firstMicros, long intervalMicros, Runnable event) {
    if (firstMicros < context.workload.getDurationMicros()) {
      schedule(
          firstMicros,
          () -> {
            event.run();
            scheduleRepeating(firstMicros + intervalMicros, intervalMicros, event);
          });
    }
  }

  private void runEvent(Runnable event) {
    try {
      event.run();
    } catch (RuntimeException e) {
      context.metrics.addError("a timed event failed: " + e);
    }
  }

  /** Runs the events that are due, and drops the later ones. */
  void stop() throws InterruptedException {
    Semaphore reached = new Semaphore(0);
    executor.execute(reached::release);
    reached.acquire();
    cancel();
  }

  void cancel() {
    executor.shutdownNow();
  }
}
