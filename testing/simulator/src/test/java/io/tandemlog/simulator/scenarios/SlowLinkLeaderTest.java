package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commit messages that wait on a link, while its heartbeats still arrive in time. */
class SlowLinkLeaderTest {
  private static final long SLOW_BYTES_PER_SECOND = 2 << 20;
  private static final String TRANSFER_COUNTER = "cluster.leader_transfer_started";

  private final Scenario scenario = createScenario(3);
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();
  private final SimulatedNode slowNode = nodes.get(0);
  private final TandemClient client = scenario.connectClient(nodes.get(1));

  @Test
  void nodeWithASlowLinkLeadsNothingUntilItIsRepaired() {
    String stream = scenario.findStream(slowNode, "small");
    scenario.network.limitSharedBandwidth(slowNode.getHost(), SLOW_BYTES_PER_SECOND);
    var _ = startLargeCommit(nodes.get(1), slowNode);

    TandemClient bulkClient = scenario.connectClient(nodes.get(2));
    for (int count = 0; count < 100; count++) {
      // The replication of these records alone keeps the link full.
      var _ =
          bulkClient.commit(
              Transaction.builder().append("bulk-" + count, new byte[440_000]).build());
      commitSmallRecord(stream);
      scenario.runFor(200 * MILLISECOND);
    }
    assertThat(slowNode.getReplicaStatuses()).noneMatch(ReplicaStatus::isActiveLeader);

    scenario.network.heal();
    scenario.runFor(40 * SECOND);
    assertThat(scenario.findLeader(stream)).isEqualTo(slowNode);
  }

  @Test
  void oneLargeCommitOnASlowLinkDelaysSmallOnesOnlyBriefly() {
    String stream = scenario.findStream(slowNode, "small");
    scenario.network.limitSharedBandwidth(slowNode.getHost(), SLOW_BYTES_PER_SECOND);
    var _ = startLargeCommit(nodes.get(1), slowNode);

    for (int count = 0; count < 100; count++) {
      commitSmallRecord(stream);
      scenario.runFor(200 * MILLISECOND);
    }
  }

  /** The large entry's own partition waits for it, until the slow node has handed that over. */
  @Test
  void smallCommitsPassALargeOneOnEachConnection() {
    String samePartition = scenario.findStream(slowNode, "large");
    String otherPartition =
        IntStream.range(0, 100)
            .mapToObj(index -> scenario.findStream(slowNode, "small" + index))
            .filter(
                stream ->
                    scenario.cluster.getPartitionId(stream)
                        != scenario.cluster.getPartitionId(samePartition))
            .findFirst()
            .orElseThrow();
    scenario.network.limitBandwidth(slowNode.getHost(), SLOW_BYTES_PER_SECOND);
    var _ = startLargeCommit(nodes.get(1), slowNode);
    List<ExchangeLoad> loads =
        Stream.of(samePartition, otherPartition)
            .map(
                stream ->
                    new ExchangeLoad(scenario, client, List.of(stream), List.of(stream)).setRate(5))
            .toList();
    scenario.runFor(20 * SECOND);

    assertThat(loads.get(0).getLatencyMillis(0, scenario.getNanos(), 100)).isLessThan(3500);
    assertThat(loads.get(1).getLatencyMillis(0, scenario.getNanos(), 100)).isLessThan(1000);
  }

  @Test
  void leaderResignsIfCongestionDelaysTheAcknowledgementsForATransfer() {
    String stream = scenario.findStream(slowNode, "small");
    scenario.network.limitBandwidth(slowNode.getHost(), SLOW_BYTES_PER_SECOND);
    for (SimulatedNode node : nodes.subList(1, 3)) {
      var _ = startLargeCommit(node, node);
    }
    scenario.runFor(300 * MILLISECOND);

    var commit =
        scenario
            .connectClient(slowNode)
            .commit(Transaction.builder().append(stream, new byte[1]).build());
    scenario.runFor(2500 * MILLISECOND);
    assertThat(scenario.findLeader(stream)).isNotEqualTo(slowNode);
    scenario.cluster.waitFor(commit);
  }

  @Test
  void overloadOfAllLinksMovesNoLeadership() {
    scenario.runFor(5 * SECOND);
    long transferCount = scenario.getCount(TRANSFER_COUNTER);
    nodes.forEach(node -> scenario.network.limitBandwidth(node.getHost(), SLOW_BYTES_PER_SECOND));
    var commits = nodes.stream().map(node -> startLargeCommit(node, node)).toList();
    scenario.runFor(10 * SECOND);
    assertThat(commits).as("the commits on congested links").noneMatch(CompletableFuture::isDone);
    scenario.runFor(30 * SECOND);

    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
  }

  @Test
  void congestionOfAllMachinesMakesNoNodeSlow() {
    Scenario large = createScenario(6);
    large.runFor(5 * SECOND);
    for (SimulatedNode node : large.cluster.getNodes()) {
      large.network.limitSharedBandwidth(node.getHost(), SLOW_BYTES_PER_SECOND);
    }
    List<Transaction> transactions =
        large.cluster.getNodes().stream()
            .map(node -> createLargeTransaction(large.findStream(node, "large")))
            .toList();
    List<TandemClient> clients =
        large.cluster.getNodes().stream().map(large::connectClient).toList();
    for (int index = 0; index < clients.size(); index++) {
      var _ = clients.get(index).commit(transactions.get(index));
    }

    large.runFor(20 * SECOND);

    assertThat(large.getCount("cluster.node_became_slow")).isZero();
  }

  @Test
  void backlogToAPausedNodeDoesNotCount() {
    var _ = startLargeCommit(nodes.get(1), nodes.get(1));
    slowNode.getProcess().pause();
    scenario.runFor(1500 * MILLISECOND);
    slowNode.getProcess().resume();
    scenario.runFor(5 * SECOND);

    assertThat(scenario.getCount("cluster.node_became_slow")).isZero();
  }

  /** Asserts that the commit takes less than 2.5 s. */
  private void commitSmallRecord(String stream) {
    long startNanos = scenario.getNanos();
    scenario.cluster.waitFor(
        client.commit(Transaction.builder().append(stream, new byte[1]).build()));
    assertThat(scenario.getNanos() - startNanos).isLessThan(2500 * MILLISECOND);
  }

  private CompletableFuture<?> startLargeCommit(SimulatedNode gateway, SimulatedNode leader) {
    return scenario
        .connectClient(gateway)
        .commit(createLargeTransaction(scenario.findStream(leader, "large")));
  }

  private static Scenario createScenario(int nodeCount) {
    return new Scenario(
        1,
        Scenario.changeSettings(
            ClusterSettings.createDefault(nodeCount, 2 * nodeCount),
            3,
            StorageSettings.forSimulation().withSizes(32 << 20, 4 << 20)));
  }

  private static Transaction createLargeTransaction(String stream) {
    Transaction.Builder transaction = Transaction.builder();
    for (int count = 0; count < 3; count++) {
      transaction.append(stream, new byte[4 << 20]);
    }
    return transaction.build();
  }
}
