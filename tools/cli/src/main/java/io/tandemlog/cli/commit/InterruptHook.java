package io.tandemlog.cli.commit;

import io.tandemlog.cli.io.Console;
import io.tandemlog.client.TandemClient;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Delays the exit after SIGINT, SIGTERM or SIGHUP until every submitted commit has a result. */
final class InterruptHook implements AutoCloseable {
  /** How long commits in flight may take to finish, before they are reported as they stand. */
  private static final long COMMIT_TIMEOUT_SECONDS = 5;

  /** Bounds the wait for a reader of standard output that has stalled. */
  private static final long OUTPUT_TIMEOUT_SECONDS = 10;

  private final CountDownLatch resultsWritten = new CountDownLatch(1);
  private final Thread hook;

  /** {@code inputStopper} makes the command submit nothing more. It runs on the hook's thread. */
  InterruptHook(Console console, TandemClient client, Runnable inputStopper) {
    hook = new Thread(() -> finishCommits(console, client, inputStopper), "commit-interrupt");
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** Lets the process exit. The caller has flushed its results. */
  @Override
  public void close() {
    resultsWritten.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running.
    }
  }

  private void finishCommits(Console console, TandemClient client, Runnable inputStopper) {
    try {
      inputStopper.run();
      if (!resultsWritten.await(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        client.abort();
        if (!resultsWritten.await(OUTPUT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
          console.printNotice(
              "standard output is blocked; lines without a result may be committed");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
