package io.tandemlog.cli.server;

import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.cli.io.SecretOption;
import io.tandemlog.http.HttpSettings;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.transport.netty.Addresses;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.storage.disk.ContinuityFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the {@code server} command. */
@Command
final class ServerOptions {
  @Option(names = "--config", paramLabel = "FILE", description = "A file of KEY = VALUE lines.")
  @Nullable Path configFile;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The node's data directory, created if needed. Required.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--continuity-dir",
      paramLabel = "DIR",
      description =
          "A tmpfs directory that outlives the process, so that a restart is told from a reboot. A container should mount its host's. Default: /dev/shm.")
  Path continuityDirectory = ContinuityFile.DEFAULT_DIRECTORY;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for clients and peers. Default: 127.0.0.1:7400.")
  String listenAddress = "127.0.0.1:7400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which others reach this node. Default: --listen.")
  @Nullable String advertisedAddress;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Addresses of a few nodes of the cluster, the same on every node.")
  List<String> joinAddresses = new ArrayList<>();

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description =
          "The cluster of this node, as init and status print it. A node with an empty directory needs it to join, and can only take part in init without it.")
  @Nullable String clusterId;

  @Option(names = "--zone", paramLabel = "NAME", description = "The node's failure domain.")
  String zone = "";

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "A file with the cluster's secret. Clients then need it, or a token.")
  @Nullable Path secretFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "The cluster's CA certificates. Whoever has a certificate of theirs is a node.")
  @Nullable Path caFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "This node's certificate. Every connection then needs TLS.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The key of --tls-cert. The three files are reloaded when they change.")
  @Nullable Path keyFile;

  @Option(
      names = "--insecure",
      description = "Allow an address other than loopback without --secret-file or without TLS.")
  boolean isInsecure;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loops. Default: three for every four processors, at most 8.")
  int loopCount = ServerSettings.getDefaultLoopCount();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The heap size that default budgets derive from. Default: the maximum heap.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--stop-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The limit on a graceful stop. Default: 20s.")
  Duration stopTimeout = ServerSettings.DEFAULT_STOP_TIMEOUT;

  @Option(
      names = "--no-warm-up",
      description =
          "Do not run the code of leaders and gateways on a private cluster at the start.")
  boolean isWarmUpDisabled;

  @Mixin SessionOptions sessions = new SessionOptions();

  @Mixin CycleOptions cycle = new CycleOptions();
  @Mixin HttpOptions http = new HttpOptions();
  @Mixin DataOptions data = new DataOptions();
  @Mixin ReplicationOptions replication = new ReplicationOptions();
  @Mixin ArchiveOptions archive = new ArchiveOptions();
  @Mixin ScrubOptions scrub = new ScrubOptions();

  /** Validates the options, for a process whose maximum heap is {@code maxHeapBytes}. */
  ServerSettings toSettings(long maxHeapBytes) {
    if (dataDirectory == null) {
      throw new BadInputException("--data-dir is required");
    }
    String advertised = Objects.requireNonNullElse(advertisedAddress, listenAddress);
    TlsFiles tls = getTlsFiles();
    if (checkExposure("--listen", listenAddress).getAddress().isAnyLocalAddress()
        && advertisedAddress == null) {
      throw new BadInputException(
          "--listen " + listenAddress + " is a wildcard address, so --advertise is required");
    }
    parseAddress("--advertise", advertised);
    Ranges.checkRange(
        "the length of --advertise", advertised.length(), 1, JoinProtocol.MAX_TEXT_LENGTH);
    Ranges.checkRange("the length of --zone", zone.length(), 0, JoinProtocol.MAX_TEXT_LENGTH);
    List<String> joins = joinAddresses.stream().map(String::strip).toList();
    joins.forEach(address -> parseAddress("--join", address));
    long heapBytes =
        Ranges.selectLong("--memory", memoryBytes, maxHeapBytes, 16 << 20, maxHeapBytes);
    SharedSecret secret =
        new SharedSecret(
            secretFile == null ? "" : SecretOption.readSecretFile(secretFile), tls != null);
    DataSettings dataSettings = data.toDataSettings(heapBytes);
    return new ServerSettings(
        dataDirectory,
        continuityDirectory,
        listenAddress,
        (int) Ranges.checkRange("--loops", loopCount, 1, NodeLoop.MAX_LOOP_COUNT),
        cycle.toSettings(),
        stopTimeout,
        data.toStorageSettings(heapBytes),
        new NodeSettings(
            advertised,
            joins,
            clusterId == null ? ClusterIdentity.NONE : parseClusterId(clusterId),
            zone,
            secret,
            sessions.toSettings(heapBytes),
            dataSettings,
            replication.toReplicationSettings(heapBytes, dataSettings.eraseDeadline()),
            replication.toControlSettings(),
            scrub.toSettings(),
            new MemoryPlan(heapBytes).getPoolBytes()),
        tls,
        archive.openStore());
  }

  /** Validates the HTTP options, after {@link #toSettings}. Returns null if HTTP is off. */
  @Nullable HttpSettings toHttpSettings(long maxHeapBytes) {
    String address = http.selectAddress(listenAddress);
    if (address == null) {
      return null;
    }
    checkExposure("--http-listen", address);
    return http.toSettings(
        address,
        Objects.requireNonNullElse(advertisedAddress, listenAddress),
        Objects.requireNonNullElse(memoryBytes, maxHeapBytes));
  }

  private @Nullable TlsFiles getTlsFiles() {
    if (caFile == null && certificateFile == null && keyFile == null) {
      return null;
    } else if (caFile == null || certificateFile == null || keyFile == null) {
      throw new BadInputException("--tls-ca, --tls-cert and --tls-key must be given together");
    }
    return new TlsFiles(caFile, certificateFile, keyFile);
  }

  /** Returns {@code address} resolved, if the node may listen there. */
  private InetSocketAddress checkExposure(String option, String address) {
    InetSocketAddress parsed = parseAddress(option, address);
    InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (resolved.isUnresolved()) {
      // The name server may only be late, and a service manager does not restart after bad input.
      throw new UncheckedIOException(
          new IOException(option + " " + address + ": the host name does not resolve"));
    }
    if (!resolved.getAddress().isLoopbackAddress()
        && (secretFile == null || certificateFile == null)
        && !isInsecure) {
      throw new BadInputException(
          option
              + " "
              + address
              + " is not a loopback address: give --secret-file and the --tls options (see \"tandem tls create\"), or --insecure to trust the network");
    }
    return resolved;
  }

  static ClusterIdentity parseClusterId(String text) {
    try {
      return ClusterIdentity.parse(text);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("--cluster-id: " + e.getMessage());
    }
  }

  private static InetSocketAddress parseAddress(String option, String address) {
    try {
      InetSocketAddress parsed = Addresses.parse(address);
      Ranges.checkRange("the port of " + option, parsed.getPort(), 1, 65535);
      return parsed;
    } catch (IllegalArgumentException e) {
      throw new BadInputException(option + ": " + e.getMessage());
    }
  }
}
