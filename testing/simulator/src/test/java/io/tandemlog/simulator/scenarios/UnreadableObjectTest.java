package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that become unreadable while some replica still has their records. */
class UnreadableObjectTest extends ArchiveFixture {
  enum ObjectFault {
    DELETION,
    DAMAGE,
    FAILING_READS
  }

  @ParameterizedTest
  @EnumSource(ObjectFault.class)
  void followerWithTheLastCopyRestoresTheRecords(ObjectFault fault) {
    Set<String> failingNames = new HashSet<>();
    failReadsOnAllNodes(failingNames::contains);
    SimulatedNode follower = cluster.getNode(2);
    String node = "{\"node\":" + follower.readNodeId();
    cluster.waitFor(client.admin("drain", node + ",\"leaders_only\":true}"));
    appendRounds(3);
    scenario.runFor(SECOND);
    follower.kill();
    startArchiving();
    cluster.waitUntil("the uploads", () -> scenario.getCount("archive.object_indexed") >= 6);
    scenario.runFor(3 * SECOND);
    listRecordObjects()
        .forEach(
            switch (fault) {
              case DELETION -> store::deleteObject;
              case DAMAGE -> store::damageObject;
              case FAILING_READS -> failingNames::add;
            });

    follower.start();
    awaitArchiving(scenario);

    assertTexts(scenario, STREAMS);
    assertExactObjectsAfterSweeps();
    assertThat(readStatus(scenario)).doesNotContain("archive lacks", "keeps old records");
  }

  @Test
  void statusAdvisesNoTrimOfAnObjectThatOnlyAFollowerCannotRead() {
    SimulatedNode follower = cluster.getNode(2);
    String node = "{\"node\":" + follower.readNodeId();
    cluster.waitFor(client.admin("drain", node + ",\"leaders_only\":true}"));
    restartWithArchive(follower, failReads(name -> ArchiveNames.parseName(name) != null));
    appendRounds(1);
    startArchiving();

    cluster.waitUntil(
        "the report of the substitute",
        () -> {
          String status = readStatus(scenario);
          assertThat(status).doesNotContain("trim");
          return status.contains("that a follower could not read");
        });
  }

  /** The first {@code readCount} reads of the first object are those that precede its row. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void newObjectWhoseReadsFailDoesNotStopTheArchiving(int readCount) {
    List<String> readNames = new ArrayList<>();
    failReadsOnAllNodes(
        name ->
            ArchiveNames.parseName(name) != null
                && (readNames.isEmpty() || readNames.getFirst().equals(name))
                && readNames.add(name)
                && readNames.size() > readCount);

    archiveRounds(3);
    archiveRounds(3);

    assertThat(readNames).hasSizeGreaterThan(readCount);
    assertTexts(scenario, STREAMS);
    assertExactObjectsAfterSweeps();
  }

  @Test
  void objectWhoseReadsFailDoesNotKeepDeletedRecordsInOtherObjects() {
    Set<String> failingNames = new HashSet<>();
    failReadsOnAllNodes(failingNames::contains);
    archiveRounds(1);
    failingNames.add(findObject("s-0", 0));
    archiveRounds(1);

    cluster.waitFor(client.delete("s-0"));
    scenario.runFor(SWEEPS_NANOS);

    assertThat(readAllObjects()).contains(getText("s-0", 0)).doesNotContain(getText("s-0", 1));
  }
}
