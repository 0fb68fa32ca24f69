package io.tandemlog.archive.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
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
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Stores each object as a file that only its owner can read. The first write creates the root. */
public final class DirectoryStore implements ObjectStore {
  /** A crash during a write leaves a file with this suffix, which is no object. */
  private static final String PARTIAL_SUFFIX = ".partial";

  /** A slower write may lose its file, and then fails. */
  private static final Duration MAX_WRITE_DURATION = Duration.ofHours(1);

  /** The JDK copies each read or write through native memory, which should stay in the cache. */
  private static final int MAX_CALL_BYTES = 256 << 10;

  private final Path root;
  private final RequestRunner runner = RequestRunner.createForFiles();

  private interface FileRequest<T> {
    T accessPath(Path path, RequestProgress progress) throws IOException;
  }

  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  @Override
  public void putObject(String name, ByteString content) {
    runRequest(
        "write", name, content.size(), (file, progress) -> replaceFile(file, content, progress));
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    return runRequest(
        "read", name, length, (file, progress) -> readFile(file, position, length, progress));
  }

  @Override
  public SortedMap<String, Long> listObjects(String directory) {
    SortedMap<String, Long> sizes = new TreeMap<>();
    runWalk(
        "list",
        directory,
        (file, attributes) -> {
          if (!isPartial(file)) {
            sizes.put(root.relativize(file).toString(), attributes.size());
          }
        });
    return sizes;
  }

  @Override
  public SortedSet<String> listDirectories(String directory) {
    return runRequest(
        "list",
        directory,
        0,
        (parent, progress) -> {
          SortedSet<String> names = new TreeSet<>();
          try (DirectoryStream<Path> children = Files.newDirectoryStream(parent)) {
            for (Path child : children) {
              progress.recordStep();
              if (Files.isDirectory(child)) {
                names.add(root.relativize(child).toString());
              }
            }
          } catch (DirectoryIteratorException e) {
            throw e.getCause();
          } catch (NoSuchFileException _) {
            // Nothing was written under the path.
          }
          return names;
        });
  }

  @Override
  public void deleteObject(String name) {
    runRequest(
        "delete",
        name,
        0,
        (file, _) -> {
          if (Files.deleteIfExists(file)) {
            syncDirectory(requireNonNull(file.getParent()));
          }
          return file;
        });
  }

  @Override
  public void deleteAbandonedWrites(String directory) {
    Instant abandonedBefore = Instant.now().minus(MAX_WRITE_DURATION);
    runWalk(
        "clean",
        directory,
        (file, attributes) -> {
          if (isPartial(file)
              && attributes.lastModifiedTime().toInstant().isBefore(abandonedBefore)) {
            Files.delete(file);
          }
        });
  }

  @Override
  public String toString() {
    return root.toString();
  }

  /** A walk times out only if it reaches no further file. */
  private void runWalk(String verb, String directory, FileVisitor visitor) {
    runRequest(
        verb,
        directory,
        0,
        (start, progress) -> {
          visitFiles(
              start,
              (file, attributes) -> {
                progress.recordStep();
                visitor.visitFile(file, attributes);
              });
          return start;
        });
  }

  private <T> T runRequest(String verb, String name, int byteCount, FileRequest<T> request) {
    RequestProgress progress = new RequestProgress();
    Path path = resolveName(name);
    Function<String, ObjectStoreException> failureFactory =
        cause -> new ObjectStoreException("cannot %s %s: %s".formatted(verb, path, cause));
    return runner.runRequest(
        byteCount,
        () -> {
          try {
            return request.accessPath(path, progress);
          } catch (IOException e) {
            throw failureFactory.apply(e.toString());
          }
        },
        progress,
        failureFactory);
  }

  private static byte[] readFile(Path file, long position, int length, RequestProgress progress)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      while (bytes.position() < length) {
        bytes.limit(Math.min(bytes.position() + MAX_CALL_BYTES, length));
        if (channel.read(bytes, position + bytes.position()) < 0) {
          throw new TruncatedObjectException(file.toString(), position, length, bytes.position());
        }
        progress.recordStep();
      }
      return bytes.array();
    } catch (NoSuchFileException _) {
      throw new MissingObjectException("cannot read " + file + ": no such file");
    }
  }

  private static Path replaceFile(Path file, ByteString content, RequestProgress progress)
      throws IOException {
    Path directory = requireNonNull(file.getParent());
    createDirectory(directory);
    Path partialFile = Files.createTempFile(directory, ".", PARTIAL_SUFFIX);
    try {
      writeFile(partialFile, content, progress);
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    syncDirectory(directory);
    return file;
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

  private static void writeFile(Path file, ByteString content, RequestProgress progress)
      throws IOException {
    ByteBuffer bytes = content.asReadOnlyByteBuffer().slice();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      while (bytes.position() < content.size()) {
        channel.write(bytes.limit(Math.min(bytes.position() + MAX_CALL_BYTES, content.size())));
        progress.recordStep();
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
}
