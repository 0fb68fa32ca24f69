package io.tandemlog.cli.server;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Three small nodes in this process, on loopback ports, with a secret that only it knows. */
final class WarmUpCluster implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final String INIT_ARGUMENTS = "{\"expected_nodes\":3,\"partitions\":6}";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
  private static final String HOST = "127.0.0.1";
  private static final int LOOP_COUNT = 1;
  private static final long HEAP_BYTES_PER_NODE = 64 << 20;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);
  private static final StorageSettings STORAGE =
      new StorageSettings(
          2 << 20,
          1 << 20,
          4 << 20,
          StorageSettings.UNLIMITED,
          8 << 20,
          /* discardsRingPages= */ false);

  private final Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final List<String> addresses = findFreeAddresses();
  private final Map<Integer, Server> serversByIndex = new HashMap<>();

  WarmUpCluster(Path directory) throws IOException {
    this.directory = directory;
  }

  /** Starts and initializes the cluster, and returns one client of each node. */
  List<TandemClient> formCluster(long deadlineNanos)
      throws IOException, InterruptedException, TimeoutException {
    for (int index = 0; index < NODE_COUNT; index++) {
      startNode(index);
    }
    TandemClient client = createClient(0);
    while (!tryInitialize(client, deadlineNanos)) {
      Thread.sleep(RETRY_INTERVAL);
    }
    return IntStream.range(0, NODE_COUNT).mapToObj(this::createClient).toList();
  }

  void startNode(int index) throws IOException {
    String address = addresses.get(index);
    ServerSettings settings =
        new ServerSettings(
            directory.resolve("node-" + index),
            directory,
            address,
            LOOP_COUNT,
            CycleSettings.DEFAULT,
            STOP_TIMEOUT,
            STORAGE,
            NodeSettings.createDefault(
                    address, addresses, ClusterIdentity.NONE, HEAP_BYTES_PER_NODE)
                .withAuthenticator(new SharedSecret(secret, false)),
            null,
            null);
    // A failed node stops by itself, and the load then times out or continues without it.
    serversByIndex.put(index, Server.start(settings, _ -> {}));
  }

  Server getServer(int index) {
    return Objects.requireNonNull(serversByIndex.get(index));
  }

  @Override
  public void close() {
    serversByIndex.values().forEach(Server::kill);
  }

  /**
   * The client runs on the loop of node 0 and ends with it, so the code that it shares with the
   * server sees no other classes of loops or buffers.
   */
  private TandemClient createClient(int index) {
    return TandemClient.builder()
        .servers(addresses.get(index))
        .token(secret)
        .eventLoop(getServer(0).getLoops().getFirst())
        .handlerExecutor(Runnable::run)
        .build();
  }

  private static boolean tryInitialize(TandemClient client, long deadlineNanos)
      throws InterruptedException, TimeoutException {
    try {
      client
          .admin("init", INIT_ARGUMENTS)
          .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  private static List<String> findFreeAddresses() throws IOException {
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < NODE_COUNT) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
        String address = HOST + ":" + socket.getLocalPort();
        if (!addresses.contains(address)) {
          addresses.add(address);
        }
      }
    }
    return addresses;
  }
}
