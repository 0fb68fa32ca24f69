package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A follow whose consumer is the application's own thread, with no handler thread between. */
final class IteratorFollow extends BufferedFollow implements RecordIterator {
  private final Semaphore signal = new Semaphore(0);
  private @Nullable StreamRecord lookahead;
  private @Nullable TandemException failure;
  private @Nullable ErrorCode endReason;

  IteratorFollow(FollowTable table, String stream, FollowOptions options) {
    super(table, stream, options.withManualDemand(Long.MAX_VALUE));
  }

  @Override
  void wakeConsumer(Executor executor) {
    signal.release();
  }

  @Override
  public @Nullable StreamRecord poll(Duration timeout) throws InterruptedException {
    awaitRecord(ClientContext.toNanos(timeout));
    StreamRecord record = lookahead;
    lookahead = null;
    return record;
  }

  @Override
  public boolean hasNext() {
    try {
      awaitRecord(Long.MAX_VALUE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw TandemException.unwrap(e);
    }
    return lookahead != null;
  }

  @Override
  public StreamRecord next() {
    if (!hasNext()) {
      throw new NoSuchElementException("the follow of \"" + getStream() + "\" has ended");
    }
    StreamRecord record = requireNonNull(lookahead);
    lookahead = null;
    return record;
  }

  @Override
  public @Nullable ErrorCode getEndReason() {
    return endReason;
  }

  @Override
  public void close() {
    super.close();
    signal.release();
  }

  private void awaitRecord(long timeoutNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (lookahead == null && !isClosed()) {
      signal.drainPermits();
      Object item = take();
      if (item instanceof StreamRecord record) {
        lookahead = record;
      } else if (item instanceof TandemException error) {
        if (error.isEndOfStream()) {
          endReason = error.getCode();
        } else {
          failure = error;
        }
      } else if (item == null && !isClosed()) {
        long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
        if (!signal.tryAcquire(remainingNanos, TimeUnit.NANOSECONDS)) {
          return;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }
}
