package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DataFormat;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageContract;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.TestRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DataDirectoryTest extends StorageContract {
  @TempDir Path path;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @Override
  protected NodeStorage openStorage(StorageSettings settings) throws IOException {
    return DataDirectory.open(path, settings, failures::add);
  }

  @Override
  protected void syncLog() {
    SharedLog log = storage.getLog();
    log.requestSync();
    while (log.getSyncedPosition() < log.getEndPosition() && failures.isEmpty()) {
      LockSupport.parkNanos(100_000);
    }
  }

  @AfterEach
  void checkNoFailure() {
    assertThat(failures).isEmpty();
  }

  @Test
  void fileCopyIsDetectedUntilItIsAccepted() throws IOException {
    var _ = storage.getLog();
    assertThat(storage.isFileCopy()).isFalse();
    // Unlike acceptFileCopy, this starts no periodic renewal that could replace the copy.
    CreationTimeFile.renewFile(path.resolve("tandem"));
    Path file = path.resolve("tandem").resolve(CreationTimeFile.NAME);
    Path original = Files.move(file, path.resolve("original"));
    Files.move(original, file);
    assertThat(storage.isFileCopy()).isFalse();

    Files.move(file, original);
    // The file system's clock advances in ticks.
    do {
      Files.copy(original, file, StandardCopyOption.REPLACE_EXISTING);
    } while (Files.getLastModifiedTime(file).equals(Files.getLastModifiedTime(original)));
    assertThat(storage.isFileCopy()).isTrue();
    storage.acceptFileCopy();
    assertThat(storage.isFileCopy()).isFalse();
  }

  @Test
  void fileThatAnEarlierCopyHasOverwrittenIsDetected() throws IOException {
    var _ = storage.getLog();
    storage.acceptFileCopy();
    Path file = path.resolve("tandem").resolve(CreationTimeFile.NAME);
    byte[] earlierContent = Files.readAllBytes(file);
    awaitClockTick(file);
    storage.acceptFileCopy();
    byte[] runningContent = Files.readAllBytes(file);
    assertThat(runningContent).isNotEqualTo(earlierContent);
    awaitClockTick(file);
    storage.close();
    assertThat(CreationTimeFile.isCopy(path.resolve("tandem"))).isFalse();

    Files.write(file, runningContent);

    assertThat(CreationTimeFile.isCopy(path.resolve("tandem"))).isTrue();
  }

  @Test
  void copyOfADirectoryWithoutTheFileIsDetectedByItsPreservedTimes() throws IOException {
    var _ = storage.getLog();
    assertThat(storage.isFileCopy()).isFalse();
    Path file = path.resolve("tandem").resolve(DataDirectory.METADATA);
    FileTime backupTime = FileTime.from(Instant.now().minus(Duration.ofHours(1)));

    Files.setLastModifiedTime(file, backupTime);

    assumeFalse(
        Files.getAttribute(file, "creationTime").equals(Files.getLastModifiedTime(file)),
        "the file system has no creation times");
    assertThat(storage.isFileCopy()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedStoreFileIsDetectedUnlessTheNodeHasRunSince(boolean hasRunSince) throws IOException {
    var _ = storage.getLog();
    storage.close();
    Path file = path.resolve("tandem/store/CURRENT");
    Instant creationTime = ((FileTime) Files.getAttribute(file, "creationTime")).toInstant();
    Files.setLastModifiedTime(file, FileTime.from(creationTime.minus(Duration.ofHours(1))));
    assumeFalse(
        Files.getAttribute(file, "creationTime").equals(Files.getLastModifiedTime(file)),
        "the file system has no creation times");
    Files.setLastModifiedTime(
        path.resolve("tandem").resolve(DataDirectory.METADATA),
        FileTime.from(creationTime.plusSeconds(hasRunSince ? 1 : -1)));

    storage = openStorage(SETTINGS);
    var _ = storage.getStore();

    assertThat(storage.isFileCopy()).isEqualTo(!hasRunSince);
    storage.acceptFileCopy();
    assertThat(storage.isFileCopy()).isFalse();
  }

  @Test
  void copyFromTheSameRunIsDetectedWithoutAClose() throws IOException {
    var _ = storage.getLog();
    storage.acceptFileCopy();
    Path file = path.resolve("tandem").resolve(CreationTimeFile.NAME);
    byte[] copiedContent = Files.readAllBytes(file);
    while (Arrays.equals(Files.readAllBytes(file), copiedContent)) {
      LockSupport.parkNanos(10_000_000);
    }
    // The link keeps the file as a crash would leave it.
    Path crashedDirectory = Files.createDirectory(path.resolve("crashed"));
    Path crashedFile = Files.createLink(crashedDirectory.resolve(CreationTimeFile.NAME), file);
    storage.close();
    assertThat(CreationTimeFile.isCopy(crashedDirectory)).isFalse();

    Files.write(crashedFile, copiedContent);

    assertThat(CreationTimeFile.isCopy(crashedDirectory)).isTrue();
  }

  /** Waits until the file system's clock is past the creation of {@code file}. */
  private void awaitClockTick(Path file) throws IOException {
    Path probe = path.resolve("probe");
    do {
      Files.write(probe, new byte[1]);
    } while (Files.getLastModifiedTime(probe).compareTo(Files.getLastModifiedTime(file)) <= 0);
    Files.delete(probe);
  }

  @Test
  void onlyTheOwnerCanReachTheRecords() throws IOException {
    var _ = storage.getLog();
    assertThat(Files.getPosixFilePermissions(path.resolve("tandem")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void compactionRemovesADeletedValueFromTheTables() throws Exception {
    String text = "0123456789abcdefghij";
    storage
        .getStore()
        .write(batch -> batch.put(new byte[] {1}, text.getBytes(StandardCharsets.ISO_8859_1)));
    storage.getStore().flush();
    storage.getStore().write(batch -> batch.delete(new byte[] {1}));
    assertThat(readTables()).contains(text);

    storage.getStore().startCompaction().get();
    storage.close();

    assertThat(readTables()).doesNotContain(text);
  }

  private String readTables() throws IOException {
    StringBuilder contents = new StringBuilder();
    try (var tables = Files.newDirectoryStream(path.resolve("tandem/store"), "*.sst")) {
      for (Path table : tables) {
        contents.append(Files.readString(table, StandardCharsets.ISO_8859_1));
      }
    }
    return contents.toString();
  }

  @Test
  void hungReadOfTheStoreIsReportedUntilItEnds() throws Exception {
    storage.getStore().write(batch -> batch.put(new byte[] {1}, new byte[0]));
    Semaphore visitPermits = new Semaphore(0);
    Thread reader =
        Thread.ofPlatform()
            .start(
                () ->
                    storage
                        .getStore()
                        .scan(
                            new byte[0],
                            new byte[] {2},
                            (_, _) -> {
                              visitPermits.acquireUninterruptibly();
                              return true;
                            }));
    while (!visitPermits.hasQueuedThreads()) {
      Thread.sleep(1);
    }

    var _ = storage.getOperationDelayNanos(0);
    assertThat(storage.getOperationDelayNanos(100)).isEqualTo(100);
    visitPermits.release();
    reader.join();
    for (long nanos = 200; storage.getOperationDelayNanos(nanos) > 0; nanos++) {
      Thread.sleep(1);
    }
  }

  @Test
  void secondOpenIsRefused() {
    assertThatThrownBy(() -> openStorage(SETTINGS)).hasMessageContaining("is in use");
  }

  @Test
  void unrelatedDirectoryWithTheSameNameIsRefused(@TempDir Path parent) throws IOException {
    Path file = Files.createDirectory(parent.resolve("tandem")).resolve("README.md");
    Files.writeString(file, "text");
    assertThatThrownBy(() -> DataDirectory.open(parent, SETTINGS, failures::add))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("is not a node's data", "README.md");
    assertThat(file).hasContent("text");
  }

  @Test
  void olderFormatIsRaised() throws Exception {
    storage.close();
    FormatFile.writeVersion(path.resolve("tandem"), 1);
    restart(0);
    assertThat(DataDirectory.readFormatVersion(path)).isEqualTo(DataFormat.MIN_WRITTEN_VERSION);
  }

  @Test
  void newestFormatIsWrittenOnlyOnRequestAndIsNeverLowered() throws Exception {
    restart(0);
    assertThat(DataDirectory.readFormatVersion(path)).isEqualTo(DataFormat.MIN_WRITTEN_VERSION);
    storage.raiseFormat(DataFormat.VERSION);
    restart(0);
    storage.raiseFormat(DataFormat.MIN_WRITTEN_VERSION);
    assertThat(DataDirectory.readFormatVersion(path)).isEqualTo(DataFormat.VERSION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format", "format.copy"})
  void damagedOrMissingFormatFileIsRewritten(String name) throws Exception {
    appendSynced(1000);
    storage.close();
    Path file = path.resolve("tandem").resolve(name);
    String text = Files.readString(file);
    flipBit(file, 14);
    assertThat(restart(0)).hasSize(1);
    assertThat(file).hasContent(text);
    Files.delete(file);
    assertThat(restart(0)).hasSize(1);
    assertThat(file).hasContent(text);
  }

  @Test
  void damagedFormatFileOfAnOlderReleaseIsRewritten() throws Exception {
    appendSynced(1000);
    Files.delete(path.resolve("tandem/format.copy"));
    flipBit(path.resolve("tandem/format"), 14);
    assertThat(restart(0)).hasSize(1);
  }

  @Test
  void lossOfBothFormatFilesIsCorruption() throws Exception {
    Files.delete(path.resolve("tandem/format"));
    flipBit(path.resolve("tandem/format.copy"), 14);
    assertThatThrownBy(() -> restart(0)).isInstanceOf(CorruptionException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, DataFormat.VERSION + 1})
  void unreadableFormatIsRefusedAndKept(int version) throws IOException {
    storage.close();
    FormatFile.writeVersion(path.resolve("tandem"), version);
    assertThatThrownBy(() -> openStorage(SETTINGS))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(
            "has format version %d, but this build has format version %d",
            version, DataFormat.VERSION);
    assertThat(FormatFile.readVersion(path.resolve("tandem"))).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata", "log", "log/manifest", "log/0000000000000001.segment"})
  void missingPartIsCorruptionThatQuarantineClears(String part) throws IOException {
    appendSynced(40_000);
    storage.close();
    FileTrees.deleteTree(path.resolve("tandem").resolve(part));

    assertThatThrownBy(() -> restart(0)).isInstanceOf(CorruptionException.class);
    storage.quarantine();
    assertThat(TestRecords.recover(storage.getLog(), 0)).isEmpty();
    assertThat(path.resolve("tandem.quarantined")).isNotEmptyDirectory();
  }

  @Test
  void quarantineKeepsEarlierCopiesUpToALimit() throws IOException {
    for (int number = 1; number <= 8; number++) {
      storage.writeMetadata(new byte[] {1});
      Files.writeString(path.resolve("tandem/store/marker"), "copy " + number);
      storage.quarantine();
    }
    storage.writeMetadata(new byte[] {1});

    assertThatThrownBy(storage::quarantine).hasMessageContaining("8 copies");
    assertThat(path.resolve("tandem.quarantined/store/marker")).hasContent("copy 1");
    assertThat(path.resolve("tandem.quarantined.8/store/marker")).hasContent("copy 8");
    assertThat(path.resolve("tandem")).isNotEmptyDirectory();
  }

  /** A cycle of links makes every access fail, as a wrong owner does, but for root too. */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "format", "metadata", "store", "store/CURRENT", "log", "log/manifest"})
  void inaccessiblePartIsNotCorruption(String part) throws Exception {
    appendSynced(1000);
    storage.close();
    Path partPath = path.resolve("tandem").resolve(part);
    Path savedPath = Files.move(partPath, path.resolve("saved"));
    Files.createSymbolicLink(partPath, partPath.getFileName());
    assertThatThrownBy(() -> restart(0))
        .isInstanceOfAny(IOException.class, UncheckedIOException.class);

    Files.move(savedPath, partPath, StandardCopyOption.REPLACE_EXISTING);
    assertThat(restart(0)).hasSize(1);
  }

  @Test
  void damageToTheLastRecordAfterACleanStopIsCorruption() throws IOException {
    long position = appendSynced(1000);
    storage.close();
    flipBit(findFile("log", "0.segment"), (int) position + 500);
    flipBit(findFile("log", "0.segment"), (int) position + 501);
    assertThatThrownBy(() -> restart(0)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void idleLogWritesAMarkByItself() {
    long position = appendSynced(10);
    while (storage.getDiskUsage().syncCount() < 2) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(storage.getLog().getSyncedPosition()).isEqualTo(position + 2 * 4096);
  }

  @Test
  void closedStoreThrowsInsteadOfUsingNativeHandles() {
    KeyValueStore store = storage.getStore();
    KeyValueStore.Snapshot snapshot = store.openSnapshot();
    storage.close();
    assertThatThrownBy(() -> store.get(new byte[1])).hasMessageContaining("is closed");
    assertThatThrownBy(() -> snapshot.get(new byte[1])).hasMessageContaining("is closed");
    snapshot.close();
  }

  private Path findFile(String directoryName, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(path.resolve("tandem").resolve(directoryName))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
