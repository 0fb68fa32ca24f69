package io.tandemlog.examples;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs agents that reply with their input in upper case, until each is fenced or has failed. */
public final class AgentHost {
  private static final Pattern PLACEMENT_KEY = Pattern.compile("\\{([^}]+)}");

  private AgentHost() {}

  /** The arguments are {@code SERVERS INBOX...}. */
  public static void main(String[] arguments) {
    if (arguments.length < 2) {
      System.err.println("usage: AgentHost HOST:PORT[,HOST:PORT...] INBOX...");
      System.exit(2);
    }
    AtomicBoolean hasFailure = new AtomicBoolean();
    // If the inboxes are named like "inbox-1{k7}", the connection stays at their leader.
    Matcher keyMatch = PLACEMENT_KEY.matcher(arguments[1]);
    String placementKey = keyMatch.find() ? keyMatch.group(1) : null;
    try (TandemClient client =
        TandemClient.builder().servers(arguments[0]).placementKey(placementKey).connect()) {
      List<CompletableFuture<Boolean>> starts = new ArrayList<>();
      List<CompletableFuture<Void>> ends = new ArrayList<>();
      for (String inbox : Arrays.copyOfRange(arguments, 1, arguments.length)) {
        var start = Agent.start(client, inbox, text -> text.toUpperCase(Locale.ROOT));
        starts.add(start.handle((agent, error) -> error == null));
        ends.add(
            start
                .thenCompose(Agent::whenFenced)
                .exceptionally(
                    error -> {
                      hasFailure.set(true);
                      System.err.println(
                          "agent " + inbox + " has stopped: " + TandemException.unwrap(error));
                      return null;
                    }));
      }
      long startedCount = starts.stream().filter(CompletableFuture::join).count();
      System.out.println("serving " + startedCount + " agents");
      ends.forEach(CompletableFuture::join);
    }
    if (hasFailure.get()) {
      System.exit(1);
    }
    System.out.println("fenced by a successor");
  }
}
