package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted records leave every file of the log within the deadline, and all others stay. */
class ErasureTest {
  private static final long DEADLINE_NANOS = 60 * SECOND;
  private static final String SECRET = "confidential";

  private final List<String> keptTexts = new ArrayList<>();
  private Scenario scenario;
  private SimulatedCluster cluster;
  private TandemClient client;

  @Test
  void recordsBetweenLiveOnesLeaveAllDisksOfAnIdleCluster() {
    startCluster(3, 3, 2);
    appendMixedRecords(5);
    assertThat(cluster.getNodes()).allMatch(ErasureTest::hasSecret);

    cluster.waitFor(client.delete("secret"));
    scenario.runFor(DEADLINE_NANOS);

    assertErased();
  }

  @Test
  void recordsOfSegmentsThatWereFreedAndRecycledAreErased() {
    startCluster(1, 1, 1);
    for (int index = 0; index < 200; index++) {
      scenario.commit(client, appendToAll(SECRET.repeat(300), "secret"));
    }
    cluster.waitFor(client.trim("secret", 200));
    cluster.waitUntil("the release", getStorage(0).getLog()::hasReleasedRecords);
    appendKeptRecords(20);
    assertThat(cluster.getNodes()).allMatch(ErasureTest::hasSecret);

    scenario.runFor(DEADLINE_NANOS * 3 / 4);

    assertErased();
  }

  @Test
  void copyOfAnAbortedAttemptInAnotherSegmentIsErased() {
    startCluster(3, 1, 3);
    String secret = scenario.findStream(cluster.getNode(0), "secret");
    String other = scenario.findStream(cluster.getNode(1), "other");
    // Either partition may vote first, and so log the payload before the other one refuses.
    for (String refusing : List.of(secret, other)) {
      scenario.awaitError(
          client.commit(
              appendToAll(SECRET, secret, other).expectCursor(refusing, "cursor", 7).build()));
    }
    assertThat(cluster.getNodes()).anyMatch(ErasureTest::hasSecret);
    appendKeptRecords(100);
    scenario.commit(client, appendToAll(SECRET, secret, other));

    cluster.waitFor(client.delete(secret));
    cluster.waitFor(client.delete(other));
    scenario.runFor(DEADLINE_NANOS);

    assertErased();
  }

  @Test
  void stepIsAbandonedWhenAnotherProgramFillsTheDisk() {
    startCluster(1, 1, 1);
    appendMixedRecords(40);
    cluster.waitFor(client.delete("secret"));
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> scenario.getCount("cleaner.listed_moves") > 0, DEADLINE_NANOS))
        .isTrue();

    cluster.getNode(0).getDisk().setNearlyFull(true);
    scenario.runFor(5 * SECOND);

    assertThat(scenario.getCount("cleaner.step_abandoned")).isPositive();
    cluster.getNode(0).getDisk().setNearlyFull(false);
    scenario.runFor(DEADLINE_NANOS / 3);
    assertErased();
  }

  @Test
  void replicaThatHasMovedAwayIsErased() {
    startCluster(3, 3, 4);
    String[] streams =
        IntStream.range(0, 16).mapToObj(index -> "secret-" + index).toArray(String[]::new);
    scenario.commit(client, appendToAll(SECRET, streams));
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    cluster.addNode().start();
    cluster.waitUntil(
        "the moves",
        () ->
            founders.stream().allMatch(node -> countLocalStreams(node, streams) < streams.length));

    scenario.runFor(DEADLINE_NANOS);

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.getDisk().getStorage().readLogFiles().split(SECRET))
          .hasSize(countLocalStreams(node, streams) + 1);
    }
    assertThat(scenario.readTexts(streams)).hasSize(streams.length);
  }

  @Test
  void segmentsWithoutDeletedRecordsAreReadOnceAndNeverCopied() {
    startCluster(1, 1, 1);
    appendKeptRecords(2000);
    long keptPosition = getStorage(0).getLog().getEndPosition() / 2;
    long[] readCounts = new long[2];

    for (int round = 0; round < 2; round++) {
      scenario.commit(client, appendToAll(SECRET, "secret"));
      cluster.waitFor(client.trim("secret", round + 1));
      scenario.runFor(DEADLINE_NANOS);
      readCounts[round] = scenario.getCount("erasure.segment_read");
      assertErased();
    }

    assertThat(getStorage(0).getLog().isReleased(keptPosition)).isFalse();
    assertThat(readCounts[0]).isGreaterThan(60);
    assertThat(readCounts[1] - readCounts[0]).isLessThan(6);
  }

  @Test
  void clusterWithoutDeletionsKeepsItsWholeLog() {
    startCluster(3, 3, 2);
    appendMixedRecords(2);

    scenario.runFor(2 * DEADLINE_NANOS);

    assertThat(scenario.getCount("erasure.round_started")).isZero();
  }

  @Test
  void restartsDoNotPostponeTheDeadline() {
    startCluster(1, 1, 1);
    appendMixedRecords(2);
    cluster.waitFor(client.delete("secret"));

    for (int count = 0; count < 5; count++) {
      scenario.runFor(DEADLINE_NANOS / 6);
      scenario.restartNode(cluster.getNode(0));
    }

    assertErased();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void jumpOfTheWallClockMakesNoErasureLate(int direction) {
    startCluster(1, 1, 1);
    appendMixedRecords(1);
    cluster.waitFor(client.delete("secret"));
    scenario.runFor(DEADLINE_NANOS / 10);

    cluster.getNode(0).getHost().setClockOffsetMicros(direction * DEADLINE_NANOS / 1000);
    scenario.runFor(direction > 0 ? DEADLINE_NANOS / 6 : DEADLINE_NANOS / 2);

    assertErased();
  }

  @Test
  void transactionInDoubtMakesTheErasureOverdueUntilItIsResolved() {
    startCluster(3, 1, 3);
    SimulatedNode node = cluster.getNode(0);
    SimulatedNode other = cluster.getNode(1);
    String secret = scenario.findStream(node, "secret");
    String[] streams = {scenario.findStream(node, "a"), scenario.findStream(other, "b")};
    scenario.commit(client, appendToAll(SECRET, secret));
    scenario.listOtherNodes(other).forEach(peer -> scenario.holdMessages(other, peer));
    var commit = client.commit(appendToAll("in doubt", streams).build(), Duration.ofHours(1));
    cluster.waitFor(client.delete(secret));

    scenario.runFor(DEADLINE_NANOS * 5 / 4);
    assertThat(commit).isNotDone();
    assertThat(node.getNode().getErasureStatus().isOverdue()).isTrue();
    scenario.network.heal();
    cluster.waitFor(commit);
    scenario.runFor(DEADLINE_NANOS / 4);

    assertErased();
    assertThat(scenario.readTexts(streams)).containsExactly("in doubt", "in doubt");
  }

  @Test
  void powerLossAtEachStepOfARoundLosesNoRecordAndErasesAll() {
    int stepCount = 0;
    for (boolean isFinished = false; !isFinished; stepCount++) {
      startCluster(1, 1, 1);
      appendMixedRecords(2);
      cluster.waitFor(client.delete("secret"));
      Scheduler scheduler = cluster.getScheduler();
      assertThat(
              scheduler.runUntil(
                  () -> scenario.getCount("erasure.round_started") > 0, DEADLINE_NANOS))
          .isTrue();
      MemoryStorage storage = getStorage(0);
      long endOperationCount = storage.getOperationCount() + stepCount;
      scheduler.runUntil(
          () ->
              storage.getOperationCount() >= endOperationCount
                  || scenario.getCount("erasure.round_finished") > 0,
          DEADLINE_NANOS);
      isFinished = scenario.getCount("erasure.round_finished") > 0;
      assertThat(stepCount).isLessThan(300);

      cluster.getNode(0).powerOff();
      cluster.getNode(0).start();
      scenario.runFor(DEADLINE_NANOS / 4);

      assertErased();
    }
    assertThat(stepCount).isGreaterThan(20);
  }

  private void startCluster(int nodeCount, int replicaCount, int partitionCount) {
    ClusterSettings settings =
        ClusterSettings.createDefault(nodeCount, partitionCount)
            .withReplication(ReplicationSettings.createTiny());
    settings =
        settings.withData(settings.data().withEraseDeadline(Duration.ofNanos(DEADLINE_NANOS)));
    scenario = new Scenario(1, Scenario.changeSettings(settings, replicaCount, settings.storage()));
    cluster = scenario.cluster;
    client = scenario.connectClient(cluster.getNode(0));
    keptTexts.clear();
  }

  /** Every segment stays too full for the cleaner, and the last record is in the open segment. */
  private void appendMixedRecords(int secretCount) {
    for (int index = 0; index < secretCount; index++) {
      appendKeptRecords(40);
      scenario.commit(client, appendToAll(SECRET, "secret"));
    }
  }

  private void appendKeptRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      keptTexts.add("%-1000d".formatted(keptTexts.size()));
      scenario.commit(client, appendToAll(keptTexts.getLast(), "kept"));
    }
  }

  private void assertErased() {
    assertThat(cluster.getNodes()).noneMatch(ErasureTest::hasSecret);
    assertThat(cluster.getNodes()).noneMatch(node -> node.getNode().getErasureStatus().isOverdue());
    assertThat(scenario.readTexts("kept")).isEqualTo(keptTexts);
    assertThat(scenario.getCount("record.damaged") + scenario.getCount("scrub.damaged_log"))
        .isZero();
  }

  private int countLocalStreams(SimulatedNode node, String[] streams) {
    return (int)
        Stream.of(streams)
            .map(cluster::getPartitionId)
            .filter(
                id -> node.getReplicaStatuses().stream().anyMatch(status -> status.groupId() == id))
            .count();
  }

  private MemoryStorage getStorage(int nodeIndex) {
    return cluster.getNode(nodeIndex).getDisk().getStorage();
  }

  private static boolean hasSecret(SimulatedNode node) {
    return node.getDisk().getStorage().readLogFiles().contains(SECRET);
  }
}
