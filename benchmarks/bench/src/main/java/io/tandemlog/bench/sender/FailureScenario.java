package io.tandemlog.bench.sender;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One sender pipelines exchanges with many receivers, and every hundredth receiver is deleted. */
public final class FailureScenario {
  private static final String SENDER = "orchestrator";
  private static final int RECEIVER_COUNT = 4000;
  private static final int FAILURE_PERIOD = 100;

  private FailureScenario() {}

  public static void runScenario(SenderRun run) throws InterruptedException {
    try (TandemClient client = run.connectClient()) {
      for (int i = 0; i < RECEIVER_COUNT; i += FAILURE_PERIOD) {
        client.commit(Transaction.builder().append(getReceiver(i), "last").build()).join();
        client.delete(getReceiver(i)).join();
      }
      AtomicLong finishedCount = new AtomicLong();
      long submittedCount =
          run.offerOperations(
              index -> {
                String text = NumberedText.formatIndex(index);
                Transaction exchange =
                    Transaction.builder()
                        .append(SENDER, text)
                        .append(getReceiver(index), text)
                        .build();
                var _ =
                    client
                        .commitWhenWritable(exchange)
                        .whenComplete(
                            (_, error) -> {
                              checkOutcome(run, index, error);
                              finishedCount.incrementAndGet();
                            });
              },
              finishedCount::get);
      checkSenderStream(run, client, submittedCount);
    }
  }

  private static String getReceiver(long index) {
    return "worker-" + index % RECEIVER_COUNT;
  }

  private static void checkOutcome(SenderRun run, long index, @Nullable Throwable error) {
    ErrorCode code = error == null ? null : TandemException.unwrap(error).getCode();
    ErrorCode expectedCode = index % FAILURE_PERIOD == 0 ? ErrorCode.STREAM_DELETED : null;
    if (code != expectedCode) {
      run.reportViolation(
          "exchange " + index + " has error " + error + ", expected " + expectedCode);
    } else if (error == null) {
      run.countSuccess();
    }
  }

  private static void checkSenderStream(SenderRun run, TandemClient client, long submittedCount) {
    run.checkEqual(
        "the sender's next offset",
        client.stat(SENDER).join().nextOffset(),
        submittedCount - Math.ceilDiv(submittedCount, FAILURE_PERIOD));
    client
        .read(
            List.of(SENDER),
            Position.earliest(),
            Long.MAX_VALUE,
            record ->
                run.checkEqual(
                    "the sender's next exchange",
                    NumberedText.parseIndex(record),
                    record.getOffset() + 1 + record.getOffset() / (FAILURE_PERIOD - 1)))
        .join();
  }
}
