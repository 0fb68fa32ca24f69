package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that cannot be answered leave room for the client's other requests. */
class RequestIsolationTest {
  private final Scenario scenario = Scenario.startUnreplicated(3, 3);
  private final SimulatedNode gateway = scenario.cluster.getNode(0);
  private final SimulatedNode failingNode = scenario.cluster.getNode(2);
  private final TandemClient client = scenario.connectClient(gateway);
  private final String healthyStream = scenario.findStream(gateway, "healthy");
  private final String unavailableStream = scenario.findStream(failingNode, "unavailable");

  @Test
  void partitionWithoutALeaderDelaysNoOtherRequest() {
    failingNode.kill();
    scenario.runFor(2 * SECOND);

    assertIsolation(unavailableStream, 100 * MILLISECOND);
  }

  @Test
  void streamInDoubtDelaysOtherRequestsBriefly() {
    assertIsolation(createStreamInDoubt(), 3 * SECOND);
  }

  @Test
  void abandonedReadsOfAStreamInDoubtDelayNoOtherStream() {
    List<String> streams = Collections.nCopies(4000, createStreamInDoubt());
    for (int i = 0; i < 26; i++) {
      try (TandemClient dashboard = scenario.connectClient(gateway)) {
        var _ = dashboard.stat(streams);
        scenario.runFor(100 * MILLISECOND);
      }
    }

    var unrelated = client.stat(scenario.findStream(scenario.cluster.getNode(1), "unrelated"));
    scenario.runFor(SECOND);
    assertThat(unrelated).isCompleted();
  }

  @Test
  void leaderDropsAWaitingRequestWhoseCallerHasLeft() {
    String stream = scenario.findStream(scenario.cluster.getNode(1), "in-doubt");
    scenario.commit(client, appendToAll("first", stream));
    // A delete starts with a stat, which has to precede the transaction.
    SimulatedNode leader = scenario.cluster.getNode(1);
    scenario.holdMessages(leader, gateway);
    TandemClient caller = scenario.connectClient(gateway);
    var _ = caller.delete(stream);
    scenario.runFor(Scenario.STEP_NANOS);
    createStreamInDoubt();
    scenario.runFor(SECOND);
    caller.close();
    scenario.runFor(15 * SECOND);

    failingNode.start();
    scenario.runFor(10 * SECOND);
    assertThat(scenario.cluster.waitFor(client.stat(stream)).isDeleted()).isFalse();
  }

  @Test
  void wideReadHasABoundedNumberOfRequestsAtItsLeader() {
    var result = client.stat(Collections.nCopies(10_000, createStreamInDoubt()));
    scenario.runFor(SECOND);
    assertThat(scenario.getCount("read.waited_for_transaction")).isBetween(1L, 4096L);

    failingNode.start();
    assertThat(scenario.cluster.waitFor(result)).hasSize(10_000);
  }

  @Test
  void readDoesNotTimeOutWhileItsClientIsNotReading() {
    for (int i = 0; i < 100; i++) {
      scenario.commit(client, appendToAll("x".repeat(1000), healthyStream));
    }
    TandemClient reader =
        scenario.cluster.addClient(builder -> builder.deliveryBudgetBytes(4096)).client();
    var result =
        reader.read(
            List.of(healthyStream),
            Position.earliest(),
            Long.MAX_VALUE,
            record -> {
              if (record.getOffset() == 0) {
                reader.setReading(false);
              }
            });
    scenario.runFor(100 * SECOND);
    assertThat(result).isNotDone();
    reader.setReading(true);
    assertThat(scenario.cluster.waitFor(result).recordCount()).isEqualTo(100);
  }

  private String createStreamInDoubt() {
    String stream = scenario.findStream(scenario.cluster.getNode(1), "in-doubt");
    scenario.holdMessages(failingNode, scenario.cluster.getNode(1));
    var _ =
        client.commit(
            appendToAll("text", unavailableStream, stream, scenario.findStream(gateway, "other"))
                .build());
    scenario.runFor(Scenario.STEP_NANOS);
    // A kill alone loses only a random suffix of the held messages.
    scenario.network.resetConnections(failingNode.getHost(), scenario.cluster.getNode(1).getHost());
    failingNode.kill();
    scenario.network.heal();
    return stream;
  }

  private void assertIsolation(String blockedStream, long maxDelayNanos) {
    List<CompletableFuture<StreamState>> blocked =
        IntStream.range(0, 3000).mapToObj(_ -> client.stat(blockedStream)).toList();
    for (int i = 0; i < 3; i++) {
      var healthy = client.stat(healthyStream);
      scenario.runFor(maxDelayNanos);
      assertThat(healthy).isCompleted();
    }
    assertThat(blocked).noneMatch(CompletableFuture::isDone);

    failingNode.start();
    blocked.forEach(scenario.cluster::waitFor);
  }
}
