package io.tandemlog.server.control.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredIncarnationTest {
  @Test
  void readsAMovedDiskOfDataFormat5() {
    String id = "0000000000000007";
    String address = "03613a31";
    String historyOfNode2 = "010202" + "00" + "0".repeat(16) + "03" + "f".repeat(16);
    String joinAddresses = "0103623a31";
    String unseenIdsAndFormerAddresses = "0000";
    byte[] value =
        HexFormat.of()
            .parseHex(id + address + historyOfNode2 + joinAddresses + unseenIdsAndFormerAddresses);
    byte[] key =
        StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE + 1);
    MemoryStore store = new MemoryStore();
    store.write(batch -> batch.put(key, value));

    assertThat(StoredIncarnation.readFrom(store))
        .isEqualTo(new StoredIncarnation(7, "a:1", List.of("b:1")));
  }
}
