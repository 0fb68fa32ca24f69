package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer group's host whose connection outlasts a recovery that loses its current input. */
class GroupRecoveryTest {
  private final Scenario scenario = Scenario.startCluster(5, 1);
  private final SimulatedCluster cluster = scenario.cluster;

  /** The handler returns this long after the partition has lost its majority. */
  @ParameterizedTest
  @ValueSource(ints = {0, 9000, 10_000, 20_000})
  void laterInputsAreAnswered(int handlerEndMillis) {
    Map<Boolean, List<SimulatedNode>> nodesByHasReplica =
        cluster.getNodes().stream()
            .collect(
                Collectors.partitioningBy(
                    node -> node.getReplicaStatuses().stream().anyMatch(s -> s.groupId() == 0)));
    List<SimulatedNode> replicas = nodesByHasReplica.get(true);
    TandemClient client = scenario.addPinnedClient(nodesByHasReplica.get(false).getFirst(), "");
    CompletableFuture<Void> gate = new CompletableFuture<>();
    client.consume(
        "inbox/",
        GroupOptions.of("hosts"),
        (input, reply) -> {
          reply.append(input.getSender(), input.getText());
          return input.getText().equals("lost") ? gate : CompletableFuture.completedFuture(null);
        });
    sendInput(client, "kept");
    replicas.getFirst().kill();
    sendInput(client, "lost");

    List<SimulatedNode> lostNodes = replicas.subList(1, 3);
    lostNodes.forEach(SimulatedNode::powerOff);
    cluster.getScheduler().schedule(handlerEndMillis * MILLISECOND, () -> gate.complete(null));
    replicas.getFirst().start();
    scenario.runFor(10 * SECOND);
    String arguments =
        "{\"lost\":[\"%s\",\"%s\"],\"accept_data_loss\":true}"
            .formatted(lostNodes.get(0).getAddress(), lostNodes.get(1).getAddress());
    cluster.waitUntil(
        "the recovery",
        () -> cluster.waitFor(client.admin("recover", arguments)).contains("\"done\":true"));
    sendInput(client, "new-1");
    sendInput(client, "new-2");
    scenario.runFor(10 * SECOND);

    assertThat(scenario.readTexts("caller"))
        .filteredOn(text -> !text.equals("lost"))
        .containsExactly("kept", "new-1", "new-2");
  }

  private void sendInput(TandemClient client, String text) {
    scenario.commit(client, appendToAll(text, "inbox/a").sender("caller"));
    scenario.runFor(SECOND);
  }
}
