package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedNode;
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
    String stream = scenario.findStream(scenario.cluster.getNode(1), "in-doubt");
    scenario.holdMessages(failingNode, scenario.cluster.getNode(1));
    var _ =
        client.commit(
            appendToAll("text", unavailableStream, stream, scenario.findStream(gateway, "other"))
                .build());
    scenario.runFor(Scenario.STEP_NANOS);
    failingNode.kill();
    scenario.network.heal();

    assertIsolation(stream, 3 * SECOND);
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
