package io.tandemlog.bench.sender;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.examples.Agent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** The example's exactly-once {@link Agent} answers the inputs of many requesters. */
public final class AgentScenario {
  private static final String INBOX = "agent";
  private static final int REQUESTER_COUNT = 256;

  private AgentScenario() {}

  public static void runScenario(SenderRun run) throws InterruptedException {
    try (TandemClient host = run.connectClient();
        TandemClient requesters = run.connectClient()) {
      CompletableFuture<Void> fenced =
          Agent.start(host, INBOX, UnaryOperator.identity()).join().whenFenced();
      AtomicLong replyCount = new AtomicLong();
      for (int i = 0; i < REQUESTER_COUNT; i++) {
        int requesterIndex = i;
        requesters.follow(
            getRequester(i),
            0,
            reply -> {
              long expectedIndex = reply.getOffset() * REQUESTER_COUNT + requesterIndex;
              run.checkEqual("the next reply", NumberedText.parseIndex(reply), expectedIndex);
              run.countSuccess();
              replyCount.incrementAndGet();
            });
      }
      long inputCount =
          run.offerOperations(
              index -> {
                Transaction.Builder input =
                    Transaction.builder().append(INBOX, NumberedText.formatIndex(index));
                // A failed input shows as a missing reply.
                var _ = requesters.commitWhenWritable(input.sender(getRequester(index)).build());
              },
              replyCount::get);
      long position = host.stat(INBOX).join().cursors().getOrDefault(Agent.POSITION_CURSOR, 0L);
      run.checkEqual("the agent's position", position, inputCount);
      if (fenced.isDone()) {
        run.reportViolation("the agent has stopped: " + fenced);
      }
    }
  }

  private static String getRequester(long index) {
    return "requester-" + index % REQUESTER_COUNT;
  }
}
