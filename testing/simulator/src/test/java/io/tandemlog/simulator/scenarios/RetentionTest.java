package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What retention rules trim, and when, as a client sees it. */
class RetentionTest {
  private static final int PARTITION_COUNT = 10;
  private static final int RECORD_BYTES = 1000;

  /** Several checkpoints and rounds of retention. */
  private static final long SETTLE_NANOS = 30 * SECOND;

  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final TandemClient client;

  /** Two nodes that the client and the controller can do without. */
  private final SimulatedNode firstNode;

  private final SimulatedNode secondNode;

  /** With one replica per partition, a node that is down makes only its partitions unavailable. */
  RetentionTest() {
    ClusterSettings settings =
        ClusterSettings.createDefault(5, PARTITION_COUNT)
            .withReplication(ReplicationSettings.createTiny());
    scenario = new Scenario(1, Scenario.changeSettings(settings, 1, settings.storage()));
    cluster = scenario.cluster;
    firstNode = cluster.findLeader(0);
    secondNode = scenario.listOtherNodes(firstNode).getFirst();
    client = scenario.connectClient(scenario.listOtherNodes(firstNode).getLast());
  }

  @Test
  void sizeLimitDeletesNothingWhileLessIsStored() {
    setRule("{'prefix':'logs/','max_bytes':200000}");
    appendRecords("logs/a", 190);
    scenario.runFor(SETTLE_NANOS);

    assertThat(getFirstOffset("logs/a")).isZero();
  }

  @Test
  void sizeLimitTrimsTheOldestRecordsWhereverTheyAre() {
    String older = scenario.findStream(firstNode, "logs/z");
    String newer = scenario.findStream(secondNode, "logs/a");
    appendRecords(older, 100);
    appendRecords("logs/kept", 100);
    appendRecords(newer, 150);
    setRule("{'prefix':'logs/kept'}");
    setRule("{'prefix':'logs/','max_bytes':205000}");
    scenario.runFor(SETTLE_NANOS);

    assertThat(getFirstOffset(older)).isBetween(48L, 50L);
    assertThat(getFirstOffset(newer)).isZero();
    assertThat(getFirstOffset("logs/kept")).isZero();
  }

  @Test
  void sizeLimitsBeyondOneRoundTakeTurns() {
    List<String> streams = IntStream.range(0, 300).mapToObj(tenant -> tenant + "/log").toList();
    for (String stream : streams) {
      setRule("{'prefix':'" + stream + "','max_age_s':86400,'max_bytes':1500}");
      appendRecords(stream, 3);
    }
    scenario.runFor(2 * SETTLE_NANOS);

    assertThat(cluster.waitFor(client.stat(streams))).allMatch(state -> state.firstOffset() == 1);
  }

  @Test
  void unavailablePartitionOnlyDelaysASizeLimit() {
    String older = scenario.findStream(secondNode, "logs/");
    appendRecords(older, 100);
    appendRecords(scenario.findStream(firstNode, "logs/"), 150);
    firstNode.kill();
    setRule("{'prefix':'logs/','max_bytes':150000}");
    scenario.runFor(SETTLE_NANOS);
    assertThat(getFirstOffset(older)).isZero();

    firstNode.start();
    scenario.runFor(SETTLE_NANOS);
    assertThat(getFirstOffset(older)).isEqualTo(100);
  }

  @Test
  void deletedBytesStopCountingBeforeTheirCheckpoint() {
    String older = scenario.findStream(firstNode, "logs/");
    String deleted = scenario.findStream(secondNode, "logs/");
    setRule("{'prefix':'logs/','max_bytes':900000}");
    appendRecords(older, 100);
    appendRecords(deleted, 150);
    scenario.runFor(SETTLE_NANOS);

    cluster.waitFor(client.delete(deleted));
    setRule("{'prefix':'logs/','max_bytes':120000}");
    scenario.runFor(SETTLE_NANOS);

    assertThat(getFirstOffset(older)).isZero();
  }

  @Test
  void acknowledgedRemovalEndsARunningPass() {
    // A pass trims in order of name, which equal lengths make the order of this list.
    List<String> streams =
        IntStream.range(0, 50_000)
            .mapToObj(index -> "logs/" + (100_000 + index))
            .filter(
                name ->
                    PartitionMap.createUniform(PARTITION_COUNT).getPartitionId(name.getBytes(UTF_8))
                        == 0)
            .toList();
    streams.stream()
        .gather(Gatherers.windowFixed(100))
        .forEach(
            group ->
                scenario.commit(client, Scenario.appendToAll("", group.toArray(String[]::new))));
    scenario.runFor(SETTLE_NANOS);
    firstNode.getProcess().setWorkDelayNanos(SECOND / 2);
    setRule("{'prefix':'logs/','max_age_s':1}");
    cluster.waitUntil("the first trims", () -> scenario.getCount("retention.trimmed") > 0);

    setRule("{'prefix':'logs/','remove':true}");
    firstNode.getProcess().setWorkDelayNanos(cluster.getSettings().syncDelayNanos());
    long pageCount = scenario.getCount("retention.trimmed");
    scenario.runFor(SETTLE_NANOS);

    assertThat(scenario.getCount("retention.trimmed")).isEqualTo(pageCount);
    assertThat(getFirstOffset(streams.getFirst())).isOne();
    assertThat(getFirstOffset(streams.getLast())).isZero();
  }

  @Test
  void ruleCanBeSetAndTrimsWhileEveryDiskIsNearlyFull() {
    appendRecords("logs/a", 10);
    cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(true));
    scenario.runFor(SECOND);

    setRule("{'prefix':'logs/','max_age_s':5}");
    scenario.runFor(SETTLE_NANOS);

    assertThat(getFirstOffset("logs/a")).isEqualTo(10);
  }

  @Test
  void changeThatCannotReachPartitionZeroIsListedIfItTrims() {
    String stream = scenario.findStream(secondNode, "logs/");
    appendRecords(stream, 10);
    firstNode.kill();
    cluster.waitFor(callRetention("{'prefix':'logs/','max_age_s':1}").exceptionally(_ -> ""));
    firstNode.start();
    scenario.runFor(SETTLE_NANOS);

    assertThat(getFirstOffset(stream)).isEqualTo(10);
    assertThat(listRules()).contains("\"max_age_s\":1");
  }

  @Test
  void changeThatCannotReachTheControllerTrimsNothing() {
    String stream = scenario.findStream(scenario.findGateway(client), "logs/");
    appendRecords(stream, 10);
    List<SimulatedNode> others = scenario.listOtherNodes(scenario.findGateway(client));
    others.forEach(SimulatedNode::kill);
    scenario.awaitError(callRetention("{'prefix':'logs/','max_age_s':1}"));
    others.forEach(SimulatedNode::start);
    scenario.runFor(SETTLE_NANOS);

    assertThat(listRules()).isEqualTo("{\"rules\":[]}");
    assertThat(getFirstOffset(stream)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'prefix':'logs/','remove':true}",
        "{'prefix':'logs/','max_age_s':9000}",
        "{'prefix':'logs/audit'}"
      })
  void relaxationIsAcknowledgedOnlyOnceEveryPartitionHasStopped(String change) {
    String stream = scenario.findStream(firstNode, "logs/audit");
    setRule("{'prefix':'logs/','max_age_s':20}");
    appendRecords(stream, 10);
    scenario.runFor(5 * SECOND);
    cluster.partition(List.of(firstNode));

    assertThat(scenario.awaitError(callRetention(change)))
        .hasMessageContaining("a partition has not confirmed");
    assertThat(listRules())
        .contains("\"max_age_s\":20,\"max_bytes\":0,\"max_stream_bytes\":0,\"superseded\":true");
    scenario.runFor(SETTLE_NANOS);
    scenario.network.heal();

    assertThat(setRule(change)).doesNotContain("superseded");
    scenario.runFor(SETTLE_NANOS);
    assertThat(getFirstOffset(stream)).isZero();
  }

  @Test
  void idleClusterReadsNoIndexEvenAfterARestart() {
    setRule("{'prefix':'','max_age_s':9000,'max_bytes':100000,'max_stream_bytes':50000}");
    IntStream.range(0, 200).forEach(index -> appendRecords("job-" + index, 1));
    scenario.runFor(SETTLE_NANOS);
    assertThat(getFirstOffset("job-0")).isOne();

    long pageCount = scenario.getCount("retention.page_read");
    scenario.runFor(4 * SETTLE_NANOS);
    assertThat(scenario.getCount("retention.page_read")).isPositive().isEqualTo(pageCount);

    cluster.getNodes().forEach(scenario::restartNode);
    scenario.runFor(SETTLE_NANOS);
    assertThat(scenario.getCount("retention.page_read") - pageCount)
        .as("lookups of the next expiry")
        .isEqualTo(PARTITION_COUNT);
  }

  @Test
  void wildcardIsRefusedUnlessItIsDeclaredLiteral() {
    assertRefused("{'prefix':'audit/*'}", "not a wildcard");
    assertRefused("{'prefix':'audit/*','remove':true}", "not a wildcard");

    assertThat(setRule("{'prefix':'audit/*','literal_prefix':true}")).contains("audit/*");
    assertThat(setRule("{'prefix':'audit/*','remove':true}")).isEqualTo("{\"rules\":[]}");
  }

  @Test
  void editKeepsTheOtherLimitsUnlessItReplacesTheRule() {
    setRule("{'prefix':'a','max_age_s':900}");

    assertThat(setRule("{'prefix':'a','max_bytes':50000}"))
        .contains("\"max_age_s\":900,\"max_bytes\":50000", "keeps its limit max_age_s = 900");
    assertThat(setRule("{'prefix':'a','max_bytes':0}"))
        .contains("\"max_age_s\":900,\"max_bytes\":0");
    assertThat(setRule("{'prefix':'a','max_bytes':60000,'replace':true}"))
        .contains("\"max_age_s\":0,\"max_bytes\":60000")
        .doesNotContain("notices");
    assertThat(setRule("{'prefix':'a','max_age_s':0,'max_bytes':0,'max_stream_bytes':0}"))
        .contains("\"max_bytes\":0");
  }

  @Test
  void tinySizeGetsANotice() {
    assertThat(setRule("{'prefix':'a','max_stream_bytes':500}")).contains("is only 500 bytes");
  }

  @Test
  void invalidArgumentsAreRefused() {
    assertRefused("{'max_age_s':5}", "prefix must be a string");
    assertRefused("{'prefix':'a','max_age':5}", "no argument \"max_age\"");
    assertRefused("{'prefix':'a','max_bytes':'500'}", "must be a non-negative integer");
    assertRefused("{'prefix':'a','max_bytes':-1}", "must be a non-negative integer");
    assertRefused("{'prefix':'a','max_bytes':50000,'remove':true}", "takes no limit");
    assertRefused("{'prefix':'a\\ud83d'}", "not valid UTF-8");
  }

  @Test
  void busyStreamExpiresOnTimeBetweenCheckpoints() {
    Scenario defaults = Scenario.startCluster(3, 1);
    TandemClient writer = defaults.connectClient();
    defaults.cluster.waitFor(writer.admin("retention", "{\"prefix\":\"busy\",\"max_age_s\":60}"));

    for (int second = 0; second < 150; second++) {
      defaults.commit(writer, Scenario.appendToAll("text", "busy"));
      assertThat(defaults.cluster.waitFor(writer.stat("busy")).firstOffset())
          .isGreaterThanOrEqualTo(second - 64);
      defaults.runFor(SECOND);
    }
  }

  @Test
  void expiryContinuesAfterATrimThatOverlapsACheckpoint() {
    Scenario defaults = Scenario.startCluster(3, 48);
    TandemClient writer = defaults.connectClient();
    defaults.cluster.waitFor(writer.admin("retention", "{\"prefix\":\"busy\",\"max_age_s\":40}"));
    List<String> streams = IntStream.range(0, 100).mapToObj(index -> "busy-" + index).toList();

    for (int second = 0; second < 130; second++) {
      defaults.commit(writer, Scenario.appendToAll("text", streams.toArray(String[]::new)));
      long minOffset = second - 46L;
      assertThat(defaults.cluster.waitFor(writer.stat(streams)))
          .allMatch(state -> state.firstOffset() >= minOffset);
      defaults.runFor(SECOND);
    }
  }

  private void assertRefused(String json, String message) {
    String oldRules = listRules();
    TandemException error = scenario.awaitError(callRetention(json));
    assertThat(error).hasMessageContaining(message);
    assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(listRules()).isEqualTo(oldRules);
  }

  private CompletableFuture<String> callRetention(String json) {
    return client.admin("retention", json.replace('\'', '"'));
  }

  private String setRule(String json) {
    return cluster.waitFor(callRetention(json));
  }

  private String listRules() {
    return cluster.waitFor(callRetention("{}"));
  }

  private void appendRecords(String stream, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      scenario.commit(client, Scenario.appendToAll(".".repeat(RECORD_BYTES), stream));
    }
  }

  private long getFirstOffset(String stream) {
    return cluster.waitFor(client.stat(stream)).firstOffset();
  }
}
