package io.tandemlog.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews a directory's {@link CreationTimeFile} on request, and from the first request on also
 * periodically and at the close. A failure is only logged. Thread-safe.
 */
final class CreationTimeRenewer implements AutoCloseable {
  /** A copy that is taken this long before a crash is detected. Each renewal costs two syncs. */
  private static final long INTERVAL_SECONDS = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(CreationTimeRenewer.class);

  private final Path directory;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("file-time").daemon().factory());
  private boolean isStarted;
  private boolean hasFailed;

  CreationTimeRenewer(Path directory) {
    this.directory = directory;
  }

  /** Blocks. */
  synchronized void renewFile() {
    if (executor.isShutdown()) {
      return;
    } else if (!isStarted) {
      isStarted = true;
      var _ =
          executor.scheduleWithFixedDelay(
              this::renewFile, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
    try {
      CreationTimeFile.renewFile(directory);
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("Cannot write {}: {}", directory.resolve(CreationTimeFile.NAME), e.toString());
      }
      hasFailed = true;
    }
  }

  @Override
  public synchronized void close() {
    if (isStarted) {
      renewFile();
    }
    executor.shutdown();
  }
}
