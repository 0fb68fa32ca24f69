package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that send no FINISHED frame, on one partition with room for no idle client. */
class ClientArchiveTest {
  private static final int CLIENT_COUNT = 20;
  private static final int RESULT_COUNT = 1000;

  private final Scenario scenario = new Scenario(1, createSettings(3, 1, 1));
  private final SimulatedCluster cluster = scenario.cluster;
  private final RawClient.Commit finished = RawClient.Commit.of(1, "finished", "inbox");
  private final RawClient.Commit last =
      RawClient.Commit.of(2, "last", "inbox").withEarlierSequencesFinished();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivedClientKeepsItsResultsAndItsPromises(boolean restartsCluster) {
    List<RawClient> clients = new ArrayList<>();
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(new RawClient(scenario, cluster.getNode(0)));
      clients.getLast().commit(finished);
      clients.getLast().commit(last);
    }
    scenario.runFor(5 * SECOND);
    scenario.commit(scenario.connectClient(), appendToAll("", "other"));
    assertThat(scenario.getCount("commit.client_archived")).isEqualTo(CLIENT_COUNT);
    if (restartsCluster) {
      // A checkpoint moves the archive to the store meanwhile.
      scenario.runFor(60 * SECOND);
      cluster.getNodes().forEach(scenario::restartNode);
      cluster.waitUntilReplicated();
    }

    for (int i = 0; i < CLIENT_COUNT; i++) {
      RawClient client = clients.get(i);
      client.connectTo(cluster.getNode(1));
      assertThat(client.commit(last)).isEqualTo(RawClient.Result.ofCommitted(2L * i + 1));
      assertThat(client.commit(finished).status()).isEqualTo(CommitStatus.EXPIRED);
    }

    assertThat(scenario.getCount("commit.client_restored")).isEqualTo(CLIENT_COUNT);
    assertThat(scenario.readTexts("inbox")).hasSize(2 * CLIENT_COUNT);
    cluster.waitUntilQuiescent();
  }

  @Test
  void activeClientWithFixedWatermarkGetsItsResultsFromTheStore() {
    RawClient client = new RawClient(scenario, cluster.getNode(0));
    for (int i = 0; i < RESULT_COUNT; i++) {
      client.commit(RawClient.Commit.of(2 + i, "record", "inbox"));
    }
    scenario.runFor(60 * SECOND);
    cluster.getNodes().forEach(scenario::restartNode);
    cluster.waitUntilReplicated();
    client.connectTo(cluster.getNode(1));

    for (long i = 0; i < RESULT_COUNT; i++) {
      assertThat(client.commit(RawClient.Commit.of(2 + i, "record", "inbox")))
          .isEqualTo(RawClient.Result.ofCommitted(i));
    }
    assertThat(client.commit(RawClient.Commit.of(1, "delayed", "inbox")))
        .isEqualTo(RawClient.Result.ofCommitted((long) RESULT_COUNT));

    assertThat(scenario.getCount("commit.archived_result_read")).isGreaterThan(RESULT_COUNT / 2);
    assertThat(scenario.readTexts("inbox")).hasSize(RESULT_COUNT + 1);
    cluster.waitUntilQuiescent();
  }

  @Test
  void failedTransactionReleasesTheResultsBelowItsWatermark() {
    TandemClient owner = scenario.connectClient();
    scenario.commit(owner, appendToAll("record", "inbox"));
    cluster.waitFor(owner.delete("inbox"));
    RawClient client = new RawClient(scenario, cluster.getNode(0));

    assertThat(client.commit(finished)).isEqualTo(RawClient.Result.ABORTED);
    assertThat(client.commit(last)).isEqualTo(RawClient.Result.ABORTED);

    assertThat(client.commit(finished).status()).isEqualTo(CommitStatus.EXPIRED);
    assertThat(client.commit(last)).isEqualTo(RawClient.Result.ABORTED);
  }

  @Test
  void budgetForIdleClientsDependsOnlyOnTheLocalReplicas() {
    // The nodes' 80 KB for idle clients hold 20 for each of 6 replicas, but not for 32.
    Scenario large = new Scenario(1, createSettings(16, 32, 4000));
    List<RawClient> clients = new ArrayList<>();
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(new RawClient(large, large.cluster.getNode(0)));
      clients.getLast().commit(finished);
    }
    large.runFor(5 * SECOND);
    large.commit(large.connectClient(), appendToAll("", "inbox"));

    clients.forEach(client -> client.commit(last));
    assertThat(large.getCount("commit.client_restored")).isZero();
  }

  private static ClusterSettings createSettings(
      int nodeCount, int partitionCount, int cachedStreamCount) {
    ClusterSettings settings = ClusterSettings.createDefault(nodeCount, partitionCount);
    DataSettings data = settings.data();
    return settings.withData(
        data.withMemory(
            data.memory().withCounts(cachedStreamCount, data.memory().getRecentRecordCount())));
  }
}
