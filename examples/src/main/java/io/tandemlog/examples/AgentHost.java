package io.tandemlog.examples;

import io.tandemlog.client.TandemClient;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Runs agents that reply with their input in upper case, until a successor has fenced them all. */
public final class AgentHost {
  private AgentHost() {}

  /** The arguments are {@code SERVERS INBOX...}. */
  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("usage: AgentHost HOST:PORT[,HOST:PORT...] INBOX...");
      System.exit(2);
    }
    try (TandemClient client = TandemClient.connect(arguments[0])) {
      List<CompletableFuture<Agent>> agents =
          Arrays.stream(arguments, 1, arguments.length)
              .map(inbox -> Agent.start(client, inbox, text -> text.toUpperCase(Locale.ROOT)))
              .toList();
      agents.forEach(CompletableFuture::join);
      System.out.println("serving " + agents.size() + " agents");
      agents.forEach(agent -> agent.join().whenFenced().join());
      System.out.println("fenced by a successor");
    }
  }
}
