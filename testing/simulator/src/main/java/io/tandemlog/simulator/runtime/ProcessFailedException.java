package io.tandemlog.simulator.runtime;

/** An exception escaped a loop or a worker of a simulated process. */
public final class ProcessFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ProcessFailedException(String hostName, long nanos, RuntimeException cause) {
    super(hostName + " failed at " + Scheduler.formatTime(nanos) + ": " + cause, cause);
  }
}
