import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Pipelines two steps of a series, and prints the stream and both outcomes of each attempt.
 * Arguments: PROXY_ADDRESSES NODE_ADDRESS HAS_TRANSACTION_BETWEEN.
 */
public class SeriesSteps {
  private static final int ATTEMPT_COUNT = 6;

  public static void main(String[] arguments) throws Exception {
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      String stream = "agent-" + index;
      try (TandemClient client =
              TandemClient.builder().servers(arguments[0]).pinGateway(true).connect();
          TandemClient competitor = TandemClient.connect(arguments[1])) {
        // After a competitor has lost, a winner's next attempt gets CONFLICT for 100 ms.
        describeOutcome(
            competitor.commit(addCompareAndSet(Transaction.builder(), stream, 99).build()));
        client.commit(addCompareAndSet(Transaction.builder(), stream, 0).build()).join();
        TransactionSeries series = new TransactionSeries(stream);
        Transaction firstStep =
            addCompareAndSet(series.createBuilder(), stream, 1).append(stream, "step 1").build();
        Transaction logLine = Transaction.builder().append(stream, "log line").build();
        Transaction secondStep = series.createBuilder().append(stream, "step 2").build();
        CompletableFuture<CommitResult> first = client.commit(firstStep, Duration.ofMillis(500));
        if (Boolean.parseBoolean(arguments[2])) {
          client.commit(logLine);
        }
        CompletableFuture<CommitResult> second = client.commit(secondStep);
        System.out.println(stream + "\t" + describeOutcome(first) + "\t" + describeOutcome(second));
        Thread.sleep(2500);
      }
    }
  }

  private static Transaction.Builder addCompareAndSet(
      Transaction.Builder builder, String stream, long value) {
    return builder.expectCursor(stream, "turn", value).setCursor(stream, "turn", value + 1);
  }

  private static String describeOutcome(CompletableFuture<CommitResult> future) {
    try {
      future.join();
      return "committed";
    } catch (RuntimeException e) {
      TandemException error = TandemException.unwrap(e);
      return (error.isOutcomeKnown() ? "failed " : "unknown ") + error.getCode();
    }
  }
}
