package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats a call, each time with a new snapshot, while leaders lose the state that it needs. */
final class SnapshotAttempts<T> {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final Supplier<CompletableFuture<T>> starter;
  private final Predicate<ErrorCode> canRepeat;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private SnapshotAttempts(Supplier<CompletableFuture<T>> starter, Predicate<ErrorCode> canRepeat) {
    this.starter = starter;
    this.canRepeat = canRepeat;
  }

  /** Returns the result of the last attempt. Cancelling it cancels the running one. */
  static <T> CompletableFuture<T> runAttempts(
      Supplier<CompletableFuture<T>> starter, Predicate<ErrorCode> canRepeat) {
    var attempts = new SnapshotAttempts<>(starter, canRepeat);
    attempts.startAttempt(1);
    return attempts.result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each callback only completes a future.
  private void startAttempt(int attemptCount) {
    CompletableFuture<T> attempt = starter.get();
    result.whenComplete((value, error) -> attempt.cancel(false));
    attempt.whenComplete(
        (value, error) -> {
          Throwable cause = error instanceof CompletionException ? error.getCause() : error;
          if (error == null) {
            result.complete(value);
          } else if (attemptCount < MAX_ATTEMPT_COUNT
              && cause instanceof TandemException failure
              && canRepeat.test(failure.getCode())) {
            startAttempt(attemptCount + 1);
          } else {
            result.completeExceptionally(cause);
          }
        });
  }
}
