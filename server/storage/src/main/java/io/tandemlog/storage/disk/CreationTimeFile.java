package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A file that contains its own creation time. A tool that copies files cannot set that time, so the
 * two differ in a copy. {@link CreationTimeRenewer} creates the file anew, so they also differ once
 * an earlier copy has overwritten it. A snapshot of the volume keeps both.
 */
final class CreationTimeFile {
  /** Release 0.3.0 tolerates every name that extends the label's. */
  static final String NAME = LabelFile.NAME + ".created";

  /** A network file system can take the two times of a file from different clocks. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private CreationTimeFile() {}

  /** Returns true if the file is damaged or unreadable. */
  static boolean isCopy(Path directory) {
    Path path = directory.resolve(NAME);
    try {
      return !Arrays.equals(Files.readAllBytes(path), encodeTime(readCreationTime(path)));
    } catch (NoSuchFileException _) {
      return isCreatedAfterLastWrite(directory.resolve(DataDirectory.METADATA));
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * Returns whether a tool that preserves modification times has added a file to {@code
   * storeDirectory} since the last run. That shows a backup of release 0.3.0 that has overwritten
   * {@code directory}, because each start replaces some files of the store. So this must precede
   * the opening of the store.
   */
  static boolean hasCopiedStoreFile(Path directory, Path storeDirectory) {
    try (Stream<Path> files = Files.list(storeDirectory)) {
      Path lastWrittenPath =
          directory.resolve(Files.exists(directory.resolve(NAME)) ? NAME : DataDirectory.METADATA);
      FileTime lastRunTime = Files.getLastModifiedTime(lastWrittenPath);
      for (Path file : files.toList()) {
        if (isCreatedAfterLastWrite(file) && readCreationTime(file).compareTo(lastRunTime) > 0) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /** Creates the file anew. */
  static void renewFile(Path directory) throws IOException {
    Path temporaryPath = directory.resolve(NAME + ".new");
    Files.deleteIfExists(temporaryPath);
    FileTime creationTime = readCreationTime(Files.createFile(temporaryPath));
    Files.write(temporaryPath, encodeTime(creationTime));
    // A file system without creation times reports the modification time instead.
    FileTrees.syncPath(Files.setLastModifiedTime(temporaryPath, creationTime));
    FileTrees.renameDurably(temporaryPath, NAME);
  }

  /**
   * Release 0.3.0 has no such file, but writes {@code path} at each start. A tool that preserves
   * modification times then shows that it has copied the directory since.
   */
  private static boolean isCreatedAfterLastWrite(Path path) {
    try {
      Instant writeTime = Files.getLastModifiedTime(path).toInstant();
      return readCreationTime(path).toInstant().isAfter(writeTime.plus(MAX_CLOCK_SKEW));
    } catch (IOException _) {
      return false;
    }
  }

  private static FileTime readCreationTime(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
  }

  private static byte[] encodeTime(FileTime time) {
    return (time + "\n").getBytes(US_ASCII);
  }
}
