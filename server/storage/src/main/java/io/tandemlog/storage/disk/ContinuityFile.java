package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tandemlog.storage.ContinuityMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link ContinuityMemory} in a locked, mapped file on a memory file system. The file starts with
 * the kernel's boot id and its own inode number, in case something saves and restores the
 * directory.
 */
public final class ContinuityFile implements ContinuityMemory, AutoCloseable {
  public static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuityFile.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");
  private static final int HEADER_BYTES = 64;

  /**
   * The header's byte for the layout of the contents. Up to release 0.2.0 it is 0, and only the
   * size tells.
   */
  private static final int LAYOUT_INDEX = HEADER_BYTES - Long.BYTES - 1;

  private static final byte LAYOUT = 1;

  private final Path directory;
  private final Path dataDirectory;
  private @Nullable FileChannel channel;
  private @Nullable Path path;

  public ContinuityFile(Path directory, Path dataDirectory) {
    this.directory = directory;
    this.dataDirectory = dataDirectory;
  }

  @Override
  public synchronized ByteBuffer mapBytes(long diskId, int byteCount) throws IOException {
    if (channel != null && channel.isOpen() && path != null) {
      // The path may have been deleted, and a new file would lack the earlier bytes.
      return extendAndMap(channel, byteCount);
    }
    close();
    String type = Files.getFileStore(directory).type();
    if (!MEMORY_FILE_SYSTEMS.contains(type)) {
      throw new IOException(
          directory + " is on a file system of type " + type + ", expected tmpfs");
    }
    String pathHash = hashPath(dataDirectory.toRealPath());
    Path filePath = directory.resolve("tandem-%016x-%s".formatted(diskId, pathHash));
    FileChannel file = openFile(filePath);
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .put(0, Files.readAllBytes(BOOT_ID_FILE))
            .put(LAYOUT_INDEX, LAYOUT)
            .putLong(
                HEADER_BYTES - Long.BYTES,
                (Long) Files.getAttribute(filePath, "unix:ino", NOFOLLOW_LINKS));
    ByteBuffer storedHeader = ByteBuffer.allocate(HEADER_BYTES);
    file.read(storedHeader, 0);
    if (file.size() == HEADER_BYTES + byteCount && storedHeader.get(LAYOUT_INDEX) == 0) {
      storedHeader.put(LAYOUT_INDEX, LAYOUT);
      file.write(header.slice(LAYOUT_INDEX, 1), LAYOUT_INDEX);
    }
    if (!storedHeader.flip().equals(header)) {
      writeFully(file.truncate(0), header, 0);
    }
    return extendAndMap(file, byteCount);
  }

  private static ByteBuffer extendAndMap(FileChannel file, int byteCount) throws IOException {
    // Writing allocates the pages. On a full file system, a store to a sparse mapping would fault.
    int missingBytes = (int) Math.max(0, HEADER_BYTES + byteCount - file.size());
    writeFully(file, ByteBuffer.allocate(missingBytes), file.size());
    return file.map(FileChannel.MapMode.READ_WRITE, HEADER_BYTES, file.size() - HEADER_BYTES);
  }

  private static void writeFully(FileChannel file, ByteBuffer bytes, long position)
      throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, position + bytes.position());
    }
  }

  @Override
  public synchronized boolean isRetained() {
    return path != null && Files.exists(path, NOFOLLOW_LINKS);
  }

  /** Deletes the file, if this object has opened one, so that the next start has no proof. */
  public synchronized void deleteFile() {
    try {
      if (path != null) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the continuity file {}", path, e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close the continuity file {}", path, e);
    }
  }

  /**
   * Deletes the files in {@link #DEFAULT_DIRECTORY} of the data directories at or under {@code
   * temporaryDirectory}, which the caller deletes next. Files are matched by the hash of the data
   * directory's path, so that path must be unique among all containers that share {@link
   * #DEFAULT_DIRECTORY}.
   */
  public static void deleteFilesOfTree(Path temporaryDirectory) throws IOException {
    if (!Files.isDirectory(temporaryDirectory) || !Files.isWritable(DEFAULT_DIRECTORY)) {
      return;
    }
    List<String> pathHashes;
    try (Stream<Path> paths = Files.walk(temporaryDirectory.toRealPath())) {
      pathHashes = paths.filter(Files::isDirectory).map(ContinuityFile::hashPath).toList();
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(DEFAULT_DIRECTORY, "tandem-*")) {
      for (Path file : files) {
        if (pathHashes.stream().anyMatch(file.toString()::endsWith)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private static String hashPath(Path realPath) {
    return UUID.nameUUIDFromBytes(realPath.toString().getBytes(UTF_8)).toString();
  }

  private FileChannel openFile(Path filePath) throws IOException {
    FileChannel file =
        FileChannel.open(
            filePath,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    channel = file;
    // Every user can create files in /dev/shm.
    if (!Files.getOwner(filePath, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(filePath + " belongs to another user");
    } else if (file.tryLock() == null) {
      throw new IOException(filePath + " is in use by another copy of this node");
    }
    path = filePath;
    return file;
  }
}
