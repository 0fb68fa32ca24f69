package io.tandemlog.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from one copy per user and version. RocksDB's own loader extracts
 * a copy per process, which a killed process leaks and no two processes share in memory.
 */
final class RocksLibrary {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksLibrary.class);

  private static boolean isLoaded;

  private RocksLibrary() {}

  /** Loads the library, using {@code fallbackDirectory} if the temporary directory is unusable. */
  static synchronized void load(Path fallbackDirectory) throws IOException {
    if (isLoaded) {
      return;
    }
    URL resource = RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb"));
    if (resource != null && resource.openConnection() instanceof JarURLConnection connection) {
      String version = "rocksdb-" + Long.toHexString(connection.getJarEntry().getCrc());
      Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      Path shared = Path.of(System.getProperty("java.io.tmpdir"), "tandem-native-" + userId);
      try {
        createPrivateDirectory(shared, userId);
        loadCopy(resource, shared.resolve(version));
      } catch (IOException | UnsatisfiedLinkError e) {
        LOGGER.info(
            "Cannot load RocksDB from {}, using {}: {}", shared, fallbackDirectory, e.toString());
        loadCopy(resource, fallbackDirectory.resolve(version));
      }
    } else {
      RocksDB.loadLibrary();
    }
    isLoaded = true;
  }

  /** Another user who could write to the directory could run code in this process. */
  private static void createPrivateDirectory(Path directory, Object userId) throws IOException {
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(FileTrees.OWNER_ONLY));
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.permissions().equals(FileTrees.OWNER_ONLY)
        || !Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(userId)) {
      throw new IOException(directory + " is not a private directory of user " + userId);
    }
  }

  private static void loadCopy(URL resource, Path directory) throws IOException {
    // The name that RocksDB.loadLibrary(List) looks for.
    Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    Files.createDirectories(directory);
    try (FileChannel lock =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (!Files.exists(library)) {
        Path partial = directory.resolve("partial");
        try (InputStream input = resource.openStream()) {
          Files.copy(input, partial, StandardCopyOption.REPLACE_EXISTING);
        }
        FileTrees.syncPath(partial);
        Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    RocksDB.loadLibrary(List.of(directory.toAbsolutePath().toString()));
  }
}
