package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClusterWindowsTest {
  private Scenario scenario;
  private SimulatedCluster cluster;
  private TandemClient client;
  private SimulatedProcess clientProcess;

  @Test
  void leaderWithShorterSettingsAdmitsNoDuplicateAndIsReported() {
    startCluster(60);
    SimulatedNode leader = cluster.findLeader(0);
    leader.setWindows(createWindows(2));
    scenario.restartNode(leader);
    cluster.waitUntil("its leadership", () -> leader.equals(cluster.findLeader(0)));
    scenario.commit(client, createKeyed());
    scenario.runFor(30 * SECOND);

    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isTrue();
    assertThat(leader.getDataPlane(0).getHorizonMicros(0)).isNotPositive();
    assertThat(runCommand("status", "{}"))
        .contains(
            "key-window 60s and retry-window 60s override the settings of node "
                + leader.getNode().getNodeId()
                + ";");
    scenario.runFor(40 * SECOND);
    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isFalse();
  }

  @Test
  void clusterTakesTheLongestSettingsAndForgetsNothingUntilEveryNodeHasReported() {
    cluster = new SimulatedCluster(new Scheduler(1), createSettings(2));
    SimulatedNode lateNode = cluster.getNode(2);
    lateNode.setWindows(Windows.of(Duration.ofSeconds(1), Duration.ofSeconds(100)));
    cluster.initialize();
    cluster.getNodes().forEach(SimulatedNode::kill);
    assertThat(
            StoredMetadata.readMetadata(cluster.getNode(0).getDisk().getStorage().getStore())
                .windows()
                .isDecided())
        .isFalse();
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    client = cluster.addClient().client();
    cluster.waitFor(client.commit(createKeyed().build()));
    assertThatThrownBy(() -> runCommand("windows", "{}"))
        .hasMessageContaining("start or remove node");
    lateNode.start();

    assertThat(runCommand("windows", "{}"))
        .isEqualTo("{\"key_window_ms\":100000,\"retry_window_ms\":2000}");
    assertThat(cluster.waitFor(client.commit(createKeyed().build())).isDuplicate()).isTrue();
  }

  @Test
  void longerWindowCoversNewKeysAndRefusesAnObjectWhoseKeyIsForgotten() {
    startCluster(5);
    Transaction forgotten = Scenario.appendToAll("old", "a").idempotencyKey("old").build();
    cluster.waitFor(client.commit(forgotten));
    scenario.runFor(30 * SECOND);
    runCommand("windows", "{\"key_window_ms\":60000}");

    assertThat(scenario.awaitError(createClientInSameProcess().commit(forgotten)).getCode())
        .isEqualTo(ErrorCode.EXPIRED);
    scenario.commit(client, createKeyed());
    scenario.runFor(50 * SECOND);
    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isTrue();

    scenario.runFor(20 * SECOND);
    Transaction remembered = Scenario.appendToAll("new", "a").idempotencyKey("new").build();
    cluster.waitFor(client.commit(remembered));
    scenario.runFor(50 * SECOND);
    assertThat(cluster.waitFor(createClientInSameProcess().commit(remembered)).isDuplicate())
        .isTrue();
    assertThat(scenario.readTexts("a")).containsExactly("old", "x", "new");
  }

  @Test
  void shorterWindowTakesEffectOnlyWhenEveryNodeHasStoredIt() {
    startCluster(600);
    SimulatedNode stopped = cluster.getNode(2);
    int stoppedId = stopped.getNode().getNodeId();
    stopped.kill();
    scenario.commit(client, createKeyed());

    assertThatThrownBy(() -> runCommand("windows", "{\"key_window_ms\":2000}"))
        .hasMessageContaining("start or remove node " + stoppedId);
    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isTrue();
    stopped.start();
    scenario.runFor(5 * SECOND);
    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isFalse();
  }

  @Test
  void refusesInvalidArgumentsAndADelayedChange() {
    startCluster(60);
    runCommand("windows", "{\"key_window_ms\":60000}");

    assertThatThrownBy(() -> runCommand("windows", "{\"key_window_ms\":2000,\"base_version\":1}"))
        .hasMessageContaining("another command has set key-window 60s");
    assertThatThrownBy(() -> runCommand("windows", "{\"retry_window_ms\":0}"))
        .hasMessageContaining("\"retry_window_ms\" is 0, expected 1000 to");
    assertThatThrownBy(() -> runCommand("windows", "{\"key_window\":5000}"))
        .hasMessageContaining("expected only the arguments");
  }

  private void startCluster(int windowSeconds) {
    scenario = new Scenario(1, createSettings(windowSeconds));
    cluster = scenario.cluster;
    SimulatedClient added = cluster.addClient();
    client = added.client();
    clientProcess = added.process();
    runCommand("windows", "{}");
  }

  /** A transaction object measures its age with the clock of its process. */
  private TandemClient createClientInSameProcess() {
    return TandemClient.builder()
        .servers(cluster.getNode(0).getAddress())
        .eventLoop(clientProcess.getLoop(0))
        .handlerExecutor(clientProcess.getLoop(0)::execute)
        .build();
  }

  private String runCommand(String command, String arguments) {
    return cluster.waitFor(client.admin(command, arguments));
  }

  private static ClusterSettings createSettings(int windowSeconds) {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    return settings.withData(settings.data().withWindows(createWindows(windowSeconds)));
  }

  private static Windows createWindows(int seconds) {
    return Windows.of(Duration.ofSeconds(seconds), Duration.ofSeconds(seconds));
  }

  private static Transaction.Builder createKeyed() {
    return Scenario.appendToAll("x", "a").idempotencyKey("k");
  }
}
