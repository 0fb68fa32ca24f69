package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.fail;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import io.tandemlog.storage.memory.MemoryStorage;
import io.tandemlog.storage.memory.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a closed store, whose one table is larger than a stripe of its parity. */
class StoreRepairTest {
  private static final int KEY_COUNT = 3000;
  private static final NodeStorage.Salvager NO_SALVAGE = (_, _) -> fail("unexpected salvage");

  @TempDir Path path;
  private NodeStorage storage;

  @BeforeEach
  void createStore() throws IOException {
    openStorage();
    writeKeys(1);
    storage.getStore().backUpRange(createKey(0), createKey(2));
    storage.close();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".sst", "MANIFEST", "CURRENT", "IDENTITY", "OPTIONS", "flush-mark", "parity"})
  void flippedBitInAnyFileLosesNothing(String namePart) throws IOException {
    for (double fraction : List.of(0.0, 0.3, 0.7, 0.99, 0.999, 0.9999, 0.99999999)) {
      changeFile(
          namePart,
          bytes -> {
            bytes[(int) (fraction * bytes.length)] ^= 4;
            return bytes;
          });
      openStorage();
      assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
      verifyStore();
      storage.close();
    }
  }

  @Test
  void scanRepairsZeroedSectorsInEachStripeAndGoesOn() throws IOException {
    byte[] original = Files.readAllBytes(findFile(".sst"));
    openStorage();
    var _ = storage.getStore();
    zeroTableRange(40_960, 64 << 10);
    zeroTableRange(2_500_000, 10_000);

    assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
    assertThat(Arrays.mismatch(Files.readAllBytes(findFile(".sst")), original)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void truncatedFileIsRestored(String namePart) throws IOException {
    changeFile(namePart, bytes -> Arrays.copyOf(bytes, bytes.length - 100));
    openStorage();
    assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
  }

  @Test
  void compactionThatMeetsDamageNeedsOnlyAReopening() throws IOException {
    zeroTableRange(1_000_000, 100);
    openStorage();
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1000; i++) {
                writeKeys(3);
              }
            })
        .isInstanceOf(StoreDamageException.class);

    storage.repairStore(NO_SALVAGE);
    assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
  }

  @Test
  void damageBeyondTheParityCostsOnlyItsKeys() throws IOException {
    zeroTableRange(1_000_000, 200_000);
    Path tableName = findFile(".sst").getFileName();
    openStorage();
    assertThatThrownBy(this::verifyStore).isInstanceOf(StoreDamageException.class);

    salvageReadableKeys();
    verifyStore();
    assertThat(countIntactValues(storage.getStore())).isBetween(KEY_COUNT - 220, KEY_COUNT - 180);
    assertThat(path.resolve("tandem/store.damaged").resolve(tableName)).exists();
  }

  /** Release 0.1.0 has written no parity. */
  @Test
  void truncatedManifestWithoutParityLeavesTheTablesAndTheBackup() throws IOException {
    for (Path parity : listFiles("parity")) {
      Files.delete(parity);
    }
    changeFile("MANIFEST", bytes -> Arrays.copyOf(bytes, bytes.length - 100));
    Path tableName = findFile(".sst").getFileName();
    openStorage();
    assertThatThrownBy(storage::getStore)
        .isInstanceOf(StoreDamageException.class)
        .hasMessageContaining("had been flushed");

    salvageReadableKeys();
    assertThat(countIntactValues(storage.getStore())).isEqualTo(2);
    assertThat(path.resolve("tandem/store.damaged").resolve(tableName)).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingTableOrStoreLeavesTheBackup(boolean isWholeStoreMissing) throws IOException {
    FileTrees.deleteTree(isWholeStoreMissing ? path.resolve("tandem/store") : findFile(".sst"));
    openStorage();
    assertThatThrownBy(storage::getStore).isInstanceOf(StoreDamageException.class);

    salvageReadableKeys();
    assertThat(countIntactValues(storage.getStore())).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startFinishesAnInterruptedReplacement(boolean hasDamagedStore) throws IOException {
    FileTrees.renameDurably(path.resolve("tandem/store"), "store.repaired");
    if (hasDamagedStore) {
      Files.createDirectory(path.resolve("tandem/store"));
    }
    openStorage();
    assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
  }

  @Test
  void incompleteCopyDoesNotReplaceAMissingStore() throws IOException {
    zeroTableRange(1_000_000, 200_000);
    openStorage();
    NodeStorage.Salvager interrupted =
        (_, target) -> {
          target.flush();
          throw new IllegalStateException("injected crash");
        };
    assertThatThrownBy(() -> storage.repairStore(interrupted)).hasMessage("injected crash");
    storage.close();
    FileTrees.deleteTree(path.resolve("tandem/store"));

    openStorage();
    assertThatThrownBy(storage::getStore).isInstanceOf(StoreDamageException.class);
  }

  @Test
  void storeWhoseReadsRecoverDuringTheCopyIsKept() throws IOException {
    Path table = findFile(".sst");
    byte[] original = Files.readAllBytes(table);
    zeroTableRange(1_000_000, 200_000);
    openStorage();

    storage.repairStore((_, _) -> assertDoesNotThrow(() -> Files.write(table, original)));

    assertThat(countIntactValues(storage.getStore())).isEqualTo(KEY_COUNT);
  }

  @Test
  void concurrentBackupsLeaveAnIntactFile() throws IOException {
    openStorage();
    KeyValueStore store = storage.getStore();
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      for (int round = 0; round < 20; round++) {
        IntStream.range(0, 8)
            .mapToObj(index -> createKey(500 + index))
            .map(
                endKey ->
                    CompletableFuture.runAsync(
                        () -> store.backUpRange(createKey(0), endKey), executor))
            .toList()
            .forEach(CompletableFuture::join);
        MemoryStore restored = new MemoryStorage(StorageSettings.forSimulation(), 1).getStore();
        restored.write(RangeBackup.ofStore(path.resolve("tandem/store"))::restoreEntries);
        assertThat(countIntactValues(restored)).isBetween(500, 507);
      }
    }
  }

  private void openStorage() throws IOException {
    storage =
        DataDirectory.open(
            path, StorageSettings.forSimulation().withStoreMemoryBytes(64 << 20), _ -> {});
  }

  private void writeKeys(int stride) {
    storage
        .getStore()
        .write(
            batch -> {
              for (int index = 0; index < KEY_COUNT; index += stride) {
                batch.put(createKey(index), createValue(index));
              }
            });
    storage.getStore().flush();
  }

  private void salvageReadableKeys() {
    storage.repairStore(
        (source, target) -> {
          for (int index = 0; index < KEY_COUNT; index++) {
            byte[] key = createKey(index);
            try {
              target.write(batch -> batch.put(key, source.get(key)));
            } catch (StoreDamageException _) {
              // The key is lost.
            }
          }
        });
  }

  private void verifyStore() {
    for (Verifier verifier = storage.getStore().openVerifier();
        verifier.getRemainingBytes() > 0; ) {
      verifier.verifyNextPart();
    }
  }

  private static int countIntactValues(KeyValueReader store) {
    int[] count = {0};
    store.scan(
        createKey(0),
        createKey(KEY_COUNT),
        (key, value) -> {
          count[0] += Arrays.equals(value, createValue(ByteBuffer.wrap(key).getInt())) ? 1 : 0;
          return true;
        });
    return count[0];
  }

  private void zeroTableRange(int offset, int length) throws IOException {
    changeFile(
        ".sst",
        bytes -> {
          Arrays.fill(bytes, offset, offset + length, (byte) 0);
          return bytes;
        });
  }

  private void changeFile(String namePart, UnaryOperator<byte[]> change) throws IOException {
    Path file = findFile(namePart);
    Files.write(file, change.apply(Files.readAllBytes(file)));
  }

  private Path findFile(String namePart) throws IOException {
    return listFiles(namePart).getLast();
  }

  private List<Path> listFiles(String namePart) throws IOException {
    try (Stream<Path> files = Files.list(path.resolve("tandem/store"))) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .sorted()
          .toList();
    }
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[1000];
    new Random(index).nextBytes(value);
    return value;
  }
}
