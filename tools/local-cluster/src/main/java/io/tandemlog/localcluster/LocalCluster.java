package io.tandemlog.localcluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tandemlog.protocol.transport.netty.TlsFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Node processes on loopback. Their class path must include the cli module. It is the system
 * property {@code tandem.server.class.path}, which {@code bin/tandem} sets, or else this JVM's.
 *
 * <p>Node {@code i} serves on {@code basePort + i} and has {@code node-i/data}, {@code node-i/pid}
 * and {@code node-i/server.log} in the cluster's directory. Methods for different nodes may be
 * called concurrently.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int JOIN_ADDRESS_COUNT = 3;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final LocalClusterOptions options;
  private final Path directory;
  private final int basePort;
  private final List<NodeProcess> nodes;

  private final Thread shutdownHook = new Thread(this::killQuietly, "local-cluster-shutdown");
  private volatile List<String> tlsArguments = List.of();
  private volatile boolean isClosed;

  /** Creates the directory and chooses the ports. {@link #start} starts the nodes. */
  public LocalCluster(LocalClusterOptions options) throws IOException {
    this.options = options;
    directory = Files.createDirectories(options.directory).toRealPath();
    basePort = options.basePort != 0 ? options.basePort : Ports.findFreeBasePort(options.nodeCount);
    nodes =
        IntStream.range(0, options.nodeCount)
            .mapToObj(index -> new NodeProcess(directory.resolve("node-" + index)))
            .toList();

    if (options.isKilledOnExit) {
      Runtime.getRuntime().addShutdownHook(shutdownHook);
    }
  }

  /**
   * Starts the nodes that are not running, initializes a new cluster, and returns when it accepts
   * writes. If a new cluster fails to start, the nodes that this call started are killed.
   */
  public synchronized void start() throws IOException, InterruptedException {
    try (FileChannel lockFile = FileChannel.open(directory.resolve("start.lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      tlsArguments =
          options.certificateIssuer == null
              ? List.of()
              : issueCertificate(options.certificateIssuer);
      boolean isNew = isNewCluster();
      if (!isNew && nodes.size() > 1 && findNodes(directory).size() == 1) {
        // An only member admits other nodes once it runs with their addresses in its join list.
        stopNode(0);
      }
      List<Integer> stoppedIndexes =
          IntStream.range(0, nodes.size()).filter(index -> !isRunning(index)).boxed().toList();
      options.progressListener.accept(
          "starting %d of %d nodes".formatted(stoppedIndexes.size(), nodes.size()));
      try {
        if (!isNew && readClusterId().isEmpty()) {
          storeClusterId(fetchClusterId());
        }
        for (int index : stoppedIndexes) {
          restartNode(index);
        }
        ClusterFormation formation = new ClusterFormation(options, nodes, getAddresses());
        if (isNew) {
          options.progressListener.accept("initializing a new cluster");
          storeClusterId(formation.initialize());
        }
        formation.awaitWritable();
        if (!isNew && (options.replicaCount != null || options.partitionCount != null)) {
          // A member answers now, so init only compares the counts.
          formation.initialize();
        }
      } catch (IOException e) {
        // The nodes of an existing cluster may be serving, or still recovering.
        if (isNew) {
          for (int index : stoppedIndexes) {
            killNode(index);
          }
        }
        throw e;
      }
    }
  }

  /** A second init would be unsafe while any node of the first cluster has data or is running. */
  private boolean isNewCluster() throws IOException {
    for (NodeProcess node : findNodes(directory)) {
      if (node.hasData() || node.isRunning()) {
        return !Files.exists(getInitializedMarker());
      }
    }
    Files.deleteIfExists(getInitializedMarker());
    return true;
  }

  /** Returns what a client needs for every right. */
  public ClientCredentials getCredentials() {
    return options.getCredentials();
  }

  /** All nodes have the same host, so they share a certificate. Returns its server options. */
  private List<String> issueCertificate(CertificateIssuer issuer) throws IOException {
    TlsFiles files =
        issuer.issueCertificate(options.getTlsDirectory(), List.of("127.0.0.1", "localhost"));
    return List.of(
        "--tls-ca=" + files.caFile(),
        "--tls-cert=" + files.certificateFile(),
        "--tls-key=" + files.keyFile());
  }

  /** The file has the cluster id, or is empty if release 0.2.0 or an earlier one created it. */
  private Path getInitializedMarker() {
    return directory.resolve("initialized");
  }

  /** Returns an empty string while the id is unknown. */
  private String readClusterId() throws IOException {
    return Files.exists(getInitializedMarker())
        ? Files.readString(getInitializedMarker()).strip()
        : "";
  }

  private void storeClusterId(String clusterId) throws IOException {
    Files.writeString(getInitializedMarker(), clusterId + "\n", CREATE, WRITE, SYNC);
  }

  /** Starts the nodes that have data, and asks them. */
  private String fetchClusterId() throws IOException, InterruptedException {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).hasData()) {
        restartNode(index);
        indexes.add(index);
      }
    }
    if (indexes.isEmpty()) {
      throw new IOException(
          "none of the first %d nodes in %s has data; start all nodes of that cluster"
              .formatted(nodes.size(), directory));
    }
    return new ClusterFormation(
            options,
            indexes.stream().map(nodes::get).toList(),
            indexes.stream().map(this::getAddress).toList())
        .fetchClusterId();
  }

  /** Starts the node's process unless it is running, and does not wait until it serves. */
  public void restartNode(int index) throws IOException {
    NodeProcess node = nodes.get(index);
    synchronized (node) {
      if (isClosed) {
        throw new IOException("cannot start " + node.getName() + ": the cluster is closed");
      } else if (node.isRunning()) {
        return;
      } else if (!Ports.isFree(basePort + index)) {
        throw new IOException(
            "cannot start %s: address %s is in use".formatted(node.getName(), getAddress(index)));
      }
      List<String> joinAddresses =
          IntStream.range(0, Math.min(nodes.size(), JOIN_ADDRESS_COUNT))
              .mapToObj(this::getAdvertisedAddress)
              .toList();
      List<String> command = NodeCommand.createPrefix(options, index);
      command.addAll(List.of("--data-dir", node.getDataDirectory().toString()));
      command.addAll(List.of("--listen", getAddress(index)));
      command.addAll(List.of("--advertise", getAdvertisedAddress(index)));
      command.addAll(List.of("--join", String.join(",", joinAddresses)));
      String clusterId = readClusterId();
      if (!clusterId.isEmpty()) {
        command.addAll(List.of("--cluster-id", clusterId));
      }
      command.addAll(tlsArguments);
      command.addAll(options.serverArguments.apply(index));
      node.start(command);
    }
  }

  /** Sends SIGKILL, and returns when the process has exited. */
  public void killNode(int index) throws IOException, InterruptedException {
    nodes.get(index).kill();
  }

  /** Sends SIGTERM, and returns when the process has exited. */
  public void stopNode(int index) throws IOException, InterruptedException {
    stopNodes(List.of(nodes.get(index)));
  }

  /** Sends SIGSTOP. */
  public void pauseNode(int index) throws IOException, InterruptedException {
    nodes.get(index).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeNode(int index) throws IOException, InterruptedException {
    nodes.get(index).sendSignal("CONT");
  }

  /**
   * Kills the node and empties its data directory. {@link #restartNode} starts it with an empty
   * disk.
   */
  public void wipeNode(int index) throws IOException, InterruptedException {
    killNode(index);
    deleteRecursively(getDataDirectory(index));
    Files.createDirectories(getDataDirectory(index));
  }

  public int getNodeCount() {
    return nodes.size();
  }

  public boolean isRunning(int index) {
    return nodes.get(index).isRunning();
  }

  /** Returns the pid of the node's JVM, if it is running. */
  public OptionalLong getPid(int index) {
    return nodes.get(index).findProcess().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  /** Returns the {@code HOST:PORT} that the node listens on. */
  public String getAddress(int index) {
    return Ports.HOST + ":" + (basePort + index);
  }

  public List<String> getAddresses() {
    return IntStream.range(0, nodes.size()).mapToObj(this::getAddress).toList();
  }

  /** Returns the address by which peers and the {@code status} command know the node. */
  public String getAdvertisedAddress(int index) {
    return options.advertisedAddresses == null
        ? getAddress(index)
        : options.advertisedAddresses.apply(index);
  }

  public Path getDataDirectory(int index) {
    return nodes.get(index).getDataDirectory();
  }

  public Path getLogFile(int index) {
    return nodes.get(index).getLogFile();
  }

  /** Kills all nodes. Their files stay. */
  @Override
  public void close() {
    killQuietly();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is shutting down, and running the hook again is harmless.
    }
  }

  private void killQuietly() {
    isClosed = true;
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    for (NodeProcess node : nodes) {
      try {
        node.kill();
      } catch (IOException e) {
        options.progressListener.accept("cannot kill " + node.getName() + ": " + e.getMessage());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Stops the nodes in {@code directory}, whoever started them, and returns their count. */
  public static int stopAll(Path directory) throws IOException, InterruptedException {
    return stopNodes(findNodes(directory.toRealPath()));
  }

  /** Sends SIGTERM to all nodes at once, and SIGKILL to those that exceed the stop timeout. */
  private static int stopNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroy);
    for (NodeProcess node : nodes) {
      node.sendSignal("CONT");
    }
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (ProcessHandle process : processes) {
      NodeProcess.awaitExit(process, deadlineNanos);
    }
    for (NodeProcess node : nodes) {
      node.kill();
    }
    return processes.size();
  }

  private static List<NodeProcess> findNodes(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> entry.getFileName().toString().matches("node-[0-9]+"))
          .map(NodeProcess::new)
          .toList();
    }
  }

  /**
   * Deletes {@code root} and everything under it, if it exists. Symbolic links are not followed.
   */
  public static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
