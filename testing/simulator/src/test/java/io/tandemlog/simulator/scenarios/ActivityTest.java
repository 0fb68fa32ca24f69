package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The field {@code activity} of {@code status}, which the status page and {@code top} show. */
class ActivityTest {
  private static final String ARGUMENTS = "{\"activity\":true,\"history_s\":600}";

  /** The reports of 34 nodes pass through relays. */
  @ParameterizedTest
  @ValueSource(ints = {3, 34})
  void idleNodeReportsTheTrafficOfTheOthers(int nodeCount) {
    Scenario scenario = Scenario.startCluster(nodeCount, 3);
    TandemClient viewer = scenario.connectClient(scenario.cluster.getNode(0));
    List<TandemClient> writers =
        List.of(
            scenario.connectClient(scenario.cluster.getNode(1)),
            scenario.connectClient(scenario.cluster.getNode(nodeCount - 1)));
    assertThat(fetchActivity(scenario, viewer).path("complete").asBoolean()).isFalse();
    for (int index = 0; index < 50; index++) {
      String stream = index % 10 < 7 ? "busy" : "other-" + index % 10;
      var _ = writers.get(index % 2).commit(appendToAll("x", stream, "all").build());
      scenario.runFor(100 * MILLISECOND);
    }
    JsonNode activity = fetchActivity(scenario, viewer);

    assertThat(activity.path("complete").asBoolean()).isTrue();
    assertThat(listNames(activity)).startsWith("all", "busy").hasSize(5);
    assertThat(activity.at("/busiest_streams/1/records_per_s").asDouble())
        .isCloseTo(7, withinPercentage(5));
    assertThat(activity.at("/busiest_streams/1/share_percent").asDouble())
        .isCloseTo(35, withinPercentage(1));
    JsonNode interval = activity.path("history").valueStream().toList().getLast();
    assertThat(interval.path("commits_per_s").asDouble()).isCloseTo(10, withinPercentage(6));
    assertThat(interval.path("p99_micros").asLong())
        .isGreaterThanOrEqualTo(interval.path("p50_micros").asLong())
        .isPositive();
    assertThat(activity.path("nodes"))
        .hasSize(nodeCount)
        .filteredOn(node -> node.path("commits_per_s").asDouble() > 0)
        .hasSize(2);

    scenario.runFor(2 * SECOND);
    activity = fetchActivity(scenario, viewer);
    assertThat(sumHistory(activity, "commits_per_s")).isEqualTo(50);
    assertThat(sumHistory(activity, "records_per_s")).isEqualTo(100);
  }

  @Test
  void callersOfOneRoundEachSeeOnlyTheirNames() {
    Scenario scenario = Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
    TandemClient owner = scenario.connectClient();
    List<TandemClient> viewers =
        List.of(
            connectWithGrants(scenario, owner, "admin", "\"admin\""),
            connectWithGrants(scenario, owner, "team", "\"monitor\",\"read:a/\""),
            connectWithGrants(scenario, owner, "monitor", "\"monitor\""));
    fetchActivity(scenario, owner);
    scenario.commit(owner, appendToAll("x", "a/1", "b/1"));
    scenario.runFor(2 * SECOND);

    // The first request starts a round, so the others share the next one.
    var _ = viewers.getFirst().admin("status", "{}");
    var responses = viewers.stream().map(viewer -> viewer.admin("status", ARGUMENTS)).toList();
    assertThat(responses)
        .map(response -> listNames(parseActivity(scenario.cluster.waitFor(response))))
        .containsExactly(
            List.of("a/1", "b/1"), List.of("a/1", "hidden"), List.of("hidden", "hidden"));
    assertThat(responses.get(1).resultNow()).doesNotContain("b/1");
    assertThat(
            scenario
                .awaitError(owner.admin("status", "{\"activity\":true,\"limit\":101}"))
                .getCode())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void historyNeverExceedsTheCommitsWhileNodesRestart() {
    Scenario scenario = Scenario.startCluster(5, 5);
    TandemClient client = scenario.connectClient();
    Random random = new Random(1);
    int commitCount = 0;
    for (int round = 0; round < 8; round++) {
      SimulatedNode node = scenario.cluster.getNode(random.nextInt(5));
      var response = client.admin("status", ARGUMENTS);
      scenario.runFor(random.nextLong(2 * MILLISECOND));
      node.kill();
      scenario.commit(client, appendToAll("x", "stream-" + commitCount++));
      node.start();
      scenario.cluster.waitFor(response);
      for (int poll = 0; poll < 10; poll++) {
        assertThat(sumHistory(fetchActivity(scenario, client), "commits_per_s"))
            .isLessThanOrEqualTo(commitCount);
        scenario.runFor(random.nextLong(100 * MILLISECOND));
      }
      scenario.cluster.waitUntilReplicated();
    }
    assertThat(fetchActivity(scenario, client).path("nodes")).hasSize(5);
  }

  @Test
  void splitIsListedUntilItEnds() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    SimulatedNode follower = split.scenario.listOtherNodes(split.cluster.findLeader(0)).getLast();
    follower.kill();
    split.startSplit(0);
    split.scenario.runFor(3 * SECOND);

    assertThat(fetchActivity(split.scenario, split.client).path("splits").toString())
        .startsWith(
            "[{\"partition\":0,\"children\":[1,2],\"done_replicas\":0,\"total_replicas\":3,")
        .contains("to catch up");
    follower.start();
    split.awaitSplit(0);
    assertThat(fetchActivity(split.scenario, split.client).path("splits")).isEmpty();
  }

  @Test
  void backupAndRestoreAreListedWithTheirProgressUntilTheyEnd() {
    BackupFixture fixture = new BackupFixture();
    SteppedOperator creator = new SteppedOperator(fixture.scenario, false);
    var creation = creator.operator.createBackup();
    creator.runUntil((_, request) -> request.getDoneBytes() > 10 * BackupFixture.ROUND_BYTES);
    assertPartialProgress(fixture.scenario, "create");
    BackupCreation.Result backup = creator.runToEnd(creation);
    assertThat(listBackups(fixture.scenario)).isEmpty();

    Scenario target = SteppedOperator.startEmptyCluster(fixture.scenario);
    SteppedOperator restorer = new SteppedOperator(target, true);
    var restore = restorer.operator.restoreBackup(backup.manifest().getNumber());
    restorer.runUntil((_, request) -> request.getDoneBytes() > request.getTotalBytes() / 2);
    assertPartialProgress(target, "restore");
    restorer.runToEnd(restore);
    assertThat(listBackups(target)).isEmpty();
  }

  private static void assertPartialProgress(Scenario scenario, String expectedOperation) {
    JsonNode backups = listBackups(scenario);
    assertThat(backups).hasSize(1);
    assertThat(backups.at("/0/operation").asString()).isEqualTo(expectedOperation);
    assertThat(backups.at("/0/done_bytes").asLong())
        .isStrictlyBetween(0L, backups.at("/0/total_bytes").asLong());
  }

  private static JsonNode listBackups(Scenario scenario) {
    scenario.runFor(Scenario.STEP_NANOS);
    return fetchActivity(scenario, scenario.connectClient()).path("backups");
  }

  private static TandemClient connectWithGrants(
      Scenario scenario, TandemClient owner, String name, String grants) {
    String token = Tokens.PREFIX + name;
    scenario.cluster.waitFor(
        owner.admin(
            "token.create",
            "{\"name\":\"%s\",\"sha256\":\"%s\",\"grants\":[%s]}"
                .formatted(name, Tokens.hashToken(token), grants)));
    return scenario.connectClient(scenario.cluster.getNode(0), token);
  }

  private static JsonNode fetchActivity(Scenario scenario, TandemClient client) {
    return parseActivity(scenario.cluster.waitFor(client.admin("status", ARGUMENTS)));
  }

  private static JsonNode parseActivity(String status) {
    return JsonMapper.shared().readTree(status).path("activity");
  }

  private static List<String> listNames(JsonNode activity) {
    return activity
        .path("busiest_streams")
        .valueStream()
        .map(stream -> stream.path("stream").isNull() ? "hidden" : stream.path("stream").asString())
        .toList();
  }

  private static double sumHistory(JsonNode activity, String rateField) {
    return activity.path("interval_s").asInt(0)
        * activity
            .path("history")
            .valueStream()
            .mapToDouble(each -> each.path(rateField).asDouble())
            .sum();
  }
}
