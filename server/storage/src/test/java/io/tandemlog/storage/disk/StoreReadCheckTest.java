package io.tandemlog.storage.disk;

import static io.tandemlog.storage.ReadOutageException.MAX_DAMAGED_BLOCK_COUNT;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.memory.MemoryDirectory;
import org.junit.jupiter.api.Test;

class StoreReadCheckTest {
  private final MemoryDirectory directory = new MemoryDirectory();
  private final StoreReadCheck check = new StoreReadCheck(directory);

  @Test
  void onlyALongRunOfUnreadableBlocksIsAnOutage() {
    createTable(100, MAX_DAMAGED_BLOCK_COUNT);
    check.checkFiles(false);
    createTable(100, MAX_DAMAGED_BLOCK_COUNT + 1);
    assertThatThrownBy(() -> check.checkFiles(true)).isInstanceOf(ReadOutageException.class);
  }

  @Test
  void unreadableSmallTableIsAnOutageOnceParityHasFailed() {
    createTable(2, 2);
    check.checkFiles(true);
    assertThatThrownBy(() -> check.checkFiles(false)).isInstanceOf(ReadOutageException.class);
  }

  private void createTable(long blockCount, int unreadableCount) {
    directory.createFile("1.sst", blockCount * directory.getBlockBytes()).close();
    for (long block = 0; block < unreadableCount; block++) {
      directory.makeUnreadable("1.sst", block * directory.getBlockBytes());
    }
  }
}
