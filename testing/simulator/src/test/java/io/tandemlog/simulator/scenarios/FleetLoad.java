package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.control.command.JsonObject;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Exchanges between agents with placement keys, from one client per node, at random times. */
final class FleetLoad {
  private static final int AGENTS_PER_CLIENT = 20;

  private final Scenario scenario;
  private final List<String> keys;
  private final List<TandemClient> clients = new ArrayList<>();
  private final Random random = new Random(1);
  private final LongArrayList latencyNanos = new LongArrayList();
  private double meanIntervalNanos;
  private int pendingCount;

  FleetLoad(Scenario scenario) {
    this.scenario = scenario;
    try (TandemClient client = scenario.connectClient()) {
      String arguments = "{\"count\":" + scenario.cluster.getNodes().size() + "}";
      keys =
          JsonObject.parse(scenario.cluster.waitFor(client.admin("placement-keys", arguments)))
              .getStrings("keys");
    }
    for (String key : keys) {
      TandemClient client =
          scenario.cluster.addClient(builder -> builder.placementKey(key)).client();
      clients.add(client);
      for (int agent = 0; agent < AGENTS_PER_CLIENT; agent++) {
        client.follow(formatStream(agent, key), 0, _ -> {});
      }
    }
    clients.forEach(client -> scenario.cluster.waitFor(client.whenConnected()));
  }

  void startLoad(int exchangesPerNodeAndSecond) {
    meanIntervalNanos = (double) SECOND / exchangesPerNodeAndSecond / clients.size();
    submitExchange();
  }

  /** Ends the load, and waits until every exchange has committed. */
  void drainExchanges() {
    meanIntervalNanos = 0;
    scenario.cluster.waitUntil("all exchanges", () -> pendingCount == 0);
  }

  int getCommittedCount() {
    return latencyNanos.size();
  }

  /** Returns a percentile of the exchanges that committed after the first {@code skippedCount}. */
  long getLatencyMillis(int skippedCount, int percentile) {
    long[] sorted = latencyNanos.longStream().skip(skippedCount).sorted().toArray();
    return sorted[(sorted.length - 1) * percentile / 100] / MILLISECOND;
  }

  private static String formatStream(int agent, String key) {
    return "agent-" + agent + "{" + key + "}";
  }

  private void submitExchange() {
    if (meanIntervalNanos == 0) {
      return;
    }
    int senderIndex = random.nextInt(keys.size());
    int receiverIndex = (senderIndex + random.nextInt(1, keys.size())) % keys.size();
    Transaction exchange =
        Scenario.appendToAll(
                "text",
                formatStream(random.nextInt(AGENTS_PER_CLIENT), keys.get(senderIndex)),
                formatStream(random.nextInt(AGENTS_PER_CLIENT), keys.get(receiverIndex)))
            .build();
    long startNanos = scenario.getNanos();
    pendingCount++;
    var _ =
        clients
            .get(senderIndex)
            .commit(exchange)
            .thenRun(
                () -> {
                  pendingCount--;
                  latencyNanos.add(scenario.getNanos() - startNanos);
                });
    scenario
        .cluster
        .getScheduler()
        .schedule((long) (meanIntervalNanos * random.nextExponential()), this::submitExchange);
  }
}
