package io.tandemlog.simulator.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A {@link NodeLoop} whose iterations are events of the {@link Scheduler}. */
final class SimulatedLoop implements NodeLoop {
  private static final int MAX_DEFERRED_TASKS_PER_ITERATION = 1_000_000;

  final SimulatedProcess process;
  private final int index;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredWork = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredFlushes = new ArrayDeque<>();
  private final Runnable iteration = this::runIteration;
  private boolean isIterationPending;
  private boolean isBlocked;

  SimulatedLoop(SimulatedProcess process, int index) {
    this.process = process;
    this.index = index;
    random = process.scheduler.splitRandom();
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public void onReplicaFailure(RuntimeException failure) {
    if (!process.host.areReplicaFailuresAllowed) {
      throw failure;
    }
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
  public double getUtilization() {
    return process.host.loopUtilization;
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
    enqueue(tasks, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.scheduler.schedule(delayNanos, () -> execute(task));
  }

  @Override
  public void deferWork(Runnable task) {
    enqueue(deferredWork, task);
  }

  @Override
  public void deferFlush(Runnable task) {
    enqueue(deferredFlushes, task);
  }

  @Override
  public void connect(String address, ConnectionHandler handler) {
    process.host.network.connect(this, address, handler);
  }

  @Override
  public <T> void runBlocking(Priority priority, Supplier<T> work, Consumer<T> completion) {
    process.runBlocking(this, priority, work, completion);
  }

  @Override
  public <T> void runInStoreOrder(Supplier<T> work, Consumer<T> completion) {
    process.runInStoreOrder(this, work, completion);
  }

  @Override
  public <T> void runComputation(Supplier<T> work, Consumer<T> completion) {
    process.runComputation(this, work, completion);
  }

  void setBlocked(boolean isBlocked) {
    this.isBlocked = isBlocked;
    requestIteration();
  }

  private void enqueue(ArrayDeque<Runnable> queue, Runnable task) {
    if (process.isAlive()) {
      queue.add(task);
      requestIteration();
    }
  }

  private void requestIteration() {
    if (!isIterationPending) {
      isIterationPending = true;
      process.schedule(process.drawWakeDelay(), iteration);
    }
  }

  private void runIteration() {
    if (isBlocked) {
      isIterationPending = false;
      return;
    }
    runTasks(tasks, tasks.size());
    runTasks(deferredWork, MAX_DEFERRED_TASKS_PER_ITERATION);
    boolean isWorkLeft = !deferredWork.isEmpty();
    runTasks(deferredFlushes, MAX_DEFERRED_TASKS_PER_ITERATION);
    if ((isWorkLeft || !deferredFlushes.isEmpty()) && process.isAlive()) {
      throw new IllegalStateException("livelock: deferred tasks of loop " + index + " never end");
    }
    isIterationPending = false;
    if (!tasks.isEmpty() || !deferredWork.isEmpty()) {
      requestIteration();
    }
  }

  private void runTasks(ArrayDeque<Runnable> queue, int maxTaskCount) {
    for (int i = 0; i < maxTaskCount && !queue.isEmpty() && process.isAlive(); i++) {
      queue.remove().run();
    }
  }
}
