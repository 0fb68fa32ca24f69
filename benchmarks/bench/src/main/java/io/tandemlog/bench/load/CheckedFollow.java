package io.tandemlog.bench.load;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.FollowHandle;
import io.tandemlog.bench.driver.DriverClient.FollowListener;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.checker.digest.DeliveredRecord;
import io.tandemlog.checker.digest.FollowCheck;
import io.tandemlog.checker.digest.Violations;
import org.jspecify.annotations.Nullable;

/** One follow whose records are checked. It can be reopened on another client. Thread-safe. */
final class CheckedFollow {
  /** Measures each record, after its check. It is called without this object's lock. */
  interface RecordListener {
    void onRecord(long recordId, long timestamp);
  }

  private final RunContext context;
  private final FollowCheck check;
  private final RecordListener recordListener;
  private @Nullable Subscription subscription;

  CheckedFollow(RunContext context, int stream, RecordListener recordListener) {
    this.context = context;
    this.check =
        new FollowCheck(stream, context.workload.transactions().payloads(), context.violations);
    this.recordListener = recordListener;
  }

  /** Opens the follow; the parameters are those of {@link DriverClient#follow}. */
  void open(DriverClient client, long start, long recordLimit) {
    int stream = check.getStream();
    long minOffset =
        start == DriverClient.TAIL ? context.acknowledged.getEndOffset(stream) : Math.max(0, start);
    boolean isStartUnknown =
        start == DriverClient.TAIL
            || (start == DriverClient.EARLIEST && context.settings.allowsTrimming());
    Subscription opened = new Subscription(minOffset, isStartUnknown ? Long.MAX_VALUE : minOffset);
    synchronized (this) {
      subscription = opened;
    }
    context.metrics.add(Counter.FOLLOWS_REQUESTED, 1);
    opened.handle = client.follow(context.getStreamName(stream), start, recordLimit, opened);
  }

  /** Ends the follow. Its check receives no further record. */
  void close() {
    Subscription closed = detach();
    FollowHandle handle = closed == null ? null : closed.handle;
    if (handle != null) {
      handle.close();
    }
  }

  /** Ignores all further events, and returns the check. The server is not told. */
  FollowCheck finishCheck() {
    detach();
    return check;
  }

  private synchronized @Nullable Subscription detach() {
    Subscription detached = subscription;
    subscription = null;
    return detached;
  }

  int getStream() {
    return check.getStream();
  }

  synchronized boolean isOpen() {
    return subscription != null;
  }

  /** Returns the offset after the last record, or -1 if the follow has never opened. */
  synchronized long getNextOffset() {
    return check.getNextOffset();
  }

  private final class Subscription implements FollowListener {
    private final long minOffset;
    private final long maxOffset;
    volatile @Nullable FollowHandle handle;

    Subscription(long minOffset, long maxOffset) {
      this.minOffset = minOffset;
      this.maxOffset = maxOffset;
    }

    @Override
    public void onOpened(long offset) {
      synchronized (CheckedFollow.this) {
        if (subscription == this) {
          check.checkOpened(offset, minOffset, maxOffset);
          context.metrics.add(Counter.FOLLOWS_OPENED, 1);
        }
      }
    }

    @Override
    public void onRecord(DeliveredRecord record) {
      long recordId;
      synchronized (CheckedFollow.this) {
        if (subscription != this) {
          return;
        }
        recordId = check.checkRecord(record);
        context.metrics.add(Counter.CHECKED_RECORDS, 1);
      }
      recordListener.onRecord(recordId, record.timestamp());
    }

    @Override
    public void onEnded(boolean isTrimmed, String message) {
      synchronized (CheckedFollow.this) {
        if (subscription != this) {
          return;
        }
        subscription = null;
      }
      if (isTrimmed && context.settings.allowsTrimming()) {
        context.metrics.add(Counter.FOLLOWS_TRIMMED, 1);
      } else {
        context.violations.add(
            Violations.Kind.UNREADABLE, "stream " + getStream() + ": a follow ended: " + message);
      }
    }
  }
}
