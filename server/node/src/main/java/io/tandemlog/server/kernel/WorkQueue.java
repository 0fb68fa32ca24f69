package io.tandemlog.server.kernel;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of a node's disk jobs starts. Not thread-safe.
 *
 * <p>Each priority has reserved workers, so it advances whatever the others do. A shared worker
 * takes the oldest job of the highest priority. The queues have no limit, because each caller of
 * {@link NodeLoop#runBlocking} bounds its outstanding jobs.
 */
public final class WorkQueue<J> {
  private final Map<Priority, Level<J>> levels = new EnumMap<>(Priority.class);
  private int idleSharedCount;

  private static final class Level<J> {
    final ArrayDeque<J> waitingJobs = new ArrayDeque<>();
    final int reservedCount;
    int runningCount;

    Level(int reservedCount) {
      this.reservedCount = reservedCount;
    }
  }

  public WorkQueue(int loopCount) {
    // Catch-up makes many small direct reads, so its rate depends on the disk's queue depth.
    idleSharedCount = Math.max(32, 8 * loopCount) - getReservedCount(Priority.CATCH_UP, loopCount);
    for (Priority priority : Priority.values()) {
      levels.put(priority, new Level<>(getReservedCount(priority, loopCount)));
    }
  }

  /** Returns true if the caller must start {@code job} now. Otherwise the job is queued. */
  public boolean submitJob(Priority priority, J job) {
    Level<J> level = requireNonNull(levels.get(priority));
    if (tryAcquireWorker(level)) {
      return true;
    }
    level.waitingJobs.add(job);
    return false;
  }

  /** Frees a worker of {@code priority}, and returns the job that the caller must start, if any. */
  public @Nullable J finishJob(Priority priority) {
    Level<J> finished = requireNonNull(levels.get(priority));
    if (finished.runningCount-- > finished.reservedCount) {
      idleSharedCount++;
    }
    for (Level<J> level : levels.values()) {
      if (!level.waitingJobs.isEmpty() && tryAcquireWorker(level)) {
        return level.waitingJobs.removeFirst();
      }
    }
    return null;
  }

  private boolean tryAcquireWorker(Level<J> level) {
    if (level.runningCount >= level.reservedCount) {
      if (idleSharedCount == 0) {
        return false;
      }
      idleSharedCount--;
    }
    level.runningCount++;
    return true;
  }

  private static int getReservedCount(Priority priority, int loopCount) {
    return switch (priority) {
      case CONTROL -> 3; // One for each value that the control plane writes.
      case COMMIT -> 2 * loopCount;
      case DELIVERY, CATCH_UP -> 4;
      case MAINTENANCE -> 2;
    };
  }
}
