package io.tandemlog.storage.file;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats writes on a full disk, which another program may have filled, until it has space. */
public final class SpaceWaiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceWaiter.class);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private SpaceWaiter() {}

  /**
   * Runs {@code write} until it throws no {@link DiskFullException}. That exception is thrown once
   * {@code isCancelled} is true, or the thread is interrupted.
   */
  public static void writeWhenPossible(Runnable write, BooleanSupplier isCancelled) {
    for (boolean hasWaited = false; ; hasWaited = true) {
      try {
        write.run();
        if (hasWaited) {
          LOGGER.warn("The disk has space again, and the waiting write has succeeded");
        }
        return;
      } catch (DiskFullException e) {
        if (isCancelled.getAsBoolean() || Thread.currentThread().isInterrupted()) {
          throw e;
        } else if (!hasWaited) {
          LOGGER.warn("A write waits until the disk has free space: {}", e.getMessage());
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }
}
