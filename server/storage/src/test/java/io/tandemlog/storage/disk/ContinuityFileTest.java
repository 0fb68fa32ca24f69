package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuityFileTest {
  @TempDir Path dataDirectory;
  private Path directory;

  @BeforeEach
  void storeFirstValue() throws IOException {
    directory = Files.createTempDirectory(ContinuityFile.DEFAULT_DIRECTORY, "tandem-test");
    assertThat(exchangeValue(dataDirectory, 1, 7)).isZero();
  }

  @AfterEach
  void deleteDirectory() throws IOException {
    FileTrees.deleteTree(directory);
  }

  @Test
  void onlyTheSameDiskInTheSameDirectoryFindsItsBytes(@TempDir Path copy) throws IOException {
    assertThat(exchangeValue(copy, 1, 8)).isZero();
    assertThat(exchangeValue(dataDirectory, 2, 9)).isZero();
    assertThat(exchangeValue(Files.createSymbolicLink(copy.resolve("link"), dataDirectory), 1, 0))
        .isEqualTo(7);
  }

  @Test
  void fileOfAnotherBootIsCleared() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      Files.writeString(files.findAny().orElseThrow(), "x", StandardOpenOption.WRITE);
    }
    assertThat(exchangeValue(dataDirectory, 1, 0)).isZero();
  }

  @Test
  void fileThatIsRestoredFromACopyIsCleared() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      Path file = files.findAny().orElseThrow();
      Files.move(
          Files.copy(file, directory.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    }
    assertThat(exchangeValue(dataDirectory, 1, 0)).isZero();
  }

  @Test
  void extendedFileKeepsItsBytesForBothMappingsAndTheNextProcess() throws IOException {
    try (ContinuityFile file = new ContinuityFile(directory, dataDirectory)) {
      ByteBuffer first = file.mapBytes(1, Long.BYTES);
      ByteBuffer extended = file.mapBytes(1, 2 * Long.BYTES).putLong(Long.BYTES, 8);
      first.putLong(0, 7);
      assertThat(extended.getLong(0)).isEqualTo(7);
    }
    try (ContinuityFile file = new ContinuityFile(directory, dataDirectory)) {
      assertThat(file.mapBytes(1, Long.BYTES).getLong(Long.BYTES)).isEqualTo(8);
    }
  }

  @Test
  void extensionOfADeletedFileKeepsItsBytes() throws IOException {
    try (ContinuityFile file = new ContinuityFile(directory, dataDirectory)) {
      file.mapBytes(1, Long.BYTES);
      file.deleteFile();
      assertThat(file.mapBytes(1, 2 * Long.BYTES).getLong(0)).isEqualTo(7);
      assertThat(file.isRetained()).isFalse();
    }
  }

  @Test
  void directoryThatIsNotInMemoryIsRefused() {
    assertThatThrownBy(() -> new ContinuityFile(Path.of("/proc"), dataDirectory).mapBytes(1, 8))
        .hasMessageContaining("expected tmpfs");
  }

  @Test
  void deletesOnlyTheFilesOfOneTree(@TempDir Path tree) throws IOException {
    Path sharedDirectory = ContinuityFile.DEFAULT_DIRECTORY;
    Path nestedData = Files.createDirectories(tree.resolve("node-0/data"));
    try {
      exchangeValue(sharedDirectory, nestedData, 1, 7);
      exchangeValue(sharedDirectory, nestedData, 2, 8);
      exchangeValue(sharedDirectory, dataDirectory, 1, 9);
      ContinuityFile.deleteFilesOfTree(tree);
      assertThat(exchangeValue(sharedDirectory, nestedData, 1, 0)).isZero();
      assertThat(exchangeValue(sharedDirectory, nestedData, 2, 0)).isZero();
      assertThat(exchangeValue(sharedDirectory, dataDirectory, 1, 0)).isEqualTo(9);
    } finally {
      ContinuityFile.deleteFilesOfTree(tree);
      ContinuityFile.deleteFilesOfTree(dataDirectory);
    }
  }

  @Test
  void deletionUnderARunningProcessIsReported() throws IOException {
    try (ContinuityFile file = new ContinuityFile(directory, dataDirectory)) {
      file.mapBytes(1, Long.BYTES);
      assertThat(file.isRetained()).isTrue();
      file.deleteFile();
      assertThat(file.isRetained()).isFalse();
    }
  }

  private long exchangeValue(Path data, long diskId, long value) throws IOException {
    return exchangeValue(directory, data, diskId, value);
  }

  private static long exchangeValue(Path continuityDirectory, Path data, long diskId, long value)
      throws IOException {
    try (ContinuityFile file = new ContinuityFile(continuityDirectory, data)) {
      ByteBuffer bytes = file.mapBytes(diskId, Long.BYTES);
      long previous = bytes.getLong(0);
      bytes.putLong(0, value);
      return previous;
    }
  }
}
