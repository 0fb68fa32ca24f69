package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgraded cluster enables placement keys only if that moves none of its names. */
class HashRuleUpgradeTest {
  private Scenario scenario = Scenario.startCluster(3, 6);
  private TandemClient client;

  @BeforeEach
  void useRuleOfEarlierReleases() {
    scenario.cluster.replaceHashRule(HashRule.PLACEMENT_KEY, HashRule.WHOLE_NAME);
    scenario.runFor(SECOND);
    client = scenario.connectClient();
    assertThat(getRule()).isEqualTo(HashRule.WHOLE_NAME);
  }

  private HashRule getRule() {
    SimulatedNode node = scenario.findGateway(client);
    return node.getNode().getClusterView(0).getPartitions().getHashRule();
  }

  private String findName(boolean isMisplaced) {
    PartitionMap keyed = scenario.cluster.getPartitions();
    PartitionMap whole = keyed.withHashRule(HashRule.WHOLE_NAME);
    return IntStream.range(0, 100)
        .mapToObj(index -> "name-" + index + "{k}")
        .filter(
            name ->
                isMisplaced
                    == (keyed.getPartitionId(name.getBytes(UTF_8))
                        != whole.getPartitionId(name.getBytes(UTF_8))))
        .findFirst()
        .orElseThrow();
  }

  /** With {@code isStored}, the names are first checkpointed and dropped from memory. */
  private HashRule upgradeCluster(boolean isStored) {
    if (isStored) {
      scenario.runFor(60 * SECOND);
      scenario.cluster.getNodes().forEach(scenario::restartNode);
      scenario.cluster.waitUntilReplicated();
    }
    long version = getMetadataVersion();
    scenario.cluster.replaceHashRule(HashRule.WHOLE_NAME, HashRule.UNDECIDED);
    scenario.runFor(2 * SECOND);
    assertThat(getMetadataVersion()).as("two changes of the rule").isGreaterThan(version + 1);
    return getRule();
  }

  private long getMetadataVersion() {
    return JsonObject.parse(scenario.cluster.waitFor(client.admin("status", "{}")))
        .getLong("metadata_version");
  }

  @Test
  void enablesKeysIfNoNameWouldMove() {
    String name = findName(false);
    scenario.commit(client, appendToAll("a", name, "plain", "empty{}"));
    assertThat(upgradeCluster(false)).isEqualTo(HashRule.PLACEMENT_KEY);
    assertThat(scenario.readTexts(name, "plain", "empty{}")).containsExactly("a", "a", "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAStream(boolean isStored) {
    String name = findName(true);
    scenario.commit(client, appendToAll("a", "plain", name));
    assertThat(upgradeCluster(isStored)).isEqualTo(HashRule.WHOLE_NAME);

    scenario.commit(client, appendToAll("b", name));
    assertThat(scenario.readTexts(name)).containsExactly("a", "b");
    assertThat(scenario.awaitError(client.admin("placement-keys", "{}")))
        .hasMessageContaining("ignores placement keys");
  }

  @Test
  void keepsADeletedStream() {
    String name = findName(true);
    scenario.commit(client, appendToAll("a", name));
    scenario.cluster.waitFor(client.delete(name));
    upgradeCluster(true);
    assertThat(scenario.awaitError(client.commit(appendToAll("b", name).build())).getCode())
        .isEqualTo(ErrorCode.STREAM_DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheIdempotencyKeyOfASenderWithoutAStream(boolean isStored) {
    Transaction.Builder builder =
        appendToAll("a", "plain").sender(findName(true)).idempotencyKey("id");
    scenario.commit(client, builder);
    scenario.cluster.waitUntilQuiescent();
    upgradeCluster(isStored);
    assertThat(scenario.commit(client, builder).isDuplicate()).isTrue();
  }

  @Test
  void readsStayCompleteWhileALostDecisionIsRepeated() {
    scenario.cluster.replaceHashRule(HashRule.WHOLE_NAME, HashRule.PLACEMENT_KEY);
    scenario.runFor(SECOND);
    List<String> names = List.of(findName(true), "plain");
    scenario.commit(client, appendToAll("a", names.toArray(String[]::new)));

    scenario.cluster.replaceHashRule(HashRule.PLACEMENT_KEY, HashRule.UNDECIDED);
    // With this delay, a stat is in its first phase when its gateway gets the new metadata.
    scenario
        .cluster
        .getNodes()
        .forEach(node -> scenario.network.setExtraDelay(node.getHost(), SECOND / 200));
    List<CompletableFuture<List<StreamState>>> stats = new ArrayList<>();
    for (int step = 0; step < 1000; step++) {
      stats.add(client.stat(names));
      scenario.runFor(SECOND / 1000);
    }
    assertThat(stats).flatMap(scenario.cluster::waitFor).allMatch(state -> state.nextOffset() == 1);
    assertThat(getRule()).isEqualTo(HashRule.PLACEMENT_KEY);
  }

  @Test
  void onlyNamesWithKeysWaitForAnUnavailablePartition() {
    scenario = Scenario.startUnreplicated(4, 8);
    useRuleOfEarlierReleases();
    SimulatedNode controller = scenario.cluster.findLeader(MessageTargets.CONTROLLER_GROUP);
    client = scenario.connectClient(controller);
    String name = findName(true);
    SimulatedNode stopped =
        scenario.listOtherNodes(controller).stream()
            .filter(node -> !node.equals(scenario.findLeader(name)))
            .findFirst()
            .orElseThrow();
    String plainName = scenario.findStream(controller, "plain");
    stopped.kill();
    scenario.cluster.replaceHashRule(HashRule.WHOLE_NAME, HashRule.UNDECIDED);
    scenario.runFor(SECOND);

    FollowEvents events = FollowEvents.followStream(client, name, Position.earliest());
    List<CompletableFuture<?>> calls =
        List.of(client.commit(appendToAll("a", name).build()), client.stat(name));
    scenario.commit(client, appendToAll("b", plainName));
    scenario.runFor(5 * SECOND);
    assertThat(getRule()).isEqualTo(HashRule.UNDECIDED);
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    assertThat(events.openedOffset).isNegative();

    stopped.start();
    calls.forEach(scenario.cluster::waitFor);
    assertThat(getRule()).isEqualTo(HashRule.PLACEMENT_KEY);
    events.awaitTexts(scenario, List.of("a"));
  }
}
