package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The main job at a small scale: agents that follow their own streams, and exchanges between
 * unevenly chosen ones, so that busy senders have several transactions in flight.
 */
final class AgentLoad implements FollowHandler {
  private static final String RECEIPT = "receipt";

  final List<TandemClient> clients = new ArrayList<>();

  private final Scenario scenario;
  private final int agentCount;
  private final boolean hasKeys;
  private final long intervalNanos;
  private final Random random = new Random(1);
  private int openedCount;
  private int undeliveredCount;
  private long maxDeliveryNanos;

  AgentLoad(
      Scenario scenario, int clientCount, int agentCount, boolean hasKeys, int exchangesPerSecond) {
    this.scenario = scenario;
    this.agentCount = agentCount;
    this.hasKeys = hasKeys;
    intervalNanos = SECOND / exchangesPerSecond;
    for (int index = 0; index < clientCount; index++) {
      String key = "key-" + index;
      clients.add(
          scenario
              .cluster
              .addClient(
                  builder -> {
                    if (hasKeys) {
                      builder.placementKey(key);
                    }
                  })
              .client());
    }
    for (int agent = 0; agent < agentCount; agent++) {
      getClient(agent).follow(getStream(agent), FollowOptions.from(Position.tail()), this);
    }
    scenario.cluster.waitUntil("all follows", () -> openedCount == agentCount);
  }

  void runFor(long durationNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
      submitExchange();
      scenario.runFor(intervalNanos);
    }
  }

  /** Waits for all deliveries, and returns the highest latency since the previous call. */
  long takeMaxDeliveryNanos() {
    scenario.cluster.waitUntil("all deliveries", () -> undeliveredCount == 0);
    long deliveryNanos = maxDeliveryNanos;
    maxDeliveryNanos = 0;
    return deliveryNanos;
  }

  long countClients(SimulatedNode node) {
    return SteadyLoad.countClients(clients, node);
  }

  long sumCounts(Counter counter) {
    return clients.stream().mapToLong(client -> client.getStatistics().getCount(counter)).sum();
  }

  @Override
  public void onOpened(String stream, long offset) {
    openedCount++;
  }

  @Override
  public void onRecord(StreamRecord record) {
    if (!record.getText().equals(RECEIPT)) {
      undeliveredCount--;
      maxDeliveryNanos =
          Math.max(maxDeliveryNanos, scenario.getNanos() - Long.parseLong(record.getText()));
    }
  }

  private void submitExchange() {
    int sender = (int) (agentCount * Math.pow(random.nextDouble(), 3));
    int receiver = agentCount - 1 - drawRank();
    if (sender != receiver) {
      undeliveredCount++;
      var _ =
          getClient(sender)
              .commit(
                  Scenario.appendToAll(RECEIPT, getStream(sender))
                      .append(getStream(receiver), Long.toString(scenario.getNanos()))
                      .build());
    }
  }

  /** Draws from a Zipf distribution with an exponent of about 1. */
  private int drawRank() {
    return (int) Math.pow(agentCount, random.nextDouble()) - 1;
  }

  private TandemClient getClient(int agent) {
    return clients.get(agent % clients.size());
  }

  private String getStream(int agent) {
    return "agent-" + agent + (hasKeys ? "{key-" + agent % clients.size() + "}" : "");
  }
}
