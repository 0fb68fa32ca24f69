package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of an administrative command arrives after a later command has returned. */
class DelayedCommandTest {
  private static final String DRAIN = "{\"node\":4}";
  private static final String CANCEL = "{\"node\":4,\"cancel\":true}";
  private static final String SHORT_RULE = "{\"prefix\":\"a\",\"max_age_s\":1}";

  private final Scenario scenario = Scenario.startCluster(4, 4);
  private final RawClient lateClient = new RawClient(scenario, scenario.cluster.getNode(0));
  private final TandemClient client = scenario.connectClient(scenario.cluster.getNode(1));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateDrainDoesNotUndoACancel(boolean hadTakenEffect) {
    String versionedDrain = lateClient.callAdmin("drain", DRAIN);
    if (hadTakenEffect) {
      runCommand("drain", versionedDrain);
      assertThat(runCommand("status", "{}")).contains("\"state\":\"draining\"");
    }
    runCommand("drain", CANCEL);

    sendLateCopies("drain", DRAIN, versionedDrain);
    assertThat(runCommand("status", "{}")).doesNotContain("\"state\":\"draining\"");
  }

  @Test
  void lateCancelDoesNotUndoARepeatedDrain() {
    runCommand("drain", DRAIN);
    String versionedCancel = lateClient.callAdmin("drain", CANCEL);
    runCommand("drain", DRAIN);

    sendLateCopies("drain", CANCEL, versionedCancel);
    assertThat(runCommand("status", "{}")).contains("\"state\":\"draining\"");
  }

  @Test
  void pollOfADrainReportsItsCancellation() {
    runCommand("drain", DRAIN);
    runCommand("drain", CANCEL);

    assertThat(scenario.awaitError(client.admin("drain", "{\"node\":4,\"progress_only\":true}")))
        .hasMessageContaining("a later command");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateRetentionRuleDoesNotUndoItsRemoval(boolean hadTakenEffect) {
    String versionedRule = lateClient.callAdmin("retention", SHORT_RULE);
    if (hadTakenEffect) {
      assertThat(runCommand("retention", versionedRule)).contains("\"max_age_s\":1");
    }
    runCommand("retention", "{\"prefix\":\"a\",\"remove\":true}");
    scenario.cluster.getNodes().forEach(node -> node.stop());
    scenario.runFor(6 * SECOND);
    scenario.cluster.getNodes().forEach(node -> node.start());
    scenario.cluster.waitUntilReplicated();
    lateClient.connectTo(scenario.cluster.getNode(0));

    sendLateCopies("retention", SHORT_RULE, versionedRule);
    assertThat(runCommand("retention", "{}")).isEqualTo("{\"rules\":[]}");
  }

  @Test
  void concurrentRetentionCommandsAllTakeEffect() {
    List<CompletableFuture<String>> results =
        scenario.cluster.getNodes().stream().map(scenario::connectClient).toList().stream()
            .map(
                other ->
                    other.admin(
                        "retention",
                        "{\"prefix\":\"" + other.getGatewayAddress() + "\",\"max_age_s\":9}"))
            .toList();
    results.forEach(scenario.cluster::waitFor);

    assertThat(runCommand("retention", "{}")).contains("host0", "host1", "host2", "host3");
  }

  private void sendLateCopies(String command, String... argumentTexts) {
    for (String arguments : argumentTexts) {
      lateClient.callAdmin(command, arguments);
      scenario.runFor(SECOND);
    }
  }

  private String runCommand(String command, String arguments) {
    return scenario.cluster.waitFor(client.admin(command, arguments));
  }
}
