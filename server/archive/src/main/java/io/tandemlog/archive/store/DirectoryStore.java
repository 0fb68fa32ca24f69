package io.tandemlog.archive.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;

/** Stores each object as a file that only its owner can read. The first write creates the root. */
public final class DirectoryStore implements ObjectStore {
  /** A crash during a write leaves a file with this suffix, which is no object. */
  private static final String PARTIAL_SUFFIX = ".partial";

  /** A slower write may lose its file, and then fails. */
  private static final Duration MAX_WRITE_DURATION = Duration.ofHours(1);

  /** The JDK copies each read or write through native memory, which should stay in the cache. */
  private static final int MAX_CALL_BYTES = 256 << 10;

  private final Path root;

  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public void putObject(String name, ByteString content) {
    Path file = resolveName(name);
    Path directory = requireNonNull(file.getParent());
    try {
      createDirectory(directory);
      Path partialFile = Files.createTempFile(directory, ".", PARTIAL_SUFFIX);
      try {
        writeFile(partialFile, content);
        Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partialFile);
      }
      syncDirectory(directory);
    } catch (IOException e) {
      throw createFailure("write", file, e);
    }
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    Path file = resolveName(name);
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = new byte[length];
      input.seek(position);
      for (int index = 0; index < length; index += MAX_CALL_BYTES) {
        input.readFully(bytes, index, Math.min(MAX_CALL_BYTES, length - index));
      }
      return bytes;
    } catch (IOException e) {
      throw createFailure("read", file, e);
    }
  }

  @Override
  public SortedMap<String, Long> listObjects(String directory) {
    Path start = resolveName(directory);
    SortedMap<String, Long> sizes = new TreeMap<>();
    try {
      visitFiles(
          start,
          (file, attributes) -> {
            if (!isPartial(file)) {
              sizes.put(root.relativize(file).toString(), attributes.size());
            }
          });
    } catch (IOException e) {
      throw createFailure("list", start, e);
    }
    return sizes;
  }

  @Override
  public void deleteObject(String name) {
    Path file = resolveName(name);
    try {
      if (Files.deleteIfExists(file)) {
        syncDirectory(requireNonNull(file.getParent()));
      }
    } catch (IOException e) {
      throw createFailure("delete", file, e);
    }
  }

  @Override
  public void deleteAbandonedWrites(String directory) {
    Path start = resolveName(directory);
    Instant abandonedBefore = Instant.now().minus(MAX_WRITE_DURATION);
    try {
      visitFiles(
          start,
          (file, attributes) -> {
            if (isPartial(file)
                && attributes.lastModifiedTime().toInstant().isBefore(abandonedBefore)) {
              Files.delete(file);
            }
          });
    } catch (IOException e) {
      throw createFailure("clean", start, e);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static boolean isPartial(Path file) {
    return file.toString().endsWith(PARTIAL_SUFFIX);
  }

  private interface FileVisitor {
    void visitFile(Path file, BasicFileAttributes attributes) throws IOException;
  }

  private static void visitFiles(Path path, FileVisitor visitor) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.isDirectory()) {
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
          for (Path child : children) {
            visitFiles(child, visitor);
          }
        } catch (DirectoryIteratorException e) {
          throw e.getCause();
        }
      } else {
        visitor.visitFile(path, attributes);
      }
    } catch (NoSuchFileException _) {
      // Nothing was written under the path, or a concurrent call has renamed or deleted it.
    }
  }

  /** Names come from manifests, which must not reach files outside the root. */
  private Path resolveName(String name) {
    if (!name.matches("[\\w/-]+") || name.startsWith("/")) {
      throw new ObjectStoreException("\"" + name + "\" is not the name of an object");
    }
    return root.resolve(name);
  }

  private static void writeFile(Path file, ByteString content) throws IOException {
    ByteBuffer bytes = content.asReadOnlyByteBuffer().slice();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      while (bytes.position() < content.size()) {
        channel.write(bytes.limit(Math.min(bytes.position() + MAX_CALL_BYTES, content.size())));
      }
      channel.force(true);
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static ObjectStoreException createFailure(String verb, Path path, IOException cause) {
    return new ObjectStoreException("cannot %s %s: %s".formatted(verb, path, cause));
  }
}
