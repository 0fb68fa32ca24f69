package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedClient;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that free no space do not go on writing to the log. */
class DiskReserveTest extends TwoPartitionFixture {
  @Test
  void readsOfIdlePartitionsLogNothing() {
    scenario.commit(client, appendToAll("", sender));
    scenario.runFor(SECOND);
    assertRepetitionsLogNothing(() -> assertThat(scenario.readTexts(sender, receiver)).hasSize(1));
  }

  @Test
  void readsBesideABusyPartitionLogNothingOnAFullDisk() {
    participant.getDisk().setNearlyFull(true);
    assertRepetitionsLogNothing(
        () -> {
          long offset = scenario.commit(client, appendToAll("", sender)).getOffset(0);
          assertThat(scenario.readTexts(sender, receiver)).hasSize((int) offset + 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRemovalLogsNothing(boolean isDelete) {
    scenario.commit(client, appendToAll("", receiver));
    assertRepetitionsLogNothing(
        () ->
            assertThat(
                    cluster.waitFor(isDelete ? client.delete(receiver) : client.trim(receiver, 1)))
                .isEqualTo(new StreamState(1, 1, isDelete, Map.of())));
  }

  @Test
  void transactionsThatFailElsewhereLogNoFencesOnAFullDisk() {
    participant.getDisk().setNearlyFull(true);
    assertRepetitionsLogNothing(
        () -> {
          client.discardFailed(sender);
          Transaction transaction =
              appendToAll("", sender, receiver).expectCursor(sender, "position", 1).build();
          assertThat(
                  scenario.awaitError(client.commit(transaction, Duration.ofMillis(100))).getCode())
              .isIn(ErrorCode.CONDITION_FAILED, ErrorCode.DISK_FULL, ErrorCode.TIMEOUT);
        });
  }

  @Test
  void lostResultIsRepeatedWhileTheDiskIsFull() {
    SimulatedClient caller =
        cluster.addClient(builder -> builder.servers(gateway.getAddress()).pinGateway(true));
    cluster.waitFor(caller.client().whenConnected());
    scenario.network.cutOneWay(gateway.getHost(), caller.process().getHost());
    var result = startCommit(caller.client(), appendToAll("once", receiver));
    scenario.runFor(Scenario.STEP_NANOS);
    participant.getDisk().setNearlyFull(true);
    // Every loop of the gateway learns of the full disk.
    for (int count = 0; count < 4; count++) {
      scenario.awaitError(
          scenario
              .connectClient(gateway)
              .commit(appendToAll("", receiver).build(), Duration.ofMillis(100)));
    }
    assertThat(result).isNotDone();

    scenario.network.resetConnections(gateway.getHost(), caller.process().getHost());
    scenario.network.heal();

    assertThat(cluster.waitFor(result).getOffset(0)).isZero();
    assertThat(scenario.readTexts(receiver)).containsExactly("once");
  }

  /** The first repetitions may log, and an idle partition logs an age mark every 10 s. */
  private void assertRepetitionsLogNothing(Runnable request) {
    repeatRequest(request);
    long syncCount = getSyncCount();
    repeatRequest(request);
    assertThat(getSyncCount() - syncCount).isLessThanOrEqualTo(1);
  }

  private void repeatRequest(Runnable request) {
    for (int count = 0; count < 25; count++) {
      scenario.runFor(130 * MILLISECOND);
      request.run();
    }
  }

  private long getSyncCount() {
    return participant.getDisk().getStorage().getDiskUsage().syncCount();
  }
}
