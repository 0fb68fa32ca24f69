package io.tandemlog.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.simulator.cluster.BackupOperator;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping commands on one target, and damage in it. */
class BackupTargetTest extends BackupFixture {
  private final SteppedOperator lateSteps = new SteppedOperator(scenario, true);
  private CompletableFuture<BackupCreation.Result> lateBackup = new CompletableFuture<>();

  /** Calls {@code hook} with each request's method and name, before the request takes effect. */
  private record HookedStore(ObjectStore store, Consumer<String> hook) implements ObjectStore {
    @Override
    public void putObject(String name, ByteString content) {
      hook.accept("put " + name);
      store.putObject(name, content);
    }

    @Override
    public byte[] readRange(String name, long position, int length) {
      return store.readRange(name, position, length);
    }

    @Override
    public SortedMap<String, Long> listObjects(String directory) {
      hook.accept("list " + directory);
      return store.listObjects(directory);
    }

    @Override
    public void deleteObject(String name) {
      store.deleteObject(name);
    }
  }

  @Test
  void backupThatAPruneHasOvertakenStartsAgain() {
    createBackup();
    appendRounds(1);
    SteppedOperator slow = new SteppedOperator(scenario, true);
    var backup = slow.operator.createBackup();
    slow.runUntil(BackupTargetTest::exportsKeys);
    trimStreams();
    createBackup();
    target.pruneBackups(1);

    BackupCreation.Result result = slow.runToEnd(backup);
    assertThat(target.listBackups()).containsExactly(3, 4);
    assertRestoresCurrentState(result);
  }

  @Test
  void pruneKeepsWhatALaterRunningBackupReuses() {
    BackupCreation.Result result = finishBesidePrune(() -> target.pruneBackups(1));

    assertThat(result.manifest().getNumber()).isEqualTo(3);
    target.pruneBackups(1);
    assertThat(target.listBackups()).containsExactly(3);
    assertThat(store.listObjects("claims")).isEmpty();
    assertThat(BackupOperator.verifyBackup(cluster, 3)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"list objects", "list claims", "list damaged"})
  void pruneKeepsABackupThatEndsBetweenItsRequests(String lastRequest) {
    finishBesidePrune(
        () ->
            createTarget(
                    request -> {
                      if (request.equals(lastRequest)) {
                        lateSteps.runToEnd(lateBackup);
                      }
                    })
                .pruneBackups(1));

    assertThat(BackupOperator.verifyBackup(cluster, 3)).isEmpty();
  }

  @Test
  void backupIsRepeatedIfItsClaimIsDeletedJustBeforeItsManifestIsWritten() {
    boolean[] isDeleted = {false};
    BackupTarget racing =
        createTarget(
            request -> {
              if (request.startsWith("put manifests/") && !isDeleted[0]) {
                isDeleted[0] = true;
                store.listObjects("claims").keySet().forEach(store::deleteObject);
              }
            });

    cluster.waitFor(new BackupOperator(cluster, racing).createBackup());
    assertThat(target.listBackups()).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void brokenBackupDisplacesNoIntactOne(boolean isMissing) {
    createBackup();
    appendRounds(1);
    String name = createBackup().manifest().getPartitions(0).getStreamObjects(0).getName();
    if (isMissing) {
      store.deleteObject(name);
    } else {
      store.damageObject(name);
      assertThat(BackupOperator.verifyBackup(cluster, 2)).hasSize(1);
    }

    target.pruneBackups(1);
    assertThat(BackupOperator.verifyBackup(cluster, 1)).isEmpty();
    createBackup();
    target.pruneBackups(1);
    assertThat(target.listBackups()).containsExactly(3);
    assertThat(store.listObjects("damaged")).isEmpty();
  }

  @Test
  void backupAfterTheLossOfTheManifestHasTheHighestNumber() {
    for (int i = 0; i < 3; i++) {
      createBackup();
    }
    target.pruneBackups(1);
    store.listObjects("manifests").keySet().forEach(store::deleteObject);

    assertThat(createBackup().manifest().getNumber()).isEqualTo(target.findLastStartedBackup());
  }

  @Test
  void damagedObjectIsNotReused() {
    createBackup();
    store.damageObject(findRecordObject());

    assertRestoresCurrentState(createBackup());
  }

  @Test
  void interruptedBackupDelaysNoPruneAfterTheNextOne() {
    createBackup();
    SteppedOperator interrupted = new SteppedOperator(scenario, true);
    var _ = interrupted.operator.createBackup();
    interrupted.runUntil(BackupTargetTest::exportsKeys);
    interrupted.operator.kill();
    BackupCreation.Result last = createBackup();

    target.pruneBackups(1);
    assertThat(target.listBackups()).containsExactly(3);
    assertThat(store.listObjects("objects").values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(BackupTarget.sumObjectBytes(last.manifest()));
    assertThat(store.listObjects("claims")).isEmpty();
  }

  /** Runs {@code prune} after backup 2, while backup 3 needs objects that only backup 1 has. */
  private BackupCreation.Result finishBesidePrune(Runnable prune) {
    createBackup();
    SteppedOperator early = new SteppedOperator(scenario, true);
    var earlyBackup = early.operator.createBackup();
    early.runUntil((_, request) -> request.hasPinCheckpoint());
    lateBackup = lateSteps.operator.createBackup();
    lateSteps.runUntil(BackupTargetTest::exportsKeys);
    trimStreams();
    early.runToEnd(earlyBackup);
    prune.run();
    return lateSteps.runToEnd(lateBackup);
  }

  /** The next backup then reuses no object of records. */
  private void trimStreams() {
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 18)));
  }

  private static boolean exportsKeys(int partitionId, BackupRequest request) {
    return request.getExportObject().getKind() == ObjectKind.OBJECT_KIND_KEYS;
  }

  private BackupTarget createTarget(Consumer<String> hook) {
    return new BackupTarget(new HookedStore(store, hook));
  }
}
