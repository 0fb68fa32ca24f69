package io.tandemlog.protocol.transport.netty;

import java.util.Queue;
import java.util.function.Consumer;

/**
 * A loop whose iterations the subclass runs in steps, on the loop's home thread or on another. Only
 * the thread that has the loop calls these methods, except where noted.
 */
public abstract class MovableEventLoop extends NettyEventLoop {

  protected MovableEventLoop(String threadName, Consumer<Throwable> failureHandler) {
    super(threadName, failureHandler);
  }

  /** The body of the home thread, which must end with {@link #closeChannels}. */
  @Override
  protected abstract void runThread();

  /** Starts an iteration with its socket events. With {@code mayWait} it waits for some work. */
  public final void pollSockets(boolean mayWait) {
    long maxWaitNanos = beginIteration();
    getSteppedLoop().pollSockets(mayWait ? maxWaitNanos : NO_WAIT);
  }

  /** Makes the timers that are due part of the next {@link #runTasks}. */
  public final void collectTimers() {
    collectSubmittedTasks();
    collectDueTimers(getNanos());
  }

  /** Runs the submitted tasks and then the deferred work, and returns whether there were any. */
  public final boolean runTasks() {
    return runTasksAndWork();
  }

  /** Runs the deferred flushes, and returns whether there were any. */
  public final boolean runFlushes() {
    return runDeferredFlushes();
  }

  /** Gives the loop to {@code thread}, between two iterations. */
  public final void moveToThread(Thread thread) {
    getSteppedLoop().moveToThread(thread);
  }

  /** Ends the current or the next wait of {@link #pollSockets}. May be called on any thread. */
  public final void wakeUp() {
    ioLoop.wakeUp();
  }

  public final Thread getHomeThread() {
    return homeThread;
  }

  /** Returns whether the loop has been closed or aborted, or has failed. */
  public final boolean isEnding() {
    return !isRunning();
  }

  /** Stops the loop for an exception that has escaped one of these methods. */
  public final void reportFailure(Throwable cause) {
    fail(cause);
  }

  public final void closeChannels() {
    getSteppedLoop().closeChannels();
  }

  /** Runs and removes {@code tasks} until the loop stops, and returns whether any has run. */
  protected final boolean runQueue(Queue<Runnable> tasks) {
    return runAll(tasks);
  }

  private SteppedIoLoop getSteppedLoop() {
    return (SteppedIoLoop) ioLoop;
  }
}
