package io.tandemlog.testkit;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Real nodes inside this JVM, on free loopback ports, with real files and no credentials. */
public final class EmbeddedCluster implements AutoCloseable {
  private static final int MAX_NODE_COUNT = 16;
  private static final int PARTITION_COUNT = 6;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Path directory;
  private final List<String> addresses;
  private final Map<Integer, Server> runningNodes = new HashMap<>();

  /** Each node's first instance. A later one may be killed before it opens the continuity file. */
  private final Map<Integer, Server> killedNodes = new HashMap<>();

  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  private volatile ClusterIdentity identity = ClusterIdentity.NONE;

  private EmbeddedCluster(Path directory, List<String> addresses) {
    this.directory = directory;
    this.addresses = addresses;
  }

  /**
   * Starts a new cluster with up to 3 replicas, and returns when it is healthy.
   *
   * @param directory an empty directory for the nodes' data, which the caller deletes
   */
  public static EmbeddedCluster start(Path directory, int nodeCount)
      throws IOException, InterruptedException {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "nodeCount is " + nodeCount + ", expected 1 to " + MAX_NODE_COUNT);
    }
    EmbeddedCluster cluster =
        new EmbeddedCluster(directory, LoopbackAddresses.findFreeAddresses(nodeCount));
    try {
      for (int index = 0; index < nodeCount; index++) {
        cluster.startNode(index);
      }
      cluster.initialize();
      cluster.waitUntilHealthy();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.discardAllNodes();
      throw e;
    }
  }

  /** Returns each node's {@code HOST:PORT}, in the order of the node indexes. */
  public List<String> getAddresses() {
    return addresses;
  }

  /** Returns a connected client, which the caller closes. */
  public TandemClient connectClient() {
    return TandemClient.builder().servers(addresses).connect();
  }

  /** Stops a node without a handover, as a crash would. Its data stays. */
  public synchronized void killNode(int index) {
    Server node = runningNodes.remove(Objects.checkIndex(index, addresses.size()));
    if (node != null) {
      node.kill();
      killedNodes.putIfAbsent(index, node);
    }
  }

  /**
   * Starts a killed node again, with its data or with an emptied directory. It catches up in the
   * background.
   */
  public synchronized void startNode(int index) throws IOException {
    if (!runningNodes.containsKey(index)) {
      ServerSettings settings =
          ServerSettings.createEmbedded(
              directory.resolve("node-" + index), addresses.get(index), addresses, identity);
      runningNodes.put(
          index, Server.start(settings, failure -> firstFailure.compareAndSet(null, failure)));
    }
  }

  /** Waits until every partition has a leader and all its replicas have caught up. */
  public void waitUntilHealthy() throws InterruptedException {
    try (TandemClient client = TandemClient.builder().servers(addresses).build()) {
      waitUntil(
          "healthy",
          () ->
              JsonMapper.shared()
                  .readTree(client.admin("status", "{}").join())
                  .path("healthy")
                  .asBoolean(false));
    }
  }

  /**
   * Stops all nodes, and deletes their continuity files in {@code /dev/shm}.
   *
   * @throws IllegalStateException if a node has failed by itself
   */
  @Override
  public void close() {
    discardAllNodes();
    checkNoFailure();
  }

  private synchronized void discardAllNodes() {
    List.copyOf(runningNodes.keySet()).forEach(this::killNode);
    killedNodes.values().forEach(Server::deleteContinuityFile);
    killedNodes.clear();
  }

  private void initialize() throws InterruptedException {
    int nodeCount = addresses.size();
    String arguments =
        JsonMapper.shared()
            .createObjectNode()
            .put("expected_nodes", nodeCount)
            .put("replicas", nodeCount < 3 ? 1 : 3)
            .put("partitions", PARTITION_COUNT)
            .toString();
    try (TandemClient client = TandemClient.builder().servers(addresses.getFirst()).build()) {
      waitUntil(
          "initialized",
          () -> {
            String result = client.admin("init", arguments).join();
            identity =
                ClusterIdentity.parse(
                    JsonMapper.shared().readTree(result).path("cluster_id").asString());
            return true;
          });
    }
  }

  /** Polls {@code condition}, and treats its retryable errors as false. */
  private void waitUntil(String state, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    TandemException lastError = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      checkNoFailure();
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (CompletionException e) {
        lastError = TandemException.unwrap(e);
        if (!lastError.isRetryable()) {
          throw lastError;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IllegalStateException(
        "the cluster is not " + state + " after " + START_TIMEOUT.toSeconds() + " s", lastError);
  }

  private void checkNoFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("a node in " + directory + " has failed", failure);
    }
  }
}
