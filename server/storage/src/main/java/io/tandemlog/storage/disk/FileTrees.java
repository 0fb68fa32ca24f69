package io.tandemlog.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Durable operations on directories. */
public final class FileTrees {
  static final Set<PosixFilePermission> OWNER_ONLY =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));

  private static final int MAX_COPY_COUNT = 8;

  private FileTrees() {}

  /** Syncs a file, or the entries of a directory. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /**
   * Returns whether {@code path} is known not to exist, and throws if that cannot be determined.
   * {@link Files#exists} also returns false after a permission or I/O error, and a node discards
   * its data when a file is missing.
   */
  static boolean isMissing(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return false;
    } catch (NoSuchFileException e) {
      return true;
    }
  }

  /** Creates the absolute path {@code directory} and its missing ancestors durably. */
  static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Renames {@code source} to {@code newName} in the same directory, atomically and durably. */
  static void renameDurably(Path source, String newName) throws IOException {
    Files.move(source, source.resolveSibling(newName), StandardCopyOption.ATOMIC_MOVE);
    syncPath(requireNonNull(source.getParent()));
  }

  /**
   * Replaces the content of {@code path}, atomically and durably. A crash or a failure may leave
   * {@code temporaryPath}, a sibling of {@code path}, behind.
   */
  public static void replaceFile(Path path, Path temporaryPath, byte[] content) throws IOException {
    syncPath(Files.write(temporaryPath, content));
    renameDurably(temporaryPath, path.getFileName().toString());
  }

  /**
   * Returns the name of {@code path}, with a number if it is taken, for data that is set aside. An
   * earlier copy is never deleted, because it may hold the only replica of some records.
   */
  static String findFreeName(Path path) throws IOException {
    for (String name : streamCopyNames(path.getFileName().toString()).toList()) {
      if (isMissing(path.resolveSibling(name))) {
        return name;
      }
    }
    throw new IOException(
        "it has %d copies named %s*; delete some, or replace the disk"
            .formatted(MAX_COPY_COUNT, path.getFileName()));
  }

  /** Returns every name that {@link #findFreeName} can choose for {@code name}. */
  static Stream<String> streamCopyNames(String name) {
    return IntStream.rangeClosed(1, MAX_COPY_COUNT)
        .mapToObj(number -> number == 1 ? name : name + "." + number);
  }

  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
