package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups after {@code partition recover}. */
class BackupRecoveryTest {
  private final Scenario scenario = Scenario.startCluster(5, 5);
  private final SimulatedCluster cluster = scenario.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfAPartlyLostTransactionGetsNoOffsetsAfterARestore(boolean hasEarlierBackup) {
    List<SimulatedNode> lostNodes = listVoters(0).subList(0, 2);
    SimulatedNode survivor = listVoters(0).getLast();
    int intactId =
        IntStream.range(1, 5)
            .filter(id -> !listVoters(id).containsAll(lostNodes))
            .min()
            .orElseThrow();
    String sender = findStream(intactId);
    Transaction.Builder exchange = appendToAll("a", sender, findStream(0)).idempotencyKey("a");
    Transaction.Builder local = appendToAll("b", sender).idempotencyKey("b");
    TandemClient client = scenario.connectClient();
    scenario.commit(client, exchange);
    scenario.commit(client, local);
    if (hasEarlierBackup) {
      createBackup();
    }
    String arguments =
        "{\"accept_data_loss\":true,\"lost\":[\"%d\",\"%d\"]}"
            .formatted(lostNodes.getFirst().readNodeId(), lostNodes.getLast().readNodeId());
    lostNodes.forEach(cluster::retireNode);
    scenario.runFor(5 * SECOND);
    IntStream.range(0, 5).forEach(cluster::allowHistoryChange);
    TandemClient operator = scenario.connectClient(survivor);
    cluster.waitUntil(
        "the recovery",
        () ->
            cluster
                .waitFor(operator.admin("recover", arguments).exceptionally(Throwable::toString))
                .contains("\"done\":true"));
    Transaction.Builder later = appendToAll("c", sender, findStream(0)).idempotencyKey("c");
    scenario.commit(operator, later);

    Scenario restored = SteppedOperator.restoreIntoNewCluster(scenario, createBackup());
    TandemClient newClient = restored.connectClient();
    assertThat(restored.awaitError(newClient.commit(exchange.build())).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(restored.commit(newClient, local).getOffsets()).containsExactly(1);
    assertThat(restored.commit(newClient, later).getOffsets()).containsExactly(2, 1);
  }

  private BackupCreation.Result createBackup() {
    return cluster.waitFor(new SteppedOperator(scenario, false).operator.createBackup());
  }

  private String findStream(int partitionId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "s-" + index)
        .filter(stream -> cluster.getPartitionId(stream) == partitionId)
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedNode> listVoters(int partitionId) {
    return new ReplicaStatuses(cluster).getVoterNodes(partitionId);
  }
}
