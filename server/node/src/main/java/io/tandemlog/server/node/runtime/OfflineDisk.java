package io.tandemlog.server.node.runtime;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.disk.DiskMismatchException;
import io.tandemlog.server.node.NodeSalvager;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Commands on the data directory of a stopped node. */
public final class OfflineDisk {
  private static final long MEMORY_BYTES = 64 << 20;

  /** Earlier formats log no dependencies between partitions, which a restore is verified by. */
  private static final int FIRST_VERIFIABLE_FORMAT = 5;

  private OfflineDisk() {}

  /**
   * Runs {@link ClusterBinding#setCluster}, and returns the directory's identity afterwards.
   *
   * @param selector maps the stored identity to the one to set
   * @param acceptsDataLoss whether data that cannot be verified may be confirmed
   * @throws DiskMismatchException if the arguments do not fit the directory
   * @throws IOException if the directory is in use or unreadable
   */
  public static ClusterIdentity setCluster(
      Path dataDirectory, UnaryOperator<ClusterIdentity> selector, boolean acceptsDataLoss)
      throws IOException {
    checkOwner(dataDirectory);
    // Opening the directory raises its format, so this refusal comes first.
    int formatVersion = DataDirectory.readFormatVersion(dataDirectory);
    if (!acceptsDataLoss && formatVersion > 0 && formatVersion < FIRST_VERIFIABLE_FORMAT) {
      throw createUnverifiableError(dataDirectory);
    }
    // The failure handler is unused, because nothing is appended to the log.
    try (DataDirectory storage =
        DataDirectory.open(dataDirectory, StorageSettings.forMemory(MEMORY_BYTES), _ -> {})) {
      UnreleasedFormatCheck.checkDirectory(storage, dataDirectory);
      ClusterBinding binding = readBinding(storage);
      if (binding == null) {
        throw createEmptyDiskError(dataDirectory);
      } else if (!acceptsDataLoss && binding.incarnation().joinAddresses() == null) {
        // A refused start has raised the format, but has stored no settings.
        throw createUnverifiableError(dataDirectory);
      }
      ClusterIdentity cluster = selector.apply(binding.getCluster());
      binding.setCluster(storage, cluster);
      return cluster;
    } catch (CorruptionException | StoreDamageException | ReadOutageException e) {
      throw new IOException(
          "the data in %s cannot be opened: %s; copy it again, or start the node with an empty directory and --cluster-id"
              .formatted(dataDirectory, e.getMessage()),
          e);
    }
  }

  /** Like {@link ClusterBinding#readFrom}, but first repairs a damaged store, as a start would. */
  public static @Nullable ClusterBinding readBinding(NodeStorage storage) {
    try {
      return ClusterBinding.readFrom(storage);
    } catch (StoreDamageException _) {
      storage.repairStore(new NodeSalvager());
      return ClusterBinding.readFrom(storage);
    }
  }

  /** The store creates files, which the node could not open if they belonged to another user. */
  private static void checkOwner(Path dataDirectory) throws IOException {
    Path contents = DataDirectory.getContentsPath(dataDirectory);
    if (Files.notExists(contents)) {
      throw createEmptyDiskError(dataDirectory);
    }
    UserPrincipal owner = Files.getOwner(contents);
    if (!owner.equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new DiskMismatchException(
          "%s belongs to the user %s; run this command as that user"
              .formatted(contents, owner.getName()));
    }
  }

  private static DiskMismatchException createUnverifiableError(Path dataDirectory) {
    return new DiskMismatchException(
        ("--data-dir %s was written before data format %d, so the cluster cannot verify that all its directories are from the same moment."
                + " If they were copied while any node ran, transactions may be incomplete. Confirm with --accept-data-loss")
            .formatted(dataDirectory, FIRST_VERIFIABLE_FORMAT));
  }

  private static DiskMismatchException createEmptyDiskError(Path dataDirectory) {
    return new DiskMismatchException(
        "--data-dir %s has no data of a cluster; a node with an empty directory needs only the server setting --cluster-id"
            .formatted(dataDirectory));
  }
}
