package io.tandemlog.server.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.SpaceCharge.Exemption;
import io.tandemlog.storage.memory.MemoryStore;
import org.junit.jupiter.api.Test;

class StagedTablesTest {
  private static final int GROUP_ID = 7;
  private static final int ENTRY_COUNT = 10_000;
  private static final long IMPORT_POSITION = 4096;

  private final MemoryStore store = new MemoryStore();

  @Test
  void installationThatRestartsAfterEachPageKeepsOneCopyOfEachEntry() {
    store.write(
        batch -> {
          for (int index = 0; index < ENTRY_COUNT; index++) {
            byte[] key =
                StoreKeys.allocateKey(GROUP_ID, StoreKeys.FIRST_STATE_MACHINE_TABLE, Integer.BYTES)
                    .putInt(index)
                    .array();
            StagedTables.redirectBatch(batch).put(key, new byte[1]);
          }
          StagedTables.markComplete(batch, GROUP_ID, IMPORT_POSITION);
        });

    int pageCount = 1;
    while (StagedTables.installPage(
            store, Exemption.RECOVERY, GROUP_ID, StagedTables.getStartKey(GROUP_ID))
        != null) {
      assertThat(StagedTables.isComplete(store, GROUP_ID, IMPORT_POSITION)).isTrue();
      assertThat(countEntries(GROUP_ID) + countEntries(StagedTables.getStagedId(GROUP_ID)))
          .isEqualTo(ENTRY_COUNT);
      pageCount++;
    }

    assertThat(pageCount).isGreaterThan(2);
    assertThat(countEntries(GROUP_ID)).isEqualTo(ENTRY_COUNT);
    assertThat(countEntries(StagedTables.getStagedId(GROUP_ID))).isZero();
  }

  private int countEntries(int groupId) {
    int[] count = {0};
    store.scan(
        StoreKeys.getTableStart(groupId, StoreKeys.FIRST_STATE_MACHINE_TABLE),
        StoreKeys.getTableStart(groupId + 1, 0),
        (_, _) -> ++count[0] > 0);
    return count[0];
  }
}
