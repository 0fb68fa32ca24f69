package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.Verifier;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.LiveFileMetaData;

class TableVerifierTest {
  private static final int KEY_COUNT = 20_000;

  @TempDir Path directory;
  private RocksStore store;

  @BeforeEach
  void createStore() throws IOException {
    RocksLibrary.load(directory);
    store =
        new RocksStore(
            Files.createDirectory(directory.resolve("store")), 16 << 20, RocksStore.Mode.CREATE);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  /** The table is large enough for several partitions of its filter. */
  @Test
  void damageAnywhereInATableIsRepairedAlthoughTheStoreHasCachedIt() throws IOException {
    Path table = writeTable();
    reopenStore();
    byte[] original = Files.readAllBytes(table);
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(store.get(createKey(index))).isNotNull();
    }
    long size = Files.size(table);
    for (long offset = 0; offset < size; offset += offset < size - 3000 ? 499 : 7) {
      flipBit(table, offset);
      verifyAll(store.openVerifier());
      assertThat(Arrays.mismatch(Files.readAllBytes(table), original)).isEqualTo(-1);
    }
    assertThat(verifyAll(store.openVerifier())).isEqualTo(size);
  }

  @Test
  void missingTableIsDamage() throws IOException {
    Files.delete(writeTable());
    assertThatThrownBy(() -> verifyAll(store.openVerifier()))
        .isInstanceOf(StoreDamageException.class);
  }

  /** Reading a directory fails in the same system call as reading a bad sector. */
  @Test
  void readErrorIsDamage() throws IOException {
    Path table = writeTable();
    Files.delete(table);
    Files.createFile(Files.createDirectory(table).resolve("entry".repeat(20)));
    assertThatThrownBy(() -> verifyAll(store.openVerifier()))
        .isInstanceOf(StoreDamageException.class)
        .hasMessageContaining("Is a directory");
  }

  @Test
  void tableThatACompactionHasReplacedIsSkipped() {
    Path table = writeTable();
    Verifier verifier = store.openVerifier();
    while (Files.exists(table)) {
      writeTable();
    }
    assertThat(verifyAll(verifier)).isPositive();
  }

  /** Closing the store writes the parity of its tables. */
  private void reopenStore() {
    store.close();
    store = new RocksStore(directory.resolve("store"), 16 << 20, RocksStore.Mode.OPEN);
  }

  /** Returns the first table of the store. */
  private Path writeTable() {
    store.write(
        batch -> {
          for (int index = 0; index < KEY_COUNT; index++) {
            batch.put(createKey(index), createKey(index));
          }
        });
    store.flush();
    LiveFileMetaData table = store.listTables().getFirst();
    return Path.of(table.path(), table.fileName());
  }

  private static byte[] createKey(int index) {
    return ("key-" + index).getBytes(UTF_8);
  }

  private static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ (1 << (offset % 8)));
    }
  }

  private static long verifyAll(Verifier verifier) {
    long readBytes = 0;
    while (verifier.getRemainingBytes() > 0) {
      readBytes += verifier.verifyNextPart();
    }
    return readBytes;
  }
}
