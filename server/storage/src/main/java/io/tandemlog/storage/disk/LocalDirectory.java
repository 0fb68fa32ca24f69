package io.tandemlog.storage.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.file.DiskFullException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BlockDirectory} of real files, with direct I/O where the file system allows it. */
public final class LocalDirectory implements BlockDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDirectory.class);
  private static final int BLOCK_BYTES = 4096;

  private final Path path;
  private volatile Set<OpenOption> openOptions;

  /** Wraps an existing directory. With {@code allowsDirectIo} false it uses the page cache. */
  public LocalDirectory(Path path, boolean allowsDirectIo) {
    this.path = path;
    this.openOptions =
        allowsDirectIo && hasCompatibleBlocks(path)
            ? Set.of(READ, WRITE, findDirectOption())
            : Set.of(READ, WRITE);
  }

  @Override
  public int getBlockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public void discardMemory(ByteBuffer part) {
    Libc.discardMemory(part);
  }

  @Override
  public ByteBuffer allocateBuffer(int bytes) {
    return Libc.mapMemory(bytes);
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
      for (Path entry : entries) {
        sizes.put(entry.getFileName().toString(), Files.size(entry));
      }
    } catch (IOException e) {
      throw translateFailure("list", path, e);
    }
    return sizes;
  }

  @Override
  public BlockFile createFile(String name, long bytes) {
    Path filePath = path.resolve(name);
    try (RandomAccessFile file = new RandomAccessFile(filePath.toFile(), "rw")) {
      file.setLength(0);
      if (!Libc.allocateBlocks(filePath, bytes)) {
        file.setLength(0);
        if (getFreeBytes() < bytes) {
          throw new IOException("no space left on the device for " + bytes + " bytes");
        }
        file.setLength(bytes);
      }
    } catch (IOException e) {
      String message = "cannot create " + filePath + ": " + e.getMessage();
      throw message.toLowerCase(Locale.ROOT).contains("no space left")
          ? new DiskFullException(message, e)
          : new UncheckedIOException(message, e);
    }
    return openFile(name);
  }

  @Override
  public BlockFile openFile(String name) {
    Path filePath = path.resolve(name);
    try {
      return new LocalFile(filePath, openChannel(filePath));
    } catch (IOException e) {
      throw translateFailure("open", filePath, e);
    }
  }

  @Override
  public BlockFile openBufferedFile(String name) {
    Path filePath = path.resolve(name);
    try {
      return new LocalFile(filePath, FileChannel.open(filePath, READ));
    } catch (IOException e) {
      throw translateFailure("open", filePath, e);
    }
  }

  @Override
  public void dropCachedPages(String name) {
    Libc.dropCachedPages(path.resolve(name));
  }

  @Override
  public void renameFile(String oldName, String newName) {
    try {
      Files.move(path.resolve(oldName), path.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw translateFailure("rename", path.resolve(oldName), e);
    }
  }

  @Override
  public void deleteFile(String name) {
    try {
      Files.deleteIfExists(path.resolve(name));
    } catch (IOException e) {
      throw translateFailure("delete", path.resolve(name), e);
    }
  }

  @Override
  public void sync() {
    try {
      FileTrees.syncPath(path);
    } catch (IOException e) {
      throw translateFailure("sync", path, e);
    }
  }

  @Override
  public long getFreeBytes() {
    // One statvfs call; Files.getFileStore would also parse the mount table.
    return path.toFile().getUsableSpace();
  }

  private FileChannel openChannel(Path filePath) throws IOException {
    try {
      return FileChannel.open(filePath, openOptions);
    } catch (IOException | UnsupportedOperationException e) {
      // Only a refusal of O_DIRECT (EINVAL, which has no exception type) lets this one succeed.
      FileChannel channel = FileChannel.open(filePath, READ, WRITE);
      if (e instanceof UnsupportedOperationException
          || String.valueOf(e.getMessage()).contains("Invalid argument")) {
        LOGGER.info("Using buffered I/O in {}: {}", path, e.getMessage());
        openOptions = Set.of(READ, WRITE);
      }
      return channel;
    }
  }

  /** The JDK aligns direct I/O to the file system's block size, which can exceed the log's. */
  private static boolean hasCompatibleBlocks(Path path) {
    try {
      return BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0;
    } catch (IOException e) {
      throw translateFailure("inspect", path, e);
    }
  }

  /** Loaded by reflection, because naming the class is a compiler warning that cannot be muted. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }

  private static RuntimeException translateFailure(String action, Path path, IOException cause) {
    return cause instanceof NoSuchFileException
        ? new CorruptionException(path + " is missing", cause)
        : new UncheckedIOException("cannot " + action + " " + path + ": " + cause, cause);
  }

  private record LocalFile(Path path, FileChannel channel) implements BlockFile {
    @Override
    public void read(long offset, ByteBuffer buffer) {
      try {
        for (long next = offset; buffer.hasRemaining(); ) {
          int bytes = channel.read(buffer, next);
          next += Math.max(0, bytes);
          if (bytes < 0 || (buffer.hasRemaining() && next >= channel.size())) {
            throw new CorruptionException(
                path + " ends before offset " + (next + buffer.remaining()));
          }
        }
      } catch (ClosedChannelException e) {
        throw translateFailure("read", path, e);
      } catch (IOException e) {
        throw new CorruptionException(
            "cannot read " + path + " at offset " + offset + ": " + e.getMessage(), e);
      }
    }

    @Override
    public void write(long offset, ByteBuffer buffer) {
      try {
        for (long next = offset; buffer.hasRemaining(); ) {
          next += channel.write(buffer, next);
        }
      } catch (IOException e) {
        throw translateFailure("write", path, e);
      }
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException e) {
        throw translateFailure("sync", path, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw translateFailure("close", path, e);
      }
    }
  }
}
