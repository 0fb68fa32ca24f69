package io.tandemlog.bench.sender;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** Clients compete to raise one cursor, and each records its wins in its own stream. */
public final class ContentionScenario {
  private static final String SHARED_STREAM = "queue";
  private static final String CURSOR = "claimed";
  private static final int CLIENT_COUNT = 64;

  private ContentionScenario() {}

  /** Adds the distribution of the wins over the clients to {@code report}. */
  public static void runScenario(SenderRun run, ObjectNode report) {
    long[] winCounts = new long[CLIENT_COUNT];
    AtomicLong totalWinCount = new AtomicLong();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, CLIENT_COUNT)
          .forEach(
              index ->
                  threads.execute(
                      () ->
                          winCounts[index] = raiseCursor(run, "claimant-" + index, totalWinCount)));
    }
    try (TandemClient client = run.connectClient()) {
      long value = client.stat(SHARED_STREAM).join().cursors().getOrDefault(CURSOR, 0L);
      run.checkEqual("the cursor", value, totalWinCount.get());
    }
    Arrays.sort(winCounts);
    report
        .putObject("wins_per_client")
        .put("min", winCounts[0])
        .put("median", winCounts[CLIENT_COUNT / 2])
        .put("max", winCounts[CLIENT_COUNT - 1]);
  }

  /** Returns the wins of one client in the measured period. */
  private static long raiseCursor(SenderRun run, String sender, AtomicLong totalWinCount) {
    long winCount = 0;
    try (TandemClient client = run.connectClient()) {
      for (long value = 0; run.isRunning(); ) {
        Transaction claim =
            Transaction.builder()
                .append(sender, NumberedText.formatIndex(value))
                .expectCursor(SHARED_STREAM, CURSOR, value)
                .setCursor(SHARED_STREAM, CURSOR, value + 1)
                .build();
        try {
          client.commit(claim).join();
          value++;
          totalWinCount.incrementAndGet();
          winCount += run.countSuccess() ? 1 : 0;
        } catch (CompletionException e) {
          TandemException error = TandemException.unwrap(e);
          if (error.getCode() != ErrorCode.CONDITION_FAILED) {
            throw error;
          }
          value = error.getActualValue();
        }
      }
    } catch (TandemException e) {
      run.reportViolation(sender + " got " + e);
    }
    return winCount;
  }
}
