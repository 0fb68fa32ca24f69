package io.tandemlog.server.kernel;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the work of the protocol thread runs. A cycle receives input, runs each {@link
 * Phase}, and gives the time that is left to jobs. An idle node starts a cycle on each event, and a
 * busy one at an interval. A component marks its {@link Task} as ready, and never chooses a delay.
 * See {@code journal/duty-cycle.md}.
 */
public final class LoopScheduler {
  /** The number of items that a job's step should handle, for about 0.1 ms of work. */
  public static final int ITEMS_PER_STEP = 32;

  /** Jobs run until the cycle has taken this long. */
  public static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Jobs that clients wait for get as much time as the phases took, up to this. */
  public static final long MAX_URGENT_SLICE_NANOS = 4 * SLICE_NANOS;

  /** Covers an exchange within one node: two votes, and then the result and the records. */
  private static final int LOCAL_MESSAGE_ROUND_COUNT = 3;

  private final Runner runner;
  private final LoadSignal load;
  private final Map<Phase, ArrayDeque<Runnable>> readyTasks = new EnumMap<>(Phase.class);
  private final Map<Priority, ArrayDeque<Job>> jobs = new EnumMap<>(Priority.class);
  private final List<Task> heldTasks = new ArrayList<>();
  private int readyCount;
  private int jobCount;
  private long earliestDueNanos;
  private long wakeNanos;

  /** The thread, real or simulated, that calls {@link #finishCycle}. */
  public interface Runner extends EventLoop {
    /** Returns false once the node has failed. No further task then runs. */
    boolean isRunning();

    /** Returns how long the current cycle has taken so far. */
    long measureCycleNanos();

    /** Makes sure that a cycle follows, if none is running. */
    void requestCycle();
  }

  /** Long work that is done in steps, so that it delays no heartbeat and no commit. */
  public interface Job {
    /** Handles up to {@link #ITEMS_PER_STEP} items, and returns whether any remain. */
    boolean runStep();
  }

  /** An action that runs once, however often it was marked as ready since its last run. */
  public final class Task {
    private final Phase phase;
    private final Runnable action;
    private final Runnable runAction = this::runAction;
    private long lastRunNanos = runner.getNanos() - Long.MAX_VALUE / 4;
    private long dueNanos;
    private boolean isQueued;
    private boolean isHeld;
    private boolean isListed;

    private Task(Phase phase, Runnable action) {
      this.phase = phase;
      this.action = action;
    }

    public void markReady() {
      markReady(phase.defaultPace);
    }

    /**
     * Runs the action in its phase, once the interval of {@code pace} has passed since its last
     * run.
     */
    public void markReady(Pace pace) {
      if (isQueued) {
        return;
      }
      // Without the margin, a cycle that starts slightly early would add a whole cycle.
      long nextRunNanos = lastRunNanos + load.getIntervalNanos(pace) - load.getCycleNanos() / 4;
      if (nextRunNanos - runner.getNanos() <= 0) {
        enqueueAction();
      } else if (!isHeld || nextRunNanos - dueNanos < 0) {
        holdUntil(nextRunNanos);
      }
    }

    private void holdUntil(long nextRunNanos) {
      isHeld = true;
      dueNanos = nextRunNanos;
      if (heldTasks.isEmpty() || dueNanos - earliestDueNanos < 0) {
        earliestDueNanos = dueNanos;
      }
      if (!isListed) {
        isListed = true;
        heldTasks.add(this);
      }
      runner.requestCycle();
    }

    private void enqueueAction() {
      isHeld = false;
      isQueued = true;
      runInPhase(phase, runAction);
    }

    private void runAction() {
      isQueued = false;
      lastRunNanos = runner.getNanos();
      action.run();
    }
  }

  public LoopScheduler(Runner runner, SchedulerSettings settings) {
    this.runner = runner;
    wakeNanos = runner.getNanos();
    load = new LoadSignal(settings, wakeNanos);
    for (Phase phase : Phase.values()) {
      readyTasks.put(phase, new ArrayDeque<>());
    }
    for (Priority priority : Priority.values()) {
      jobs.put(priority, new ArrayDeque<>());
    }
  }

  public Task createTask(Phase phase, Runnable action) {
    return new Task(phase, action);
  }

  /** Runs {@code action} once, the next time that {@code phase} runs. */
  public void runInPhase(Phase phase, Runnable action) {
    getReadyTasks(phase).add(action);
    readyCount++;
    runner.requestCycle();
  }

  /**
   * Starts {@code job}. Jobs of one priority take turns, and a higher priority gets the time first.
   * Every priority gets at least one step in each cycle.
   */
  public void submit(Priority priority, Job job) {
    requireNonNull(jobs.get(priority)).add(job);
    jobCount++;
    runner.requestCycle();
  }

  /**
   * Returns the recent share of time that the thread spent on work other than jobs, from 0 to 1.
   */
  public double getUtilization() {
    return load.getUtilization();
  }

  /** Returns the present interval between cycles, which is 0 on an idle node. */
  public long getCycleIntervalNanos() {
    return load.getCycleNanos();
  }

  /** Sets the number of sessions that share {@link SchedulerSettings#packetsPerSecond}. */
  public void setSessionCount(int sessionCount) {
    load.setSessionCount(sessionCount);
  }

  /** Returns whether the next cycle has work even without input. */
  public boolean hasReadyWork() {
    return readyCount + jobCount > 0;
  }

  /** Runs the rest of a cycle whose input has been received, and returns how long to pause. */
  public long finishCycle() {
    load.updateIntervals(runner.getNanos());
    releaseDueTasks();
    drainPhase(Phase.HANDLE);
    for (int round = 0; round < LOCAL_MESSAGE_ROUND_COUNT; round++) {
      runPhaseOnce(Phase.LOCAL_MESSAGES);
    }
    runPhaseOnce(Phase.SEAL);
    drainPhase(Phase.SYNC);
    drainPhase(Phase.FLUSH);

    long cycleNanos = runner.measureCycleNanos();
    load.recordWork(cycleNanos);
    if (jobCount > 0) {
      cycleNanos = runJobs(cycleNanos);
    }
    scheduleWakeUp();
    return jobCount > 0 ? 0 : Math.max(0, load.getCycleNanos() - cycleNanos);
  }

  private ArrayDeque<Runnable> getReadyTasks(Phase phase) {
    return requireNonNull(readyTasks.get(phase));
  }

  private void releaseDueTasks() {
    long nowNanos = runner.getNanos();
    if (heldTasks.isEmpty() || earliestDueNanos - nowNanos > 0) {
      return;
    }
    int keptCount = 0;
    for (int i = 0; i < heldTasks.size(); i++) {
      Task task = heldTasks.get(i);
      if (task.isHeld && task.dueNanos - nowNanos <= 0) {
        task.enqueueAction();
      }
      task.isListed = task.isHeld;
      if (task.isHeld) {
        if (keptCount == 0 || task.dueNanos - earliestDueNanos < 0) {
          earliestDueNanos = task.dueNanos;
        }
        heldTasks.set(keptCount++, task);
      }
    }
    heldTasks.subList(keptCount, heldTasks.size()).clear();
  }

  private void drainPhase(Phase phase) {
    runTasks(getReadyTasks(phase), Integer.MAX_VALUE);
  }

  /** Runs the tasks that are ready now, and then the work that they cause. */
  private void runPhaseOnce(Phase phase) {
    ArrayDeque<Runnable> tasks = getReadyTasks(phase);
    runTasks(tasks, tasks.size());
    drainPhase(Phase.HANDLE);
  }

  private void runTasks(ArrayDeque<Runnable> tasks, int maxCount) {
    for (int i = 0; i < maxCount && !tasks.isEmpty() && runner.isRunning(); i++) {
      readyCount--;
      tasks.remove().run();
    }
  }

  /** Returns how long the cycle has taken after the jobs. */
  private long runJobs(long phaseNanos) {
    long urgentEndNanos =
        Math.max(SLICE_NANOS, phaseNanos + Math.min(phaseNanos, MAX_URGENT_SLICE_NANOS));
    long cycleNanos = phaseNanos;
    for (Map.Entry<Priority, ArrayDeque<Job>> level : jobs.entrySet()) {
      long endNanos =
          level.getKey().compareTo(Priority.DELIVERY) <= 0 ? urgentEndNanos : SLICE_NANOS;
      ArrayDeque<Job> queue = level.getValue();
      boolean hasTime = true;
      while (hasTime && !queue.isEmpty() && runner.isRunning()) {
        Job job = queue.remove();
        if (job.runStep()) {
          queue.add(job);
        } else {
          jobCount--;
        }
        cycleNanos = runner.measureCycleNanos();
        hasTime = cycleNanos < endNanos;
      }
    }
    return cycleNanos;
  }

  /** A timer starts the cycle in which the first held task is due. */
  private void scheduleWakeUp() {
    long nowNanos = runner.getNanos();
    if (!heldTasks.isEmpty() && (wakeNanos - nowNanos <= 0 || earliestDueNanos - wakeNanos < 0)) {
      wakeNanos = earliestDueNanos;
      runner.schedule(Math.max(0, wakeNanos - nowNanos), () -> {});
    }
  }
}
