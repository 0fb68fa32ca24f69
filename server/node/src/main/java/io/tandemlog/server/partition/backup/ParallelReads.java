package io.tandemlog.server.partition.backup;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.partition.index.ArchivedRecordBatch.Read;
import io.tandemlog.storage.CorruptionException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the archive's reads of one exported object, several at once. It belongs to one loop. */
final class ParallelReads {
  static final int MAX_RUNNING_COUNT = 32;

  private final NodeLoop loop;
  private final ArrayDeque<Read> waitingReads;
  private final long maxRunningBytes;
  private final Consumer<Optional<RuntimeException>> completion;
  private Optional<RuntimeException> firstFailure = Optional.empty();
  private int runningCount;
  private long runningBytes;

  /** {@code completion} gets the first failure, if any, once no read is running. */
  ParallelReads(
      NodeLoop loop,
      List<Read> reads,
      long maxRunningBytes,
      Consumer<Optional<RuntimeException>> completion) {
    this.loop = loop;
    this.maxRunningBytes = maxRunningBytes;
    this.completion = completion;
    waitingReads = new ArrayDeque<>(reads);
  }

  void startReads() {
    while (firstFailure.isEmpty() && !waitingReads.isEmpty() && canStart(waitingReads.element())) {
      Read read = waitingReads.remove();
      runningCount++;
      runningBytes += read.byteCount();
      loop.runTransfer(_ -> runRead(read), failure -> finishRead(read, failure));
    }
    if (runningCount == 0) {
      completion.accept(firstFailure);
    }
  }

  private boolean canStart(Read read) {
    return runningCount == 0
        || (runningCount < MAX_RUNNING_COUNT && runningBytes + read.byteCount() <= maxRunningBytes);
  }

  private void finishRead(Read read, Optional<RuntimeException> failure) {
    runningCount--;
    runningBytes -= read.byteCount();
    firstFailure = firstFailure.or(() -> failure);
    startReads();
  }

  private static Optional<RuntimeException> runRead(Read read) {
    try {
      try {
        read.task().run();
      } catch (CorruptionException _) {
        // Only the response may have been damaged.
        read.task().run();
      }
      return Optional.empty();
    } catch (RuntimeException e) {
      return Optional.of(e);
    }
  }
}
