package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Machines that are reverted or copied with their continuity files, and replicas that return with
 * entries that the others lack.
 */
class LogForkTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(60);

  private final ControlFixture fixture =
      ControlFixture.startCluster(
          1, ClusterSettings.createDefault(3, 4).withPlacement(0, REBUILD_DELAY));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNode reverted = cluster.getNode(0);
  private final SimulatedNode intact = cluster.getNode(1);
  private final SimulatedNode lagging = cluster.getNode(2);

  @Test
  void replicaThatReturnsAfterTrustDiskIsRebuilt() {
    List<ErrorCode> followErrors = new ArrayList<>();
    cluster
        .addClient()
        .client()
        .follow(
            "stream-0",
            FollowOptions.from(Position.earliest()),
            new FollowHandler() {
              @Override
              public void onRecord(StreamRecord record) {}

              @Override
              public void onError(String stream, TandemException error) {
                followErrors.add(error.getCode());
              }
            });
    commitAndRevert();
    reverted.powerOff();
    reverted.start();
    lagging.start();
    fixture.runFor(5 * SECOND);
    trustDisk(reverted);
    fixture.forgetLastCommit();
    fixture.runFor(5 * SECOND);
    assertThat(followErrors).containsExactly(ErrorCode.HISTORY_CHANGED);
    intact.start();
    fixture.waitUntilHealthy();
    lagging.kill();
    fixture.commitRecords();
    reverted.kill();
    lagging.start();

    fixture.assertAllRecordsRemain();
    assertThat(fixture.getCount("replication.forked_replica_rebuilt")).isGreaterThanOrEqualTo(4);
    assertIntactNodeHasSavedItsEntries();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkWaitsForTheOperatorWhoChoosesASide(boolean keepsIntactSide) {
    commitAndRevert();
    reverted.start();
    lagging.start();
    fixture.forgetLastCommit();
    fixture.commitRecords();
    fixture.commitRecords();
    intact.start();
    assertPartitionsWait();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    assertPartitionsWait();

    trustDisk(keepsIntactSide ? intact : lagging);
    if (keepsIntactSide) {
      fixture.forgetLastCommit();
    }
    fixture.waitUntilHealthy();
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
    cluster.waitUntilQuiescent();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sideIsSelectedWhileTheRevertedMachineIsDown(boolean keepsIntactSide, boolean isMachineLost) {
    commitAndRevert();
    reverted.start();
    lagging.start();
    fixture.forgetLastCommit();
    fixture.commitRecords();
    fixture.commitRecords();
    fixture.runFor(SECOND);
    intact.start();
    assertPartitionsWait();
    reverted.kill();
    fixture.runFor(5 * SECOND);

    trustDisk(keepsIntactSide ? intact : lagging);
    if (keepsIntactSide) {
      fixture.forgetLastCommit();
    }
    fixture.runFor(5 * SECOND);
    if (isMachineLost) {
      fixture.pollCommand(
          lagging, "recover", "{\"lost\":[\"1\"],\"accept_data_loss\":true}", "done");
    } else {
      reverted.start();
    }
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  /** No later entry shows that the last ones were committed. */
  @Test
  void holderThatWasKilledRightAfterTheCommitReportsTheFork() {
    lagging.kill();
    fixture.runFor(2 * SECOND);
    SimulatedNode.Snapshot snapshot = reverted.takeSnapshot();
    String stream =
        IntStream.range(0, 100)
            .mapToObj(index -> "s" + index)
            .filter(name -> intact.equals(cluster.findLeader(cluster.getPartitionId(name))))
            .findFirst()
            .orElseThrow();
    cluster.waitFor(
        cluster.addClient().client().commit(Transaction.builder().append(stream, "text").build()));
    intact.kill();
    reverted.revertToSnapshot(snapshot);
    reverted.start();
    lagging.start();
    fixture.runFor(SECOND);
    intact.start();
    fixture.runFor(10 * SECOND);

    assertThat(fixture.getStatus().path("summary").asString()).contains("forked");
  }

  @Test
  void forkOfAReplicaThatReturnsAsALearnerWaitsToo() {
    commitAndRevert();
    continueBeyondRebuildDelay();
    intact.start();
    fixture.runFor(10 * SECOND);

    assertThat(fixture.getStatus().path("summary").asString())
        .contains("forked between node 2 and nodes 1, 3");
    assertThat(fixture.getCount("replication.forked_replica_rebuilt")).isZero();
    trustDisk(intact);
    fixture.waitUntilHealthy();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void forkedReplicaThatHasBeenReplacedIsSavedBeforeItsRemoval() {
    commitAndRevert();
    cluster.addNode().start();
    fixture.forgetLastCommit();
    continueBeyondRebuildDelay();
    intact.start();
    fixture.runFor(10 * SECOND);
    // Only the partitions that the balancer moves back to that node wait.
    assertThat(fixture.findLeaderlessPartitions()).hasSizeLessThan(4);
    trustDisk(lagging);
    fixture.waitUntilHealthy();

    assertIntactNodeHasSavedItsEntries();
    fixture.assertAllRecordsRemain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkedReplicaOfAParentIsSavedBeforeItsRemoval(boolean isReplaced) {
    commitAndRevert();
    if (isReplaced) {
      cluster.addNode().start();
    }
    fixture.forgetLastCommit();
    continueBeyondRebuildDelay();
    splitAllPartitions();
    intact.start();
    fixture.waitUntilHealthy();
    fixture.runFor(5 * SECOND);

    assertIntactNodeHasSavedItsEntries();
    fixture.assertAllRecordsRemain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkWithinOneTermIsSavedBeforeTheParentsRemoval(boolean isReplaced) {
    forkWithinOneTerm(this::commitLostRecords, 3 * SECOND, /* laterCommitCount= */ 3);
    if (isReplaced) {
      cluster.addNode().start();
    }
    returnIntactNodeAfterSplits();

    assertIntactNodeHasSavedItsEntries();
    fixture.assertAllRecordsRemain();
  }

  @Test
  void replacedHolderOfAForkThatIsOlderThanTheLeadersTermsIsSaved() {
    commitAndRevert();
    cluster.addNode().start();
    fixture.forgetLastCommit();
    continueBeyondRebuildDelay();
    List<SimulatedNode> otherNodes = List.of(reverted, lagging, cluster.getNode(3));
    for (int round = 0; round < 70; round++) {
      otherNodes.forEach(SimulatedNode::kill);
      otherNodes.forEach(SimulatedNode::start);
      fixture.runFor(SECOND);
    }
    fixture.runFor(3 * cluster.getSettings().replication().checkpointInterval().toNanos());
    intact.start();
    fixture.waitUntilHealthy();
    fixture.runFor(5 * SECOND);

    assertIntactNodeHasSavedItsEntries();
    fixture.assertAllRecordsRemain();
  }

  /** The names "stream-new-N" have no record. */
  @ParameterizedTest
  @ValueSource(strings = {"stream-", "stream-new-"})
  void forkOfCursorsIsSavedBeforeTheParentsRemoval(String prefix) {
    forkWithinOneTerm(() -> setCursors(prefix, "lost"), 3 * SECOND, /* laterCommitCount= */ 6);
    returnIntactNodeAfterSplits();

    assertIntactNodeHasSavedItsEntries();
  }

  /** No later entry shows the holder that the entry with the publications is committed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkOfUnappliedPublicationsIsSavedBeforeTheParentsRemoval(boolean hasRecords) {
    forkWithinOneTerm(
        hasRecords ? this::commitLostRecords : () -> setCursors("stream-", "lost"),
        50 * MILLISECOND,
        /* laterCommitCount= */ 6);
    returnIntactNodeAfterSplits();

    assertIntactNodeHasSavedItsEntries();
  }

  /** Saving the replicas is expected to fail; see the README's known issues. */
  @Test
  void laterChangeOfAnotherCursorHidesAForkOfCursors() {
    forkWithinOneTerm(() -> setCursors("stream-", "lost"), 3 * SECOND, /* laterCommitCount= */ 6);
    setCursors("stream-", "other");
    returnIntactNodeAfterSplits();

    // If the node saves its replicas, invert this test and remove the known issue.
    assertThat(intact.getDisk().getStorage().getForkFiles()).isEmpty();
  }

  /** The streams end up with the cursors that they have after that fork. */
  @Test
  void removalOfACursorDuringAnOutageIsNoFork() {
    fixture.commitRecords();
    setCursors("stream-", "lost");
    fixture.runFor(3 * SECOND);
    intact.kill();
    changeStreams((transaction, index) -> transaction.removeCursor("stream-" + index, "lost"));
    setCursors("stream-", "other");
    returnIntactNodeAfterSplits();

    assertThat(intact.getReplicaStatuses()).noneMatch(status -> status.groupId() < 4);
    assertThat(intact.getDisk().getStorage().getForkFiles()).isEmpty();
  }

  @Test
  void forkOfCursorsIsSavedBeforeASnapshotReplacesIt() {
    commitAndRevert(() -> setCursors("stream-", "lost"));
    reverted.start();
    lagging.start();
    fixture.commitRecords();
    returnIntactNodeAfterManyTerms();

    assertIntactNodeHasSavedItsEntries();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryOfStreamsWithCursorsIsNoFork(boolean isSplit) {
    fixture.commitRecords();
    setCursors("stream-", "expired");
    setCursors("stream-new-", "expired");
    fixture.runFor(SECOND);
    intact.kill();
    fixture.runCommand(lagging, "retention", "{\"prefix\":\"stream-\",\"max_idle_s\":10}");
    fixture.runFor(2 * REBUILD_DELAY.toNanos());
    TandemClient client = cluster.addClient().client();
    assertThat(cluster.waitFor(client.stat("stream-new-0")).cursors()).isEmpty();
    fixture.runCommand(lagging, "retention", "{\"prefix\":\"stream-\",\"remove\":true}");
    if (isSplit) {
      returnIntactNodeAfterSplits();
      assertThat(intact.getReplicaStatuses()).noneMatch(status -> status.groupId() < 4);
    } else {
      returnIntactNodeAfterManyTerms();
    }

    assertThat(intact.getDisk().getStorage().getForkFiles()).isEmpty();
  }

  /** Both sides hold the same elections after the snapshot, and then commit other changes. */
  private void forkWithinOneTerm(Runnable lostCommit, long killDelayNanos, int laterCommitCount) {
    fixture.commitRecords();
    fixture.runFor(3 * SECOND);
    cluster.getNodes().forEach(SimulatedNode::kill);
    SimulatedNode.Snapshot snapshot = reverted.takeSnapshot();
    List.of(reverted, intact).forEach(SimulatedNode::start);
    lostCommit.run();
    fixture.runFor(killDelayNanos);
    intact.kill();
    reverted.revertToSnapshot(snapshot);
    List.of(reverted, lagging).forEach(SimulatedNode::start);
    IntStream.range(0, laterCommitCount).forEach(_ -> fixture.commitRecords());
  }

  private void commitLostRecords() {
    fixture.commitRecords();
    fixture.forgetLastCommit();
  }

  private void setCursors(String prefix, String cursorName) {
    changeStreams((transaction, index) -> transaction.setCursor(prefix + index, cursorName, 1));
  }

  private void changeStreams(ObjIntConsumer<Transaction.Builder> change) {
    Transaction.Builder transaction = Transaction.builder();
    IntStream.range(0, ControlFixture.STREAM_COUNT)
        .forEach(index -> change.accept(transaction, index));
    TandemClient client = cluster.addClient().client();
    cluster.waitFor(client.commit(transaction.build()));
    client.close();
  }

  private void returnIntactNodeAfterSplits() {
    fixture.runFor(2 * REBUILD_DELAY.toNanos());
    splitAllPartitions();
    intact.start();
    fixture.waitUntilHealthy();
    fixture.runFor(5 * SECOND);
  }

  @Test
  void replicaThatHasOnlyMissedASplitSavesNothing() {
    fixture.commitRecords();
    intact.kill();
    List.of(reverted, lagging).forEach(SimulatedNode::kill);
    continueBeyondRebuildDelay();
    splitAllPartitions();
    intact.start();
    fixture.waitUntilHealthy();
    fixture.runFor(5 * SECOND);

    assertThat(intact.getReplicaStatuses()).noneMatch(status -> status.groupId() < 4);
    assertThat(intact.getDisk().getStorage().getForkFiles()).isEmpty();
  }

  private void splitAllPartitions() {
    for (int id : List.of(0, 1, 2, 3)) {
      if (cluster.getPartitions().containsId(id)) {
        fixture.runCommand(lagging, "split", "{\"partition\":" + id + "}");
        cluster.waitUntil("the split", () -> !cluster.getPartitions().containsId(id));
      }
    }
    fixture.runFor(5 * SECOND);
  }

  /** The streams of the leader's side are shorter than the holder's, or have other records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void forkThatIsOlderThanTheLeadersTermsIsSavedBeforeASnapshotReplacesIt(int laterCommitCount) {
    commitAndRevert();
    fixture.forgetLastCommit();
    reverted.start();
    lagging.start();
    IntStream.range(0, laterCommitCount).forEach(_ -> fixture.commitRecords());

    returnIntactNodeAfterManyTerms();

    assertIntactNodeHasSavedItsEntries();
    assertThat(fixture.getStatus().path("warnings").toString()).contains("node 2", "tandem.forked");
    fixture.assertAllRecordsRemain();
  }

  @Test
  void snapshotThatContinuesAnOldReplicaReportsNoFork() {
    fixture.commitRecords();
    fixture.commitRecords();
    fixture.runFor(SECOND);
    intact.kill();
    fixture.commitRecords();
    TandemClient client = cluster.addClient().client();
    cluster.waitFor(client.trim("stream-0", 1));
    cluster.waitFor(client.trim("stream-1", 3));

    returnIntactNodeAfterManyTerms();

    assertThat(intact.getDisk().getStorage().getForkFiles()).isEmpty();
    assertThat(fixture.getStatus().toString()).doesNotContain("tandem.forked");
  }

  @Test
  void copyAtANewAddressDoesNotCountBesideItsOriginal() {
    fixture.runFor(5 * SECOND);
    SimulatedNode copy = cluster.addNode();
    cluster.partition(List.of(lagging, copy));
    copy.revertToSnapshot(reverted.takeSnapshot());
    copy.start();
    fixture.commitRecords();
    TandemClient client =
        cluster
            .addClient(builder -> builder.servers(lagging.getAddress()).pinGateway(true))
            .client();
    var commit = client.commit(Transaction.builder().append("other", "text").build());
    fixture.runFor(15 * SECOND);

    assertThat(commit).isNotCompleted();
    cluster.retireNode(copy);
    cluster.getNetwork().heal();
    fixture.assertAllRecordsRemain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectedSideKeepsItsRetentionRulesOnEveryNode(boolean isMachineLost) {
    setStreamLimit(intact, "stream", 1);
    lagging.kill();
    fixture.runFor(2 * SECOND);
    SimulatedNode.Snapshot snapshot = reverted.takeSnapshot();
    setStreamLimit(intact, "stream", 1 << 30);
    fixture.commitRecords();
    fixture.commitRecords();
    fixture.runFor(3 * SECOND);
    intact.kill();
    reverted.revertToSnapshot(snapshot);
    reverted.start();
    lagging.start();
    fixture.runFor(5 * SECOND);
    for (int limit = 1; limit < 5; limit++) {
      setStreamLimit(lagging, "unrelated", limit);
    }
    intact.start();
    assertPartitionsWait();
    if (isMachineLost) {
      reverted.kill();
      fixture.runFor(5 * SECOND);
    }

    trustDisk(intact);
    if (isMachineLost) {
      fixture.pollCommand(
          lagging, "recover", "{\"lost\":[\"1\"],\"accept_data_loss\":true}", "done");
    }
    fixture.runFor(30 * SECOND);

    for (SimulatedNode node : List.of(intact, lagging)) {
      assertThat(ControlFixture.getView(node).getRetentionPolicy().rules())
          .singleElement()
          .matches(rule -> rule.maxStreamBytes() == 1 << 30);
    }
    fixture.assertAllRecordsRemain();
  }

  private void setStreamLimit(SimulatedNode node, String prefix, int maxBytes) {
    fixture.runCommand(
        node,
        "retention",
        "{\"prefix\":\"%s\",\"max_stream_bytes\":%d}".formatted(prefix, maxBytes));
  }

  /** Leaves all nodes down, and the last commit only on {@link #intact}. */
  private void commitAndRevert() {
    commitAndRevert(fixture::commitRecords);
  }

  private void commitAndRevert(Runnable lastCommit) {
    fixture.commitRecords();
    lagging.kill();
    fixture.runFor(2 * SECOND);
    SimulatedNode.Snapshot snapshot = reverted.takeSnapshot();
    lastCommit.run();
    fixture.runFor(3 * SECOND);
    intact.kill();
    reverted.revertToSnapshot(snapshot);
  }

  private void assertIntactNodeHasSavedItsEntries() {
    assertThat(intact.getDisk().getStorage().getForkFiles().values())
        .filteredOn(file -> new String(file, ISO_8859_1).contains("stream-"))
        .hasSize(4);
  }

  private void returnIntactNodeAfterManyTerms() {
    for (int round = 0; round < 70; round++) {
      List.of(reverted, lagging).forEach(SimulatedNode::kill);
      List.of(reverted, lagging).forEach(SimulatedNode::start);
      fixture.runFor(SECOND);
    }
    fixture.runFor(3 * cluster.getSettings().replication().checkpointInterval().toNanos());
    intact.start();
    fixture.waitUntilHealthy();
    assertThat(fixture.getCount("replication.snapshot_installed")).isGreaterThanOrEqualTo(4);
  }

  private void continueBeyondRebuildDelay() {
    reverted.start();
    lagging.start();
    fixture.runFor(2 * REBUILD_DELAY.toNanos());
  }

  private void trustDisk(SimulatedNode node) {
    fixture.runCommand(
        node, "trust-disk", "{\"node\":" + node.readNodeId() + ",\"accept_data_loss\":true}");
  }

  private void assertPartitionsWait() {
    fixture.runFor(10 * SECOND);
    assertThat(fixture.findLeaderlessPartitions()).hasSize(4);
    assertThat(fixture.getStatus().path("summary").asString())
        .contains("forked between node 2 and nodes 1, 3", "trust-disk");
  }
}
