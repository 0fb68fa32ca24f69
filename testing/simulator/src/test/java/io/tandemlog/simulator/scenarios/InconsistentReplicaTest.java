package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored state that passes its checksums, but contradicts the log of its group. */
class InconsistentReplicaTest {
  private static final String HALT_COUNTER = "replication.replica_halted";
  private static final String REBUILD_COUNTER = "replication.forked_replica_rebuilt";

  private static final String TRUNCATION_COUNTER = "replication.halted_replica_truncated";
  private static final String TRUST_ALL = "{\"all\":true,\"accept_data_loss\":true}";

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private final String stream = findStream(0);
  private final String otherStream = findStream(1);
  private final SimulatedNode leader = scenario.findLeader(stream);
  private final SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
  private final SimulatedNode otherFollower = scenario.listOtherNodes(leader).getLast();
  private final List<String> texts = new ArrayList<>();
  private int garbageCount;

  @BeforeEach
  void storeRecordsAndEmptyCaches() {
    cluster.getNodes().forEach(node -> node.getHost().allowReplicaFailures());
    IntStream.range(0, 5).forEach(_ -> appendRecord());
    texts.add("with a cursor");
    scenario.commit(
        client, appendToAll(texts.getLast(), stream).setCursor(stream, "c".repeat(200), 1));
    waitForCheckpoints();
    cluster.getNodes().forEach(scenario::restartNode);
    cluster.waitUntilReplicated();
    cluster.waitUntil("the first leader", () -> leader.equals(cluster.findLeader(0)));
  }

  @Test
  void followerWithAWrongOffsetIsRebuiltFromASnapshot() {
    addToNextOffset(follower, 1);
    appendRecord();

    assertRebuiltOnce();
    assertThat(scenario.getCount("replication.snapshot_installed")).isOne();
  }

  @Test
  void partitionThatCannotBeLoadedIsRebuilt() {
    leader.kill();
    changeTable(leader, PartitionKeys.STATE_TABLE, value -> Arrays.copyOf(value, 20));
    leader.start();

    assertRebuiltOnce();
  }

  @Test
  void controllerThatCannotBeLoadedIsRebuilt() {
    follower.kill();
    changeValues(
        follower,
        StoreKeys.getTableStart(
            MessageTargets.CONTROLLER_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE),
        StoreKeys.getTableStart(MessageTargets.CONTROLLER_GROUP + 1, 0),
        value -> Arrays.copyOf(value, 3));
    follower.start();

    assertRebuiltOnce();
  }

  @Test
  void replicaWhoseCheckpointFailsIsRebuilt() {
    appendRecord();
    scenario.runFor(SECOND / 4);
    changeTable(follower, PartitionKeys.STREAM_TABLE, _ -> null);

    assertRebuiltOnce();
  }

  @Test
  void wrongMemoryIsReplacedByTheCheckpoint() {
    addToNextOffset(follower, 1);
    appendRecord();
    follower
        .getProcess()
        .setTaskListener(
            () -> {
              if (scenario.getCount("replication.state_machine_failed") > 0) {
                follower.getProcess().setTaskListener(() -> {});
                addToNextOffset(follower, -1);
              }
            });
    appendRecord();

    assertEveryMajorityHasAllRecords();
    assertThat(scenario.getCount("replication.state_machine_failed")).isOne();
    assertThat(scenario.getCount(HALT_COUNTER)).isZero();
  }

  @Test
  void haltedReplicaKeepsItsDataButNotTheLaterLogWhileAPeerIsDown() {
    otherFollower.kill();
    addToNextOffset(follower, 1);
    appendRecord();
    writeGarbage();

    assertThat(scenario.getCount(HALT_COUNTER)).isOne();
    assertThat(follower.getDisk().getStorage().getDiskUsage().usedBytes()).isLessThan(4_000_000);
    assertThat(cluster.waitFor(client.admin("status", "{}"))).contains("an inconsistent replica");

    follower.powerOff();
    addToNextOffset(follower, -1);
    follower.start();
    otherFollower.start();
    assertEveryMajorityHasAllRecords();
    assertThat(scenario.getCount(REBUILD_COUNTER)).isZero();
  }

  @Test
  void recoveryRestartsFromTheHaltedFollowersOfAnInconsistentLeader() {
    haltBothFollowers();
    FollowEvents follow = FollowEvents.followStream(client, stream, Position.earliest());
    scenario.runFor(60 * SECOND);
    scenario.commit(client, appendToAll("other", otherStream));
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("an inconsistent replica", "partition recover");
    assertThat(scenario.awaitError(client.admin("trust-disk", TRUST_ALL)))
        .hasMessageContaining("partition recover");
    assertThat(cluster.waitFor(client.admin("recover", "{}"))).contains("\"halted\":true");
    scenario.runFor(5 * SECOND);
    assertThat(scenario.getCount(HALT_COUNTER)).isEqualTo(2);
    assertThat(scenario.getCount(REBUILD_COUNTER)).isZero();

    recoverPartitions("");
    appendRecord();

    assertEveryMajorityHasAllRecords();
    assertThat(follow.error.getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(scenario.getCount(TRUNCATION_COUNTER)).isEqualTo(2);
    assertThat(scenario.getCount(REBUILD_COUNTER)).isOne();
    assertThat(cluster.getNodes())
        .noneMatch(node -> node.getDisk().getStorage().getForkFiles().isEmpty());
  }

  /** The disk is lost once {@code counter} has reached {@code count}. */
  @ParameterizedTest
  @CsvSource({REBUILD_COUNTER + ", 1", TRUNCATION_COUNTER + ", 1", TRUNCATION_COUNTER + ", 2"})
  void recoverySurvivesTheLossOfTheChosenFollower(String counter, int count) {
    haltBothFollowers();
    while (scenario.getCount(counter) < count) {
      var _ = client.admin("recover", "{\"accept_data_loss\":true}");
      cluster.getScheduler().runUntil(() -> scenario.getCount(counter) == count, SECOND);
      assertThat(scenario.getNanos()).isLessThan(1000 * SECOND);
    }

    loseDiskAndRecover(otherFollower);

    assertEveryMajorityHasAllRecords();
  }

  @Test
  void haltedFollowersRestartThePartitionAfterTheLossOfTheLeader() {
    haltBothFollowers();

    loseDiskAndRecover(leader);

    assertEveryMajorityHasAllRecords();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorChoosesBetweenOneHaltedAndOneRunningReplica(boolean isLeaderInconsistent) {
    String lostArgument = formatNodeList("lost", otherFollower);
    otherFollower.wipe();
    if (isLeaderInconsistent) {
      appendAtInconsistentLeader();
    } else {
      addToNextOffset(follower, 1);
      appendRecord();
    }
    cluster.waitUntil("the halt", () -> scenario.getCount(HALT_COUNTER) > 0);
    assertThat(scenario.awaitError(client.admin("recover", formatRecovery(lostArgument))))
        .hasMessageContaining("--keep");

    recoverPartitions(
        lostArgument + formatNodeList("keep", isLeaderInconsistent ? follower : leader));
    otherFollower.start();

    assertEveryMajorityHasAllRecords();
  }

  @Test
  void operatorKeepsTheLeaderAgainstTwoInconsistentFollowers() {
    addToNextOffset(follower, 1);
    addToNextOffset(otherFollower, 1);
    appendRecord();
    cluster.waitUntil("the halts", () -> scenario.getCount(HALT_COUNTER) == 2);

    recoverPartitions(formatNodeList("keep", leader));

    assertEveryMajorityHasAllRecords();
  }

  @Test
  void operatorKeepsAHaltedFollowerAgainstTheLeaderAndItsCopy() {
    haltFollowerBesideACopyOfTheLeader();

    recoverPartitions(formatNodeList("keep", follower));

    assertEveryMajorityHasAllRecords();
  }

  @Test
  void haltedReplicasKeepTheirDataUntilASnapshotHasArrived() {
    haltBothFollowers();
    var _ = client.admin("recover", formatRecovery(formatNodeList("keep", leader)));
    leader.getProcess().setWorkersBlocked(true);
    cluster.waitUntil("the saved entries", () -> scenario.getCount(REBUILD_COUNTER) == 2);
    assertThat(scenario.getCount("replication.snapshot_started")).isZero();
    String arguments = formatNodeList("lost", leader);
    leader.wipe();

    recoverPartitions(arguments);

    assertThat(scenario.readTexts(stream)).isEqualTo(texts);
  }

  @Test
  void haltedReplicaThatIsSentASnapshotFreesTheLaterLog() {
    follower.kill();
    changeTable(follower, PartitionKeys.STATE_TABLE, value -> Arrays.copyOf(value, 20));
    appendRecord();
    writeGarbage();
    otherFollower.kill();
    follower.start();
    cluster.waitUntil("a snapshot", () -> scenario.getCount("replication.snapshot_started") > 1);
    writeGarbage();

    assertThat(scenario.getCount(HALT_COUNTER)).isOne();
    assertThat(follower.getDisk().getStorage().getDiskUsage().usedBytes()).isLessThan(4_000_000);

    otherFollower.start();
    assertRebuiltOnce();
  }

  @Test
  void copyOfAnInconsistentLeaderIsNoEvidenceAgainstAHaltedFollower() {
    haltFollowerBesideACopyOfTheLeader();
    assertThat(scenario.getCount(HALT_COUNTER)).isOne();
    assertThat(scenario.getCount(REBUILD_COUNTER)).isZero();
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("an inconsistent replica", "trust-disk");

    cluster.waitFor(client.admin("trust-disk", TRUST_ALL));
    cluster.waitUntilReplicated();
    assertThat(scenario.getCount(REBUILD_COUNTER)).isOne();
  }

  @Test
  void trustDiskContinuesWithANodeThatHadNoStepAtFirst() {
    haltFollowerBesideACopyOfTheLeader();
    follower.getDisk().setHung(true);
    var command = client.admin("trust-disk", TRUST_ALL);
    scenario.runFor(2 * SECOND);
    assertThat(command).isNotDone();

    SimulatedNode laterNode = otherFollower.equals(cluster.findLeader(1)) ? leader : otherFollower;
    changeValues(
        laterNode,
        StoreKeys.getTableStart(1, PartitionKeys.STREAM_TABLE),
        StoreKeys.getTableStart(1, PartitionKeys.STREAM_TABLE + 1),
        _ -> null);
    scenario.commit(client, appendToAll("other", otherStream));
    cluster.waitUntil("the second halt", () -> scenario.getCount(HALT_COUNTER) == 2);
    laterNode.getDisk().setHung(true);
    scenario.runFor(3 * SECOND);
    cluster.getNodes().forEach(node -> node.getDisk().setHung(false));

    cluster.waitFor(command);
    appendRecord();
    assertThat(scenario.readTexts(stream)).endsWith(texts.getLast());
  }

  private void haltBothFollowers() {
    appendAtInconsistentLeader();
    cluster.waitUntil("the halts", () -> scenario.getCount(HALT_COUNTER) == 2);
  }

  private void haltFollowerBesideACopyOfTheLeader() {
    otherFollower.kill();
    appendRecord();
    writeGarbage();
    scenario.restartNode(leader);
    cluster.waitUntil("the first leader", () -> leader.equals(cluster.findLeader(0)));
    appendAtInconsistentLeader();
    cluster.waitUntil("the halt", () -> scenario.getCount(HALT_COUNTER) > 0);
    otherFollower.start();
    scenario.runFor(60 * SECOND);
  }

  private void appendAtInconsistentLeader() {
    changeTable(leader, PartitionKeys.STREAM_TABLE, _ -> null);
    changeTable(leader, PartitionKeys.CHUNK_TABLE, _ -> null);
    appendRecord();
  }

  private void loseDiskAndRecover(SimulatedNode node) {
    String lostArgument = formatNodeList("lost", node);
    node.wipe();
    recoverPartitions(lostArgument);
    node.start();
  }

  private void recoverPartitions(String arguments) {
    cluster.waitUntilNoProblem(
        () -> {
          String result = cluster.waitFor(client.admin("recover", formatRecovery(arguments)));
          return result.contains("\"done\":true") ? null : result;
        });
  }

  private static String formatRecovery(String arguments) {
    return "{" + arguments + "\"accept_data_loss\":true}";
  }

  private static String formatNodeList(String name, SimulatedNode node) {
    return "\"%s\":[\"%d\"],".formatted(name, node.readNodeId());
  }

  private void writeGarbage() {
    for (int i = 0; i < 1000; i++, garbageCount++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), otherStream));
    }
    cluster.waitFor(client.trim(otherStream, garbageCount));
    scenario.runFor(90 * SECOND);
  }

  private void assertRebuiltOnce() {
    cluster.waitUntil("the rebuild", () -> scenario.getCount(REBUILD_COUNTER) > 0);
    appendRecord();
    assertEveryMajorityHasAllRecords();
    assertThat(scenario.getCount(HALT_COUNTER)).isOne();
    assertThat(scenario.getCount(REBUILD_COUNTER)).isOne();
  }

  private void assertEveryMajorityHasAllRecords() {
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.waitUntilReplicated();
      cluster.waitUntilQuiescent();
      node.kill();
      assertThat(scenario.readTexts(stream)).isEqualTo(texts);
      node.start();
    }
  }

  private void appendRecord() {
    texts.add("text " + texts.size());
    scenario.commit(client, appendToAll(texts.getLast(), stream));
  }

  private void waitForCheckpoints() {
    scenario.runFor(3 * cluster.getSettings().replication().checkpointInterval().toNanos());
  }

  private String findStream(int partitionId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "stream-" + index)
        .filter(name -> cluster.getPartitionId(name) == partitionId)
        .findFirst()
        .orElseThrow();
  }

  private static void addToNextOffset(SimulatedNode node, int difference) {
    changeTable(
        node,
        PartitionKeys.STREAM_TABLE,
        value -> {
          StreamValue stored = StreamValueCodec.decode(value);
          return StreamValueCodec.encode(
              stored.toBuilder().setNextOffset(stored.getNextOffset() + difference).build());
        });
  }

  private static void changeTable(SimulatedNode node, int tableId, UnaryOperator<byte[]> change) {
    changeValues(
        node, StoreKeys.getTableStart(0, tableId), StoreKeys.getTableStart(0, tableId + 1), change);
  }

  /** Deletes the values for which {@code change} returns null. */
  private static void changeValues(
      SimulatedNode node, byte[] startKey, byte[] endKey, UnaryOperator<byte[]> change) {
    KeyValueStore store = node.getDisk().getStorage().getStore();
    List<byte[]> keys = new ArrayList<>();
    store.scan(startKey, endKey, (key, _) -> keys.add(key));
    assertThat(keys).isNotEmpty();
    for (byte[] key : keys) {
      byte[] value = change.apply(store.get(key));
      store.write(value == null ? batch -> batch.delete(key) : batch -> batch.put(key, value));
    }
    store.flush();
  }
}
