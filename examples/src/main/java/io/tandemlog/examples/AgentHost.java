package io.tandemlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.GroupMember;
import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Runs agents that reply to each input exactly once, with the input in upper case. Each stream with
 * the prefix is an agent's inbox. All hosts with that prefix share the agents.
 */
public final class AgentHost {
  private static final String IN_REPLY_TO_HEADER = "in-reply-to";

  private AgentHost() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: AgentHost HOST:PORT[,HOST:PORT...] PREFIX");
      System.exit(2);
    }
    // The handler is quick and reads nothing, so waiting inputs can share a transaction.
    GroupOptions options = GroupOptions.of("hosts").withMaxBatchSize(100);
    try (TandemClient client = TandemClient.connect(arguments[0]);
        GroupMember member = client.consume(arguments[1], options, AgentHost::answerInput)) {
      Runtime.getRuntime().addShutdownHook(new Thread(member::close));
      member.whenJoined().join();
      System.out.println("serving " + arguments[1]);
      member.whenEnded().join();
    }
  }

  private static CompletionStage<?> answerInput(StreamRecord input, Transaction.Builder reply) {
    // A reply gets no reply, or two agents would answer each other forever.
    if (!input.getHeaders().containsKey(IN_REPLY_TO_HEADER)) {
      reply.append(
          input.getSender(),
          input.getText().toUpperCase(Locale.ROOT).getBytes(UTF_8),
          Map.of(IN_REPLY_TO_HEADER, Long.toString(input.getOffset())));
    }
    return CompletableFuture.completedFuture(null);
  }
}
