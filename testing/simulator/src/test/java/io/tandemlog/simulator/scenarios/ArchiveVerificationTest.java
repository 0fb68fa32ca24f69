package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.SortedSet;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica gives up a record until its object is proven whole, in the cluster's archive. */
class ArchiveVerificationTest {
  abstract static class AnyLevel extends ArchiveFixture {
    AnyLevel(int formatLevel) {
      super(formatLevel);
    }

    @Test
    void uploadWithAChangedByteIsRepeated() {
      store.setDamagedUploadPercent(50);

      archiveRounds(10);
      archiveRounds(10);

      assertThat(scenario.getCount("archive.store_failed")).isPositive();
      assertTexts(scenario, STREAMS);
    }

    @Test
    void leaderWithAWrongLocationKeepsItsRecords() {
      MemoryObjectStore wrongStore = new MemoryObjectStore(1);
      SimulatedNode node = cluster.getNode(0);
      restartWithArchive(node, wrongStore);
      awaitLeadership(node);
      appendRounds(3);
      startArchiving();
      scenario.runFor(SWEEPS_NANOS);

      assertThat(ArchiveContents.listRecordObjects(wrongStore)).isEmpty();
      assertThat(readStatus(scenario)).contains("this cluster's archive");

      restartWithArchive(node, store);
      awaitArchiving(scenario);
      assertTexts(scenario, STREAMS);
    }

    @Test
    void archiveWithoutAnIdentityGetsOneInPlace() {
      archiveRounds(3);
      Scenario copy = startCopyWithoutIdentity();

      awaitArchiving(copy);
      assertTexts(copy, STREAMS);
      assertThat(store.listNames()).anyMatch(name -> name.contains("/identity/node-"));
    }

    /** A copy has objects and no identity, as a cluster of release 0.3.0 has. */
    private Scenario startCopyWithoutIdentity() {
      client.close();
      cluster.getNodes().forEach(SimulatedNode::kill);
      deleteIdentityObjects();
      Scenario copy = new Scenario(cluster.createCopy("copy"));
      copy.cluster.getNodes().forEach(SimulatedNode::start);
      return copy;
    }

    final void deleteIdentityObjects() {
      store.listNames().stream()
          .filter(name -> name.contains("/identity/"))
          .forEach(store::deleteObject);
    }

    final void awaitLeadership(SimulatedNode node) {
      cluster.waitUntil(
          "a leadership",
          () -> STREAMS.stream().anyMatch(stream -> node.equals(scenario.findLeader(stream))));
    }
  }

  @Nested
  class Level1 extends AnyLevel {
    Level1() {
      super(FormatLevel.RELEASE_0_3_0);
    }

    @Test
    void rewriteOfAnObjectThatTheFollowersLackTakesNoRecordFromThem() {
      SimulatedNode leader = startLeaderInAMovedArchive();
      String deleted = findStreamOf(leader);
      cluster.waitFor(client.delete(deleted));
      scenario.runFor(SWEEPS_NANOS);
      assertThat(scenario.getCount("archive.rewrite_requested")).isPositive();

      leader.kill();

      assertTexts(scenario, STREAMS.stream().filter(stream -> !stream.equals(deleted)).toList());
    }

    @Test
    void emptyLocationOnAllNodesGetsNoRecord() {
      archiveRounds(3);

      assertLocationGetsNoRecord(new MemoryObjectStore(1));
    }

    @Test
    void formerLocationOfAllNodesGetsNoRecord() {
      scenario.runFor(SECOND);
      MemoryObjectStore formerStore = copyStore();
      assertThat(formerStore.listNames()).hasSize(3);
      archiveRounds(3);

      assertLocationGetsNoRecord(formerStore);
    }

    private void assertLocationGetsNoRecord(MemoryObjectStore wrongStore) {
      cluster.getNodes().forEach(node -> restartWithArchive(node, wrongStore));
      appendRounds(3);
      scenario.runFor(SWEEPS_NANOS);

      assertThat(ArchiveContents.listRecordObjects(wrongStore)).isEmpty();
      assertThat(readStatus(scenario)).contains("is not this cluster's archive");
      cluster.getNodes().forEach(node -> restartWithArchive(node, store));
      awaitArchiving(scenario);
      assertTexts(scenario, STREAMS);
    }

    @Test
    void firstUpgradedNodeGoesOnArchiving() {
      archiveRounds(3);
      // Like nodes of release 0.3.0, the others archive without an identity object in the store.
      ObjectStore previousReleaseStore = redirectIdentity(copyStore());
      SimulatedNode upgraded = cluster.getNode(0);
      scenario
          .listOtherNodes(upgraded)
          .forEach(node -> restartWithArchive(node, previousReleaseStore));
      deleteIdentityObjects();
      restartWithArchive(upgraded, store);
      awaitLeadership(upgraded);

      archiveRounds(3);

      assertTexts(scenario, STREAMS);
    }

    @Test
    void locationWithOnlyOneNodesUploadsIsNotAdopted() {
      archiveRounds(3);
      SortedSet<String> earlierNames = store.listNames();
      MemoryObjectStore wrongStore = copyStore();
      SimulatedNode leader = startLeaderIn(wrongStore);
      earlierNames.forEach(wrongStore::deleteObject);
      SortedSet<String> wrongNames = ArchiveContents.listRecordObjects(wrongStore);

      restartWithArchive(leader, wrongStore);
      awaitLeadership(leader);
      appendRounds(3);
      scenario.runFor(SWEEPS_NANOS);

      assertThat(ArchiveContents.listRecordObjects(wrongStore)).isNotEmpty().isEqualTo(wrongNames);
    }

    @Test
    void nextLeaderRepeatsAnUploadThatIsMissing() {
      SimulatedNode leader = startLeaderInAMovedArchive();
      assertThat(readStatus(scenario)).contains("is missing or damaged");

      leader.kill();
      scenario.runFor(10 * SECOND);
      restartWithArchive(leader, store);

      awaitArchiving(scenario);
      assertExactObjectsAfterSweeps();
      assertTexts(scenario, STREAMS);
    }

    /** That leader logs rows for objects that only it can find, as one of release 0.3.0 may. */
    private SimulatedNode startLeaderInAMovedArchive() {
      scenario.runFor(SECOND);
      return startLeaderIn(copyStore());
    }

    private SimulatedNode startLeaderIn(ObjectStore location) {
      SimulatedNode leader = cluster.getNode(0);
      restartWithArchive(leader, location);
      awaitLeadership(leader);
      appendRounds(3);
      startArchiving();
      scenario.runFor(10 * SECOND);
      return leader;
    }

    private String findStreamOf(SimulatedNode leader) {
      return STREAMS.stream()
          .filter(stream -> leader.equals(scenario.findLeader(stream)))
          .findFirst()
          .orElseThrow();
    }
  }

  @Nested
  class Level2 extends AnyLevel {
    Level2() {
      super(FormatLevel.RELEASE_0_3_1);
    }

    @Test
    void emptyLocationOnAllNodesGetsNoRecord() {
      archiveRounds(3);
      MemoryObjectStore emptyStore = new MemoryObjectStore(1);
      cluster.getNodes().forEach(node -> restartWithArchive(node, emptyStore));

      appendRounds(3);
      scenario.runFor(SWEEPS_NANOS);

      assertThat(emptyStore.listNames()).isEmpty();
      assertThat(readStatus(scenario)).contains("is not this cluster's archive");
      cluster.getNodes().forEach(node -> restartWithArchive(node, store));
      assertTexts(scenario, STREAMS);
    }

    /** If the old location keeps its identity, only the first node keeps the records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void majorityThatHasMissedAMoveOfTheArchiveLosesNoRecord(boolean isIdentityKept) {
      archiveRounds(3);
      cluster.getNodes().forEach(SimulatedNode::kill);
      MemoryObjectStore newStore = copyStore();
      if (!isIdentityKept) {
        store.listNames().stream()
            .filter(name -> name.contains("/identity/archive-"))
            .forEach(store::deleteObject);
      }
      var movedNames = listRecordObjects();
      cluster.getNode(0).getHost().setArchive(newStore);
      cluster.getNodes().forEach(SimulatedNode::start);
      appendRounds(3);
      scenario.runFor(10 * SECOND);
      assertThat(movedNames.containsAll(listRecordObjects())).isEqualTo(!isIdentityKept);

      cluster.getNodes().subList(1, 3).forEach(node -> restartWithArchive(node, newStore));
      awaitArchiving(scenario);

      assertTexts(scenario, STREAMS);
    }

    @Test
    void leaderThatHasMissedAMoveOfTheArchiveLogsNoRow() {
      archiveRounds(3);
      SimulatedNode leader = cluster.getNode(0);
      restartWithArchive(leader, copyStore());
      awaitLeadership(leader);
      appendRounds(3);
      scenario.runFor(SWEEPS_NANOS);

      assertThat(countLocalRecords()).isPositive();
      for (SimulatedNode other : scenario.listOtherNodes(leader)) {
        assertThat(readStatus(scenario))
            .doesNotContain("old records on node " + other.readNodeId());
      }
      restartWithArchive(leader, store);
      awaitLeadership(leader);
      assertTexts(scenario, STREAMS);
    }
  }
}
