package io.tandemlog.cli;

import io.tandemlog.server.node.runtime.OfflineDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Copies data directories to and from ZIP archives. */
final class DataArchives {
  private DataArchives() {}

  static void extractArchive(Path archivePath, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archivePath)) {
      copyTree(archive.getPath("/"), directory);
    }
  }

  /** Confirms that the nodes under {@code directory} start at new addresses. */
  static void confirmMove(Path directory, int nodeCount) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      OfflineDisk.setCluster(
          directory.resolve("node-" + index), stored -> stored, /* acceptsDataLoss= */ true);
    }
  }

  static void createArchive(Path directory, Path archivePath) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archivePath, Map.of("create", true))) {
      copyTree(directory, archive.getPath("/"));
    }
  }

  /**
   * Skips RocksDB's diagnostic logs, which hold the writer's host name and paths, and the file that
   * would make an extracted directory count as restored.
   */
  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else if (!path.getFileName().toString().matches("LOG.*|label\\.created")) {
          Files.copy(path, copy);
        }
      }
    }
  }
}
