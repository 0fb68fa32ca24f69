package io.tandemlog.simulator.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.Iteration;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link NodeLoop} whose iterations are events of the {@link Scheduler}. */
final class SimulatedLoop implements NodeLoop, Iteration.Phases {
  private static final int MAX_DEFERRED_TASKS_PER_ITERATION = 1_000_000;

  final SimulatedProcess process;
  private final int index;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredWork = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredFlushes = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredHandOvers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredSeals = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredSends = new ArrayDeque<>();
  private long lastIterationNanos = Long.MIN_VALUE / 2;
  private final Runnable iteration = this::runIteration;
  private boolean isIterationPending;
  private boolean isBlocked;

  /** The time that the input of the latest iteration takes. */
  private long workNanos;

  private double utilization;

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
    return Math.max(utilization, process.host.loopUtilization);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean hasDirectMemoryFor(long bytes) {
    return bytes <= process.getDirectRoomBytes();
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
  public Cycle getCycle() {
    return process.cycle;
  }

  @Override
  public void deferHandOver(Runnable task) {
    enqueue(deferredHandOvers, task);
  }

  @Override
  public void deferSeal(Runnable task) {
    enqueue(deferredSeals, task);
  }

  @Override
  public boolean runTasks() {
    boolean hasRunTasks = runTasks(tasks, tasks.size());
    return drainQueue(deferredWork) || hasRunTasks;
  }

  @Override
  public void deferSend(Runnable task) {
    enqueue(deferredSends, task);
  }

  @Override
  public boolean runHandOvers() {
    return drainQueue(deferredHandOvers);
  }

  @Override
  public boolean runSeals() {
    return drainQueue(deferredSeals);
  }

  @Override
  public boolean runSends() {
    return drainQueue(deferredSends);
  }

  @Override
  public boolean runFlushes() {
    return drainQueue(deferredFlushes);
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

  @Override
  public <T> void runTransfer(Function<UrlClient, T> work, Consumer<T> completion) {
    SimulatedNetwork network = process.host.network;
    Runnable transfer =
        () -> process.runComputation(this, () -> runRequests(work, completion), Runnable::run);
    if (network.transferDelayNanos == 0) {
      transfer.run();
    } else {
      process.schedule(network.transferDelayNanos, transfer);
    }
  }

  /**
   * Returns the task that completes {@code work}, after the time of its requests to the archive.
   */
  private <T> Runnable runRequests(Function<UrlClient, T> work, Consumer<T> completion) {
    SimulatedNetwork network = process.host.network;
    network.getArchive().takeElapsedNanos();
    T result = work.apply(network.getObjectStore());
    long elapsedNanos = network.getArchive().takeElapsedNanos();
    Runnable task = () -> completion.accept(result);
    return elapsedNanos == 0 ? task : () -> schedule(elapsedNanos, task);
  }

  @Override
  public @Nullable ObjectStore getArchive() {
    return process.host.archive;
  }

  void chargeInput(int byteCount) {
    workNanos += byteCount * process.host.inputNanosPerByte;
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
      long startNanos =
          Math.max(
              lastIterationNanos + workNanos, process.cycle.getIterationNanos(lastIterationNanos));
      long pauseNanos = Math.max(0, startNanos - getNanos());
      process.schedule(pauseNanos + process.drawWakeDelay(), iteration);
    }
  }

  private void runIteration() {
    if (isBlocked) {
      isIterationPending = false;
      return;
    }
    long elapsedNanos = Math.max(1, getNanos() - lastIterationNanos);
    utilization =
        Cycle.updateAverage(
            utilization, Math.min(1, (double) workNanos / elapsedNanos), elapsedNanos);
    workNanos = 0;
    lastIterationNanos = getNanos();
    process.sampleLoad(lastIterationNanos);
    Iteration.runPhases(List.of(this));
    isIterationPending = false;
    if (!tasks.isEmpty() || !deferredWork.isEmpty() || !deferredSeals.isEmpty()) {
      requestIteration();
    }
  }

  private boolean drainQueue(ArrayDeque<Runnable> queue) {
    boolean hasRun = runTasks(queue, MAX_DEFERRED_TASKS_PER_ITERATION);
    if (!queue.isEmpty() && process.isAlive()) {
      throw new IllegalStateException("livelock: deferred tasks of loop " + index + " never end");
    }
    return hasRun;
  }

  private boolean runTasks(ArrayDeque<Runnable> queue, int maxTaskCount) {
    int taskCount = 0;
    for (; taskCount < maxTaskCount && !queue.isEmpty() && process.isAlive(); taskCount++) {
      queue.remove().run();
    }
    return taskCount > 0;
  }
}
