package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However the disks fill up, deleting a stream makes the cluster writable again. */
class FullDiskTest {
  private final Scenario scenario = Scenario.startCluster(3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  @BeforeEach
  void writeStreams() {
    scenario.commit(client, appendToAll("first", "kept"));
    for (int count = 0; count < 200; count++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "bulk"));
    }
  }

  @Test
  void cursorCommitsDoNotUseTheReserve() {
    cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(true));
    scenario.runFor(SECOND);

    for (int value = 0; value < 5; value++) {
      Transaction transaction =
          Transaction.builder().sender("kept").setCursor("kept", "position", value).build();
      assertThat(scenario.awaitError(client.commit(transaction, Duration.ofSeconds(2))))
          .hasMessageContaining("disk is nearly full");
      client.discardFailed("kept");
    }

    assertThat(scenario.getCount("commit.refused_by_leader.DISK_FULL")).isEqualTo(1);
    assertWritableAfterDelete("first", "last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteFreesDisksThatHaveNoByteLeft(boolean isRestarted) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().getStorage().fillDisk();
      if (isRestarted) {
        node.kill();
        node.getDisk().getStorage().fillDisk();
        node.start();
      }
    }

    assertWritableAfterDelete("first", "last");
  }

  @Test
  void fullReplicaThatLacksARecordStillGetsTheDelete() {
    SimulatedNode node = scenario.listOtherNodes(scenario.findLeader("kept")).getFirst();
    node.kill();
    node.getDisk().getStorage().fillDisk();
    scenario.commit(client, appendToAll("second", "kept"));
    node.start();

    assertWritableAfterDelete("first", "second", "last");
  }

  private void assertWritableAfterDelete(String... expectedTexts) {
    // The trims alone fill more than the segment that each log has allocated.
    for (int offset = 1; offset <= 200; offset++) {
      cluster.waitFor(client.trim("bulk", offset));
    }
    cluster.waitFor(client.delete("bulk"));
    cluster.waitUntil(
        "free space",
        () ->
            cluster.getNodes().stream()
                .noneMatch(node -> node.getDisk().getStorage().getLog().isNearlyFull()));
    scenario.commit(client, appendToAll("last", "kept"));
    assertThat(scenario.readTexts("kept")).containsExactly(expectedTexts);
  }
}
