package io.tandemlog.server.kernel;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs one loop's long jobs, such as opening 40,000 follows, in slices between its other work. An
 * election or a commit passes through about ten loop iterations, so it would pay for a long one ten
 * times. See {@code journal/decisions/failover.md}.
 */
public final class BulkWork {
  /** The number of items that a step should handle, for about 0.1 ms of work. */
  public static final int ITEMS_PER_STEP = 32;

  private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Ends a slice on a simulated clock, which does not advance during a task. */
  private static final int MAX_STEPS_PER_SLICE = 128;

  private final EventLoop loop;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private long lastSliceEndNanos;
  private boolean isScheduled;

  /** A job that takes turns with the loop's other jobs. */
  public interface Job {
    /** Handles up to {@link #ITEMS_PER_STEP} items, and returns whether any remain. */
    boolean runStep();
  }

  public BulkWork(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts {@code job}, in this iteration if the loop has no other. */
  public void submit(Job job) {
    jobs.add(job);
    if (!isScheduled) {
      isScheduled = true;
      lastSliceEndNanos = loop.getNanos();
      loop.deferWork(this::runSlice);
    }
  }

  /** A slice is as long as the work since the last one, so that a busy loop gives it half. */
  private void runSlice() {
    long startNanos = loop.readClockNanos();
    long sliceNanos = Math.clamp(startNanos - lastSliceEndNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    int stepCount = 0;
    do {
      Job job = jobs.remove();
      if (job.runStep()) {
        jobs.add(job);
      }
      lastSliceEndNanos = loop.readClockNanos();
    } while (!jobs.isEmpty()
        && ++stepCount < MAX_STEPS_PER_SLICE
        && lastSliceEndNanos - startNanos < sliceNanos);
    isScheduled = !jobs.isEmpty();
    if (isScheduled) {
      // Unlike a task, a timer waits for the next iteration.
      loop.schedule(0, this::runSlice);
    }
  }
}
