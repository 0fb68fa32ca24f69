package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica that is replaced or removed while it has records that the others have given up. */
class LastCopyTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);
  private static final String TIMEOUT_COUNTER = "archive.last_copy_check_timed_out";

  enum Replacement {
    SNAPSHOT,
    SPLIT,
    MOVE,
    SPLIT_AND_MOVE
  }

  @ParameterizedTest
  @CsvSource({
    "SNAPSHOT, DELETION, 2",
    "SNAPSHOT, DAMAGE, 1",
    "SPLIT, DELETION, 1",
    "SPLIT, FAILING_READS, 2",
    "MOVE, DAMAGE, 2",
    "SPLIT_AND_MOVE, DELETION, 2"
  })
  void replacedReplicaRestoresTheRecordsOfUnreadableObjects(
      Replacement replacement, UnreadableObjectTest.ObjectFault fault, int formatLevel) {
    Fixture fixture = new Fixture(formatLevel);
    Set<String> failingNames = new HashSet<>();
    fixture.failReadsOnAllNodes(failingNames::contains);
    fixture.archiveWithoutFollower(3);
    fixture.prepareReplacement(replacement);
    fixture
        .listRecordObjects()
        .forEach(
            switch (fault) {
              case DELETION -> fixture.store::deleteObject;
              case DAMAGE -> fixture.store::damageObject;
              case FAILING_READS -> failingNames::add;
            });

    fixture.follower.start();
    fixture.awaitReplacement(replacement);

    fixture.assertRecordsAreRestored();
  }

  /** One result of a query has at most 4,096 records, and one page has 512 streams. */
  @Test
  void recordsOfManyPagesAreRestored() {
    Fixture fixture = new Fixture(FormatLevel.RELEASE_0_3_1);
    List<String> streams = IntStream.range(0, 1800).mapToObj(index -> "s-p" + index).toList();
    List<String> texts = IntStream.range(0, 5000).mapToObj(Integer::toString).toList();
    for (int start = 0; start < texts.size(); start += 50) {
      Transaction.Builder builder = Transaction.builder();
      texts.subList(start, start + 50).forEach(text -> builder.append("s-long", text));
      streams.stream().skip(start).limit(50).forEach(stream -> builder.append(stream, stream));
      fixture.scenario.commit(fixture.client, builder);
    }
    fixture.archiveWithoutFollower(1);
    fixture.prepareReplacement(Replacement.MOVE);
    fixture.listRecordObjects().forEach(fixture.store::deleteObject);

    fixture.follower.start();
    fixture.awaitReplacement(Replacement.MOVE);

    fixture.cluster.waitUntil(
        "the records",
        () -> {
          fixture.scenario.runFor(2 * SECOND);
          return !String.valueOf(new ArchiveContents(fixture.cluster).findProblem())
              .contains("references");
        });
    assertThat(fixture.scenario.readTexts("s-long")).isEqualTo(texts);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "SPLIT_AND_MOVE"})
  void intactObjectsGetNoSubstitute(Replacement replacement) {
    Fixture fixture = new Fixture(FormatLevel.RELEASE_0_3_1);
    fixture.archiveWithoutFollower(3);
    fixture.prepareReplacement(replacement);

    fixture.follower.start();
    fixture.awaitReplacement(replacement);

    assertThat(fixture.scenario.getCount("archive.substitute_uploaded")).isZero();
    assertThat(fixture.scenario.getCount(TIMEOUT_COUNTER)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "MOVE"})
  void stalledStoreOnlyDelaysTheReplacement(Replacement replacement) {
    Fixture fixture = new Fixture(FormatLevel.RELEASE_0_3_1);
    fixture.archiveWithoutFollower(3);
    fixture.prepareReplacement(replacement);
    fixture.store.setStallPercent(100);

    fixture.follower.start();
    fixture.awaitReplacement(replacement);

    assertThat(fixture.scenario.getCount(TIMEOUT_COUNTER)).isPositive();
  }

  /** A sender has two export slots for each loop, and the fixture's timeout is 3 s. */
  @Test
  void snapshotsShareOneTimeoutOfAStalledStore() {
    Fixture fixture =
        new Fixture(
            FormatLevel.RELEASE_0_3_1, ClusterSettings.createDefault(3, 16).withLoopCount(1));
    IntStream.range(0, 100)
        .forEach(
            index ->
                fixture.scenario.commit(
                    fixture.client, Scenario.appendToAll("text", "s-p" + index)));
    fixture.archiveWithoutFollower(1);
    fixture.prepareReplacement(Replacement.SNAPSHOT);
    fixture.store.setStallPercent(100);

    fixture.follower.start();
    fixture.scenario.runFor(8 * SECOND);

    assertThat(fixture.scenario.getCount(TIMEOUT_COUNTER)).isEqualTo(16);
  }

  @Test
  void bothChildrenOfASplitCopyTheSubstituteOfADamagedObject() {
    Fixture fixture = new Fixture(FormatLevel.RELEASE_0_3_1);
    AtomicBoolean refusesCopies = fixture.installCopyRefusal();
    fixture.archiveWithoutFollower(3);
    fixture.prepareReplacement(Replacement.SNAPSHOT);
    for (String name : fixture.listRecordObjects()) {
      fixture.store.putObject(name, new byte[1]);
    }
    refusesCopies.set(true);
    fixture.follower.start();
    fixture.awaitReplacement(Replacement.SNAPSHOT);

    fixture.splitPartitions();
    refusesCopies.set(false);

    fixture.assertRecordsAreRestored();
  }

  /** Five replicas lose two before the upload, one of them before the last records. */
  @Test
  void substituteWithFewerRecordsReplacesNoOther() {
    Fixture fixture =
        new Fixture(
            FormatLevel.RELEASE_0_3_1, ClusterSettings.createDefault(5, 3).withReplicaCount(5));
    SimulatedNode outdated = fixture.cluster.getNode(3);
    AtomicBoolean refusesCopies = fixture.installCopyRefusal();
    for (SimulatedNode node : List.of(fixture.follower, outdated)) {
      String arguments = "{\"node\":" + node.readNodeId() + ",\"leaders_only\":true}";
      fixture.cluster.waitFor(fixture.client.admin("drain", arguments));
    }
    fixture.appendRounds(1);
    fixture.scenario.runFor(SECOND);
    outdated.kill();
    fixture.archiveWithoutFollower(2);
    fixture.prepareReplacement(Replacement.SNAPSHOT);
    fixture.listRecordObjects().forEach(fixture.store::deleteObject);
    // The leaders copy no substitute before both followers have stored theirs.
    refusesCopies.set(true);

    for (SimulatedNode node : List.of(fixture.follower, outdated)) {
      node.start();
      fixture.awaitReplacement(node, Replacement.SNAPSHOT);
    }
    refusesCopies.set(false);

    fixture.assertRecordsAreRestored();
  }

  private static final class Fixture extends ArchiveFixture {
    final SimulatedNode follower = cluster.getNode(2);

    Fixture(int formatLevel) {
      this(formatLevel, ClusterSettings.createDefault(3, 3));
    }

    Fixture(int formatLevel, ClusterSettings settings) {
      super(formatLevel, settings.withPlacement(0, REBUILD_DELAY));
    }

    /** While the result is true, the store accepts only substitutes. */
    AtomicBoolean installCopyRefusal() {
      AtomicBoolean refusesCopies = new AtomicBoolean();
      ObjectStore refusingStore =
          failRequests("putObject", name -> refusesCopies.get() && !name.contains("-ffff"));
      cluster.getNodes().forEach(node -> restartWithArchive(node, refusingStore));
      return refusesCopies;
    }

    void archiveWithoutFollower(int roundCount) {
      appendRounds(roundCount);
      scenario.runFor(SECOND);
      follower.kill();
      startArchiving();
      awaitArchiving(scenario);
    }

    void prepareReplacement(Replacement replacement) {
      if (replacement == Replacement.MOVE || replacement == Replacement.SPLIT_AND_MOVE) {
        cluster.addNode().start();
        scenario.runFor(SECOND);
        cluster.waitFor(client.admin("drain", "{\"node\":" + follower.readNodeId() + "}"));
      }
      scenario.runFor(2 * REBUILD_DELAY.toNanos());
      if (replacement == Replacement.SNAPSHOT) {
        int garbageCount = 4 * cluster.getPartitions().getIds().size();
        // The erasure of a deleted record releases the entries that the follower lacks.
        IntStream.range(0, garbageCount)
            .forEach(index -> scenario.commit(client, Scenario.appendToAll(PADDING, "g-" + index)));
        IntStream.range(0, garbageCount)
            .forEach(index -> cluster.waitFor(client.delete("g-" + index)));
        scenario.runFor(10 * SECOND);
      } else if (replacement != Replacement.MOVE) {
        splitPartitions();
      }
    }

    void awaitReplacement(Replacement replacement) {
      awaitReplacement(follower, replacement);
    }

    void awaitReplacement(SimulatedNode node, Replacement replacement) {
      String counter =
          switch (replacement) {
            case SNAPSHOT -> "replication.snapshot_installed";
            case MOVE -> "cluster.replica_removed";
            case SPLIT, SPLIT_AND_MOVE -> "split.parent_removed";
          };
      cluster.waitUntil(
          counter,
          () -> {
            Map<String, Long> counts = new HashMap<>();
            node.addCountsTo(counts);
            return counts.getOrDefault(counter, 0L) >= 3;
          });
    }

    void assertRecordsAreRestored() {
      cluster.waitUntilNoProblem(() -> new ArchiveContents(cluster).findProblem());
      assertTexts(scenario, STREAMS);
      assertThat(readStatus(scenario)).doesNotContain("archive lacks", "could not read");
      assertThat(scenario.getCount(TIMEOUT_COUNTER)).isZero();
    }
  }
}
