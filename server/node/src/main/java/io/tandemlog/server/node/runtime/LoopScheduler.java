package io.tandemlog.server.node.runtime;

import io.tandemlog.server.kernel.Cycle;
import io.tandemlog.server.kernel.Iteration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a node's loops on their threads, once per {@link Cycle}. With K threads in use, loop I runs
 * on the home thread of loop I modulo K. A loop moves between two of its iterations, and no thread
 * waits for another.
 */
final class LoopScheduler {

  private final Cycle cycle;
  private final List<LoopThread> threads = new ArrayList<>();
  private final Policy policy;
  private final HeadroomPolicy headroomPolicy;
  private volatile long lastSampleNanos = System.nanoTime();
  private volatile int threadCount;

  /** Changes when a thread has to check which loops it runs. */
  private volatile int assignmentVersion;

  /** Once a loop ends, all return to their home threads, which close them. Guarded by this. */
  private boolean isEnding;

  /** Chooses the number of threads; see {@link ThreadCountPolicy#selectThreadCount}. */
  interface Policy {
    int selectThreadCount(long nowNanos, boolean canShare, double utilization, double usedCores);
  }

  /** The home thread of one loop. */
  private static final class LoopThread {
    final ThreadedLoop homeLoop;
    final LoopLoad load;

    /** The thread that runs {@code homeLoop}. Guarded by the scheduler. */
    LoopThread host = this;

    boolean hasEnded;

    LoopThread(ThreadedLoop homeLoop) {
      this.homeLoop = homeLoop;
      load = new LoopLoad(homeLoop.getHomeThread());
    }
  }

  LoopScheduler(Cycle cycle, int loopCount, Policy policy, HeadroomPolicy headroomPolicy) {
    this.headroomPolicy = headroomPolicy;
    this.cycle = cycle;
    this.policy = policy;
    threadCount = loopCount;
  }

  /** Adds the loop with the next index, before any thread starts. */
  void addLoop(ThreadedLoop loop) {
    threads.add(new LoopThread(loop));
  }

  Cycle getCycle() {
    return cycle;
  }

  /** Returns the duration of the iterations on the thread of loop 0. Called on that thread. */
  long getFirstThreadWorkNanos() {
    return threads.getFirst().load.getTotalWorkNanos();
  }

  /** Returns a loop's even share of the utilization of the thread that runs it. */
  double getUtilization(int loopIndex) {
    int count = threadCount;
    int threadIndex = loopIndex % count;
    return threads.get(threadIndex).load.getUtilization()
        / Math.ceilDiv(threads.size() - threadIndex, count);
  }

  /** The body of the home thread of the loop {@code loopIndex}. */
  void runThread(int loopIndex) {
    LoopThread thread = threads.get(loopIndex);
    List<ThreadedLoop> loops = List.of();
    int seenVersion = -1;
    while (true) {
      if (seenVersion != assignmentVersion || isAnyLoopEnding(loops)) {
        seenVersion = assignmentVersion;
        loops = reassignLoops(thread);
        if (thread.hasEnded) {
          break;
        }
      }
      if (loops.isEmpty()) {
        LockSupport.park();
        continue;
      }
      try {
        runIteration(thread, loops);
      } catch (Throwable e) {
        loops.forEach(loop -> loop.reportFailure(e));
      }
    }
    thread.homeLoop.closeChannels();
  }

  private void runIteration(LoopThread thread, List<ThreadedLoop> loops) {
    for (int i = 0; i < loops.size(); i++) {
      loops.get(i).pollSockets(loops.size() == 1);
    }
    // A loop's clock starts at its first socket event, so neither a wait nor an empty poll is work.
    long startNanos = Long.MAX_VALUE;
    for (int i = 0; i < loops.size(); i++) {
      loops.get(i).collectTimers();
      startNanos = Math.min(startNanos, loops.get(i).getNanos());
    }
    if (startNanos - lastSampleNanos >= Cycle.SAMPLE_NANOS) {
      sampleLoad(startNanos);
    }
    Iteration.runPhases(loops);
    long endNanos = System.nanoTime();
    thread.load.recordWork(
        endNanos - startNanos, cycle.getRequiredWorkNanos(endNanos - startNanos));
    // Threads that woke together would each get the other's tasks a whole cycle late.
    long phaseNanos = cycle.getLengthNanos() * thread.homeLoop.getIndex() / threads.size();
    long pauseNanos = cycle.getIterationNanos(startNanos - phaseNanos) + phaseNanos - endNanos;
    if (pauseNanos > 0) {
      LockSupport.parkNanos(pauseNanos);
    }
  }

  private static boolean isAnyLoopEnding(List<ThreadedLoop> loops) {
    for (int i = 0; i < loops.size(); i++) {
      if (loops.get(i).isEnding()) {
        return true;
      }
    }
    return false;
  }

  private synchronized void sampleLoad(long nowNanos) {
    long elapsedNanos = nowNanos - lastSampleNanos;
    if (elapsedNanos < Cycle.SAMPLE_NANOS) {
      return;
    }
    lastSampleNanos = nowNanos;
    double utilization = 0;
    double requiredUtilization = 0;
    double usedCores = 0;
    for (LoopThread thread : threads) {
      thread.load.takeSample(elapsedNanos);
      utilization = Math.max(utilization, thread.load.getOwnUtilization());
      requiredUtilization = Math.max(requiredUtilization, thread.load.getRequiredUtilization());
      usedCores += thread.load.getUsedCores();
    }
    cycle.setHeadroom(headroomPolicy.selectHeadroom(nowNanos, usedCores));
    cycle.recordLoad(elapsedNanos, utilization);
    setThreadCount(
        policy.selectThreadCount(
            nowNanos, cycle.canShareThreads(nowNanos), requiredUtilization, usedCores));
  }

  private void setThreadCount(int count) {
    int newCount = isEnding ? threads.size() : count;
    if (newCount != threadCount) {
      threadCount = newCount;
      announceChange();
    }
  }

  /**
   * Hands over the loops that no longer belong on {@code thread}, and returns those that it runs.
   */
  private synchronized List<ThreadedLoop> reassignLoops(LoopThread thread) {
    thread.hasEnded = thread.host.equals(thread) && thread.homeLoop.isEnding();
    if (threads.stream().anyMatch(home -> home.host.equals(thread) && home.homeLoop.isEnding())) {
      isEnding = true;
      setThreadCount(threads.size());
    }
    List<ThreadedLoop> loops = new ArrayList<>();
    for (LoopThread home : threads) {
      if (home.host.equals(thread)) {
        home.host = threads.get(home.homeLoop.getIndex() % threadCount);
        if (home.host.equals(thread)) {
          loops.add(home.homeLoop);
        } else {
          home.homeLoop.moveToThread(home.host.homeLoop.getHomeThread());
          announceChange();
        }
      }
    }
    return loops;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Every writer holds the lock.
  private void announceChange() {
    assignmentVersion++;
    for (LoopThread thread : threads) {
      thread.homeLoop.wakeUp();
      LockSupport.unpark(thread.homeLoop.getHomeThread());
    }
  }
}
