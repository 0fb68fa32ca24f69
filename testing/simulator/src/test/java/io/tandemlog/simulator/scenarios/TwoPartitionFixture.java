package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.concurrent.CompletableFuture;

/** A sender and a receiver on separate nodes, with a third leader and a gateway beside them. */
class TwoPartitionFixture {
  final Scenario scenario = Scenario.startUnreplicated(createSettings());
  final SimulatedCluster cluster = scenario.cluster;
  final SimulatedNode coordinator = cluster.getNode(0);
  final SimulatedNode participant = cluster.getNode(1);
  final SimulatedNode thirdLeader = cluster.getNode(2);
  final SimulatedNode gateway = cluster.getNode(3);
  final String sender = scenario.findStream(coordinator, "sender");
  final String receiver = scenario.findStream(participant, "receiver");
  final String thirdStream = scenario.findStream(thirdLeader, "third");
  final TandemClient client = scenario.connectClient(gateway);
  final TandemClient otherClient = scenario.connectClient(gateway);

  /** Opens the sessions, so that a held link delays a message and not a handshake. */
  TwoPartitionFixture() {
    String[] streams =
        cluster.getNodes().stream()
            .map(node -> scenario.findStream(node, "warmup"))
            .toArray(String[]::new);
    scenario.commit(otherClient, appendToAll("", streams));
    scenario.runFor(SECOND);
  }

  /** Runs before the fields of a subclass are set. */
  ClusterSettings createSettings() {
    return ClusterSettings.createDefault(4, 4);
  }

  StreamState getState(String stream) {
    return cluster.waitFor(otherClient.stat(stream));
  }

  long getAbortCount() {
    return client.getStatistics().getCount(ClientStatistics.Counter.ABORTS);
  }

  void createAndDelete(String stream) {
    scenario.commit(otherClient, appendToAll("", stream));
    cluster.waitFor(otherClient.delete(stream));
  }

  /** Submits a transaction, and lets it get as far as the held links allow. */
  CompletableFuture<CommitResult> startCommit(TandemClient submitter, Transaction.Builder builder) {
    CompletableFuture<CommitResult> result = submitter.commit(builder.build());
    scenario.runFor(20 * MILLISECOND);
    return result;
  }
}
