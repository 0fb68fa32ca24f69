package io.tandemlog.server.node.runtime;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.disk.ContinuityFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node's process.
 *
 * @param continuityDirectory a directory on a memory file system
 * @param listenAddress the HOST:PORT for clients and peers
 * @param stopTimeout how long a graceful stop may take to hand over leadership
 * @param tls the files that secure every connection, or null for no TLS
 * @param archive where old records go, or null
 */
public record ServerSettings(
    Path dataDirectory,
    Path continuityDirectory,
    String listenAddress,
    int loopCount,
    CycleSettings cycle,
    Duration stopTimeout,
    StorageSettings storage,
    NodeSettings node,
    @Nullable TlsFiles tls,
    @Nullable ObjectStore archive) {

  public static final Duration DEFAULT_STOP_TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_DEFAULT_LOOP_COUNT = 8;

  /** Each loop may exceed its buffer budgets by one frame or record of the largest size. */
  private static final long MIN_HEAP_BYTES_PER_LOOP = 96 << 20;

  public ServerSettings {
    if (loopCount < 1 || loopCount > NodeLoop.MAX_LOOP_COUNT) {
      throw new IllegalArgumentException(
          "loopCount is " + loopCount + ", expected 1 to " + NodeLoop.MAX_LOOP_COUNT);
    }
  }

  /** Returns the settings of a node with two loops that shares its process, as in a test. */
  public static ServerSettings createEmbedded(
      Path dataDirectory, String address, List<String> joinAddresses, ClusterIdentity cluster) {
    long memoryBytes = 128 << 20;
    return new ServerSettings(
        dataDirectory,
        ContinuityFile.DEFAULT_DIRECTORY,
        address,
        2,
        CycleSettings.DEFAULT,
        DEFAULT_STOP_TIMEOUT,
        StorageSettings.forMemory(memoryBytes),
        NodeSettings.createDefault(address, joinAddresses, cluster, memoryBytes),
        null,
        null);
  }

  /** Returns the embedded settings of a node without the setting {@code cluster-id}. */
  public static ServerSettings createEmbedded(
      Path dataDirectory, String address, List<String> joinAddresses) {
    return createEmbedded(dataDirectory, address, joinAddresses, ClusterIdentity.NONE);
  }

  /**
   * Leaves a quarter of the processors to the log writer, the workers and the garbage collector.
   */
  public static int getDefaultLoopCount() {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(
        Math.min(
            runtime.availableProcessors() * 3L / 4, runtime.maxMemory() / MIN_HEAP_BYTES_PER_LOOP),
        1,
        MAX_DEFAULT_LOOP_COUNT);
  }
}
