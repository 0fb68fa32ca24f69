package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchivedRecordBatch.Read;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the archive's reads for one new object, several at once. It belongs to one loop. */
public final class ParallelReads {
  public static final int MAX_RUNNING_COUNT = 32;

  private final NodeLoop loop;
  private final ArrayDeque<Read> waitingReads;
  private final long maxRunningBytes;
  private final Consumer<Map<ArchivedObject, RuntimeException>> completion;
  private final Map<ArchivedObject, RuntimeException> failures = new LinkedHashMap<>();
  private int runningCount;
  private long runningBytes;

  /**
   * {@code completion} gets the failures by object, once no read is running. Any failure other than
   * a missing object leaves the remaining objects unread.
   */
  public ParallelReads(
      NodeLoop loop,
      List<Read> reads,
      long maxRunningBytes,
      Consumer<Map<ArchivedObject, RuntimeException>> completion) {
    this.loop = loop;
    this.maxRunningBytes = maxRunningBytes;
    this.completion = completion;
    waitingReads = new ArrayDeque<>(reads);
  }

  public void startReads() {
    while (!waitingReads.isEmpty() && canStart(waitingReads.element())) {
      Read read = waitingReads.remove();
      runningCount++;
      runningBytes += read.byteCount();
      loop.runTransfer(_ -> read.runWith(loop.getArchive()), failure -> finishRead(read, failure));
    }
    if (runningCount == 0) {
      completion.accept(failures);
    }
  }

  private boolean canStart(Read read) {
    return runningCount == 0
        || (runningCount < MAX_RUNNING_COUNT && runningBytes + read.byteCount() <= maxRunningBytes);
  }

  private void finishRead(Read read, Optional<RuntimeException> failure) {
    runningCount--;
    runningBytes -= read.byteCount();
    if (failure.isPresent() && failure.get() instanceof MissingObjectException) {
      failures.putIfAbsent(read.object(), failure.get());
    } else if (failure.isPresent()) {
      failures.put(read.object(), failure.get());
      waitingReads.clear();
    }
    startReads();
  }
}
