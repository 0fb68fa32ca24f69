package io.tandemlog.archive.store;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs each request to a store on another thread, so that the caller returns at the deadline
 * wherever the request blocks. Thread-safe.
 */
final class RequestRunner {
  /** A hung file system keeps the threads of expired requests, so their number needs a limit. */
  private static final int MAX_FILE_THREAD_COUNT = 4096;

  private static final long IDLE_THREAD_SECONDS = 30;

  /** Allows for 2 Mbit/s where no step shows, as in a socket's buffer or an fsync. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 4_000;

  static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);

  private final Executor executor;
  private final Duration baseTimeout;

  private RequestRunner(Executor executor, Duration baseTimeout) {
    this.executor = executor;
    this.baseTimeout = baseTimeout;
  }

  /**
   * The interrupt of a virtual thread closes the socket on which it blocks. The JDK's HTTP client
   * has no other way to end a write.
   */
  static RequestRunner createForSockets(Duration baseTimeout) {
    return new RequestRunner(Thread.ofVirtual().name("tandem-request")::start, baseTimeout);
  }

  /** A virtual thread that blocks in a file system would occupy one of few carrier threads. */
  static RequestRunner createForFiles() {
    return new RequestRunner(
        new ThreadPoolExecutor(
            0,
            MAX_FILE_THREAD_COUNT,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("tandem-request").daemon().factory()),
        BASE_TIMEOUT);
  }

  /**
   * Returns the result of {@code request}, which transfers up to {@code byteCount} bytes.
   *
   * @param failureFactory creates the exception for a cause
   * @throws ObjectStoreException at the deadline, and in place of any other runtime exception
   */
  <T> T runRequest(
      long byteCount, Supplier<T> request, Function<String, ObjectStoreException> failureFactory) {
    return runRequest(byteCount, request, new RequestProgress(), failureFactory);
  }

  /** The timeout counts from the last step of {@code progress}, because requests share a link. */
  <T> T runRequest(
      long byteCount,
      Supplier<T> request,
      RequestProgress progress,
      Function<String, ObjectStoreException> failureFactory) {
    Duration timeout = baseTimeout.plusNanos(TIMEOUT_NANOS_PER_BYTE * byteCount);
    FutureTask<T> task = new FutureTask<>(request::get);
    try {
      executor.execute(task);
      return awaitResult(task, timeout, progress);
    } catch (RejectedExecutionException _) {
      throw failureFactory.apply(MAX_FILE_THREAD_COUNT + " earlier requests have not ended");
    } catch (TimeoutException _) {
      throw failureFactory.apply("the request has timed out after " + timeout.toMillis() + " ms");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw failureFactory.apply("the request was interrupted");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case ObjectStoreException failure -> throw failure;
        case Error error -> throw error;
        case null, default -> throw failureFactory.apply(String.valueOf(e.getCause()));
      }
    } finally {
      task.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private static <T> T awaitResult(FutureTask<T> task, Duration timeout, RequestProgress progress)
      throws ExecutionException, InterruptedException, TimeoutException {
    while (true) {
      try {
        return task.get(timeout.toNanos() - progress.getIdleNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (progress.getIdleNanos() >= timeout.toNanos()) {
          throw e;
        }
      }
    }
  }
}
