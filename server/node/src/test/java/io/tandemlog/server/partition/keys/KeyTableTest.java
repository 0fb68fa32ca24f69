package io.tandemlog.server.partition.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.memory.MemoryStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
  private static final int PARTITION_ID = 3;
  private static final long WINDOW_MICROS = 80_000;
  private static final long AMPLE_BYTES = 1 << 30;

  private final MemoryStore store = new MemoryStore();
  private final BlockPool pool = new BlockPool();
  private KeyTable table = new KeyTable(PARTITION_ID, pool);

  @ParameterizedTest
  @ValueSource(longs = {0, 6 << 10, 40 << 10, AMPLE_BYTES})
  void findsTheLatestResultThroughCheckpointsRestartsAndExpiry(long filterBytes) {
    Random random = new Random(filterBytes);
    Map<Integer, KeyResult> expected = new HashMap<>();
    for (long nowMicros = 1; nowMicros < 3 * WINDOW_MICROS; nowMicros += 1 + random.nextInt(7)) {
      int id = random.nextInt(60_000);
      KeyResult result =
          new KeyResult(nowMicros, id, new long[random.nextInt(2000) == 0 ? 20_000 : 2]);
      table.add(createName(id), result);
      expected.put(id, result);
      KeyPolicy policy = createPolicy(nowMicros, filterBytes);
      if (random.nextInt(500) == 0) {
        store.write(table.startCheckpoint(policy));
        assertThat(table.findRecent(createName(id), KeyTable.hashKey(createName(id)))).isNotNull();
        table.finishCheckpoint();
        assertThat(table.getStored().getFilterBytes()).isLessThanOrEqualTo(filterBytes);
        if (random.nextInt(10) == 0) {
          restart(0);
        }
      } else if (random.nextInt(200) == 0) {
        table.getStored().loadFilter(store, policy);
      }

      int probeId = random.nextInt(60_000);
      KeyResult original = expected.get(probeId);
      if (original == null) {
        assertThat(findKey(probeId)).isNull();
      } else if (original.timestamp() >= nowMicros - WINDOW_MICROS) {
        KeyResult found = requireNonNull(findKey(probeId));
        assertThat(found.timestamp()).isEqualTo(original.timestamp());
        assertThat(found.offsets().length).isEqualTo(original.offsets().length);
      }
    }
  }

  @Test
  void filtersPassFewAbsentKeysAlsoAfterARestart() {
    KeyPolicy policy = createPolicy(1, AMPLE_BYTES);
    for (int id = 0; id < 200_000; id++) {
      table.add(createName(id), new KeyResult(1, id, new long[0]));
      if (id % 5000 == 4999) {
        writeCheckpoint(policy);
      }
    }
    long passCount = countPassingKeys(200_000, 300_000);
    assertThat(passCount).isLessThan(300);
    assertThat(table.getStored().getFilterBytes()).isLessThanOrEqualTo(4 * 200_000);

    restart(1);
    while (table.getStored().needsFilter(policy)) {
      table.getStored().loadFilter(store, policy);
    }

    assertThat(countPassingKeys(200_000, 300_000)).isEqualTo(passCount);
    assertThat(countPassingKeys(0, 200_000)).isEqualTo(200_000);
  }

  @Test
  void readsKeysOfFormatVersion1AndDeletesAllExpiredKeys() {
    ByteBuf value = Unpooled.buffer().writeLong(5).writeLong(1);
    Wire.writeVarints(value, new long[] {7});
    store.write(
        batch ->
            batch.put(
                PartitionKeys.getKey(
                    PARTITION_ID, PartitionKeys.VERSION_1_KEY_TABLE, createName(1)),
                ByteBufUtil.getBytes(value)));
    restart(5);
    table.add(createName(2), new KeyResult(6, 2, new long[] {8}));
    writeCheckpoint(createPolicy(6, AMPLE_BYTES));
    restart(6);
    assertThat(requireNonNull(findKey(1)).offsets()).containsExactly(7);
    assertThat(requireNonNull(findKey(2)).offsets()).containsExactly(8);
    assertThat(table.getStored().hasExpiredKeys(createPolicy(5 + WINDOW_MICROS, AMPLE_BYTES)))
        .isFalse();
    assertThat(table.getStored().hasExpiredKeys(createPolicy(6 + WINDOW_MICROS, AMPLE_BYTES)))
        .isTrue();

    KeyPolicy later = createPolicy(2 * WINDOW_MICROS, AMPLE_BYTES);
    assertThat(table.getStored().hasExpiredKeys(later)).isTrue();
    writeCheckpoint(later);

    List<Integer> tables = new ArrayList<>();
    store.scan(new byte[0], new byte[] {-1}, (key, _) -> tables.add(PartitionKeys.getTable(key)));
    assertThat(tables).containsExactly(PartitionKeys.KEY_GENERATION_TABLE);
  }

  @Test
  void doesNotTakeALongerNameForItsPrefix() {
    byte[] entries = new byte[100];
    ByteBuffer page = ByteBuffer.wrap(entries).order(ByteOrder.LITTLE_ENDIAN);
    int end = KeyEntries.write(page, 0, "key-12".getBytes(UTF_8), new KeyResult(1, 1, new long[0]));

    assertThat(KeyEntries.findLast(entries, 0, end, "key-1".getBytes(UTF_8))).isNull();
    assertThat(KeyEntries.findLast(entries, 0, end, "key-12".getBytes(UTF_8))).isNotNull();
  }

  private long countPassingKeys(int startId, int endId) {
    long count = 0;
    for (int id = startId; id < endId; id++) {
      count += table.getStored().mayContain(KeyTable.hashKey(createName(id))) ? 1 : 0;
    }
    return count;
  }

  private @Nullable KeyResult findKey(int id) {
    byte[] name = createName(id);
    long hash = KeyTable.hashKey(name);
    KeyResult result = table.findRecent(name, hash);
    return result != null || !table.getStored().mayContain(hash)
        ? result
        : table.getStored().readResult(store, name, hash);
  }

  private void writeCheckpoint(KeyPolicy policy) {
    store.write(table.startCheckpoint(policy));
    table.finishCheckpoint();
  }

  private void restart(long clock) {
    table = new KeyTable(PARTITION_ID, pool);
    table.getStored().restore(store, clock);
  }

  private static KeyPolicy createPolicy(long nowMicros, long filterBytes) {
    return new KeyPolicy(nowMicros, nowMicros - WINDOW_MICROS - 1, WINDOW_MICROS, filterBytes);
  }

  private static byte[] createName(int id) {
    return ("sender\0key-" + id).getBytes(UTF_8);
  }
}
