package io.tandemlog.server.kernel;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One of a node's event loops. An exception that escapes a task stops the node. */
public interface NodeLoop extends EventLoop {
  /** The most loops that a node can have: a message target holds one bit for each. */
  int MAX_LOOP_COUNT = 31;

  /** Returns this loop's index in the node. Loop 0 also runs the control plane. */
  int getIndex();

  /** Returns this machine's wall clock, which may be wrong and may jump. */
  long getWallMicros();

  /** Returns the recent share of time that the loop spent working, from 0 to 1. */
  default double getUtilization() {
    return 0;
  }

  /**
   * Runs {@code work} on a worker thread, then {@code completion} on this loop. Jobs may finish in
   * any order. Each caller bounds the number of jobs that it has outstanding.
   */
  <T> void runBlocking(WorkClass workClass, Supplier<T> work, Consumer<T> completion);

  /** Each class has its own workers, so that a slower class never delays a faster one. */
  enum WorkClass {
    /** Point lookups that a commit waits for. */
    LOOKUP,
    /** Catch-up reads for follows and replicas. */
    READ,
    /** Verification of stored data. */
    SCRUB,
    /** Checkpoints and cleaning: one worker per node, which runs jobs in submission order. */
    MAINTENANCE
  }
}
