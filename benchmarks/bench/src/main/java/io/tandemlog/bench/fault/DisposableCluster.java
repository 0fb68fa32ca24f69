package io.tandemlog.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.Addresses;
import io.tandemlog.bench.driver.TandemDriver;
import io.tandemlog.bench.resources.ProcessFiles;
import io.tandemlog.bench.resources.ServerProcess;
import io.tandemlog.bench.resources.TcpSocket;
import io.tandemlog.cli.tls.LocalCertificateIssuer;
import io.tandemlog.localcluster.CpuList;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import io.tandemlog.storage.disk.ContinuityFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A local cluster in a new directory, which is removed at the end, also after Ctrl-C. */
public final class DisposableCluster implements AutoCloseable {
  private static final int LOG_TAIL_LINES = 40;

  /**
   * Where and how the nodes run.
   *
   * @param parentDirectory where the cluster's directory is created; null for the temporary one
   * @param processorCount see {@link LocalClusterOptions#processorCount}
   * @param basePort the port of node 0, or 0 to choose free ports
   * @param keepsFiles whether to leave the data and the logs for inspection
   */
  public record Settings(
      int nodeCount,
      @Nullable Path parentDirectory,
      @Nullable CpuList cpus,
      int processorCount,
      int basePort,
      boolean keepsFiles,
      boolean usesTls) {}

  /** The connections that pass through a {@link FaultProxy}. */
  public enum ProxyMode {
    NONE,
    PEERS,
    PEERS_AND_CLIENTS
  }

  private final Settings settings;
  private final ProxyMode proxyMode;
  private final Consumer<String> progress;
  private final Path directory;
  private final LocalCluster nodes;
  private final @Nullable FaultProxy proxy;
  private final Thread shutdownHook = new Thread(this::removeCluster, "bench-cleanup");
  private volatile boolean isRemoved;

  public DisposableCluster(Settings settings, ProxyMode proxyMode, Consumer<String> progress)
      throws IOException {
    this(settings, proxyMode, progress, _ -> {});
  }

  /** {@code configurer} may add options of the nodes. */
  public DisposableCluster(
      Settings settings,
      ProxyMode proxyMode,
      Consumer<String> progress,
      Consumer<LocalClusterOptions> configurer)
      throws IOException {
    this.settings = settings;
    this.proxyMode = proxyMode;
    this.progress = progress;
    Path parent = settings.parentDirectory();
    directory =
        parent == null
            ? Files.createTempDirectory("tandem-bench-")
            : Files.createTempDirectory(Files.createDirectories(parent), "tandem-bench-");
    LocalClusterOptions options =
        new LocalClusterOptions(directory, settings.nodeCount())
            // Some faults wait for a healthy cluster, which has a node for each replica.
            .replicaCount(Math.min(3, settings.nodeCount()))
            .cpus(settings.cpus())
            .processorCount(settings.processorCount())
            .tls(settings.usesTls() ? new LocalCertificateIssuer() : null)
            // This class has the only shutdown hook, so that isRemoved is set before any node ends.
            .keepRunningOnExit()
            .progressListener(progress);
    if (settings.basePort() != 0) {
      options.basePort(settings.basePort());
    }
    if (proxyMode != ProxyMode.NONE) {
      options.advertisedAddresses(node -> getProxy().getAddress(node));
    }
    configurer.accept(options);
    nodes = new LocalCluster(options);
    proxy =
        proxyMode != ProxyMode.NONE
            ? new FaultProxy(settings.nodeCount(), nodes::getAddress, this::findDialingNode)
            : null;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public LocalCluster getNodes() {
    return nodes;
  }

  public Path getDirectory() {
    return directory;
  }

  boolean isRemoved() {
    return isRemoved;
  }

  FaultProxy getProxy() {
    return requireNonNull(proxy, "the cluster was started without a proxy");
  }

  /**
   * Returns how clients reach the nodes. Those that bypass the proxy ignore advertised addresses.
   */
  public TandemDriver.Endpoints getEndpoints() {
    List<String> addresses =
        proxyMode == ProxyMode.PEERS_AND_CLIENTS
            ? IntStream.range(0, nodes.getNodeCount())
                .mapToObj(nodes::getAdvertisedAddress)
                .toList()
            : nodes.getAddresses();
    return new TandemDriver.Endpoints(
        addresses, nodes.getCredentials(), proxyMode == ProxyMode.PEERS);
  }

  public boolean isProxyPort(int localPort) {
    return proxy != null && proxy.isUpstreamPort(localPort);
  }

  public List<ServerProcess> listProcesses() {
    List<ServerProcess> processes = new ArrayList<>();
    for (int node = 0; node < nodes.getNodeCount(); node++) {
      int port = Addresses.parseAddress(nodes.getAdvertisedAddress(node)).getPort();
      Path dataDirectory = nodes.getDataDirectory(node);
      nodes
          .getPid(node)
          .ifPresent(pid -> processes.add(new ServerProcess(pid, port, dataDirectory)));
    }
    return processes;
  }

  private int findDialingNode(int localPort) {
    boolean isClient = false;
    for (TcpSocket socket : TcpSocket.readTable()) {
      isClient |=
          socket.localPort() == localPort
              && ProcessFiles.ownsSocket(ProcessHandle.current().pid(), socket.inode());
      for (int node = 0; socket.localPort() == localPort && node < nodes.getNodeCount(); node++) {
        if (nodes.getPid(node).stream()
            .anyMatch(pid -> ProcessFiles.ownsSocket(pid, socket.inode()))) {
          return node;
        }
      }
    }
    return isClient ? FaultProxy.CLIENT : -1;
  }

  /** Passes the end of a node's log to the progress listener, because the log will be removed. */
  void printLogTail(int node) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(nodes.getLogFile(node)), UTF_8).lines().toList();
    lines
        .subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())
        .forEach(line -> progress.accept("node " + node + " | " + line.replace('\t', ' ')));
  }

  private synchronized void removeCluster() {
    isRemoved = true;
    nodes.close();
    try {
      if (proxy != null) {
        proxy.close();
      }
      if (settings.keepsFiles()) {
        progress.accept("the cluster's files are in " + directory);
      } else {
        ContinuityFile.deleteFilesOfTree(directory);
        LocalCluster.deleteRecursively(directory);
      }
    } catch (IOException e) {
      progress.accept("cannot remove " + directory + ": " + e);
    }
  }

  @Override
  public void close() {
    removeCluster();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is shutting down, and running the hook again is harmless.
    }
  }
}
