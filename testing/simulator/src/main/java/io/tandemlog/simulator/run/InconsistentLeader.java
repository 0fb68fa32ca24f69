package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.KeyValueStore;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Deletes a stream from its leader's store, so that the followers halt at the stream's next record,
 * and runs {@code recover}. That drops committed entries, so it follows the check of the history.
 */
final class InconsistentLeader {
  private static final String STREAM = "inconsistent";
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Administrator administrator;
  private final TandemClient client;

  InconsistentLeader(
      SimulatedCluster cluster, RandomGenerator random, Administrator administrator) {
    this.cluster = cluster;
    this.random = random;
    this.administrator = administrator;
    client = cluster.addClient(builder -> builder.requestTimeout(LONG_TIMEOUT)).client();
  }

  /** An automatic split can still replace the stream's partition. */
  private int getPartitionId() {
    return cluster.getPartitionId(STREAM);
  }

  void run() {
    cluster.waitFor(client.commit(createTransaction("first"), LONG_TIMEOUT));
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
    cluster.waitUntil("a leader", () -> cluster.findLeader(getPartitionId()) != null);
    SimulatedNode node = requireNonNull(cluster.findLeader(getPartitionId()));
    cluster.getScheduler().trace(() -> "FAULT inconsistent store on " + node);
    cluster.getNodes().forEach(each -> each.getHost().allowReplicaFailures());
    node.stop();
    cluster.waitUntil("the stop of " + node, () -> !node.isRunning());
    deleteStream(node.getDisk().getStorage().getStore());
    node.start();
    cluster.waitUntilReplicated();
    // If the leadership does not return, the node halts as a follower and needs no command.
    cluster
        .getScheduler()
        .runUntil(() -> node.equals(cluster.findLeader(getPartitionId())), 4000 * MILLISECOND);

    var commit = client.commit(createTransaction("second"), LONG_TIMEOUT);
    cluster.waitUntil("the disputed commit", commit::isDone);
    // A rebuild can take longer than the time between two crashes, so only the second wait must
    // end.
    if (cluster.pollUntilNoProblem(() -> advanceRecovery(node, /* mayCrash= */ true)) != null) {
      cluster.waitUntilNoProblem(() -> advanceRecovery(node, /* mayCrash= */ false));
    }
    cluster.waitFor(client.commit(createTransaction("third"), LONG_TIMEOUT));
    cluster.waitUntilQuiescent();
    List<String> texts =
        cluster.waitFor(client.readAll(List.of(STREAM), Position.earliest())).stream()
            .map(StreamRecord::getText)
            .toList();
    if (!texts.equals(List.of("first", "second", "third"))) {
      throw new AssertionError("after an inconsistent leader, the stream has " + texts);
    }
    client.close();
  }

  private void deleteStream(KeyValueStore store) {
    StreamName name = new StreamName(STREAM.getBytes(UTF_8));
    store.write(
        batch -> {
          batch.delete(PartitionKeys.getStreamKey(getPartitionId(), name));
          batch.deleteRange(
              PartitionKeys.getChunkKey(getPartitionId(), name, 0),
              PartitionKeys.getChunkKey(getPartitionId(), name, Long.MAX_VALUE));
        });
    store.flush();
  }

  /**
   * Repeats the command, sometimes across a crash of a node if {@code mayCrash}. Returns null once
   * all replicas agree.
   */
  private @Nullable String advanceRecovery(SimulatedNode inconsistentNode, boolean mayCrash) {
    List<SimulatedNode> haltedNodes =
        cluster.getNodes().stream().filter(InconsistentLeader::hasHaltedReplica).toList();
    if (haltedNodes.isEmpty()) {
      ReplicaStatuses statuses = new ReplicaStatuses(cluster);
      String problem = statuses.findReplicationProblem();
      // An automatic split may have retired the partition since the fault began.
      return problem != null
          ? problem
          : statuses.findQuiescenceProblem(cluster.getPartitionId(STREAM));
    }
    JsonNode result =
        administrator.executeAndWait("recover", Administrator.formatRecoveryArguments(List.of()));
    if (result.path("error").asString("").contains("--keep")
        && !haltedNodes.contains(inconsistentNode)) {
      // A follower that has lost its commit index in a crash runs with the entry that others halt
      // at.
      administrator.executeAndWait(
          "recover",
          "{\"accept_data_loss\":true,\"keep\":[\"%d\"]}"
              .formatted(haltedNodes.getFirst().readNodeId()));
    }
    cluster.getScheduler().runFor(random.nextLong(MILLISECOND << random.nextInt(8)));
    if (mayCrash && random.nextInt(5) == 0) {
      SimulatedNode node = cluster.getNode(random.nextInt(cluster.getNodes().size()));
      if (random.nextBoolean()) {
        node.powerOff();
      } else {
        node.kill();
      }
      node.start();
    }
    return "the recovery of halted replicas: " + result;
  }

  private static boolean hasHaltedReplica(SimulatedNode node) {
    return node.getReplicaStatuses().stream()
        .anyMatch(status -> status.rebuildState() == RebuildState.HALTED);
  }

  private static Transaction createTransaction(String text) {
    return Transaction.builder().append(STREAM, text).build();
  }
}
