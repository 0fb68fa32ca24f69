package io.tandemlog.bench.run;

import io.tandemlog.bench.driver.Addresses;
import io.tandemlog.bench.driver.TandemDriver;
import io.tandemlog.bench.driver.TandemDriverClient;
import io.tandemlog.bench.fault.ClusterAdmin;
import io.tandemlog.bench.fault.DisposableCluster;
import io.tandemlog.bench.fault.DisposableCluster.ProxyMode;
import io.tandemlog.bench.fault.FaultInjector;
import io.tandemlog.bench.load.LoadSettings;
import io.tandemlog.bench.load.Outage;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.resources.ServerFinder;
import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.client.ClientBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a workload against Tandem: on a new local cluster, or on one that is running. */
public final class Benchmark {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(30);
  private static final int REPLICA_COUNT = 3;
  private static final double STORAGE_OVERHEAD_BYTES = 400;
  private static final double MAX_DISK_SHARE = 0.8;

  // Retention frees whole segments, and only some time after it has trimmed their records.
  private static final double RETAINED_DISK_SHARE = 0.35;

  private final Workload workload;
  private final Duration drainTimeout;
  private final Duration rereadDuration;
  private final UnaryOperator<ClientBuilder> clientConfigurer;
  private final Consumer<String> progress;
  private final Metrics metrics;
  private final Outage outage = new Outage();
  private volatile @Nullable ShardRun run;

  /** {@link LoadSettings} describes the durations. {@code progress} may be called by any thread. */
  public Benchmark(
      Workload workload,
      Duration drainTimeout,
      Duration rereadDuration,
      UnaryOperator<ClientBuilder> clientConfigurer,
      Consumer<String> progress) {
    this.clientConfigurer = clientConfigurer;
    this.workload = workload;
    this.drainTimeout = drainTimeout;
    this.rereadDuration = rereadDuration;
    this.progress = progress;
    metrics = new Metrics(workload);
  }

  /**
   * Starts a cluster, runs the workload with its faults, and removes the cluster.
   *
   * @param retentionBytes the size retention, or 0 to set one only if the run exceeds the disk
   */
  public PartialReport runOnNewCluster(DisposableCluster.Settings settings, long retentionBytes)
      throws IOException, InterruptedException {
    ProxyMode proxyMode =
        workload.hasFault(Fault.Action.DELAY)
            ? ProxyMode.PEERS_AND_CLIENTS
            : workload.hasFault(Fault.Action.ISOLATE) ? ProxyMode.PEERS : ProxyMode.NONE;
    try (DisposableCluster cluster = new DisposableCluster(settings, proxyMode, progress)) {
      long maxBytes = retentionBytes > 0 ? retentionBytes : chooseRetentionBytes(cluster);
      cluster.getNodes().start();
      ServerMonitor monitor = new ServerMonitor(cluster::listProcesses);
      try (TandemDriver driver = createDriver(cluster.getEndpoints(), Shard.SINGLE)) {
        ClusterAdmin admin = new ClusterAdmin(driver.createClient(false));
        if (maxBytes > 0) {
          progress.accept("setting a size retention of " + (maxBytes >> 20) + " MiB per replica");
          admin.setSizeRetention(maxBytes, ADMIN_TIMEOUT);
        }
        try (FaultInjector injector =
            new FaultInjector(cluster, monitor, admin, outage, metrics, progress)) {
          return createRun(Shard.SINGLE, "", choosePlacementKeys(admin), maxBytes > 0)
              .runLoad(driver, new ShardRun.Servers(monitor, injector, admin, cluster::isProxyPort))
              .getFirst();
        }
      }
    }
  }

  /**
   * Runs one shard on the streams under {@code streamPrefix}; see {@link ShardRun#runLoad}.
   *
   * @param outageAddresses the advertised addresses of nodes that will fail together during the run
   */
  public List<PartialReport> runOnServers(
      TandemDriver.Endpoints endpoints,
      Shard shard,
      String streamPrefix,
      Set<String> outageAddresses)
      throws IOException, InterruptedException {
    try (TandemDriver driver = createDriver(endpoints, shard)) {
      TandemDriverClient client = driver.createClient(false);
      client.whenConnected().join();
      if (!outageAddresses.isEmpty()) {
        outage.addStreams(
            new ClusterAdmin(client)
                .getPlacement(ADMIN_TIMEOUT)
                .selectUnavailableStreams(outageAddresses));
      }
      List<String> placementKeys = sharePlacementKeys(client, shard, streamPrefix);
      ClusterAdmin admin = shard.index() == 0 ? new ClusterAdmin(client) : null;
      if (admin == null) {
        client.close();
      }
      ServerMonitor monitor = admin == null ? null : createLocalMonitor(admin);
      // The cluster may have a retention rule, and the report counts the streams that it trims.
      return createRun(shard, streamPrefix, placementKeys, true)
          .runLoad(driver, new ShardRun.Servers(monitor, null, admin, _ -> false));
    }
  }

  /** See {@link ShardRun#createIncompleteReport}. */
  public @Nullable PartialReport createIncompleteReport(String cause) {
    ShardRun current = run;
    return current == null ? null : current.createIncompleteReport(cause);
  }

  /** Only shard 0 asks for keys, because each request makes every node report its status. */
  private List<String> sharePlacementKeys(
      TandemDriverClient client, Shard shard, String streamPrefix)
      throws IOException, InterruptedException {
    if (shard.count() == 1 || !workload.agents().hasPlacementKeys()) {
      return choosePlacementKeys(new ClusterAdmin(client));
    }
    String stream = streamPrefix + "placement-keys";
    if (shard.index() == 0) {
      client.appendText(stream, String.join(" ", choosePlacementKeys(new ClusterAdmin(client))));
    }
    return List.of(client.awaitFirstText(stream, ControlChannel.TIMEOUT).split(" "));
  }

  private List<String> choosePlacementKeys(ClusterAdmin admin)
      throws IOException, InterruptedException {
    Workload.Agents agents = workload.agents();
    return agents.hasPlacementKeys()
        ? admin.choosePlacementKeys(agents.clientCount(), ADMIN_TIMEOUT)
        : List.of();
  }

  private ShardRun createRun(
      Shard shard, String streamPrefix, List<String> placementKeys, boolean allowsTrimming) {
    LoadSettings settings =
        new LoadSettings(
            shard,
            streamPrefix,
            placementKeys,
            drainTimeout,
            rereadDuration,
            allowsTrimming,
            outage);
    ShardRun created = new ShardRun(workload, settings, metrics, progress);
    run = created;
    return created;
  }

  private TandemDriver createDriver(TandemDriver.Endpoints endpoints, Shard shard) {
    int clientCount =
        workload.agents().clientCount()
            + workload.observers().stream().mapToInt(Workload.ObserverGroup::clientCount).sum();
    return new TandemDriver(
        endpoints,
        clientConfigurer,
        Math.ceilDiv(clientCount, shard.count()),
        error -> {
          LoggerFactory.getLogger(Benchmark.class).error("a client's event loop failed", error);
          metrics.addError("a client's event loop failed: " + error);
        });
  }

  /** Returns a monitor if every node runs on this machine. Metrics for a part would mislead. */
  private @Nullable ServerMonitor createLocalMonitor(ClusterAdmin admin)
      throws IOException, InterruptedException {
    List<InetSocketAddress> addresses;
    try {
      addresses =
          admin.getNodeAddresses(ADMIN_TIMEOUT).stream().map(Addresses::parseAddress).toList();
    } catch (IOException e) {
      progress.accept("the report will have no server metrics: " + e.getMessage());
      return null;
    }
    for (InetSocketAddress address : addresses) {
      if (!isLocal(address)) {
        progress.accept("node " + address + " is on another machine; see 'bench sample'");
        return null;
      }
    }
    ServerFinder finder =
        new ServerFinder(addresses.stream().map(InetSocketAddress::getPort).toList());
    return finder.get().isEmpty() ? null : new ServerMonitor(finder);
  }

  private static boolean isLocal(InetSocketAddress address) throws SocketException {
    return !address.isUnresolved()
        && (address.getAddress().isLoopbackAddress()
            || NetworkInterface.getByInetAddress(address.getAddress()) != null);
  }

  private long chooseRetentionBytes(DisposableCluster cluster) throws IOException {
    double replicaBytes =
        workload.estimateExchangeCount()
            * (workload.estimateExchangeBytes() + STORAGE_OVERHEAD_BYTES);
    double availableBytes =
        (double) Files.getFileStore(cluster.getDirectory()).getUsableSpace()
            / Math.min(REPLICA_COUNT, cluster.getNodes().getNodeCount());
    return replicaBytes > availableBytes * MAX_DISK_SHARE
        ? (long) (availableBytes * RETAINED_DISK_SHARE)
        : 0;
  }
}
