package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Exchanges at a constant rate from clients that may move, each with a new sender. */
final class SteadyLoad {
  private static final int RECEIVER_COUNT = 100;

  private final Scenario scenario;
  private final List<TandemClient> clients;
  private final long intervalNanos;
  private int submittedCount;
  private int committedCount;
  private long maxLatencyNanos;

  SteadyLoad(Scenario scenario, int clientCount, int exchangesPerSecond) {
    this.scenario = scenario;
    clients = IntStream.range(0, clientCount).mapToObj(_ -> scenario.connectClient()).toList();
    intervalNanos = SECOND / exchangesPerSecond;
  }

  static long countLeaderships(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .filter(status -> status.groupId() != MessageTargets.CONTROLLER_GROUP)
        .filter(ReplicaStatus::isActiveLeader)
        .count();
  }

  void runFor(long durationNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
      submitExchange();
      scenario.runFor(intervalNanos);
    }
  }

  void runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = scenario.getNanos() + timeoutNanos;
    while (!condition.getAsBoolean()) {
      assertThat(scenario.getNanos()).as("the time of the wait").isLessThan(deadlineNanos);
      runFor(20 * MILLISECOND);
    }
  }

  /** Waits for all exchanges, and returns the highest latency since the previous call. */
  long takeMaxLatencyNanos() {
    scenario.cluster.waitUntil("all exchanges", () -> committedCount == submittedCount);
    long latencyNanos = maxLatencyNanos;
    maxLatencyNanos = 0;
    return latencyNanos;
  }

  List<TandemClient> getClients() {
    return clients;
  }

  long countAborts() {
    return clients.stream()
        .mapToLong(client -> client.getStatistics().getCount(ClientStatistics.Counter.ABORTS))
        .sum();
  }

  long countClients(SimulatedNode node) {
    return countClients(clients, node);
  }

  static long countClients(List<TandemClient> clients, SimulatedNode node) {
    return clients.stream()
        .filter(client -> node.getAddress().equals(client.getGatewayAddress()))
        .count();
  }

  private void submitExchange() {
    int index = submittedCount++;
    long startNanos = scenario.getNanos();
    String receiver = "receiver-" + index % RECEIVER_COUNT;
    var _ =
        clients
            .get(index % clients.size())
            .commit(Scenario.appendToAll("x", "sender-" + index, receiver).build())
            .thenRun(
                () -> {
                  committedCount++;
                  maxLatencyNanos = Math.max(maxLatencyNanos, scenario.getNanos() - startNanos);
                });
  }
}
