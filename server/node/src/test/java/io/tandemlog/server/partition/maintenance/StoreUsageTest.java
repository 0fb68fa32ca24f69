package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.disk.DataDirectory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreUsageTest {
  private static final int ENTRY_COUNT = 1000;
  private static final int VALUE_BYTES = 1000;
  private static final long TABLE_BYTES = (long) ENTRY_COUNT * VALUE_BYTES;

  @Test
  void deletedTablesAndMovedPagesAreGarbageUntilACompaction(@TempDir Path path) throws Exception {
    int stagedId = StagedTables.getStagedId(1);
    try (DataDirectory directory =
        DataDirectory.open(path, StorageSettings.forSimulation(), _ -> {})) {
      KeyValueStore store = directory.getStore();
      SplittableRandom random = new SplittableRandom(1);
      store.write(
          batch -> {
            for (int groupId : new int[] {0, 1, stagedId}) {
              for (int index = 0; index < ENTRY_COUNT; index++) {
                byte[] value = new byte[VALUE_BYTES];
                random.nextBytes(value);
                batch.put(getKey(groupId, index), value);
              }
            }
          });
      store.flush();
      store.write(
          batch -> {
            batch.deleteRange(getKey(0, 0), getKey(1, 0));
            batch.deleteRange(getKey(stagedId, 0), getKey(stagedId, ENTRY_COUNT / 2));
          });

      StoreUsage usage = StoreUsage.measureStore(store);
      assertThat(usage.liveBytes()).isCloseTo(TABLE_BYTES * 3 / 2, withinPercentage(10));
      assertThat(usage.garbageBytes()).isCloseTo(TABLE_BYTES * 3 / 2, withinPercentage(10));
      store.startCompaction().get();
      assertThat(StoreUsage.measureStore(store).garbageBytes()).isLessThan(TABLE_BYTES / 10);
    }
  }

  private static byte[] getKey(int groupId, int index) {
    return StoreKeys.allocateKey(groupId, StoreKeys.FIRST_STATE_MACHINE_TABLE, Integer.BYTES)
        .putInt(index)
        .array();
  }
}
