package io.tandemlog.cli.io;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a signal from ending the process in the middle of a line, whose prefix could pass for a
 * record or a name. Short lines go out in writes that a pipe takes atomically, and the exit waits
 * for the end of a longer one.
 */
final class WholeLineOutput extends OutputStream {
  /** {@code PIPE_BUF} of Linux. */
  static final int ATOMIC_WRITE_BYTES = 4096;

  private static final long EXIT_TIMEOUT_SECONDS = 10;

  private final Console console;
  private final Thread hook = new Thread(this::waitForEndOfLine, "output-interrupt");

  /** Held from the first to the last write of a long line, or for good by the hook. */
  private final Semaphore longLinePermit = new Semaphore(1, true);

  private final byte[] buffer = new byte[ATOMIC_WRITE_BYTES];
  private int bufferedBytes;
  private boolean isInLongLine;

  WholeLineOutput(Console console) {
    this.console = console;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int index = offset;
    while (index < offset + length) {
      int count = Math.min(offset + length - index, buffer.length - bufferedBytes);
      System.arraycopy(bytes, index, buffer, bufferedBytes, count);
      bufferedBytes += count;
      index += count;
      writeBufferedLines();
    }
  }

  /** Leaves standard output open. */
  @Override
  public void close() {
    if (isInLongLine) {
      // A write has failed, so the line will never end.
      longLinePermit.release();
    }
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running.
    }
  }

  /** Returns once no line is partly written. No long line starts afterwards. */
  void waitForEndOfLine() {
    if (!tryAcquirePermit(EXIT_TIMEOUT_SECONDS)) {
      console.printNotice("standard output is blocked, so its last line is incomplete");
    }
  }

  private void writeBufferedLines() throws IOException {
    int endIndex = bufferedBytes;
    while (endIndex > 0 && buffer[endIndex - 1] != '\n') {
      endIndex--;
    }
    if (endIndex > 0) {
      console.output().write(buffer, 0, endIndex);
      bufferedBytes -= endIndex;
      System.arraycopy(buffer, endIndex, buffer, 0, bufferedBytes);
      if (isInLongLine) {
        isInLongLine = false;
        longLinePermit.release();
      }
    } else if (bufferedBytes == buffer.length) {
      if (!isInLongLine && !tryAcquirePermit(0)) {
        throw new OutputClosedException();
      }
      isInLongLine = true;
      console.output().write(buffer);
      bufferedBytes = 0;
    }
  }

  /** Only the form with a timeout respects the fairness, by which a waiting hook comes first. */
  private boolean tryAcquirePermit(long timeoutSeconds) {
    try {
      return longLinePermit.tryAcquire(timeoutSeconds, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
