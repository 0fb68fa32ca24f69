package io.tandemlog.localcluster;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Initializes the started nodes of a local cluster, and waits until they accept writes. */
final class ClusterFormation {
  private static final long POLL_MILLIS = 50;

  /** A rebuild can take much longer, and the cluster accepts writes meanwhile. */
  private static final Duration HEALTH_GRACE_PERIOD = Duration.ofSeconds(5);

  private final LocalClusterOptions options;
  private final List<NodeProcess> nodes;
  private final List<String> addresses;
  private final long deadlineNanos;

  ClusterFormation(LocalClusterOptions options, List<NodeProcess> nodes, List<String> addresses) {
    this.options = options;
    this.nodes = nodes;
    this.addresses = addresses;
    deadlineNanos = System.nanoTime() + options.startTimeout.toNanos();
  }

  /** Forms a cluster of all nodes, unless they already belong to one, and returns its id. */
  String initialize() throws IOException, InterruptedException {
    ObjectNode arguments = JsonMapper.shared().createObjectNode();
    arguments.put("expected_nodes", nodes.size());
    if (options.replicaCount != null) {
      arguments.put("replicas", options.replicaCount);
    }
    if (options.partitionCount != null) {
      arguments.put("partitions", options.partitionCount);
    }
    try (TandemClient client = createClient(0)) {
      String result =
          retryRequest("the nodes to join", () -> client.admin("init", arguments.toString()));
      return JsonMapper.shared().readTree(result).path("cluster_id").asString();
    }
  }

  /** Returns the cluster id of the first node that is a member. */
  String fetchClusterId() throws IOException, InterruptedException {
    String goal = "a node to report its cluster id";
    for (int index = 0; ; index = (index + 1) % nodes.size()) {
      JsonNode status = fetchStatus(index, goal);
      if (status.hasNonNull("cluster_id")) {
        return status.path("cluster_id").asString();
      }
      checkProgress(goal, status.path("problems").toString());
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Waits until every node serves clients and every partition has a leader. */
  void awaitWritable() throws IOException, InterruptedException {
    for (int index = 0; index < nodes.size(); index++) {
      try (TandemClient client = createClient(index)) {
        retryRequest(nodes.get(index).getName() + " to serve clients", client::whenConnected);
      }
    }
    String goal = "every partition to have a leader";
    long lastLeaderlessNanos = System.nanoTime();
    int nodeIndex = 0;
    while (true) {
      JsonNode status = fetchStatus(nodeIndex, goal);
      if (status.path("healthy").asBoolean(false)) {
        return;
      } else if (!hasAllLeaders(status)) {
        lastLeaderlessNanos = System.nanoTime();
        checkProgress(goal, status.path("problems").toString());
        // A node that was removed from the cluster never learns of a leader.
        nodeIndex = (nodeIndex + 1) % nodes.size();
      } else if (nodes.size() < status.path("replication_factor").asInt(0)
          && status.path("problems").size() == 1) {
        // The missing replicas are the only problem, and waiting adds none.
        return;
      } else if (System.nanoTime() - lastLeaderlessNanos > HEALTH_GRACE_PERIOD.toNanos()) {
        return;
      }
      // Each status request costs a message to every node.
      Thread.sleep(POLL_MILLIS + 5L * nodes.size());
    }
  }

  private JsonNode fetchStatus(int nodeIndex, String goal)
      throws IOException, InterruptedException {
    try (TandemClient client = createClient(nodeIndex)) {
      return JsonMapper.shared().readTree(retryRequest(goal, () -> client.admin("status", "{}")));
    }
  }

  private static boolean hasAllLeaders(JsonNode status) {
    JsonNode partitions = status.path("partitions");
    return !partitions.isEmpty()
        && partitions.valueStream().allMatch(partition -> partition.path("leader").asLong(0) != 0);
  }

  private TandemClient createClient(int nodeIndex) {
    return options
        .getCredentials()
        .configureBuilder(TandemClient.builder())
        .servers(addresses.get(nodeIndex))
        .pinGateway(true)
        .silenceTimeout(Duration.ofSeconds(10))
        .build();
  }

  /** Repeats {@code request} after retryable errors, while all nodes run and until the deadline. */
  private <T> T retryRequest(String goal, Supplier<CompletableFuture<T>> request)
      throws IOException, InterruptedException {
    String lastError = "no answer";
    CompletableFuture<T> response = request.get();
    while (true) {
      try {
        return response.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        checkProgress(goal, lastError);
      } catch (ExecutionException e) {
        TandemException error = TandemException.unwrap(e);
        if (!error.isRetryable()) {
          throw new IOException(error.getMessage(), e);
        }
        lastError = error.getMessage();
        checkProgress(goal, lastError);
        Thread.sleep(POLL_MILLIS + nodes.size());
        response = request.get();
      }
    }
  }

  private void checkProgress(String goal, String lastError) throws IOException {
    for (NodeProcess node : nodes) {
      if (!node.isRunning()) {
        throw node.createFailure("exited during the start");
      }
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new IOException(
          "timed out after %d s waiting for %s: %s. The logs are %s/node-*/server.log"
              .formatted(options.startTimeout.toSeconds(), goal, lastError, options.directory));
    }
  }
}
