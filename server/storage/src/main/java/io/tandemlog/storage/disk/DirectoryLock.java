package io.tandemlog.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exclusive use of a directory, until it is closed or the process ends. */
final class DirectoryLock implements AutoCloseable {
  /**
   * The directories that this process has locked. Closing any descriptor of a file drops the
   * process's POSIX lock on it, so a second attempt must fail before it opens the file.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel channel;

  private DirectoryLock(Path directory, FileChannel channel) {
    this.directory = directory;
    this.channel = channel;
  }

  /** Locks {@code directory}, which must be a real path, or throws if it is in use. */
  static DirectoryLock acquire(Path directory) throws IOException {
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw new IOException("data directory " + directory + " is in use by this process");
    }
    FileChannel channel = null;
    try {
      channel =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("data directory " + directory + " is in use by another process");
      }
      return new DirectoryLock(directory, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      LOCKED_DIRECTORIES.remove(directory);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
