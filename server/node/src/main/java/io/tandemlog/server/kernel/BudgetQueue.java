package io.tandemlog.server.kernel;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Starts one loop's jobs in order, within a limit in bytes. One job always runs. */
public final class BudgetQueue {
  private final Budget budget;
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();

  private record Job(long bytes, Consumer<Runnable> starter) {}

  public BudgetQueue(MemoryPool pool, long limitBytes) {
    budget = Budget.createRoot(limitBytes, /* reserveBytes= */ 0).joinPool(pool);
  }

  public long getLimitBytes() {
    return budget.getLimitBytes();
  }

  /**
   * Calls {@code starter} with the task that releases {@code bytes}, to run once after the call.
   */
  public void submitJob(long bytes, Consumer<Runnable> starter) {
    waiting.add(new Job(bytes, starter));
    startJobs();
  }

  private void startJobs() {
    while (!waiting.isEmpty()
        && (budget.getUsedBytes() == 0 || waiting.element().bytes <= budget.getFreeBytes())) {
      Job job = waiting.remove();
      budget.chargeBytes(job.bytes);
      job.starter.accept(
          () -> {
            budget.releaseBytes(job.bytes);
            startJobs();
          });
    }
  }
}
