package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader's disk fills up after the leader has admitted more bytes than its reserve. */
class FullLeaderDiskTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "3, 50"})
  void refusesQueuedCommitsAndAcceptsADelete(int nodeCount, int storedRecordCount) {
    LongStream.rangeClosed(1, 10).forEach(seed -> runScenario(seed, nodeCount, storedRecordCount));
  }

  /** At a low rate, the window is a quarter of the budget, and so twice the reserve. */
  private static DataSettings createDataSettings(DataSettings data) {
    return new DataSettings(
        data.retryWindow(),
        data.keyWindow(),
        /* admissionBytes= */ 4 * data.admissionBytes(),
        data.clientBufferBytes(),
        data.followBytes(),
        data.memory(),
        data.keyFilterBytes(),
        data.maintenanceInterval(),
        data.eraseDeadline());
  }

  private static void runScenario(long seed, int nodeCount, int storedRecordCount) {
    ClusterSettings defaults = ClusterSettings.createDefault(nodeCount, 1);
    StorageSettings storage =
        StorageSettings.forSimulation()
            .withSizes(512 << 10, 32 << 10)
            .withDiskLimits(1 << 20, StorageSettings.UNLIMITED);
    ReplicationSettings base = defaults.replication();
    // A snapshot's chunk must fit into the small log buffer.
    ReplicationSettings replication =
        new ReplicationSettings(
            base.checkpointBytes(),
            base.checkpointInterval(),
            base.unappliedBytes(),
            base.followerWindowBytes(),
            base.operationsBytes(),
            base.catchUpBytesPerSecond(),
            /* chunkBytes= */ 64 << 10,
            base.recentEntryCount());
    Scenario scenario =
        new Scenario(
            seed,
            new ClusterSettings(
                nodeCount,
                nodeCount,
                1,
                /* loopCount= */ 1,
                0,
                defaults.syncDelayNanos(),
                defaults.wakeDelayNanos(),
                defaults.network(),
                storage,
                defaults.sessions(),
                replication,
                createDataSettings(defaults.data()),
                defaults.control()));
    TandemClient client = scenario.connectClient();
    scenario.commit(client, appendToAll("first", "kept"));
    for (int count = 0; count < storedRecordCount; count++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "bulk"));
    }
    // Fast commits raise the window. They also leave segments that the delete can free.
    for (int count = 0; count < 10; count++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "bulk"));
      scenario.runFor(Scenario.STEP_NANOS);
    }
    SimulatedNode leader = scenario.findLeader("bulk");
    leader.getDisk().setHung(true);
    List<CompletableFuture<CommitResult>> results =
        Stream.generate(() -> appendToAll(".".repeat(10_000), "bulk").build())
            .limit(150)
            .map(transaction -> client.commit(transaction, Duration.ofSeconds(3)))
            .toList();
    scenario.runFor(Scenario.STEP_NANOS);

    scenario.cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(true));
    leader.getDisk().setHung(false);
    scenario.runFor(5 * SECOND);

    assertThat(scenario.getCount("replication.resigned_for_disk_space"))
        .as("seed %d", seed)
        .isEqualTo(1);
    assertThat(scenario.awaitError(results.getLast())).hasMessageContaining("disk is nearly full");
    scenario.cluster.waitFor(client.delete("bulk"));
    scenario.cluster.waitUntil(
        "free space", () -> !leader.getDisk().getStorage().getLog().isNearlyFull());
    scenario.commit(client, appendToAll("last", "kept"));
    assertThat(scenario.readTexts("kept")).containsExactly("first", "last");
  }
}
