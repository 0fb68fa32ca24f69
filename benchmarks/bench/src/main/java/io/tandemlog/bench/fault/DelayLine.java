package io.tandemlog.bench.fault;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes bytes to a stream in order, each part after its own delay. One thread calls it. */
final class DelayLine implements AutoCloseable {
  private static final int MAX_QUEUED_BYTES = 64 << 20;

  private final OutputStream output;
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private volatile @Nullable IOException failure;

  DelayLine(OutputStream output) {
    this.output = output;
  }

  /** Writes the first {@code length} bytes of {@code buffer}, which the caller may then reuse. */
  void write(byte[] buffer, int length, long delayNanos) throws IOException {
    IOException earlierFailure = failure;
    if (earlierFailure != null) {
      throw earlierFailure;
    }
    if (delayNanos == 0 && freeBytes.availablePermits() == MAX_QUEUED_BYTES) {
      output.write(buffer, 0, length);
      return;
    }
    long dueNanos = System.nanoTime() + delayNanos;
    freeBytes.acquireUninterruptibly(length);
    byte[] bytes = Arrays.copyOf(buffer, length);
    writer.execute(() -> writeWhenDue(bytes, dueNanos));
  }

  private void writeWhenDue(byte[] bytes, long dueNanos) {
    try {
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      output.write(bytes);
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException e) {
      failure = new InterruptedIOException();
    } finally {
      freeBytes.release(bytes.length);
    }
  }

  /** Waits until the queued bytes are written. The stream stays open. */
  @Override
  public void close() {
    writer.close();
  }
}
