package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupCreationTest extends BackupFixture {
  private final SteppedOperator steps = new SteppedOperator(scenario, true);

  @Test
  void secondBackupAddsOnlyNewRecordsAndBothRestore() {
    BackupCreation.Result first = createBackup();
    List<Object> firstState = describeStreams(scenario);
    appendRounds(2);
    cluster.waitFor(client.trim(STREAMS.get(0), 7));
    BackupCreation.Result second = createBackup();

    assertThat(second.addedBytes()).isBetween(2 * ROUND_BYTES, 3 * ROUND_BYTES);
    Scenario restored = assertRestoresCurrentState(second);
    for (int round : List.of(0, 21)) {
      assertThat(restored.commit(restored.connectClient(), createRound(round)).isDuplicate())
          .isTrue();
    }
    assertThat(describeStreams(SteppedOperator.restoreIntoNewCluster(scenario, first)))
        .isEqualTo(firstState);
  }

  @Test
  void backupOfAnIdleClusterHasTheCurrentTime() {
    scenario.runFor(20 * SECOND);
    long startMicros = cluster.getNode(0).getNode().getClusterView(0).getClusterMicros();
    scenario.runFor(SECOND);

    assertThat(createBackup().manifest().getTimestamp()).isGreaterThan(startMicros);
  }

  @Test
  void interruptedBackupsAreReportedAndStoreNoRecordTwice() {
    for (int i = 0; i < 3; i++) {
      SteppedOperator interrupted = new SteppedOperator(scenario, i % 2 == 0);
      var _ = interrupted.operator.createBackup();
      interrupted.runUntil(BackupFixture::continuesRecords);
      interrupted.operator.kill();
      appendRounds(1 + 4 * i);
    }
    assertThatThrownBy(target::findLatestBackup).hasMessageContaining("is incomplete");

    assertUsesEveryRecordObjectAndRestores(createBackup());
    cluster.waitUntil(
        "the end of the leases", () -> scenario.getCount("backup.pin_abandoned") == 9);
  }

  @Test
  void backupThatProgressesContinuesAfterAnyNumberOfLostPins() {
    appendRounds(200);
    var backup = steps.operator.createBackup();
    for (int i = 0; i < 35; i++) {
      steps.runUntil((_, request) -> request.hasPinCheckpoint());
      steps.runUntil(BackupFixture::continuesRecords);
      byte[] release =
          steps.sentRequests.getLast().toBuilder().setReleasePin(true).build().toByteArray();
      for (int id : cluster.getPartitions().getIds()) {
        cluster.waitFor(client.sendBackupRequest(new BackupRoute(id, BackupRoute.LEADER), release));
      }
    }

    assertRestoresCurrentState(steps.runToEnd(backup));
  }

  @Test
  void backupContinuesWithoutAKilledNode() {
    var backup = steps.operator.createBackup();
    steps.runUntil(BackupFixture::continuesRecords);
    scenario.findLeader(STREAMS.getFirst()).kill();
    appendRounds(1);

    assertUsesEveryRecordObjectAndRestores(steps.runToEnd(backup));
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_CLOCK", "SEAL_PIN"})
  void backupContinuesAfterALeaderChangeBetweenItsPhases(BackupRequest.CallCase phase) {
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.getCallCase() == phase);
    SimulatedNode leader = scenario.findLeader(STREAMS.getFirst());
    cluster.waitFor(
        client.admin(
            "drain", "{\"node\":%d,\"leaders_only\":true}".formatted(leader.readNodeId())));
    cluster.waitUntil(
        "another leader",
        () -> !leader.equals(cluster.findLeader(cluster.getPartitionId(STREAMS.getFirst()))));

    assertRestoresCurrentState(steps.runToEnd(backup));
  }

  @Test
  void cleanerKeepsTheRecordsOfARunningBackup() {
    List<Object> expected = describeStreams(scenario);
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasExportObject());
    appendRounds(200);
    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(100 * SECOND);

    assertThat(
            describeStreams(
                SteppedOperator.restoreIntoNewCluster(scenario, steps.runToEnd(backup))))
        .isEqualTo(expected);
    cluster.waitUntil(
        "the release of the logs",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.getDisk().getStorage().getLog().hasReleasedRecords()));
  }

  @Test
  void objectsOfALostHistoryAreNotReused() {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    List<MemoryStorage> disks = copyDisks();
    cluster.getNodes().forEach(SimulatedNode::start);
    appendRounds(2);
    createBackup();
    revertDisks(disks);
    appendRounds(3);

    Scenario restored = assertRestoresCurrentState(createBackup());
    assertThat(restored.commit(restored.connectClient(), createRound(20)).isDuplicate()).isFalse();
  }

  @Test
  void damagedObjectIsReportedAndReplacedOnceItIsDeleted() {
    createBackup();
    String name = findRecordObject();
    store.damageObject(name);
    assertThat(BackupOperator.verifyBackup(cluster, 1)).singleElement().asString().contains(name);
    store.deleteObject(name);
    assertThat(BackupOperator.verifyBackup(cluster, 1))
        .containsExactly("object " + name + " is missing");

    assertRestoresCurrentState(createBackup());
  }

  @Test
  void pruningFreesTrimmedRecords() {
    createBackup();
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 18)));
    BackupCreation.Result second = createBackup();

    assertThat(target.pruneBackups(2)).isZero();
    assertThat(target.pruneBackups(1)).isGreaterThan(20 * ROUND_BYTES);
    assertThat(target.listBackups()).containsExactly(2);
    assertRestoresCurrentState(second);
  }

  @Test
  void commitsGoOnDuringAnOutageOfTheStore() {
    SteppedOperator uploader = new SteppedOperator(scenario, false);
    var backup = uploader.operator.createBackup();
    uploader.runUntil(BackupFixture::continuesRecords);
    store.setFailurePercent(100);
    uploader.releaseRequests();
    appendRounds(5);

    assertThat(scenario.awaitError(backup)).hasMessageContaining("injected failure");
  }

  @Test
  void targetOfAnotherClusterIsRefused() {
    createBackup();
    var backup =
        new SteppedOperator(SteppedOperator.startEmptyCluster(scenario), true)
            .operator.createBackup();
    cluster.waitUntil("the refusal", backup::isDone);

    assertThat(backup.exceptionNow()).hasMessageContaining("use another target");
  }

  @Test
  void targetThatAnotherClusterHasTakenMeanwhileIsRefused() {
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasExportObject());
    cluster.waitFor(
        new SteppedOperator(SteppedOperator.startEmptyCluster(scenario), true)
            .operator.createBackup());
    steps.releaseRequests();
    cluster.waitUntil("the refusal", backup::isDone);

    assertThat(backup.exceptionNow()).hasMessageContaining("use another target");
  }

  @Test
  void targetOfTheOriginalIsRefusedToACopy() {
    createBackup();
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    SimulatedCluster copy = cluster.createUnpreparedCopy("copy");
    ClusterIdentity identity = new ClusterIdentity(cluster.getIdentity().clusterId(), 1);
    copy.setIdentity(identity);
    copy.getNodes().forEach(SimulatedNode::start);
    var backup = new SteppedOperator(new Scenario(copy), true).operator.createBackup();
    copy.waitUntil("the refusal", backup::isDone);

    assertThat(backup.exceptionNow()).hasMessageContaining(identity + "; use another target");
  }

  /** A mutation may release the pin, or be valid. It must get an answer, and stop no node. */
  @Test
  void mutatedRequestsHarmNothing() {
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReleasePin());
    cluster.waitFor(backup);
    SteppedOperator restorer =
        new SteppedOperator(SteppedOperator.startEmptyCluster(scenario), true);
    restorer.runToEnd(restorer.operator.restoreBackup(1));
    List<BackupRequest> requests = new ArrayList<>(steps.sentRequests);
    requests.addAll(restorer.sentRequests);
    TandemClient fuzzer =
        cluster.addClient(builder -> builder.requestTimeout(Duration.ofMillis(50))).client();
    SplittableRandom random = new SplittableRandom(1);
    Set<String> outcomes = new TreeSet<>();
    for (int i = 0; i < 3000; i++) {
      byte[] bytes = requests.get(random.nextInt(requests.size())).toByteArray();
      bytes[random.nextInt(Math.min(bytes.length, 64))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      BackupRoute route =
          new BackupRoute(
              random.nextInt(4), random.nextInt(4) == 0 ? random.nextInt(6) : BackupRoute.LEADER);
      outcomes.add(
          cluster.waitFor(
              fuzzer
                  .sendBackupRequest(route, bytes)
                  .handle(
                      (_, failure) ->
                          failure == null
                              ? "OK"
                              : TandemException.unwrap(failure).getCode().name())));
    }

    assertThat(outcomes).contains("OK", "EXPIRED", "INVALID_REQUEST");
    appendRounds(1);
    assertRestoresCurrentState(createBackup());
  }

  private void assertUsesEveryRecordObjectAndRestores(BackupCreation.Result backup) {
    List<ObjectReference> objects =
        backup.manifest().getPartitionsList().stream()
            .flatMap(partition -> partition.getRecordObjectsList().stream())
            .toList();
    assertThat(store.listObjects("objects").keySet())
        .filteredOn(name -> name.contains("records"))
        .hasSameSizeAs(objects);
    assertThat(objects.stream().mapToLong(object -> object.getSummary().getRecordBytes()).sum())
        .isEqualTo(BackupTarget.sumRecords(backup.manifest()).getRecordBytes());
    assertRestoresCurrentState(backup);
  }
}
