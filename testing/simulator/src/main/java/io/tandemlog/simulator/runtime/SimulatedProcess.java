package io.tandemlog.simulator.runtime;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.WorkQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run of a program on a {@link SimulatedHost}: its loops, workers and sockets. */
public final class SimulatedProcess {
  private static final long MIN_SLICE_NANOS = 5 * Scheduler.MILLISECOND;
  private static final long MAX_SLICE_NANOS = 30 * Scheduler.MILLISECOND;

  final Scheduler scheduler;
  final SimulatedHost host;

  /** The origin of {@code getNanos}, which differs between processes. */
  final long monotonicOffsetNanos;

  final Cycle cycle;

  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final TrackingAllocator allocator = new TrackingAllocator();
  private final ArrayDeque<Runnable> storeJobs = new ArrayDeque<>();
  private final WorkQueue<Runnable> workQueue;
  private long directRoomBytes = Long.MAX_VALUE;
  private List<Runnable> pausedTasks = new ArrayList<>();
  private List<Runnable> blockedJobs = new ArrayList<>();
  private Predicate<RuntimeException> failureHandler = _ -> false;
  private Runnable taskListener = () -> {};
  private long workDelayNanos = 300 * Scheduler.MICROSECOND;
  private long wakeDelayNanos = 50 * Scheduler.MICROSECOND;
  private long computationNanos;
  private long lastSampleNanos;
  private boolean isAlive = true;
  private boolean isPaused;
  private double stoppedShare;
  private boolean isSlicing;
  private boolean isDescheduled;
  private boolean areWorkersBlocked;
  private long backgroundDelayNanos;

  SimulatedProcess(SimulatedHost host, int loopCount) {
    this.host = host;
    workQueue = new WorkQueue<>(loopCount);
    scheduler = host.network.scheduler;
    monotonicOffsetNanos = scheduler.getRandom().nextLong(1L << 50) - scheduler.getNanos();
    lastSampleNanos = scheduler.getNanos() + monotonicOffsetNanos;
    cycle = new Cycle(host.cycleSettings, lastSampleNanos);
    for (int i = 0; i < loopCount; i++) {
      loops.add(new SimulatedLoop(this, i));
    }
  }

  public NodeLoop getLoop(int index) {
    return loops.get(index);
  }

  public List<NodeLoop> getLoops() {
    return List.copyOf(loops);
  }

  public SimulatedHost getHost() {
    return host;
  }

  public TrackingAllocator getAllocator() {
    return allocator;
  }

  /** Sets the size of the largest buffer for which the loops report room. */
  public void setDirectRoomBytes(long directRoomBytes) {
    this.directRoomBytes = directRoomBytes;
  }

  long getDirectRoomBytes() {
    return directRoomBytes;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /**
   * Accepts connections to {@code HOST:port} until the process ends. Each is owned by a random
   * loop, on which {@code acceptor} creates its handler before {@code onOpen}.
   */
  public void listen(int port, Function<NodeLoop, ConnectionHandler> acceptor) {
    host.network.addListener(host.getName() + ":" + port, this, acceptor);
  }

  /** Ends the process as SIGKILL does: the kernel closes its sockets, so peers notice. */
  public void crash() {
    stop(true);
  }

  /** Cuts the host's power: peers hear nothing until a process starts on it again. */
  public void powerOff() {
    host.isPoweredOn = false;
    stop(false);
  }

  /** Freezes loops and workers, as SIGSTOP does. The kernel still accepts connections and data. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    runPausedTasks();
  }

  private void runPausedTasks() {
    List<Runnable> tasks = pausedTasks;
    pausedTasks = new ArrayList<>();
    tasks.forEach(task -> schedule(drawWakeDelay(), task));
  }

  /** Stops the process for {@code share} of the time in short slices, as a busy hypervisor does. */
  public void setStoppedShare(double share) {
    stoppedShare = share;
    if (!isSlicing) {
      runSlice();
    }
  }

  private void runSlice() {
    isSlicing = stoppedShare > 0 && isAlive;
    if (isSlicing) {
      long stoppedNanos = scheduler.getRandom().nextLong(MIN_SLICE_NANOS, MAX_SLICE_NANOS);
      isDescheduled = true;
      scheduler.schedule(
          stoppedNanos,
          () -> {
            isDescheduled = false;
            runPausedTasks();
          });
      scheduler.schedule((long) (stoppedNanos / stoppedShare), this::runSlice);
    }
  }

  /** Sets a further delay for disk jobs of low priority, as on a machine that lacks CPU. */
  public void setBackgroundDelayNanos(long delayNanos) {
    backgroundDelayNanos = delayNanos;
  }

  /** Sets the typical delay before a worker's job runs, and before it completes. */
  public void setWorkDelayNanos(long workDelayNanos) {
    this.workDelayNanos = workDelayNanos;
  }

  /**
   * Sets the typical delay before a loop with input iterates. Longer delays make larger batches.
   */
  public void setWakeDelayNanos(long wakeDelayNanos) {
    this.wakeDelayNanos = wakeDelayNanos;
  }

  /** Sets the time that each {@code runComputation} job takes, besides the delays of any job. */
  public void setComputationNanos(long computationNanos) {
    this.computationNanos = computationNanos;
  }

  /** Stops or resumes one loop, as a system call that blocks its thread does. */
  public void setLoopBlocked(int index, boolean isBlocked) {
    loops.get(index).setBlocked(isBlocked);
  }

  /** Stops or resumes the disk workers and the store worker, as a hung disk does. */
  public void setWorkersBlocked(boolean areWorkersBlocked) {
    this.areWorkersBlocked = areWorkersBlocked;
    List<Runnable> jobs = blockedJobs;
    blockedJobs = new ArrayList<>();
    jobs.forEach(this::scheduleJob);
  }

  /**
   * Sets the handler of exceptions that escape a task. If it returns true the process crashes and
   * the run continues; otherwise, and by default, the exception ends the run.
   */
  public void setFailureHandler(Predicate<RuntimeException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Sets what runs after each loop iteration and each job. */
  public void setTaskListener(Runnable taskListener) {
    this.taskListener = taskListener;
  }

  /** Runs {@code task} on a thread of this process: late if it is paused, never if it has ended. */
  public void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> runTask(task));
  }

  long drawWakeDelay() {
    return scheduler.drawDelay(wakeDelayNanos);
  }

  SimulatedLoop pickLoop() {
    return loops.get(scheduler.getRandom().nextInt(loops.size()));
  }

  void sampleLoad(long nowNanos) {
    if (nowNanos - lastSampleNanos >= Cycle.SAMPLE_NANOS) {
      cycle.recordLoad(nowNanos - lastSampleNanos, host.loopUtilization);
      lastSampleNanos = nowNanos;
    }
  }

  <T> void runBlocking(
      SimulatedLoop loop, Priority priority, Supplier<T> work, Consumer<T> completion) {
    Runnable undelayedJob = createJob(loop, work, completion, () -> finishDiskJob(priority));
    boolean isDelayed = backgroundDelayNanos > 0 && priority.compareTo(Priority.COMMIT) > 0;
    Runnable job = isDelayed ? () -> schedule(backgroundDelayNanos, undelayedJob) : undelayedJob;
    if (workQueue.submitJob(priority, job)) {
      scheduleJob(job);
    }
  }

  <T> void runInStoreOrder(SimulatedLoop loop, Supplier<T> work, Consumer<T> completion) {
    storeJobs.add(createJob(loop, work, completion, this::finishStoreJob));
    if (storeJobs.size() == 1) {
      scheduleJob(storeJobs.getFirst());
    }
  }

  <T> void runComputation(SimulatedLoop loop, Supplier<T> work, Consumer<T> completion) {
    schedule(
        computationNanos + scheduler.drawDelay(workDelayNanos),
        createJob(loop, work, completion, () -> {}));
  }

  private <T> Runnable createJob(
      SimulatedLoop loop, Supplier<T> work, Consumer<T> completion, Runnable onFinished) {
    return () -> {
      T result = work.get();
      schedule(
          scheduler.drawDelay(workDelayNanos),
          () -> {
            loop.execute(() -> completion.accept(result));
            onFinished.run();
          });
    };
  }

  private void finishDiskJob(Priority priority) {
    Runnable nextJob = workQueue.finishJob(priority);
    if (nextJob != null) {
      scheduleJob(nextJob);
    }
  }

  private void finishStoreJob() {
    storeJobs.removeFirst();
    if (!storeJobs.isEmpty()) {
      scheduleJob(storeJobs.getFirst());
    }
  }

  private void scheduleJob(Runnable job) {
    schedule(
        scheduler.drawDelay(workDelayNanos),
        () -> {
          if (areWorkersBlocked) {
            blockedJobs.add(job);
          } else {
            job.run();
          }
        });
  }

  private void runTask(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (isPaused || isDescheduled) {
      pausedTasks.add(task);
      return;
    }
    try {
      scheduler.activeHostName = host.getName();
      task.run();
      taskListener.run();
    } catch (RuntimeException e) {
      if (!failureHandler.test(e)) {
        throw new ProcessFailedException(host.getName(), scheduler.getNanos(), e);
      }
      scheduler.trace(() -> host + " stopped: " + e);
      crash();
    }
  }

  private void stop(boolean isClosingSockets) {
    if (isAlive) {
      isAlive = false;
      host.network.removeProcess(this, isClosingSockets);
    }
  }
}
