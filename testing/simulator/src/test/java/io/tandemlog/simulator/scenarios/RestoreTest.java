package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamPage;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of all disks, and the reboots that no node can tell from them. */
class RestoreTest {
  private static final String STREAM = "inbox";
  private static final List<String> STREAMS =
      IntStream.range(0, 200).mapToObj(index -> "agent-" + index).toList();

  private Scenario scenario;
  private TandemClient client;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreEndsExactlyTheFollowsThatHaveSeenLostRecords(boolean isFromRelease) {
    startCluster(1, 3, 3);
    appendTexts("kept");
    List<MemoryStorage> backup = copyDisks();
    appendTexts("lost");
    FollowEvents running = new FollowEvents();
    Follow follow = openFollow(running, "kept", "lost");
    String history = convertHistory(follow.getHistory(), isFromRelease);

    restoreDisks(backup);
    appendTexts("new-1", "new-2", "new-3");

    assertHistoryChanged(running);
    assertThat(running.texts).containsExactly("kept", "lost");
    assertHistoryChanged(resumeFollow(2, history));
    resumeFollow(1, history).awaitTexts(scenario, List.of("new-1", "new-2", "new-3"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRestoresOfOneBackupHaveDifferentHistories(boolean isFromRelease) {
    startCluster(1, 3, 3);
    List<MemoryStorage> backup = copyDisks();
    restoreDisks(backup);
    appendTexts("first");
    String history = openFollow(new FollowEvents(), "first").getHistory();

    restoreDisks(backup);
    appendTexts("second", "third");

    assertHistoryChanged(resumeFollow(1, convertHistory(history, isFromRelease)));
  }

  /** A page after the last name is empty, and must not end a listing whose streams are lost. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void laterPageOfAListingFailsAfterARestore(String after) {
    startCluster(1, 3, 3);
    List<MemoryStorage> backup = copyDisks();
    scenario.commit(client, appendToAll("lost", "a", "b"));
    StreamPage first = scenario.cluster.waitFor(client.listPage("a", "", 1, ListingSnapshot.NEW));
    scenario.cluster.getNodes().forEach(scenario::restartNode);
    assertThat(scenario.cluster.waitFor(client.listPage("", "a", 1, first.snapshot())).streams())
        .hasSize(1);

    restoreDisks(backup);
    appendTexts("new");

    assertThat(scenario.awaitError(client.listPage("b", after, 1, first.snapshot())).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(scenario.cluster.waitFor(client.listStreams("b", "", 1))).isEmpty();
  }

  /** The stream ends before, at or after the follow's offset when the client reconnects. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revertWithMemoryEndsARunningFollowThatHasSeenLostRecords(int newRecordCount) {
    startCluster(1, 3, 3);
    appendTexts("kept");
    scenario.commit(client, appendToAll("kept", "intact"));
    List<SimulatedNode.Snapshot> snapshots = takeMachineSnapshots();
    appendTexts("lost");
    var simulated = scenario.cluster.addClient();
    TandemClient follower = simulated.client();
    FollowEvents running = FollowEvents.followStream(follower, STREAM, Position.earliest());
    FollowEvents intact = FollowEvents.followStream(follower, "intact", Position.earliest());
    running.awaitTexts(scenario, List.of("kept", "lost"));
    intact.awaitTexts(scenario, List.of("kept"));

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.network.cutLink(simulated.process().getHost(), node.getHost());
    }
    revertMachines(snapshots);
    appendTexts(Collections.nCopies(newRecordCount, "new").toArray(String[]::new));
    scenario.network.heal();

    assertHistoryChanged(running);
    assertThat(running.texts).containsExactly("kept", "lost");
    scenario.commit(client, appendToAll("new", "intact"));
    intact.awaitTexts(scenario, List.of("kept", "new"));
  }

  @Test
  void revertWithMemoryEndsAFollowAtALostTailButNoneThatWaitsPastIt() {
    startCluster(1, 3, 3);
    appendTexts("kept");
    String history = openFollow(new FollowEvents(), "kept").getHistory();
    List<SimulatedNode.Snapshot> snapshots = takeMachineSnapshots();
    appendTexts("lost");
    FollowEvents atTail = resumeFollow(2, history);
    FollowEvents pastTail = resumeFollow(Position.offset(3));

    revertMachines(snapshots);

    assertHistoryChanged(atTail);
    appendTexts("new-1", "new-2", "new-3");
    pastTail.awaitTexts(scenario, List.of("new-3"));
  }

  @Test
  void timelineIdDistinguishesHistoriesWithEqualHistoryIds() {
    startCluster(1, 3, 3);
    rebootNodes(scenario.cluster.getNodes());
    appendTexts("first");
    String history = convertHistory(openFollow(new FollowEvents(), "first").getHistory(), true);
    String otherHistory =
        history.substring(0, history.length() - 1) + (history.endsWith("0") ? "1" : "0");

    assertHistoryChanged(resumeFollow(1, otherHistory));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootsOfAllMachinesEndNoFollow(boolean isFromRelease) {
    startCluster(1, 3, 3);
    FollowEvents running = new FollowEvents();
    Follow follow = openFollow(running);
    List<String> texts = List.of("a", "b", "c");
    List<String> histories = new ArrayList<>();
    for (String text : texts) {
      appendTexts(text);
      running.awaitTexts(scenario, texts.subList(0, histories.size() + 1));
      histories.add(convertHistory(follow.getHistory(), isFromRelease));
      // The checkpoint of a graceful stop moves the index to the store.
      scenario.cluster.getNodes().forEach(SimulatedNode::stop);
      scenario.runFor(30 * SECOND);
      rebootNodes(scenario.cluster.getNodes());
    }

    assertThat(histories).doesNotHaveDuplicates();
    assertThat(running.historyUpdateCount).isGreaterThanOrEqualTo(2);
    for (int offset = 1; offset <= texts.size(); offset++) {
      FollowEvents resumed = resumeFollow(offset, histories.get(offset - 1));
      resumed.awaitTexts(scenario, texts.subList(offset, texts.size()));
    }
  }

  /** The stream ends before, at or after the stored offset. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revertWithMemoryRefusesExactlyTheStoredPositionsOfLostRecords(int newRecordCount) {
    startCluster(1, 3, 3);
    FollowEvents events = new FollowEvents();
    Follow follow = openFollow(events);
    appendTexts("kept");
    List<SimulatedNode.Snapshot> snapshots = takeMachineSnapshots();
    appendTexts("lost");
    events.awaitTexts(scenario, List.of("kept", "lost"));
    String currentHistory = follow.getHistory();
    List<Position> positions = readPositions(Position.earliest());
    Follow stalled =
        client.follow(STREAM, FollowOptions.from(Position.earliest()).withManualDemand(0), _ -> {});
    scenario.cluster.waitUntil("the opening", () -> stalled.getHistory() != null);
    String openedHistory = stalled.getHistory();

    revertMachines(snapshots);
    List<String> newTexts = Collections.nCopies(newRecordCount, "new");
    appendTexts(newTexts.toArray(String[]::new));

    assertHistoryChanged(resumeFollow(positions.getLast()));
    assertHistoryChanged(resumeFollow(2, currentHistory));
    assertHistoryChanged(resumeFollow(2, openedHistory));
    resumeFollow(positions.getFirst()).awaitTexts(scenario, newTexts);
  }

  @Test
  void positionSurvivesMoreRebootsThanAPartitionRemembers() {
    startCluster(1, 3, 1);
    appendTexts("first", "second");
    Position position = readPositions(Position.earliest()).getFirst();

    for (int count = 0; count < 66; count++) {
      rebootNodes(scenario.cluster.getNodes());
      scenario.cluster.waitFor(client.stat(STREAM));
    }

    assertThat(scenario.getCount("partition.timeline_started")).isGreaterThan(64);
    resumeFollow(position).awaitTexts(scenario, List.of("second"));
  }

  @Test
  void positionFromALostTimelineResumesIfTheBackupHasItsRecord() {
    startCluster(1, 3, 3);
    appendTexts("kept");
    List<MemoryStorage> backup = copyDisks();
    rebootNodes(scenario.cluster.getNodes());
    appendTexts("lost");
    List<Position> positions = readPositions(Position.earliest());

    restoreDisks(backup);
    appendTexts("new-1", "new-2");

    resumeFollow(positions.getFirst()).awaitTexts(scenario, List.of("new-1", "new-2"));
    assertHistoryChanged(resumeFollow(positions.getLast()));
  }

  /**
   * With clocks that are behind, each leader's first timestamp follows the ceiling of the backup.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void otherRecordWithTheSameTimestampIsRefused(boolean hasLaterRecord, boolean isTrimmed) {
    scenario = Scenario.startUnreplicated(1, 1);
    client = scenario.connectClient();
    appendTexts("kept");
    List<SimulatedNode.Snapshot> snapshots = takeMachineSnapshots();
    scenario.cluster.getNode(0).getHost().setClockOffsetMicros(-3_600_000_000L);
    revertMachines(snapshots);
    long lostTimestamp = scenario.commit(client, appendToAll("text", STREAM)).getTimestamp();
    Position lost = readPositions(Position.earliest()).getLast();

    revertMachines(snapshots);
    long timestamp = scenario.commit(client, appendToAll("text", STREAM)).getTimestamp();
    if (hasLaterRecord) {
      appendTexts("later");
    }
    scenario.cluster.waitFor(client.trim(STREAM, isTrimmed ? 2 : 0));
    scenario.runFor(120 * SECOND);
    scenario.restartNode(scenario.cluster.getNode(0));

    assertThat(timestamp).isEqualTo(lostTimestamp);
    assertHistoryChanged(resumeFollow(lost));
  }

  /** The transaction spans three chunks of the stored index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionIdentifiesOneRecordOfATransaction(boolean isIndexStored) {
    startCluster(1, 3, 3);
    appendTexts("earlier");
    scenario.commit(
        client, appendToAll("part", Collections.nCopies(1100, STREAM).toArray(String[]::new)));
    scenario.runFor(isIndexStored ? 120 * SECOND : 0);

    Position derived = readPositions(Position.earliest()).get(1099);
    assertThat(readPositions(Position.last(2)).getFirst()).hasToString(derived.toString());
    resumeFollow(derived).awaitTexts(scenario, List.of("part"));

    HistoryToken token = HistoryToken.parse(derived.toString().substring("1100@".length()));
    assertHistoryChanged(resumeFollow(1099, token.withEnd(1099, token.getStamp()).toString()));
    assertThat(scenario.getCount("read.stamps_from_store") > 0).isEqualTo(isIndexStored);
  }

  @Test
  void followAtTheTailOfAStoredStreamReadsNoIndex() {
    startCluster(1, 3, 3);
    scenario.commit(client, appendToAll("part", STREAM, STREAM));
    Position position = readPositions(Position.earliest()).getLast();
    scenario.runFor(120 * SECOND);
    scenario.commit(client, Transaction.builder().setCursor(STREAM, "position", 2));
    scenario.runFor(120 * SECOND);
    rebootNodes(scenario.cluster.getNodes());

    assertThat(resumeFollow(position).openedOffset).isEqualTo(2);
    assertThat(scenario.getCount("read.stamps_from_store")).isZero();
  }

  @Test
  void positionPastTheTailWaitsOnlyIfItsFollowDid() {
    startCluster(1, 3, 3);
    appendTexts("a");
    String historyAtTail = openFollow(new FollowEvents(), "a").getHistory();
    Follow waiting = client.follow(STREAM, 2, _ -> {});
    scenario.cluster.waitUntil("the opening", () -> waiting.getHistory() != null);

    FollowEvents resumed = resumeFollow(2, waiting.getHistory());
    assertHistoryChanged(resumeFollow(2, historyAtTail));
    appendTexts("b", "c");

    resumed.awaitTexts(scenario, List.of("c"));
  }

  @Test
  void followThatWaitsPastTheTailSurvivesAReboot() {
    startCluster(1, 3, 3);
    FollowEvents waiting = FollowEvents.followStream(client, STREAM, Position.offset(2));
    appendTexts("a");

    rebootNodes(scenario.cluster.getNodes());
    appendTexts("b", "c");

    waiting.awaitTexts(scenario, List.of("c"));
  }

  /** The gateway has no replica of the partition, and keeps running. */
  @Test
  void openFollowLearnsOfANewTimeline() {
    startCluster(1, 4, 1);
    SimulatedNode gateway =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.getReplicaStatuses().stream().noneMatch(s -> s.groupId() == 0))
            .findFirst()
            .orElseThrow();
    client = scenario.connectClient(gateway);
    appendTexts("before");
    FollowEvents running = new FollowEvents();
    Follow follow = openFollow(running, "before");

    rebootNodes(scenario.listOtherNodes(gateway));
    appendTexts("after");
    running.awaitTexts(scenario, List.of("before", "after"));

    appendTexts("last");
    resumeFollow(2, follow.getHistory()).awaitTexts(scenario, List.of("last"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionAtTheFirstOffsetOfATrimmedStreamIsChecked(boolean isRestored) {
    startCluster(1, 3, 3);
    appendTexts("kept");
    List<MemoryStorage> backup = copyDisks();
    appendTexts("second");
    String history = openFollow(new FollowEvents(), "kept", "second").getHistory();
    if (isRestored) {
      restoreDisks(backup);
      appendTexts("other");
    } else {
      rebootNodes(scenario.cluster.getNodes());
    }
    appendTexts("new");
    rebootNodes(scenario.cluster.getNodes());
    appendTexts("newest");
    scenario.cluster.waitFor(client.trim(STREAM, 2));
    scenario.runFor(120 * SECOND);
    rebootNodes(scenario.cluster.getNodes());

    FollowEvents resumed = resumeFollow(2, history);

    if (isRestored) {
      assertHistoryChanged(resumed);
    } else {
      resumed.awaitTexts(scenario, List.of("new", "newest"));
    }
  }

  /** The removal ends inside a transaction, unless it is a delete. */
  @ParameterizedTest
  @ValueSource(strings = {"trim", "retention", "delete"})
  void lastRemovedRecordIsComparedAfterARevertWithMemory(String removal) {
    startCluster(1, 3, 3);
    List<SimulatedNode.Snapshot> snapshots = takeMachineSnapshots();
    appendTexts("lost", "lost");
    Position lost = readPositions(Position.earliest()).get(1);
    revertMachines(snapshots);
    String text = "x".repeat(10_000);
    int recordCount = removal.equals("delete") ? 2 : 3;
    scenario.commit(
        client, appendToAll(text, Collections.nCopies(recordCount, STREAM).toArray(String[]::new)));
    Position current = readPositions(Position.earliest()).get(1);

    switch (removal) {
      case "trim" -> scenario.cluster.waitFor(client.trim(STREAM, 2));
      case "delete" -> scenario.cluster.waitFor(client.delete(STREAM));
      default ->
          scenario.cluster.waitFor(
              client.admin("retention", "{\"prefix\":\"\",\"max_stream_bytes\":15000}"));
    }
    scenario.runFor(120 * SECOND);
    // A rebuilt replica has no index entry of a trimmed record.
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.wipe();
      node.start();
      scenario.cluster.waitUntilReplicated();
    }

    assertThat(scenario.cluster.waitFor(client.stat(STREAM)).firstOffset()).isEqualTo(2);
    assertHistoryChanged(resumeFollow(lost));
    assertThat(resumeFollow(current).openedOffset).isEqualTo(2);
  }

  @Test
  void disksOfDifferentTimesServeOnlyAfterTheLossIsAccepted() {
    startCluster(1, 5, 10);
    List<MemoryStorage> backup = new ArrayList<>();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.commit(client, appendToAll("before " + node, STREAMS.toArray(String[]::new)));
      scenario.runFor(SECOND);
      backup.add(node.getDisk().getStorage().copy());
    }

    restoreDisks(backup);
    scenario.runFor(10 * SECOND);
    rebootNodes(scenario.cluster.getNodes());
    var read = client.readAll(STREAMS, Position.earliest());
    scenario.runFor(10 * SECOND);

    assertThat(read).isNotCompleted();
    assertThat(getStatus()).contains("\"unavailable\"", "partition recover --accept-data-loss");

    recoverWithDataLoss();
    scenario.commit(client, appendToAll("after", STREAMS.toArray(String[]::new)));
    rebootNodes(scenario.cluster.getNodes());
    assertThat(scenario.readTexts(STREAMS.toArray(String[]::new)))
        .filteredOn("after"::equals)
        .hasSameSizeAs(STREAMS);
  }

  /** The snapshots are so close that they often cut through one transaction. */
  @ParameterizedTest
  @CsvSource({"2, 10", "3, 10", "200, 40"})
  void snapshotsDuringCommitsServeWholeTransactionsOrRefuse(int streamCount, int partitionCount) {
    int servingCount = 0;
    for (int seed = 1; seed <= 20; seed++) {
      startCluster(seed, 5, partitionCount);
      restoreDisks(copyDisksDuringCommit(new Random(seed), streamCount));
      scenario.runFor(10 * SECOND);

      if (!getStatus().contains("--accept-data-loss")) {
        servingCount++;
        assertThat(scenario.readTexts(STREAMS.toArray(String[]::new)).size())
            .as("seed %d", seed)
            .isIn(0, streamCount);
      }
    }
    assertThat(servingCount).isPositive();
  }

  /** One participant has published, the coordinator has only prepared, and the others lack it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void conflictBetweenParticipantsIsFound(int partitionCount) {
    scenario = Scenario.startUnreplicated(3, partitionCount);
    client = scenario.connectClient();
    SimulatedNode coordinator = scenario.cluster.getNode(0);
    List<String> names = new ArrayList<>(STREAMS);
    names.removeIf(name -> coordinator.equals(scenario.findLeader(name)));
    names.addFirst(scenario.findStream(coordinator, "sender"));
    MemoryStorage withoutPrepare = copyDisks().get(1);
    scenario.commit(client, appendToAll("text", names.toArray(String[]::new)));
    MemoryStorage withoutPublication = copyDisks().getFirst();
    scenario.runFor(Scenario.STEP_NANOS);

    restoreDisks(List.of(withoutPublication, withoutPrepare, copyDisks().get(2)));
    scenario.runFor(10 * SECOND);

    assertThat(getStatus()).contains("disks from different times");
  }

  @Test
  void partitionWithAllItsReplicasServesAfterARebootWithoutAnotherNode() {
    startCluster(1, 5, 5);
    SimulatedNode absent = scenario.cluster.getNode(4);
    String stream = scenario.findStream(scenario.cluster.getNode(0), "stream");
    scenario.commit(client, appendToAll("before", stream, scenario.findStream(absent, "stream")));
    scenario.runFor(SECOND);

    absent.powerOff();
    rebootNodes(scenario.listOtherNodes(absent));

    scenario.commit(client, appendToAll("after", stream));
    assertThat(scenario.readTexts(stream)).containsExactly("before", "after");
  }

  @Test
  void partitionWithAllItsReplicasServesAfterARebootBesidePartitionsWithoutAMajority() {
    startCluster(1, 6, 12);
    scenario.commit(client, appendToAll("before", STREAMS.toArray(String[]::new)));
    scenario.runFor(SECOND);
    String stream = STREAMS.getFirst();
    int partitionId = PartitionMap.createUniform(12).getPartitionId(stream.getBytes(UTF_8));
    List<SimulatedNode> absentNodes = new ArrayList<>(scenario.cluster.getNodes());
    List<SimulatedNode> hosts =
        absentNodes.stream()
            .filter(
                node ->
                    node.getReplicaStatuses().stream().anyMatch(s -> s.groupId() == partitionId))
            .toList();
    absentNodes.removeAll(hosts);
    scenario.cluster.getNodes().forEach(SimulatedNode::powerOff);
    hosts.forEach(SimulatedNode::start);
    absentNodes.removeLast().start();

    scenario.commit(client, appendToAll("during", stream));
    absentNodes.forEach(SimulatedNode::start);
    scenario.commit(client, appendToAll("after", STREAMS.toArray(String[]::new)));

    scenario.runFor(30 * SECOND);
    assertThat(getStatus()).contains("\"healthy\"");
    assertThat(scenario.readTexts(stream)).containsExactly("before", "during", "after");
  }

  @Test
  void conflictWithAPartitionThatReturnsWithoutARebootIsFound() {
    scenario = Scenario.startUnreplicated(3, 3);
    SimulatedNode restored = scenario.cluster.getNode(1);
    SimulatedNode absent = scenario.cluster.getNode(2);
    client = scenario.connectClient(scenario.cluster.getNode(0));
    String stream = scenario.findStream(restored, "stream");
    MemoryStorage backup = copyDisks().get(1);
    scenario.commit(client, appendToAll("lost", stream, scenario.findStream(absent, "stream")));
    absent.stop();
    scenario.runFor(30 * SECOND);
    restored.powerOff();
    restored.getDisk().getStorage().restore(backup);
    restored.start();
    scenario.commit(client, appendToAll("during", stream));

    absent.start();
    scenario.runFor(30 * SECOND);

    assertThat(getStatus()).contains("disks from different times");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictOutlastsItsLeaderWhileTheOtherPartitionIsDown(boolean isRebooted) {
    scenario = Scenario.startUnreplicated(3, 3);
    SimulatedNode restored = scenario.cluster.getNode(1);
    SimulatedNode newer = scenario.cluster.getNode(2);
    client = scenario.connectClient(scenario.cluster.getNode(0));
    String stream = scenario.findStream(newer, "stream");
    MemoryStorage backup = copyDisks().get(1);
    scenario.commit(client, appendToAll("half", stream, scenario.findStream(restored, "stream")));
    scenario.runFor(SECOND);
    List<MemoryStorage> current = copyDisks();
    restoreDisks(List.of(current.get(0), backup, current.get(2)));
    scenario.runFor(10 * SECOND);
    assertThat(getStatus()).contains("disks from different times");

    restored.kill();
    if (isRebooted) {
      newer.powerOff();
    } else {
      newer.kill();
    }
    newer.start();
    var read = client.readAll(List.of(stream), Position.earliest());
    scenario.runFor(25 * SECOND);

    assertThat(read).isNotCompleted();
    assertThat(getStatus()).contains("disks from different times");
    restored.getDisk().getStorage().restore(current.get(1));
    restored.start();
    rebootNodes(List.of(restored));
    assertThat(scenario.readTexts(stream)).containsExactly("half");
  }

  /** With 1 late node its partitions wait for proof, and with 2 they have no majority. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void markedDisksServeOnlyOnceAllPartitionsAreCompared(int lateNodeCount, boolean isConsistent) {
    startCluster(1, 5, 10);
    List<MemoryStorage> backup = new ArrayList<>();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.commit(client, appendToAll("before " + node, STREAMS.toArray(String[]::new)));
      scenario.runFor(SECOND);
      backup.add(node.getDisk().getStorage().copy());
    }
    List<SimulatedNode> nodes = restoreAndMarkDisks(isConsistent ? copyDisks() : backup);

    nodes.subList(lateNodeCount, 5).forEach(SimulatedNode::start);
    assertThat(countReadableStreams()).isZero();
    assertThat(scenario.getCount("partition.timeline_started")).isPositive();
    rebootNodes(nodes.subList(lateNodeCount, 5));
    assertThat(countReadableStreams()).isZero();

    nodes.subList(0, lateNodeCount).forEach(SimulatedNode::start);
    assertThat(countReadableStreams()).isEqualTo(isConsistent ? STREAMS.size() : 0);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void disksRestoredWithoutSetClusterWaitForAllPartitions(boolean isRebooted) {
    startCluster(1, 5, 10);
    List<MemoryStorage> backup = copyDisks();
    scenario.commit(client, appendToAll("lost", STREAMS.toArray(String[]::new)));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(isRebooted ? SimulatedNode::powerOff : SimulatedNode::kill);
    for (int i = 0; i < nodes.size(); i++) {
      MemoryStorage storage = nodes.get(i).getDisk().getStorage();
      if (isRebooted) {
        storage.restoreFiles(backup.get(i));
      } else {
        storage.restore(backup.get(i));
      }
    }

    nodes.subList(2, 5).forEach(SimulatedNode::start);
    assertThat(countReadableStreams()).isZero();
    assertThat(scenario.getCount("partition.timeline_started")).isPositive();
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    assertThat(countReadableStreams()).isEqualTo(STREAMS.size());
  }

  @Test
  void powerLossAfterAVerifiedRestoreDoesNotWaitForEveryNode() {
    startCluster(1, 5, 10);
    List<SimulatedNode> nodes = restoreAndMarkDisks(copyDisks());
    nodes.forEach(SimulatedNode::start);
    assertThat(countReadableStreams()).isEqualTo(STREAMS.size());

    nodes.getFirst().powerOff();
    rebootNodes(nodes.subList(1, 5));

    assertThat(countReadableStreams()).isPositive();
  }

  @Test
  void recoveryEndsTheWaitOfARestoreForALostPartition() {
    scenario = Scenario.startUnreplicated(3, 3);
    String stream = scenario.findStream(scenario.cluster.getNode(0), "stream");
    client = scenario.connectClient(scenario.cluster.getNode(0));
    scenario.commit(client, appendToAll("saved", stream));
    List<SimulatedNode> nodes = restoreAndMarkDisks(copyDisks()).subList(0, 2);
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(5 * SECOND);
    // The wait is in the partitions' logs by now, so it also holds on a disk without the mark.
    nodes.forEach(node -> RestoreMark.TIMELINES.clear(node.getDisk().getStorage().getStore()));
    rebootNodes(nodes);
    assertThat(countReadableStreams()).isZero();
    assertThat(getStatus()).contains("restored disks that have not been compared");

    String arguments = "{\"lost\":[\"3\"],\"accept_data_loss\":true}";
    scenario.cluster.waitUntil(
        "the recovery",
        () ->
            scenario.cluster.waitFor(client.admin("recover", arguments)).contains("\"done\":true"));

    assertThat(scenario.readTexts(stream)).containsExactly("saved");
  }

  @Test
  void recoveredConflictDoesNotReturnAfterAReboot() {
    scenario = Scenario.startUnreplicated(3, 3);
    SimulatedNode restored = scenario.cluster.getNode(1);
    client = scenario.connectClient(scenario.cluster.getNode(0));
    String[] streams = {
      scenario.findStream(restored, "stream"),
      scenario.findStream(scenario.cluster.getNode(2), "stream")
    };
    MemoryStorage backup = copyDisks().get(1);
    for (int count = 0; count < 4; count++) {
      rebootNodes(List.of(restored));
      scenario.commit(client, appendToAll("lost", streams));
    }
    scenario.runFor(SECOND);
    restored.powerOff();
    restored.getDisk().getStorage().restore(backup);
    restored.start();
    scenario.runFor(10 * SECOND);
    assertThat(getStatus()).contains("disks from different times");
    recoverWithDataLoss();

    rebootNodes(List.of(restored));
    scenario.runFor(10 * SECOND);

    assertThat(getStatus()).doesNotContain("disks from different times");
    scenario.commit(client, appendToAll("after", streams));
  }

  @Test
  void restoreWithOneRebootNamesTheOlderDisks() {
    startCluster(1, 3, 1);
    appendTexts("saved");
    scenario.runFor(SECOND);
    List<MemoryStorage> backup = copyDisks();
    appendTexts("lost");
    // A disk is older only if its node has stored that record, which the commit does not ensure.
    scenario.runFor(SECOND);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.getLast().powerOff();
    nodes.subList(0, 2).forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().getStorage().restore(backup.get(index));
      nodes.get(index).start();
    }
    scenario.runFor(10 * SECOND);

    assertThat(getStatus())
        .contains("older disks of nodes 1, 2", "trust-disk --all --accept-data-loss");
    scenario.cluster.waitFor(
        client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));
    assertThat(scenario.readTexts(STREAM)).containsExactly("saved");
  }

  /** Returns all nodes, which are stopped. */
  private List<SimulatedNode> restoreAndMarkDisks(List<MemoryStorage> backup) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().getStorage().restore(backup.get(index));
      nodes.get(index).setCluster(scenario.cluster.getIdentity());
    }
    return nodes;
  }

  /** Waits for longer than the timeout of a verification after a reboot. */
  private long countReadableStreams() {
    var reads =
        STREAMS.stream()
            .map(stream -> client.readAll(List.of(stream), Position.earliest()))
            .toList();
    scenario.runFor(25 * SECOND);
    return reads.stream().filter(read -> read.state() == Future.State.SUCCESS).count();
  }

  private void recoverWithDataLoss() {
    scenario.cluster.waitUntil(
        "the recovery",
        () ->
            scenario
                .cluster
                .waitFor(client.admin("recover", "{\"accept_data_loss\":true}"))
                .contains("\"done\":true"));
  }

  private List<MemoryStorage> copyDisksDuringCommit(Random random, int streamCount) {
    List<String> streams = new ArrayList<>(STREAMS);
    Collections.shuffle(streams, random);
    String[] names = streams.subList(0, streamCount).toArray(String[]::new);
    var _ = client.commit(appendToAll("text", names).build());
    List<MemoryStorage> backup = new ArrayList<>();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.runFor(
          random.nextBoolean() ? 0 : random.nextLong(MILLISECOND << random.nextInt(10)));
      backup.add(node.getDisk().getStorage().copy());
    }
    return backup;
  }

  private void startCluster(long seed, int nodeCount, int partitionCount) {
    scenario = new Scenario(seed, ClusterSettings.createDefault(nodeCount, partitionCount));
    client = scenario.connectClient();
  }

  private void appendTexts(String... texts) {
    for (String text : texts) {
      scenario.commit(client, appendToAll(text, STREAM));
    }
  }

  private List<MemoryStorage> copyDisks() {
    return scenario.cluster.getNodes().stream()
        .map(node -> node.getDisk().getStorage().copy())
        .toList();
  }

  /** The machines reboot, so no continuity file shows the loss. */
  private void restoreDisks(List<MemoryStorage> backup) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().getStorage().restore(backup.get(index));
      nodes.get(index).start();
    }
  }

  private List<SimulatedNode.Snapshot> takeMachineSnapshots() {
    return scenario.cluster.getNodes().stream().map(SimulatedNode::takeSnapshot).toList();
  }

  /** Restores the continuity files too, so no timeline starts. */
  private void revertMachines(List<SimulatedNode.Snapshot> snapshots) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).revertToSnapshot(snapshots.get(index));
      nodes.get(index).start();
    }
    client = scenario.connectClient();
  }

  private static void rebootNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::powerOff);
    nodes.forEach(SimulatedNode::start);
  }

  private Follow openFollow(FollowEvents events, String... expectedTexts) {
    Follow follow = client.follow(STREAM, FollowOptions.from(Position.earliest()), events);
    events.awaitTexts(scenario, List.of(expectedTexts));
    return follow;
  }

  private List<Position> readPositions(Position start) {
    return scenario.cluster.waitFor(client.readAll(List.of(STREAM), start)).stream()
        .map(record -> Position.parse(record.getNextPosition().toString()))
        .toList();
  }

  private FollowEvents resumeFollow(long offset, String history) {
    return resumeFollow(Position.offset(offset, history));
  }

  private FollowEvents resumeFollow(Position position) {
    FollowEvents events = FollowEvents.followStream(client, STREAM, position);
    scenario.cluster.waitUntil(
        "the opening", () -> events.openedOffset >= 0 || events.error != null);
    return events;
  }

  /** Returns the text that release 0.2.0 reports instead of {@code history}. */
  private static String convertHistory(String history, boolean isFromRelease) {
    if (!isFromRelease) {
      return history;
    }
    HistoryToken token = HistoryToken.parse(history);
    HistoryBranch branch = HistoryBranch.read(token.getBranch().skipBytes(1));
    long timelineId = branch.timelineId();
    return "%016x%02x"
            .formatted(token.getClusterId(), (branch.recoveryNumber() + timelineId) % 255 + 1)
        + (timelineId == 0 ? "" : "%016x".formatted(timelineId));
  }

  private void assertHistoryChanged(FollowEvents events) {
    scenario.runFor(10 * SECOND);
    assertThat(events.error).as("the error after %s", events.texts).isNotNull();
    assertThat(events.error.getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
  }

  private String getStatus() {
    return scenario.cluster.waitFor(client.admin("status", "{}"));
  }
}
