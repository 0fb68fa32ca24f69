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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a native library from one copy per user and version. A library's own loader extracts a copy
 * per process, which a killed process can leak and no two processes share in memory.
 *
 * @param resource the library on the class path, if it is there
 * @param loader loads the copy, whose name is {@code fileName}, from its absolute path
 */
public record NativeLibrary(
    String name, @Nullable URL resource, String fileName, Consumer<Path> loader) {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibrary.class);

  /**
   * Loads the library, from {@code dataDirectory} if the temporary directory is unusable. Returns
   * false if the library is not in a jar.
   */
  public boolean tryLoad(Path dataDirectory) throws IOException {
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
      return false;
    }
    String version = name + "-" + Long.toHexString(connection.getJarEntry().getCrc());
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path shared = Path.of(System.getProperty("java.io.tmpdir"), "tandem-native-" + userId);
    try {
      createPrivateDirectory(shared, userId);
      loadCopy(resource, shared.resolve(version));
    } catch (IOException | UnsatisfiedLinkError e) {
      Path fallback = dataDirectory.resolve("native");
      LOGGER.info("Cannot load {} from {}, using {}: {}", name, shared, fallback, e.toString());
      loadCopy(resource, fallback.resolve(version));
    }
    return true;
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

  private void loadCopy(URL source, Path directory) throws IOException {
    Path library = directory.resolve(fileName);
    Files.createDirectories(directory);
    try (FileChannel lock =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (!Files.exists(library)) {
        Path partial = directory.resolve("partial");
        try (InputStream input = source.openStream()) {
          Files.copy(input, partial, StandardCopyOption.REPLACE_EXISTING);
        }
        FileTrees.syncPath(partial);
        Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    loader.accept(library.toAbsolutePath());
  }
}
