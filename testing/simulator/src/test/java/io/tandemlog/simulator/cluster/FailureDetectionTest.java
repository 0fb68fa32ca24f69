package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.getView;
import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual, so the limits do not depend on the machine. */
class FailureDetectionTest {
  @ParameterizedTest
  @CsvSource({"kill, 200", "pause, 1200", "isolate, 1200", "mute, 1200", "deafen, 1200"})
  void everyNodeLearnsTheNewLeadersInTime(String fault, long limitMillis) {
    ControlFixture fixture = startCluster(1, 9, 18);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode failed = cluster.getNode(6);
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(failed)).toList();
    fixture.runFor(5 * SECOND);

    switch (fault) {
      case "kill" -> failed.kill();
      case "pause" -> failed.getProcess().pause();
      case "isolate" -> cluster.partition(List.of(failed));
      case "mute" ->
          others.forEach(node -> cluster.getNetwork().cutOneWay(failed.getHost(), node.getHost()));
      default ->
          others.forEach(node -> cluster.getNetwork().cutOneWay(node.getHost(), failed.getHost()));
    }

    long nanos =
        fixture.measureUntil(
            () -> others.stream().allMatch(node -> hasAllRoutesAvoiding(node, failed)));
    assertThat(nanos).isLessThan(limitMillis * MILLISECOND);
    assertThat(fixture.getStatus().path("healthy").asBoolean()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "7, 3", "31, 15"})
  void minorityRefusesWritesWithinTwoSeconds(int nodeCount, int minorityCount) {
    ControlFixture fixture = startCluster(2, nodeCount, nodeCount);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    List<SimulatedNode> minority = nodes.subList(0, minorityCount);
    List<SimulatedNode> majority = nodes.subList(minorityCount, nodeCount);
    fixture.cluster.partition(minority);

    long nanos =
        fixture.measureUntil(
            () -> minority.stream().noneMatch(node -> getView(node).isAcceptingWrites()));
    assertThat(nanos).isLessThan(2 * SECOND);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.getCount("cluster.writes_refused")).isEqualTo(minorityCount);
    assertThat(majority).allMatch(node -> getView(node).isAcceptingWrites());

    fixture.cluster.getNetwork().heal();
    fixture.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 2500})
  void nodeThatWakesFromAPauseSuspectsNoOne(long pauseMillis) {
    ControlFixture fixture = startCluster(3, 5, 10);
    SimulatedNode paused = fixture.cluster.getNode(2);
    paused.getProcess().pause();
    fixture.runFor(pauseMillis * MILLISECOND);
    long electionCount = fixture.getCount("raft.election_started");
    long timeoutCount = fixture.getCount("cluster.peer_timed_out");

    paused.getProcess().resume();
    fixture.runFor(1500 * MILLISECOND);

    assertThat(fixture.getCount("cluster.peer_timed_out")).isEqualTo(timeoutCount);
    assertThat(fixture.getCount("raft.election_started")).isEqualTo(electionCount);
    assertThat(fixture.getCount("cluster.writes_refused")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 350, 470", "250, 700, 950"})
  void timeoutFollowsThePeersPunctuality(long stallMillis, long minMillis, long maxMillis) {
    ControlFixture fixture = startCluster(9, 3, 6);
    SimulatedNode paused = fixture.cluster.getNode(2);
    for (int round = 0; round < 30; round++) {
      fixture.runFor(1030 * MILLISECOND);
      paused.getProcess().pause();
      fixture.runFor(stallMillis * MILLISECOND);
      paused.getProcess().resume();
    }
    fixture.runFor(SECOND);
    assertThat(fixture.getCount("cluster.peer_timed_out")).isZero();

    paused.getProcess().pause();
    long nanos = fixture.measureUntil(() -> fixture.getCount("cluster.peer_timed_out") > 0);
    assertThat(nanos).isBetween(minMillis * MILLISECOND, maxMillis * MILLISECOND);
  }

  @Test
  void stallsOfANodeDoNotRaiseItsTimeoutForAPunctualPeer() {
    ControlFixture fixture = startCluster(9, 3, 6);
    SimulatedNode observer = fixture.cluster.getNode(0);
    SimulatedNode paused = fixture.cluster.getNode(2);
    for (int round = 0; round < 30; round++) {
      observer.getProcess().pause();
      fixture.runFor(250 * MILLISECOND);
      observer.getProcess().resume();
      fixture.runFor(1030 * MILLISECOND);
    }
    assertThat(fixture.getCount("cluster.peer_timed_out")).isZero();

    paused.getProcess().pause();
    long nanos = fixture.measureUntil(() -> fixture.getCount("cluster.peer_timed_out") == 2);
    assertThat(nanos).isLessThan(470 * MILLISECOND);
  }

  @Test
  void nodeWithAHungDiskLosesItsLeadersAndGetsThemBack() {
    ControlFixture fixture = startCluster(4, 3, 6);
    fixture.cluster.getNode(1).getDisk().setHung(true);
    fixture.commitRecords();

    fixture.cluster.waitUntil("no leader", () -> fixture.getNodeFields("leader_count").get(1) == 0);
    fixture.runFor(SECOND); // The node is slow before its disk-timeout has passed.
    assertThat(fixture.getStatus().path("nodes").get(1).path("disk").asString())
        .isEqualTo("stalled");
    assertThat(fixture.getNodeFields("leader_count").get(1)).isZero();
    fixture.cluster.getNode(1).getDisk().setHung(false);
    fixture.cluster.waitUntil(
        "balance", () -> fixture.getNodeFields("leader_count").equals(List.of(2, 2, 2)));
  }

  /** A planned successor that has not applied the last commit yet is passed over. */
  @Test
  void gracefulStopDirectlyAfterACommitHandsOverEveryLeadership() {
    ControlFixture fixture = startCluster(5, 3, 12);
    fixture.commitRecords();

    assertThat(stopFirstNode(fixture)).isIn(List.of(0, 6, 6), List.of(0, 5, 7), List.of(0, 7, 5));
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 7, 12})
  void gracefulStopDividesItsLeadershipsEvenly(long seed) {
    ControlFixture fixture = startCluster(seed, 3, 12);
    fixture.commitRecords();
    fixture.runFor(300 * MILLISECOND);

    assertThat(stopFirstNode(fixture)).containsExactly(0, 6, 6);
  }

  /** Returns the nodes' leader counts after the stop. */
  private static List<Integer> stopFirstNode(ControlFixture fixture) {
    SimulatedNode stopped = fixture.cluster.getNode(0);
    stopped.stop();

    fixture.measureUntil(() -> hasAllRoutesAvoiding(fixture.cluster.getNode(1), stopped));
    assertThat(stopped.isRunning()).isTrue();
    fixture.cluster.waitUntil("the stop", () -> !stopped.isRunning());
    return fixture.getNodeFields("leader_count");
  }

  @Test
  void nodesRestartAndElectLeadersWithoutTheController() {
    ControlFixture fixture = startCluster(6, 9, 9);
    fixture.commitRecords();
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);
    // The controller is on the first five nodes, and a partition on three neighbours.
    IntStream.of(1, 3, 5, 6, 7, 8).forEach(index -> nodes.get(index).start());

    fixture.cluster.waitUntil(
        "leaders of the 7 partitions that have a majority",
        () -> fixture.getNodeFields("leader_count").stream().mapToInt(count -> count).sum() == 7);
    assertThat(fixture.getStatus().path("controller").path("leader").asInt()).isZero();
    assertThat(getView(nodes.get(7)).isAcceptingWrites()).isTrue();
  }

  @Test
  void idleClusterWritesOnlyAgeMarks() {
    ControlFixture fixture = startCluster(7, 5, 10);
    fixture.commitRecords();
    fixture.runFor(80 * SECOND);
    int syncCount = sumSyncCounts(fixture);
    long entryCount = sumLastIndexes(fixture);

    fixture.runFor(60 * SECOND);

    // 10 partitions of 3 replicas each log one mark every 10 s, and a leader's marks share a sync.
    assertThat(sumLastIndexes(fixture) - entryCount).isEqualTo(6 * 10 * 3);
    assertThat(sumSyncCounts(fixture) - syncCount).isLessThanOrEqualTo(6 * 5 * 5 * 2);
  }

  @Test
  void longIdleClusterWritesNothingBetweenRareAgeMarks() {
    ControlFixture fixture = startCluster(7, 3, 1);
    fixture.commitRecords();
    fixture.runFor(900 * SECOND);
    long entryCount = sumLastIndexes(fixture);
    fixture.cluster.waitUntil("an age mark", () -> sumLastIndexes(fixture) > entryCount);
    fixture.runFor(5 * SECOND);
    int syncCount = sumSyncCounts(fixture);
    List<byte[]> identities = readIdentities(fixture);

    fixture.runFor(60 * SECOND);

    assertThat(sumSyncCounts(fixture)).isEqualTo(syncCount);
    assertThat(readIdentities(fixture)).containsExactlyElementsOf(identities);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000_000L, 3_600_000_000L})
  void twoWrongClocksMoveNoClusterTime(long offsetMicros) {
    ControlFixture fixture = startCluster(8, 6, 1);
    // The last node has no replica, and so no replica peer.
    fixture.cluster.getNode(5).getHost().setClockOffsetMicros(offsetMicros);
    fixture.cluster.getNode(0).getHost().setClockOffsetMicros(offsetMicros);
    fixture.runFor(SECOND);

    long trueMicros = fixture.cluster.getNode(1).getHost().getWallMicros();
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      assertThat(getView(node).getClusterMicros()).isCloseTo(trueMicros, within(20_000L));
    }
  }

  private static int sumSyncCounts(ControlFixture fixture) {
    return fixture.getNodeFields("sync_count").stream().mapToInt(count -> count).sum();
  }

  private static long sumLastIndexes(ControlFixture fixture) {
    return fixture.cluster.getNodes().stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .mapToLong(ReplicaStatus::lastIndex)
        .sum();
  }

  private static List<byte[]> readIdentities(ControlFixture fixture) {
    return fixture.cluster.getNodes().stream()
        .map(node -> node.getDisk().getStorage().readMetadata())
        .toList();
  }

  private static boolean hasAllRoutesAvoiding(SimulatedNode node, SimulatedNode avoided) {
    ClusterView view = getView(node);
    return view.getPartitions()
        .getIds()
        .intStream()
        .map(view::getLeader)
        .allMatch(id -> id != ClusterView.NO_NODE && id != avoided.getNode().getNodeId());
  }
}
