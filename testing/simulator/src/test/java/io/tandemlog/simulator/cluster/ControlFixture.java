package io.tandemlog.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs administrative commands and a small checked workload on a simulated cluster. */
final class ControlFixture {
  static final int STREAM_COUNT = 16;

  final SimulatedCluster cluster;
  private int committedCount;

  ControlFixture(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static ControlFixture startCluster(long seed, int nodeCount, int partitionCount) {
    return startCluster(seed, ClusterSettings.createDefault(nodeCount, partitionCount));
  }

  static ControlFixture startCluster(long seed, ClusterSettings settings) {
    ControlFixture fixture = new ControlFixture(SimulatedCluster.start(seed, settings));
    fixture.waitUntilHealthy();
    return fixture;
  }

  /**
   * Starts a command. A refusal becomes a result with the fields {@code error} and {@code message}.
   */
  static CompletableFuture<JsonNode> startCommand(
      SimulatedNode node, String command, String arguments) {
    CompletableFuture<JsonNode> result = new CompletableFuture<>();
    AdminService.Reply reply =
        new AdminService.Reply() {
          @Override
          public void succeed(String resultJson) {
            result.complete(JsonMapper.shared().readTree(resultJson));
          }

          @Override
          public void requestRepeat(String newArguments) {
            var _ = startCommand(node, command, newArguments).thenAccept(result::complete);
          }

          @Override
          public void fail(ErrorCode code, String message) {
            result.complete(
                JsonMapper.shared()
                    .createObjectNode()
                    .put("error", code.name())
                    .put("message", message));
          }
        };
    node.getNode().getAdminService().execute(command, arguments, reply);
    return result;
  }

  /** See {@link SimulatedCluster#createCopy}. */
  ControlFixture createCopy(String hostPrefix) {
    ControlFixture copy = new ControlFixture(cluster.createCopy(hostPrefix));
    copy.committedCount = committedCount;
    return copy;
  }

  JsonNode runCommand(SimulatedNode node, String command, String arguments) {
    return cluster.waitFor(startCommand(node, command, arguments));
  }

  /** Repeats a command until its result has the field {@code flag} set, and returns the result. */
  JsonNode pollCommand(SimulatedNode node, String command, String arguments, String flag) {
    JsonNode[] result = new JsonNode[1];
    cluster.waitUntilNoProblem(
        () -> {
          result[0] = runCommand(node, command, arguments);
          return result[0].path(flag).asBoolean(false) ? null : flag + " in " + result[0];
        });
    return result[0];
  }

  JsonNode getStatus() {
    return runCommand(getRunningNode(), "status", "{}");
  }

  JsonNode waitUntilHealthy() {
    return pollCommand(getRunningNode(), "status", "{}", "healthy");
  }

  /** Returns one integer field of each node in the status. */
  List<Integer> getNodeFields(String field) {
    return getStatus().path("nodes").valueStream().map(node -> node.path(field).asInt()).toList();
  }

  /** Returns the ids of the partitions whose entry in the status matches {@code predicate}. */
  List<Integer> findPartitions(Predicate<JsonNode> predicate) {
    return getStatus()
        .path("partitions")
        .valueStream()
        .filter(predicate)
        .map(partition -> partition.path("id").asInt())
        .toList();
  }

  List<Integer> findLeaderlessPartitions() {
    return findPartitions(partition -> partition.path("leader").asInt() == 0);
  }

  void runFor(long durationNanos) {
    cluster.getScheduler().runFor(durationNanos);
  }

  /** Returns the virtual time that passes until {@code condition} holds. */
  long measureUntil(BooleanSupplier condition) {
    long startNanos = cluster.getScheduler().getNanos();
    assertThat(cluster.getScheduler().runUntil(condition, SimulatedCluster.TIMEOUT_NANOS)).isTrue();
    return cluster.getScheduler().getNanos() - startNanos;
  }

  long getCount(String counter) {
    return cluster.getCounts().getOrDefault(counter, 0L);
  }

  static ClusterView getView(SimulatedNode node) {
    return requireNonNull(node.getNode().getClusterView(1));
  }

  /** Appends one record to every stream, through a new client. */
  void commitRecords() {
    TandemClient client = cluster.addClient().client();
    Transaction.Builder transaction = Transaction.builder();
    getStreams().forEach(stream -> transaction.append(stream, new byte[] {(byte) committedCount}));
    cluster.waitFor(client.commit(transaction.build()));
    committedCount++;
    client.close();
  }

  /** Expects that the last call of {@link #commitRecords} has been given up. */
  void forgetLastCommit() {
    committedCount--;
  }

  void assertAllRecordsRemain() {
    TandemClient client = cluster.addClient().client();
    assertThat(cluster.waitFor(client.readAll(getStreams(), Position.earliest())))
        .hasSize(committedCount * STREAM_COUNT)
        .allMatch(record -> record.getData()[0] == (byte) record.getOffset());
    client.close();
  }

  private static List<String> getStreams() {
    return IntStream.range(0, STREAM_COUNT).mapToObj(index -> "stream-" + index).toList();
  }

  private SimulatedNode getRunningNode() {
    return cluster.getNodes().stream()
        .filter(node -> node.isRunning() && !node.getProcess().isPaused())
        .min(Comparator.comparing(node -> !node.isServing()))
        .orElseThrow();
  }
}
