package io.tandemlog.localcluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link LocalCluster}. */
public final class LocalClusterOptions {
  /** With more nodes, the client ports would overlap the HTTP ports. */
  public static final int MAX_NODE_COUNT = Ports.HTTP_OFFSET;

  final Path directory;
  final int nodeCount;
  int basePort;
  @Nullable CpuList cpus;
  int processorCount;
  @Nullable Integer partitionCount;
  @Nullable Integer replicaCount;
  String secret = "";
  @Nullable CertificateIssuer certificateIssuer;
  IntFunction<List<String>> serverArguments = _ -> List.of();
  @Nullable IntFunction<String> advertisedAddresses;
  List<String> jvmOptions = List.of();
  Duration startTimeout;
  boolean isKilledOnExit = true;
  Consumer<String> progressListener = _ -> {};

  /** Describes {@code nodeCount} nodes whose files are in {@code directory}. */
  public LocalClusterOptions(Path directory, int nodeCount) {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "node count is " + nodeCount + "; expected 1 to " + MAX_NODE_COUNT);
    }
    this.directory = directory;
    this.nodeCount = nodeCount;
    startTimeout = Duration.ofSeconds(120 + nodeCount);
  }

  /** Sets the port of node 0. By default, free ports are chosen. */
  public LocalClusterOptions basePort(int port) {
    int maxPort = 65_536 - Ports.HTTP_OFFSET - nodeCount;
    if (port < 1 || port > maxPort) {
      throw new IllegalArgumentException("base port is " + port + "; expected 1 to " + maxPort);
    }
    basePort = port;
    return this;
  }

  /** Splits {@code cpus} among the nodes. With null, the default, nodes are not pinned. */
  public LocalClusterOptions cpus(@Nullable CpuList cpus) {
    this.cpus = cpus;
    return this;
  }

  /**
   * Lets the nodes share their CPUs, each configured for {@code count} processors. 0 splits them.
   */
  public LocalClusterOptions processorCount(int count) {
    this.processorCount = count;
    return this;
  }

  /** Sets the partition count of a new cluster. Null means the server's default. */
  public LocalClusterOptions partitionCount(@Nullable Integer count) {
    partitionCount = count;
    return this;
  }

  /** Sets the replica count of a new cluster. Null means 3, or the node count if that is lower. */
  public LocalClusterOptions replicaCount(@Nullable Integer count) {
    replicaCount = count;
    return this;
  }

  /** Sets the credential for administrative requests, if the nodes require one. */
  public LocalClusterOptions secret(String secret) {
    this.secret = secret;
    return this;
  }

  /**
   * Enables TLS, with files that {@code issuer} writes to the subdirectory tls. Null disables it.
   */
  public LocalClusterOptions tls(@Nullable CertificateIssuer issuer) {
    certificateIssuer = issuer;
    return this;
  }

  Path getTlsDirectory() {
    return directory.toAbsolutePath().resolve("tls");
  }

  ClientCredentials getCredentials() {
    return new ClientCredentials(
        secret,
        certificateIssuer == null ? null : certificateIssuer.getCaFile(getTlsDirectory()),
        false);
  }

  /** Adds arguments to every node's {@code server} command. */
  public LocalClusterOptions serverArguments(List<String> arguments) {
    return serverArguments(_ -> arguments);
  }

  /** Adds arguments to the {@code server} command, by node index. */
  public LocalClusterOptions serverArguments(IntFunction<List<String>> argumentsByNodeIndex) {
    serverArguments = argumentsByNodeIndex;
    return this;
  }

  /**
   * Sets the address at which peers reach each node, such as a proxy's. The function is first
   * called by {@link LocalCluster#start}, so it may depend on {@link LocalCluster#getAddress}.
   */
  public LocalClusterOptions advertisedAddresses(IntFunction<String> addressByNodeIndex) {
    advertisedAddresses = addressByNodeIndex;
    return this;
  }

  /** Adds JVM options, which override the defaults. TANDEM_JAVA_OPTS overrides these. */
  public LocalClusterOptions jvmOptions(List<String> options) {
    jvmOptions = options;
    return this;
  }

  /** Sets how long {@link LocalCluster#start} waits. Default 120 s, plus 1 s per node. */
  public LocalClusterOptions startTimeout(Duration timeout) {
    startTimeout = timeout;
    return this;
  }

  /** Lets the nodes outlive this JVM. By default, a shutdown hook kills them. */
  public LocalClusterOptions keepRunningOnExit() {
    isKilledOnExit = false;
    return this;
  }

  /** Passes one line per step of a start or a stop to {@code listener}. */
  public LocalClusterOptions progressListener(Consumer<String> listener) {
    progressListener = listener;
    return this;
  }
}
