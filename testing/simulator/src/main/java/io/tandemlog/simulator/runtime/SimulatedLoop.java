package io.tandemlog.simulator.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Phase;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.SchedulerSettings;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A {@link NodeLoop} whose cycles are events of the {@link Scheduler}. */
final class SimulatedLoop implements NodeLoop, LoopScheduler.Runner {
  private static final int MAX_TASKS_PER_CYCLE = 1_000_000;

  /** What the scheduler is told that one step of a job has taken. */
  private static final long STEP_NANOS = 30 * Scheduler.MICROSECOND;

  /** The longest slice, and the one step that each priority always gets. */
  private static final long MAX_STEPS_PER_CYCLE =
      LoopScheduler.MAX_URGENT_SLICE_NANOS / STEP_NANOS + Priority.values().length;

  final SimulatedProcess process;
  private final RandomGenerator random;
  private final LoopScheduler loopScheduler;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable cycle = this::runCycle;
  private boolean isCyclePending;
  private int cycleTaskCount;
  private int cycleStepCount;
  private long cycleStartNanos;
  private long cycleWorkNanos;
  private long pauseNanos;

  SimulatedLoop(SimulatedProcess process, SchedulerSettings settings) {
    this.process = process;
    random = process.scheduler.splitRandom();
    cycleStartNanos = getNanos();
    loopScheduler = new LoopScheduler(this, settings);
  }

  @Override
  public LoopScheduler getScheduler() {
    return loopScheduler;
  }

  @Override
  public long getWallMicros() {
    return process.host.getWallMicros();
  }

  @Override
  public long getNanos() {
    return process.scheduler.getNanos() + process.monotonicOffsetNanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return process.getAllocator();
  }

  @Override
  public void execute(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      requestCycle();
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.scheduler.schedule(delayNanos, () -> execute(task));
  }

  @Override
  public void deferWork(Runnable task) {
    loopScheduler.runInPhase(Phase.HANDLE, task);
  }

  @Override
  public void deferFlush(Runnable task) {
    loopScheduler.runInPhase(Phase.FLUSH, task);
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    process.host.network.connect(this, address, handler);
  }

  @Override
  public <T> void runBlocking(Priority priority, Supplier<T> work, Consumer<T> completion) {
    process.runBlocking(priority, work, completion);
  }

  @Override
  public <T> void runInStoreOrder(Supplier<T> work, Consumer<T> completion) {
    process.runInStoreOrder(work, completion);
  }

  @Override
  public <T> void runComputation(Supplier<T> work, Consumer<T> completion) {
    process.runComputation(work, completion);
  }

  /** The scheduler asks before each task, so this also detects a cycle that never ends. */
  @Override
  public boolean isRunning() {
    if (++cycleTaskCount > MAX_TASKS_PER_CYCLE) {
      throw new IllegalStateException("livelock: the deferred tasks of a cycle never end");
    }
    return process.isAlive();
  }

  /**
   * The scheduler measures after the phases, and after each step. The simulated clock stands still.
   */
  @Override
  public long measureCycleNanos() {
    if (cycleStepCount > MAX_STEPS_PER_CYCLE) {
      throw new IllegalStateException(
          "the jobs of a cycle exceed their slice of " + MAX_STEPS_PER_CYCLE + " steps");
    }
    process.reportStepCount(cycleStepCount++);
    cycleWorkNanos += STEP_NANOS;
    return cycleWorkNanos - STEP_NANOS;
  }

  @Override
  public void requestCycle() {
    if (!isCyclePending && process.isAlive()) {
      isCyclePending = true;
      long remainingPauseNanos = cycleStartNanos + pauseNanos - getNanos();
      process.schedule(Math.max(remainingPauseNanos, process.drawWakeDelay()), cycle);
    }
  }

  private void runCycle() {
    cycleWorkNanos = (long) (process.host.loopUtilization * (getNanos() - cycleStartNanos));
    cycleStartNanos = getNanos();
    cycleTaskCount = 0;
    cycleStepCount = 0;
    for (int remainingCount = tasks.size();
        remainingCount > 0 && process.isAlive();
        remainingCount--) {
      tasks.remove().run();
    }
    long idleNanos = loopScheduler.finishCycle();
    pauseNanos = idleNanos == 0 ? 0 : cycleWorkNanos + idleNanos;
    isCyclePending = false;
    if (!tasks.isEmpty() || loopScheduler.hasReadyWork()) {
      requestCycle();
    }
  }
}
