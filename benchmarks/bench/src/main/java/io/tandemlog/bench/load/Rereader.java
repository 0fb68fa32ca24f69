package io.tandemlog.bench.load;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.OffsetRange;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.checker.digest.DeliveredRecord;
import io.tandemlog.checker.digest.FollowCheck;
import io.tandemlog.checker.digest.RereadCheck;
import io.tandemlog.checker.digest.Violations;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads whole streams again after the load, a bounded number at a time. */
final class Rereader {
  private static final int MAX_CONCURRENT_READS = 1024;

  private final RunContext context;
  private final List<DriverClient> clients;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
  private final Set<Read> activeReads = ConcurrentHashMap.newKeySet();
  private final Map<Integer, FollowCheck> keptResults = new ConcurrentHashMap<>();
  private final LongAdder recordCount = new LongAdder();

  Rereader(RunContext context, List<DriverClient> clients) {
    this.context = context;
    this.clients = clients;
  }

  /**
   * Starts to read {@code range} of a stream, and to compare it with the stream's earlier follows.
   *
   * @param keepsResult whether {@link #getResult} will be called for it
   * @return false if earlier reads have stalled, in which case this one is not started
   */
  boolean startRead(int stream, OffsetRange range, List<FollowCheck> follows, boolean keepsResult)
      throws InterruptedException {
    if (!permits.tryAcquire() && !waitUntil(permits::tryAcquire)) {
      return false;
    }
    Read read = new Read(stream, range, follows, keepsResult);
    activeReads.add(read);
    read.setHandle(
        clients
            .get(stream % clients.size())
            .follow(
                context.getStreamName(stream),
                range.firstOffset(),
                range.nextOffset() - range.firstOffset(),
                read));
    return true;
  }

  /** Waits for the reads, and reports those that stall as violations. */
  void finishReads() throws InterruptedException {
    waitUntil(activeReads::isEmpty);
    List.copyOf(activeReads).forEach(read -> read.onEnded(false, "no progress within the timeout"));
  }

  /** Returns the finished read of {@code stream}, or null if it did not reach its end. */
  @Nullable FollowCheck getResult(int stream) {
    return keptResults.get(stream);
  }

  private boolean waitUntil(BooleanSupplier isDone) throws InterruptedException {
    return RunClock.waitUntil(isDone, recordCount::sum, context.settings.drainTimeout());
  }

  private final class Read implements DriverClient.FollowListener {
    private final int stream;
    private final OffsetRange range;
    private final RereadCheck check;
    private final boolean keepsResult;
    private DriverClient.@Nullable FollowHandle handle;
    private boolean isFinished;

    Read(int stream, OffsetRange range, List<FollowCheck> follows, boolean keepsResult) {
      this.stream = stream;
      this.range = range;
      this.keepsResult = keepsResult;
      check =
          new RereadCheck(
              stream,
              range.firstOffset(),
              follows,
              context.workload.transactions().payloads(),
              context.violations);
    }

    synchronized void setHandle(DriverClient.FollowHandle handle) {
      this.handle = handle;
      if (isFinished) {
        handle.close();
      }
    }

    @Override
    public void onOpened(long offset) {
      // The check of the first record verifies the start.
    }

    @Override
    public synchronized void onRecord(DeliveredRecord record) {
      if (isFinished) {
        return;
      }
      check.checkRecord(record);
      recordCount.increment();
      if (record.offset() + 1 >= range.nextOffset()) {
        if (context.ownsStream(stream)) {
          context.metrics.add(Counter.STREAMS_REREAD, 1);
          context.metrics.add(Counter.RECORDS_REREAD, check.getFollowCheck().getRecordCount());
        }
        if (keepsResult) {
          keptResults.put(stream, check.getFollowCheck());
        }
        finishRead();
      }
    }

    @Override
    public synchronized void onEnded(boolean isTrimmed, String message) {
      if (isFinished) {
        return;
      } else if (!isTrimmed || !context.settings.allowsTrimming()) {
        context.violations.add(
            Violations.Kind.UNREADABLE,
            "stream %d: the re-read ended at offset %d of %d: %s"
                .formatted(
                    stream, check.getFollowCheck().getNextOffset(), range.nextOffset(), message));
      }
      finishRead();
    }

    private void finishRead() {
      isFinished = true;
      if (handle != null) {
        handle.close();
      }
      activeReads.remove(this);
      permits.release();
    }
  }
}
