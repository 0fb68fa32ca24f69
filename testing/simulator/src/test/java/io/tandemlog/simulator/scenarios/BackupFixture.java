package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.ExportRequest;
import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster with a secret, and records that fill many objects. */
class BackupFixture {
  static final List<String> STREAMS =
      IntStream.range(0, 12).mapToObj(index -> "s-" + index).toList();
  static final int RECORD_BYTES = 1000;
  static final long ROUND_BYTES = (long) RECORD_BYTES * STREAMS.size();

  final Scenario scenario =
      Scenario.startWithSecret(
          1, ClusterSettings.createDefault(3, 3).withReplication(ReplicationSettings.createTiny()));
  final SimulatedCluster cluster = scenario.cluster;
  final MemoryObjectStore store = scenario.network.getObjectStore();
  final BackupTarget target = BackupOperator.getTarget(cluster);
  TandemClient client = scenario.connectClient();
  private int roundCount;

  BackupFixture() {
    appendRounds(20);
  }

  /** Each round appends one record to every stream. */
  final void appendRounds(int count) {
    for (int i = 0; i < count; i++) {
      scenario.commit(client, createRound(roundCount++));
    }
  }

  static Transaction.Builder createRound(int number) {
    return appendToAll(number + "x".repeat(RECORD_BYTES), STREAMS.toArray(String[]::new))
        .idempotencyKey("round-" + number);
  }

  BackupCreation.Result createBackup() {
    return cluster.waitFor(new SteppedOperator(scenario, false).operator.createBackup());
  }

  List<MemoryStorage> copyDisks() {
    return cluster.getNodes().stream().map(node -> node.getDisk().getStorage().copy()).toList();
  }

  void revertDisks(List<MemoryStorage> disks) {
    client.abort();
    for (int index = 0; index < disks.size(); index++) {
      cluster.getNode(index).powerOff();
      cluster.getNode(index).getDisk().getStorage().restore(disks.get(index));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    client = scenario.connectClient();
  }

  /** Matches the second object of records of each partition. */
  static boolean continuesRecords(int partitionId, BackupRequest request) {
    ExportRequest export = request.getExportObject();
    return export.getKind() == ObjectKind.OBJECT_KIND_RECORDS
        && !export.getStartPosition().isEmpty();
  }

  String findRecordObject() {
    return store.listObjects("objects").keySet().stream()
        .filter(name -> name.endsWith("records-00000001"))
        .findFirst()
        .orElseThrow();
  }

  Scenario assertRestoresCurrentState(BackupCreation.Result backup) {
    assertThat(BackupOperator.verifyBackup(cluster, backup.manifest().getNumber())).isEmpty();
    Scenario restored = SteppedOperator.restoreIntoNewCluster(scenario, backup);
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
    return restored;
  }

  static List<Object> describeStreams(Scenario source) {
    TandemClient reader = source.connectClient();
    List<Object> description = new ArrayList<>(source.cluster.waitFor(reader.stat(STREAMS)));
    description.addAll(source.cluster.waitFor(reader.listStreams("", "", 100)));
    for (StreamRecord record :
        source.cluster.waitFor(reader.readAll(STREAMS, Position.earliest()))) {
      description.add(
          List.of(
              record.getOffset(),
              record.getTimestamp(),
              record.getTransactionId(),
              record.getText().hashCode()));
    }
    return description;
  }
}
