package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.ScrubStatus.State;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Damage that no client reads is found and repaired, and shows in the status until then. */
class ScrubTest {
  /** Longer than the simulated scrub's interval and one pass. */
  private static final long PASS_NANOS = 40 * SECOND;

  private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private final SimulatedNode first = cluster.getNode(0);
  private final SimulatedNode second = cluster.getNode(1);
  private final SimulatedNode third = cluster.getNode(2);
  private final List<String> texts = new ArrayList<>();

  /** 50 records are all in the log's buffer, which hides their damage from ordinary reads. */
  @ParameterizedTest
  @ValueSource(ints = {50, 400})
  void recordsDamagedOnEveryNodeInTurnAreRepairedWithoutARead(int recordCount) {
    appendRecords(recordCount);
    for (SimulatedNode node : cluster.getNodes()) {
      flipBits(node, 100);
      scenario.runFor(PASS_NANOS);
      cluster.waitUntil("the repair", () -> getState(node) == State.VERIFIED);
      scenario.restartNode(node);
      cluster.waitUntilReplicated();
    }
    assertThat(scenario.getCount("record.repaired")).isGreaterThan(100);

    long damagedCount = scenario.getCount("record.damaged");
    assertThat(scenario.readTexts("stream")).isEqualTo(texts);
    scenario.runFor(PASS_NANOS);
    assertThat(scenario.getCount("record.damaged")).isEqualTo(damagedCount);
  }

  @Test
  void repairsSurviveAPowerLossOnceTheNodeIsVerified() {
    appendRecords(400);
    scenario.runFor(PASS_NANOS);
    first.getDisk().setExtraSyncDelayNanos(SECOND / 10);
    flipBits(first, 1);
    cluster.waitUntil("a repair", () -> scenario.getCount("record.repaired") > 0);
    cluster.waitUntil("the last repair", () -> getState(first) == State.VERIFIED);
    long damagedCount = scenario.getCount("scrub.damaged_record");

    first.powerOff();
    first.start();
    scenario.runFor(PASS_NANOS);
    assertThat(scenario.getCount("scrub.damaged_record")).isEqualTo(damagedCount);
  }

  @Test
  void repairRoundsStopBackingOffOnceTheyMakeProgress() {
    appendRecords(400);
    scenario.runFor(PASS_NANOS);
    List<SimulatedNode> peers = List.of(second, third);
    peers.forEach(SimulatedNode::kill);
    flipBits(first, 100);
    scenario.runFor(3 * PASS_NANOS);
    long damagedCount = first.getNode().getScrubStatus().damagedRecordCount();
    peers.forEach(SimulatedNode::start);
    cluster.waitUntil("a repair", () -> scenario.getCount("record.repaired") > 0);
    peers.forEach(SimulatedNode::kill);
    cluster.waitUntil(
        "a round with fewer damaged records",
        () -> first.getNode().getScrubStatus().damagedRecordCount() < damagedCount);
    assertThat(getState(first)).isEqualTo(State.REPAIRING_LOG);

    peers.forEach(SimulatedNode::start);
    assertThat(
            cluster.getScheduler().runUntil(() -> getState(first) == State.VERIFIED, 20 * SECOND))
        .isTrue();
  }

  @Test
  void repairRoundsDoNotBackOffWhileTheScrubFindsMoreDamage() {
    appendRecords(3000);
    scenario.runFor(PASS_NANOS);
    flipBits(first, 500);
    scenario.restartNode(first);
    cluster.waitUntil("a repair", () -> scenario.getCount("record.repaired") > 0);

    while (getState(first) == State.VERIFYING_LOG) {
      long earlierCount = scenario.getCount("record.repaired");
      scenario.runFor(3 * SECOND / 2);
      assertThat(scenario.getCount("record.repaired")).isGreaterThan(earlierCount);
    }
    scenario.runFor(2 * SECOND);
    assertThat(getState(first)).isEqualTo(State.VERIFIED);
  }

  @Test
  void repairRunsAsFastAsThePeersAnswer() {
    appendRecords(400);
    scenario.runFor(PASS_NANOS);
    flipBits(first, 2000);
    long highestCount = 0;
    for (int step = 0; step < 400; step++) {
      long earlierCount = scenario.getCount("record.repaired");
      scenario.runFor(SECOND / 10);
      highestCount = Math.max(highestCount, scenario.getCount("record.repaired") - earlierCount);
    }

    assertThat(highestCount).isGreaterThan(64);
    assertThat(getState(first)).isEqualTo(State.VERIFIED);
  }

  @Test
  void unrepairedRecordsMakeTheClusterUnhealthy() {
    appendRecords(50);
    scenario.runFor(PASS_NANOS);
    second.kill();
    third.kill();
    flipBits(first, 20);
    scenario.runFor(PASS_NANOS);
    assertThat(getState(first)).isEqualTo(State.REPAIRING_LOG);
    assertThat(first.getNode().getScrubStatus().damagedRecordCount()).isPositive();

    second.start();
    third.start();
    cluster.waitUntilReplicated();
    assertThat(runCommand("status", "{}").path("problems").toString())
        .contains("damaged records that have not been repaired");
    scenario.runFor(4 * PASS_NANOS);
    assertHealthyAndVerified();
  }

  @Test
  void restartedNodeIsHealthyBeforeItsLogIsVerified() {
    appendRecords(1500);
    scenario.runFor(PASS_NANOS);
    scenario.restartNode(third);
    scenario.runFor(2 * SECOND);

    JsonNode status = runCommand("status", "{}");
    assertThat(status.path("healthy").asBoolean()).isTrue();
    assertThat(status.path("verified").asBoolean()).isFalse();
    assertThat(status.findValuesAsString("state")).contains("verifying_log");
    assertThat(third.getNode().getScrubStatus().remainingBytes()).isPositive();
    scenario.runFor(5 * SECOND);
    assertHealthyAndVerified();
  }

  @Test
  void latentStoreDamageIsRebuiltBeforeTheClusterIsHealthy() {
    appendRecords(20);
    third.kill();
    third.damageStore(new byte[0], new byte[] {-1}, true);
    third.start();
    for (int i = 0; !runCommand("status", "{}").path("healthy").asBoolean(); i++) {
      assertThat(i).isLessThan(3000);
      scenario.runFor(SECOND / 100);
    }

    assertThat(third.getDisk().getStorage().getStore().isDamaged()).isFalse();
    first.wipe();
    first.start();
    appendRecords(1);
    assertThat(scenario.readTexts("stream")).isEqualTo(texts);
  }

  private void assertHealthyAndVerified() {
    JsonNode status = runCommand("status", "{}");
    assertThat(status.path("healthy").asBoolean()).as(status.toString()).isTrue();
    assertThat(status.path("verified").asBoolean()).as(status.toString()).isTrue();
  }

  private JsonNode runCommand(String command, String arguments) {
    return JsonMapper.shared().readTree(cluster.waitFor(client.admin(command, arguments)));
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      texts.add(texts.size() + ".".repeat(10_000));
      scenario.commit(client, appendToAll(texts.getLast(), "stream"));
    }
  }

  private static void flipBits(SimulatedNode node, int count) {
    node.getDisk().getStorage().commitAll();
    IntStream.range(0, count).forEach(_ -> node.getDisk().getStorage().flipBits());
  }

  private static State getState(SimulatedNode node) {
    return node.getNode().getScrubStatus().state();
  }
}
