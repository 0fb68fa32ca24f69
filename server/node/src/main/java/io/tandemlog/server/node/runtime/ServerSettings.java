package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.transport.netty.TlsFiles;
import io.tandemlog.server.kernel.SchedulerSettings;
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
 * @param ioThreadCount the threads for sockets and TLS; with 0 the protocol thread does that work
 * @param stopTimeout how long a graceful stop may take to hand over leadership
 * @param tls the files that secure every connection, or null for no TLS
 */
public record ServerSettings(
    Path dataDirectory,
    Path continuityDirectory,
    String listenAddress,
    SchedulerSettings scheduler,
    int ioThreadCount,
    Duration stopTimeout,
    StorageSettings storage,
    NodeSettings node,
    @Nullable TlsFiles tls) {

  public static final Duration DEFAULT_STOP_TIMEOUT = Duration.ofSeconds(20);

  /** Returns the settings of a node that shares its process, as in a test. */
  public static ServerSettings createEmbedded(
      Path dataDirectory, String address, List<String> joinAddresses) {
    long memoryBytes = 128 << 20;
    return new ServerSettings(
        dataDirectory,
        ContinuityFile.DEFAULT_DIRECTORY,
        address,
        SchedulerSettings.createDefault(),
        /* ioThreadCount= */ 1,
        DEFAULT_STOP_TIMEOUT,
        StorageSettings.forMemory(memoryBytes),
        NodeSettings.createDefault(address, joinAddresses, "", memoryBytes),
        null);
  }
}
