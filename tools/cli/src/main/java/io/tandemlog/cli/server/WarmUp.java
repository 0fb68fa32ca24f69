package io.tandemlog.cli.server;

import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ThreadNiceness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code of leaders, gateways and failovers on a {@link WarmUpCluster}, so that the JVM has
 * loaded and compiled it before the real node needs it. See {@code journal/decisions/warm-up.md}.
 */
final class WarmUp {
  static final String DIRECTORY_NAME = "tandem.warm-up";

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Threads join their creator's group, so it has those of the private nodes too. */
  private static final ThreadGroup PRIVATE_THREADS = new ThreadGroup("tandem-warm-up");

  /** The private nodes then fit in the part of the heap that the real node's budgets leave free. */
  private static final long MIN_HEAP_BYTES = 512 << 20;

  private static final long MIN_FREE_DISK_BYTES = 2L << 30;

  /** The two together stay below the 30 s for which a rollout waits for a node's leaderships. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int QUIET_POLL_COUNT = 10;

  private WarmUp() {}

  /** Returns whether the calling thread belongs to the private cluster, whose log is dropped. */
  static boolean isPrivateThread() {
    return PRIVATE_THREADS.equals(Thread.currentThread().getThreadGroup());
  }

  /**
   * Starts the warm-up in the background, if {@code isEnabled} and the node has the memory and the
   * disk space. In any case it deletes the files of an earlier one that was killed.
   */
  static void startWarmUp(Server server, Path dataDirectory, boolean isEnabled) {
    boolean shouldRun = isEnabled && Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES;
    Node node = server.getNode();
    node.setWarmingUp(shouldRun);
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    Runnable task =
        () -> {
          try {
            LocalCluster.deleteRecursively(directory);
            if (shouldRun
                && Files.getFileStore(dataDirectory).getUsableSpace() >= MIN_FREE_DISK_BYTES) {
              waitForCatchUp(server);
              long startNanos = System.nanoTime();
              runInPrivateThread(directory, LOAD_TIMEOUT);
              LOGGER.info(
                  "The warm-up has finished in {} ms",
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            }
          } catch (IOException | ExecutionException | InterruptedException e) {
            LOGGER.info("The node continues without a complete warm-up: {}", e.getMessage());
          } finally {
            node.setWarmingUp(false);
          }
        };
    Thread.ofPlatform().name("tandem-warm-up").daemon().start(task);
  }

  /** Returns the number of committed exchanges, and leaves no {@code directory}. */
  static int runInPrivateThread(Path directory, Duration timeout)
      throws IOException, ExecutionException, InterruptedException {
    FutureTask<Integer> task = new FutureTask<>(() -> runPhases(directory, timeout));
    Thread.ofPlatform().group(PRIVATE_THREADS).name("tandem-warm-up-load").daemon().start(task);
    try {
      return task.get();
    } finally {
      LocalCluster.deleteRecursively(directory);
    }
  }

  /** A node that catches up needs all its processors. */
  private static void waitForCatchUp(Server server) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    int quietPollCount = 0;
    while (quietPollCount < QUIET_POLL_COUNT && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL);
      boolean isCatchingUp =
          CompletableFuture.supplyAsync(
                  server.getNode()::isCatchingUp, server.getLoops().getFirst()::execute)
              .completeOnTimeout(true, POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
              .join();
      quietPollCount = isCatchingUp ? 0 : quietPollCount + 1;
    }
  }

  private static int runPhases(Path directory, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    ThreadNiceness.raiseForBackgroundWork();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (WarmUpCluster cluster = new WarmUpCluster(directory)) {
      WarmUpLoad load = new WarmUpLoad(cluster.formCluster(deadlineNanos), deadlineNanos);
      load.runPhase(() -> {});
      load.runPhase(cluster.getServer(2)::close);
      cluster.startNode(2);
      load.runPhase(() -> {});
      load.runPhase(cluster.getServer(1)::kill);
      return load.getCommittedCount();
    }
  }
}
