package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What a client's components share: the loop, the way onto it, and the way off it. */
final class ClientContext {
  private static final long MAX_BACKOFF_NANOS = 100_000_000;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

  final EventLoop loop;
  final Executor handlerExecutor;
  final HandlerDispatcher dispatcher;
  final ClientStatistics statistics = new ClientStatistics();

  /** At or above the timestamp of every change that an answer has revealed. */
  private final AtomicLong seenTimestamp;

  /**
   * The loop's generator is secure and takes a lock, which thousands of retries would queue for.
   */
  private final SplittableRandom jitter;

  private List<Runnable> inbox = new ArrayList<>();
  private volatile @Nullable ErrorDetail closeReason;

  ClientContext(
      EventLoop loop, @Nullable Executor handlerExecutor, @Nullable AtomicLong sharedTimestamp) {
    seenTimestamp = sharedTimestamp != null ? sharedTimestamp : new AtomicLong();
    this.loop = loop;
    this.jitter = new SplittableRandom(loop.getRandom().nextLong());
    this.dispatcher = new HandlerDispatcher(loop, handlerExecutor);
    this.handlerExecutor = dispatcher.executor;
  }

  /**
   * Runs {@code task} on the loop, in the order of the calls across all threads, and before the
   * shutdown. Returns false if the client is closed.
   */
  boolean post(Runnable task) {
    return enqueue(task, null);
  }

  /** Makes {@link #post} fail from now on, and posts {@code task}. The first reason stays. */
  void postShutdown(ErrorDetail reason, Runnable task) {
    enqueue(task, reason);
  }

  /** Posts {@code task}, or fails {@code future} if the client is closed. */
  <T> CompletableFuture<T> postOrFail(CompletableFuture<T> future, Runnable task) {
    if (!post(task)) {
      future.completeExceptionally(createClosedError());
    }
    return future;
  }

  boolean isClosed() {
    return closeReason != null;
  }

  /** Returns why {@link #post} returned false. */
  ErrorDetail getCloseReason() {
    return requireNonNull(closeReason);
  }

  TandemException createClosedError() {
    return TandemException.ofFailure(getCloseReason());
  }

  void observeTimestamp(long timestamp) {
    if (timestamp > seenTimestamp.get()) {
      seenTimestamp.accumulateAndGet(timestamp, Math::max);
    }
  }

  long getSeenTimestamp() {
    return seenTimestamp.get();
  }

  <T> void complete(CompletableFuture<T> future, T value) {
    dispatcher.submitCompletion(() -> future.complete(value));
  }

  void fail(CompletableFuture<?> future, TandemException error) {
    dispatcher.submitCompletion(() -> future.completeExceptionally(error));
  }

  /** Queues a task on which a future depends. Any thread may call this, also after the close. */
  void postCompletion(Runnable task) {
    if (!post(() -> dispatcher.submitCompletion(task))) {
      handlerExecutor.execute(task);
    }
  }

  /** Returns a delay that doubles with {@code failureCount} from 2 ms to 100 ms, less jitter. */
  long getBackoffNanos(int failureCount) {
    long limit = Math.min(MAX_BACKOFF_NANOS, 1_000_000L << Math.min(failureCount, 7));
    return limit - jitter.nextLong(limit / 2);
  }

  /** Converts {@code timeout}, capped so that adding it to a clock reading cannot overflow. */
  static long toNanos(Duration timeout) {
    return (timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT).toNanos();
  }

  private boolean enqueue(Runnable task, @Nullable ErrorDetail newCloseReason) {
    boolean wasEmpty;
    synchronized (this) {
      if (closeReason != null && newCloseReason == null) {
        return false;
      }
      if (closeReason == null && newCloseReason != null) {
        closeReason = newCloseReason;
      }
      wasEmpty = inbox.isEmpty();
      inbox.add(task);
    }
    if (wasEmpty) {
      loop.execute(this::drainInbox);
    }
    return true;
  }

  void drainInbox() {
    List<Runnable> batch;
    synchronized (this) {
      batch = inbox;
      inbox = new ArrayList<>();
    }
    batch.forEach(Runnable::run);
  }
}
