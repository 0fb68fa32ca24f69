package io.tandemlog.server.kernel;

import java.util.List;

/**
 * The order of work in one iteration of the loops that share a thread. A message passes from a
 * socket through any of them to another socket within one iteration, and a leader seals at most one
 * entry in it.
 */
public final class Iteration {

  /** Ends the exchange of tasks between loops that keep each other busy. The rest waits. */
  private static final int MAX_ROUND_COUNT = 6;

  /** One loop's queues. Each method empties one of them, and returns whether any task has run. */
  public interface Phases {
    /** Runs the submitted tasks, the due timers and then the deferred work. */
    boolean runTasks();

    boolean runHandOvers();

    boolean runSeals();

    boolean runSends();

    boolean runFlushes();
  }

  private Iteration() {}

  /** Runs the part of an iteration that follows its socket events. */
  public static void runPhases(List<? extends Phases> loops) {
    // Each loop gets the input of all sockets at once, so that it handles it as one batch.
    runHandOvers(loops);
    runRounds(loops);
    boolean hasSealed = false;
    for (int i = 0; i < loops.size(); i++) {
      hasSealed |= loops.get(i).runSeals();
    }
    if (hasSealed) {
      runRounds(loops);
    }
    // A session that another loop owns gets its batches as a task.
    if (runSends(loops)) {
      runHandOvers(loops);
      runRounds(loops);
    }
    // A flush into a tunnel sends a message, whose link then needs a flush.
    boolean hasSent;
    do {
      for (int i = 0; i < loops.size(); i++) {
        loops.get(i).runFlushes();
      }
      hasSent = runSends(loops);
    } while (runHandOvers(loops) || hasSent);
  }

  private static void runRounds(List<? extends Phases> loops) {
    boolean hasRun = true;
    for (int round = 0; round < MAX_ROUND_COUNT && hasRun; round++) {
      hasRun = false;
      for (int i = 0; i < loops.size(); i++) {
        hasRun |= loops.get(i).runTasks();
        hasRun |= loops.get(i).runHandOvers();
      }
    }
  }

  private static boolean runSends(List<? extends Phases> loops) {
    boolean hasRun = false;
    for (int i = 0; i < loops.size(); i++) {
      hasRun |= loops.get(i).runSends();
    }
    return hasRun;
  }

  private static boolean runHandOvers(List<? extends Phases> loops) {
    boolean hasRun = false;
    for (int i = 0; i < loops.size(); i++) {
      hasRun |= loops.get(i).runHandOvers();
    }
    return hasRun;
  }
}
