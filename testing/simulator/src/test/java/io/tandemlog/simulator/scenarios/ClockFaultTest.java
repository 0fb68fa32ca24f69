package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Wrong wall clocks may make timestamps wrong, but expire nothing early and stop no commit. */
class ClockFaultTest {
  private static final long SECOND_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final long DECADE_MICROS = 3650 * DAY_MICROS;
  private static final long TWO_PERIODS_NANOS = 610 * SECOND;
  private static final int MAX_AGE_SECONDS = 100;

  private Scenario scenario;
  private List<SimulatedNode> nodes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitWithATimestampThatIsDaysBehindKeepsItsRecordAndKey(boolean isRestart) {
    startCluster(3);
    commitKeyed("old");
    if (isRestart) {
      // After three days of downtime, one of two clocks continues from the shutdown.
      nodes.forEach(SimulatedNode::kill);
      setClocks(nodes.subList(1, 3), 3 * DAY_MICROS);
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      scenario.runFor(3 * SECOND);
    }
    commitKeyed("fresh");
    setClocks(nodes, 3 * DAY_MICROS);
    nodes.getLast().start();

    scenario.runFor((MAX_AGE_SECONDS - 1) * SECOND);

    assertThat(scenario.readTexts("fresh")).containsExactly("text");
    scenario.runFor(TWO_PERIODS_NANOS);
    assertThat(commitKeyed("fresh").isDuplicate()).isTrue();
    assertThat(scenario.readTexts("old", "fresh")).isEmpty();
    assertTimestampOffset(3 * DAY_MICROS);
  }

  @Test
  void bareMajorityOfALargeClustersClocksHalvesTheSpeedOfClusterTime() {
    ClusterSettings settings = ClusterSettings.createDefault(47, 1).withLoopCount(1);
    scenario = new Scenario(1, settings.withClockPeriod(Duration.ofSeconds(2)));
    setClocks(scenario.cluster.getNodes().subList(0, 24), -DAY_MICROS);
    scenario.runFor(6 * SECOND);
    long offsetMicros = commitToAllPartitions() - getTrueMicros();

    scenario.runFor(6 * SECOND);

    assertTimestampOffset(offsetMicros - 3 * SECOND_MICROS);
  }

  @Test
  void clockOfAStoppedNodeDoesNotCount() {
    startCluster(3);
    setClocks(nodes.subList(0, 1), DAY_MICROS);
    scenario.runFor(2 * SECOND);
    nodes.getFirst().kill();
    setClocks(nodes.subList(1, 2), DAY_MICROS);

    scenario.runFor(TWO_PERIODS_NANOS);

    assertTimestampOffset(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 2", "3, 3"})
  void clocksThatAreAheadForLessThanAPeriodHaveNoEffect(int nodeCount, int wrongCount) {
    startCluster(nodeCount);
    commitKeyed("before");
    setClocks(nodes.subList(0, wrongCount), DECADE_MICROS);
    scenario.runFor(70 * SECOND);
    commitKeyed("during");
    setClocks(nodes, 0);
    scenario.runFor(2 * SECOND);

    assertThat(scenario.readTexts("before", "during")).hasSize(2);
    assertThat(commitKeyed("before").isDuplicate()).isTrue();
    scenario.runFor(TWO_PERIODS_NANOS);
    assertTimestampOffset(0);
  }

  @Test
  void clusterTimeThatFollowedWrongClocksExpiresByAgeAndCommitsAfterARestart() {
    startCluster(3);
    commitKeyed("before");
    setClocks(nodes, DECADE_MICROS);
    scenario.runFor(TWO_PERIODS_NANOS);
    assertTimestampOffset(DECADE_MICROS);
    long timestamp = commitKeyed("during").getTimestamp();
    setClocks(nodes, 0);

    restartCluster();

    assertThat(commitToAllPartitions()).isGreaterThan(timestamp);
    assertThat(commitKeyed("before").isDuplicate()).isTrue();
    assertExpiryAfter("during", MAX_AGE_SECONDS - 5, 15);
  }

  /** No entry after the step becomes durable, so the next start has an earlier cluster time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 72})
  void clientCommitsAfterPowerLossHasUndoneStepOfClusterTime(int stepHours) {
    scenario = Scenario.startUnreplicated(3, 1);
    nodes = scenario.cluster.getNodes();
    SimulatedNode leader = scenario.findLeader("before");
    List<SimulatedNode> others = scenario.listOtherNodes(leader);
    nodes.forEach(SimulatedNode::kill);
    setClocks(others, TimeUnit.HOURS.toMicros(stepHours));
    leader.start();
    others.getFirst().start();
    long timestamp = commitKeyed("before").getTimestamp();
    scenario.runFor(Scenario.STEP_NANOS);
    leader.getDisk().setExtraSyncDelayNanos(SECOND);
    // No later entry is written while this one is being synced.
    var _ = scenario.connectClient(leader).commit(appendToAll("text", "syncing").build());
    scenario.runFor(Scenario.STEP_NANOS);
    // The second wrong clock makes a majority, and cluster time steps.
    others.getLast().start();
    scenario.runFor(4 * Scenario.STEP_NANOS);
    TandemClient client = scenario.connectClient(leader);
    String status = scenario.cluster.waitFor(client.admin("status", "{}"));
    assertThat(JsonMapper.shared().readTree(status).path("cluster_time_micros").asLong())
        .isCloseTo(getTrueMicros() + TimeUnit.HOURS.toMicros(stepHours), within(SECOND_MICROS));
    var pending = client.commit(appendToAll("text", "pending").build());
    scenario.runFor(Scenario.STEP_NANOS);
    scenario.cluster.waitFor(client.stat("before"));
    assertThat(pending).isNotDone();

    nodes.forEach(SimulatedNode::powerOff);
    leader.getDisk().setExtraSyncDelayNanos(0);
    setClocks(nodes, 0);
    restartCluster();

    assertTimestampOffset(0);
    if (stepHours > 24) {
      // Its submit time is over a day ahead.
      assertThat(scenario.awaitError(pending).isOutcomeKnown()).isFalse();
    } else {
      scenario.cluster.waitFor(pending);
    }
    assertThat(scenario.commit(client, appendToAll("text", "after")).getTimestamp())
        .isGreaterThan(timestamp);
  }

  @Test
  void clusterTimeThatIsAheadReturnsAtHalfSpeed() {
    startCluster(3);
    setClocks(nodes, 400 * SECOND_MICROS);
    restartCluster();
    assertTimestampOffset(400 * SECOND_MICROS);
    setClocks(nodes, 0);
    scenario.runFor(TWO_PERIODS_NANOS);

    long timestamp = commitToAllPartitions();
    scenario.runFor(100 * SECOND);

    assertThat(commitToAllPartitions() - timestamp)
        .isCloseTo(50 * SECOND_MICROS, within(SECOND_MICROS));
    scenario.runFor(700 * SECOND);
    assertTimestampOffset(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3650, 8, 3650})
  void coldStartWithWrongClocksContinuesFromTheLoggedTime(long offsetDays) {
    startCluster(3);
    long timestamp = commitKeyed("before").getTimestamp();
    scenario.runFor(60 * SECOND);
    setClocks(nodes, offsetDays * DAY_MICROS);

    restartCluster();

    assertThat(commitToAllPartitions() - timestamp)
        .isBetween(50 * SECOND_MICROS, 70 * SECOND_MICROS);
    assertExpiryAfter("before", MAX_AGE_SECONDS - 65, 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void coldStartOutvotesOneClockThatIsBehind(int wrongIndex) {
    startCluster(3);
    scenario.runFor(15 * SECOND);
    setClocks(nodes, DAY_MICROS);
    setClocks(List.of(nodes.get(wrongIndex)), -DECADE_MICROS);

    restartCluster();

    assertTimestampOffset(DAY_MICROS);
  }

  @Test
  void halfOfTheNodesCommitAfterAColdStartAndStepOnceTheyHearAMajority() {
    scenario = Scenario.startUnreplicated(4, 4);
    nodes = scenario.cluster.getNodes();
    String stream = scenario.findStream(nodes.getFirst(), "stream");
    long timestamp = commitKeyed(stream).getTimestamp();
    nodes.forEach(SimulatedNode::kill);
    setClocks(nodes, DAY_MICROS);
    nodes.subList(0, 2).forEach(SimulatedNode::start);

    CommitResult result = scenario.commit(scenario.connectClient(), appendToAll("text", stream));

    assertThat(result.getTimestamp() - timestamp).isBetween(1L, 10 * SECOND_MICROS);
    // The other half could have a later time, so EXPIRED would be premature.
    RawClient aheadClient = new RawClient(scenario, nodes.getFirst());
    aheadClient.shiftSubmitTime(Duration.ofDays(2));
    RawClient.Commit commit = RawClient.Commit.of(1, "text", stream);
    aheadClient.sendCommit(commit);
    assertThat(aheadClient.awaitResult(commit).status()).isEqualTo(CommitStatus.REFUSED);
    assertThat(scenario.getCount("commit.cluster_time_unconfirmed")).isOne();
    nodes.subList(2, 4).forEach(SimulatedNode::start);
    scenario.cluster.waitUntilReplicated();
    assertTimestampOffset(DAY_MICROS);
  }

  @Test
  void recordAgesOnlyFromItsPublication() {
    scenario = Scenario.startUnreplicated(3, 3);
    nodes = scenario.cluster.getNodes();
    setMaxAge();
    String sender = scenario.findStream(nodes.get(0), "sender");
    String receiver = scenario.findStream(nodes.get(1), "receiver");
    TandemClient client = scenario.connectClient(nodes.get(0));
    scenario.holdMessages(nodes.get(1), nodes.get(0));
    CompletableFuture<CommitResult> commit =
        client.commit(appendToAll("text", sender, receiver).build());
    scenario.runFor(2 * MAX_AGE_SECONDS * SECOND);
    assertThat(scenario.awaitError(commit).isOutcomeKnown()).isFalse();

    scenario.network.heal();

    assertExpiryAfter(sender, MAX_AGE_SECONDS - 1, 20);
  }

  @Test
  void ageContinuesThroughFrequentRestartsOfLeaders() {
    startCluster(3);
    commitKeyed("stream");
    for (int i = 0; i < 8; i++) {
      scenario.restartNode(scenario.findLeader("stream"));
      scenario.runFor(12 * SECOND);
    }

    assertExpiryAfter("stream", 3, 20);
  }

  @Test
  void statusReportsClusterTimeAndItsOffsets() {
    startCluster(3);
    setClocks(nodes, -DAY_MICROS);
    setClocks(nodes.subList(0, 1), 5 * SECOND_MICROS);

    JsonNode status =
        JsonMapper.shared()
            .readTree(scenario.cluster.waitFor(scenario.connectClient().admin("status", "{}")));

    assertThat(status.path("cluster_time_micros").asLong())
        .isCloseTo(getTrueMicros(), within(20_000L));
    assertThat(status.path("cluster_time_offset_ms").asLong())
        .isCloseTo(DAY_MICROS / 1000, within(20L));
    assertThat(status.path("nodes").get(0).path("cluster_time_offset_ms").asLong())
        .isCloseTo(-5000L, within(20L));
  }

  private long getTrueMicros() {
    return SimulatedHost.START_WALL_MICROS + scenario.getNanos() / 1000;
  }

  private void startCluster(int nodeCount) {
    scenario = Scenario.startCluster(nodeCount, 3);
    nodes = scenario.cluster.getNodes();
    setMaxAge();
  }

  private void setMaxAge() {
    try (TandemClient client = scenario.connectClient()) {
      scenario.cluster.waitFor(
          client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":" + MAX_AGE_SECONDS + "}"));
    }
  }

  private void restartCluster() {
    nodes.forEach(scenario::restartNode);
    scenario.cluster.waitUntilReplicated();
  }

  private static void setClocks(List<SimulatedNode> selectedNodes, long offsetMicros) {
    selectedNodes.forEach(node -> node.getHost().setClockOffsetMicros(offsetMicros));
  }

  private CommitResult commitKeyed(String stream) {
    try (TandemClient client = scenario.connectClient()) {
      return scenario.commit(client, appendToAll("text", stream).idempotencyKey("key"));
    }
  }

  /** Returns the last timestamp. Each commit shows the previous one's timestamp to its leader. */
  private long commitToAllPartitions() {
    try (TandemClient client = scenario.connectClient()) {
      return IntStream.range(0, 12)
          .mapToLong(i -> scenario.commit(client, appendToAll("text", "probe-" + i)).getTimestamp())
          .max()
          .orElseThrow();
    }
  }

  private void assertTimestampOffset(long expectedMicros) {
    long timestamp = commitToAllPartitions();
    assertThat(timestamp - getTrueMicros()).isCloseTo(expectedMicros, within(SECOND_MICROS));
  }

  private void assertExpiryAfter(String stream, int retainedSeconds, int maxDelaySeconds) {
    scenario.runFor(retainedSeconds * SECOND);
    assertThat(scenario.readTexts(stream)).containsExactly("text");
    scenario.runFor(maxDelaySeconds * SECOND);
    assertThat(scenario.readTexts(stream)).isEmpty();
  }
}
