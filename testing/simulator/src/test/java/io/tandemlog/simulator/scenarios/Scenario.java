package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.storage.StorageSettings;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A simulated cluster, with the steps that scenarios are written in. */
final class Scenario {
  /** Long enough for every step of a commit, and shorter than any timeout. */
  static final long STEP_NANOS = 100 * MILLISECOND;

  final SimulatedCluster cluster;
  final SimulatedNetwork network;

  Scenario(long seed, ClusterSettings settings) {
    this(SimulatedCluster.start(seed, settings));
  }

  Scenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    network = cluster.getNetwork();
  }

  /** Starts a cluster that requires its secret or a token. Clients have the secret by default. */
  static Scenario startWithSecret(long seed, ClusterSettings settings) {
    SimulatedCluster cluster = new SimulatedCluster(new Scheduler(seed), settings, "secret");
    cluster.initialize();
    cluster.waitUntilReplicated();
    return new Scenario(cluster);
  }

  /** Starts three nodes with three partitions, in a cluster at {@code formatLevel}. */
  static Scenario startAtFormatLevel(int formatLevel) {
    return startAtFormatLevel(formatLevel, 3);
  }

  static Scenario startAtFormatLevel(int formatLevel, int nodeCount) {
    var cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(nodeCount, nodeCount));
    cluster.setMaxFormatLevel(formatLevel);
    cluster.initialize();
    cluster.waitUntilReplicated();
    return new Scenario(cluster);
  }

  static Scenario startCluster(int nodeCount, int partitionCount) {
    return new Scenario(1, ClusterSettings.createDefault(nodeCount, partitionCount));
  }

  /**
   * With one replica per partition, a fault on a node holds up exactly that node's partitions.
   * Without a relay, a held message is not replaced by one on another path.
   */
  static Scenario startUnreplicated(int nodeCount, int partitionCount) {
    return startUnreplicated(ClusterSettings.createDefault(nodeCount, partitionCount));
  }

  static Scenario startUnreplicated(int nodeCount, int partitionCount, long heapBytes) {
    ClusterSettings defaults = ClusterSettings.createDefault(nodeCount, partitionCount);
    StorageSettings storage = defaults.storage().withSizes(8 << 20, 1 << 20);
    return startUnreplicated(
        changeSettings(defaults, 1, storage).withData(DataSettings.createDefault(heapBytes)));
  }

  private static Scenario startUnreplicated(ClusterSettings defaults) {
    SessionSettings base = defaults.sessions();
    SessionSettings withoutRelay =
        new SessionSettings(
            base.handshakeTimeout(),
            base.keepaliveInterval(),
            base.silenceTimeout(),
            base.laneWindowBytes(),
            base.softLimitBytes(),
            base.hardLimitBytes(),
            base.maxConnectionCount(),
            false);
    return new Scenario(1, changeSettings(defaults, 1, defaults.storage(), withoutRelay));
  }

  static ClusterSettings changeSettings(
      ClusterSettings base, int replicaCount, StorageSettings storage) {
    return changeSettings(base, replicaCount, storage, base.sessions());
  }

  static ClusterSettings changeSettings(
      ClusterSettings base, int replicaCount, StorageSettings storage, SessionSettings sessions) {
    return new ClusterSettings(
        base.nodeCount(),
        replicaCount,
        base.partitionCount(),
        base.loopCount(),
        base.zoneCount(),
        base.syncDelayNanos(),
        base.wakeDelayNanos(),
        base.network(),
        storage,
        sessions,
        base.replication(),
        base.data(),
        base.control());
  }

  /** Returns a transaction that appends {@code text} to each stream. The first is its sender. */
  static Transaction.Builder appendToAll(String text, String... streams) {
    Transaction.Builder builder = Transaction.builder();
    Arrays.stream(streams).forEach(stream -> builder.append(stream, text));
    return builder;
  }

  TandemClient connectClient() {
    return awaitConnection(cluster.addClient().client());
  }

  /** Returns a client that stays on {@code gateway}. */
  TandemClient connectClient(SimulatedNode gateway) {
    return connectClient(gateway, cluster.getSecret());
  }

  TandemClient connectClient(SimulatedNode gateway, String credential) {
    return awaitConnection(addPinnedClient(gateway, credential));
  }

  TandemClient addPinnedClient(SimulatedNode gateway, String credential) {
    return cluster
        .addClient(
            builder -> builder.servers(gateway.getAddress()).pinGateway(true).token(credential))
        .client();
  }

  /**
   * Returns a stream, whose name starts with {@code prefix}, of a partition that the node leads.
   */
  String findStream(SimulatedNode leader, String prefix) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> prefix + "-" + index)
        .filter(stream -> leader.equals(findLeader(stream)))
        .findFirst()
        .orElseThrow();
  }

  SimulatedNode findLeader(String stream) {
    return cluster.findLeader(cluster.getPartitionId(stream));
  }

  SimulatedNode findGateway(TandemClient client) {
    return cluster.getNodes().stream()
        .filter(node -> node.getAddress().equals(client.getGatewayAddress()))
        .findFirst()
        .orElseThrow();
  }

  List<SimulatedNode> listOtherNodes(SimulatedNode excluded) {
    return cluster.getNodes().stream().filter(node -> !node.equals(excluded)).toList();
  }

  /** Delays everything from {@code source} to {@code destination} until the network heals. */
  void holdMessages(SimulatedNode source, SimulatedNode destination) {
    network.cutOneWay(source.getHost(), destination.getHost());
  }

  void restartNode(SimulatedNode node) {
    node.kill();
    node.start();
  }

  /** Checkpoints all replicas now. Otherwise a partition's turn comes within the interval. */
  void checkpointNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      var host = node.getNode().getReplicationHost(0);
      node.getProcess()
          .getLoop(0)
          .execute(() -> host.checkpointNode(() -> completion.complete(true)));
      cluster.waitFor(completion);
    }
  }

  CommitResult commit(TandemClient client, Transaction.Builder builder) {
    return cluster.waitFor(client.commit(builder.build()));
  }

  /** Returns once every stream with {@code prefix} has expired, and no later one will. */
  void expireStreams(TandemClient client, String prefix) {
    String arguments = "{\"prefix\":\"" + prefix + "\",\"max_idle_s\":%d}";
    cluster.waitFor(client.admin("retention", arguments.formatted(1)));
    cluster.waitUntilNoProblem(
        () -> cluster.waitFor(client.listStreams(prefix, "", 1)).isEmpty() ? null : "the expiry");
    cluster.waitFor(client.admin("retention", arguments.formatted(3600)));
  }

  TandemException awaitError(CompletableFuture<?> future) {
    Throwable error = cluster.waitFor(future.handle((_, failure) -> failure));
    assertThat(error).as("the error of %s", future).isNotNull();
    return TandemException.unwrap(error);
  }

  /** Checks that partition 0 elects no leader and that status says why, then ends the wait. */
  void assertWaitForDamagedEntriesAndAcceptLoss(TandemClient client) {
    runFor(30 * SECOND);
    assertThat(cluster.findLeader(0)).as("the leader before trust-disk").isNull();
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("damaged entries", "trust-disk");
    cluster.waitFor(client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));
  }

  void assertTrustDiskIsRefused(TandemClient client) {
    assertThatThrownBy(
            () ->
                cluster.waitFor(
                    client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}")))
        .hasMessageContaining("cannot be trusted");
  }

  /** Returns the texts in one snapshot of {@code streams}, read by a new client. */
  List<String> readTexts(String... streams) {
    try (TandemClient client = connectClient()) {
      return getTexts(cluster.waitFor(client.readAll(List.of(streams), Position.earliest())));
    }
  }

  static List<String> getTexts(List<StreamRecord> records) {
    return records.stream().map(StreamRecord::getText).toList();
  }

  void runFor(long durationNanos) {
    cluster.getScheduler().runFor(durationNanos);
  }

  long getNanos() {
    return cluster.getScheduler().getNanos();
  }

  long getCount(String counter) {
    return cluster.getCounts().getOrDefault(counter, 0L);
  }

  private TandemClient awaitConnection(TandemClient client) {
    cluster.waitFor(client.whenConnected());
    return client;
  }
}
