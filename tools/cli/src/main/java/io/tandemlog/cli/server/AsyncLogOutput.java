package io.tandemlog.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Writes log output on its own thread, so that a blocked pipe blocks no caller. Output beyond
 * {@link #MAX_PENDING_BYTES} is dropped, and a line in its place reports the byte count.
 */
final class AsyncLogOutput extends OutputStream {
  static final int MAX_PENDING_BYTES = 1 << 20;

  private final PrintStream target;
  private ByteArrayOutputStream pending = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean isWriting;

  private AsyncLogOutput(PrintStream target) {
    this.target = target;
  }

  static AsyncLogOutput startWriter(PrintStream target) {
    AsyncLogOutput output = new AsyncLogOutput(target);
    Thread.ofPlatform().name("tandem-log-output").daemon().start(output::runWriter);
    return output;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (WarmUp.isPrivateThread()) {
      return;
    }
    if (droppedBytes > 0 || length > MAX_PENDING_BYTES - pending.size()) {
      droppedBytes += length;
    } else {
      pending.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits until all output is written, for at most {@code timeout}. */
  synchronized void awaitWritten(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while ((isWriting || hasPendingOutput()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private void runWriter() {
    try {
      while (true) {
        target.writeBytes(takePendingBytes());
        target.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takePendingBytes() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (!hasPendingOutput()) {
      wait();
    }
    if (droppedBytes > 0) {
      pending.writeBytes(
          ("\n" + droppedBytes + " bytes of log output were dropped: standard error was blocked\n")
              .getBytes(UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = pending.toByteArray();
    pending = new ByteArrayOutputStream();
    isWriting = true;
    return bytes;
  }

  private boolean hasPendingOutput() {
    return pending.size() > 0 || droppedBytes > 0;
  }
}
