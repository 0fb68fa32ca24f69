package io.tandemlog.client;

import java.util.concurrent.CompletionStage;

/** Answers the inputs of a consumer group. */
@FunctionalInterface
public interface InputHandler {
  /**
   * Adds the effects of {@code input} to {@code transaction}, which commits once the returned stage
   * has completed normally. A failed stage or an exception is a failed attempt.
   *
   * <p>The transaction commits exactly once per input, but this method can run more often. It is
   * called for a stream's next input only after that commit, unless both are in one batch. Calls
   * for different streams are concurrent, and may block.
   */
  CompletionStage<?> handleInput(StreamRecord input, Transaction.Builder transaction)
      throws Exception;
}
