package io.tandemlog.cli.server;

import io.tandemlog.storage.disk.Libc;
import java.io.PrintStream;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** The log output and the exit of a node's process. No blocked pipe or disk can prevent either. */
final class ProcessLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessLifecycle.class);
  private static final Duration LOG_FLUSH_TIMEOUT = Duration.ofMillis(500);

  private final AsyncLogOutput logOutput;

  private ProcessLifecycle(AsyncLogOutput logOutput) {
    this.logOutput = logOutput;
  }

  /** Replaces {@code System.err}, to which the loggers write. */
  static ProcessLifecycle redirectLogOutput() {
    AsyncLogOutput logOutput = AsyncLogOutput.startWriter(System.err);
    System.setErr(new PrintStream(logOutput, false, System.err.charset()));
    return new ProcessLifecycle(logOutput);
  }

  /** Makes SIGTERM run {@code stopNode}, and end the process after at most {@code timeout}. */
  void addStopHook(Runnable stopNode, Duration timeout) {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopAndExit(stopNode, timeout), "tandem-stop-timeout"));
  }

  /** Ends the process as SIGKILL does, but with {@code exitCode}. */
  void exitImmediately(int exitCode) {
    try {
      flushLogOutput();
      // Runtime.halt runs RocksDB's exit handler, which joins threads that a hung disk blocks.
      Libc.exitProcess(exitCode);
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }

  void flushLogOutput() {
    try {
      logOutput.awaitWritten(LOG_FLUSH_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopAndExit(Runnable stopNode, Duration timeout) {
    LOGGER.info("Stopping, because the process has received SIGTERM, SIGINT or SIGHUP");
    Thread stopThread =
        Thread.ofPlatform()
            .name("tandem-stop")
            .uncaughtExceptionHandler(
                (_, failure) -> {
                  LOGGER.error("the stop has failed", failure);
                  exitImmediately(ExitCode.SOFTWARE);
                })
            .start(stopNode);
    try {
      if (stopThread.join(timeout)) {
        flushLogOutput();
        // The JVM would otherwise report a requested stop as death by a signal.
        Runtime.getRuntime().halt(ExitCode.OK);
      }
      LOGGER.warn("stop-timeout has expired, so the process exits without closing its files");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    exitImmediately(ExitCode.OK);
  }
}
