package io.tandemlog.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task for each item in order, several at once, on one loop. After a failure it starts no
 * more, and reports that failure once the running tasks have ended.
 */
final class TaskPool<T> {
  private final Iterator<T> items;
  private final Function<T, CompletableFuture<?>> task;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final int maxRunningCount;
  private int runningCount;
  private boolean isStarting;
  private @Nullable Throwable firstFailure;

  private TaskPool(Iterable<T> items, int maxRunningCount, Function<T, CompletableFuture<?>> task) {
    this.items = items.iterator();
    this.maxRunningCount = maxRunningCount;
    this.task = task;
  }

  static <T> CompletableFuture<?> runForEach(
      Iterable<T> items, int maxRunningCount, Function<T, CompletableFuture<?>> task) {
    TaskPool<T> pool = new TaskPool<>(items, maxRunningCount, task);
    pool.startTasks();
    return pool.result;
  }

  private void startTasks() {
    isStarting = true;
    while (firstFailure == null && runningCount < maxRunningCount && items.hasNext()) {
      runningCount++;
      var _ =
          completedFuture(items.next())
              .thenCompose(item -> task.apply(item).thenApply(_ -> item))
              .whenComplete((_, failure) -> finishTask(failure));
    }
    isStarting = false;
    if (runningCount == 0 && firstFailure != null) {
      result.completeExceptionally(firstFailure);
    } else if (runningCount == 0) {
      result.complete(true);
    }
  }

  private void finishTask(@Nullable Throwable failure) {
    runningCount--;
    firstFailure = firstFailure != null ? firstFailure : failure;
    if (!isStarting) {
      startTasks();
    }
  }
}
