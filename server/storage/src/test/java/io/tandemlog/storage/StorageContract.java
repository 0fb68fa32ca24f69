package io.tandemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that the real and the in-memory storage share. */
public abstract class StorageContract {
  protected static final StorageSettings SETTINGS =
      StorageSettings.forSimulation().withSizes(128 << 10, 32 << 10);

  protected NodeStorage storage;
  private SharedLog log;
  private final TestRecords records = new TestRecords();

  /** Opens the storage on the contents that the previous instance left. */
  protected abstract NodeStorage openStorage(StorageSettings settings) throws Exception;

  /** Returns once everything appended is synced. */
  protected abstract void syncLog();

  @BeforeEach
  void openEmptyStorage() throws Exception {
    storage = openStorage(SETTINGS);
    log = storage.getLog();
    assertThat(TestRecords.recover(log, 0)).isEmpty();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void recordsOfEverySizeSurviveRestart() throws Exception {
    for (int length :
        new int[] {0, 1, 4060, 4072, 4073, 4084, 4096, 40_000, SETTINGS.getMaxRecordBytes()}) {
      appendSynced(length);
    }
    assertThat(restart(0)).isEqualTo(records.getAll());
    records
        .getAll()
        .forEach(
            (position, payload) ->
                assertThat(TestRecords.readRecord(log, position, payload.remaining()))
                    .isEqualTo(payload));
  }

  @Test
  void partsAreConcatenatedWithoutChangingTheirIndexes() {
    ByteBuf heapPart = Unpooled.copiedBuffer("-hello ", UTF_8).skipBytes(1);
    ByteBuf directPart = Unpooled.directBuffer().writeBytes("world".getBytes(UTF_8));
    long position = log.append(heapPart, Unpooled.EMPTY_BUFFER, directPart);

    ByteBuf output = Unpooled.copiedBuffer(">", UTF_8);
    assertThat(log.readCached(position + 3, 5, output)).isTrue();
    assertThat(output.toString(UTF_8)).isEqualTo(">lo wo");
    assertThat(heapPart.readableBytes() + directPart.readableBytes()).isEqualTo(11);
    directPart.release();
  }

  @Test
  void evictedRangeIsReadFromDisk() {
    long position = appendSynced(50_000);
    appendSynced(50_000);
    appendSynced(50_000);

    ByteBuf output = Unpooled.buffer();
    assertThat(log.readCached(position + 777, 40_000, output)).isFalse();
    assertThat(output.readableBytes()).isZero();
    assertThat(log.read(position + 777, 40_000, output)).isTrue();
    assertThat(output.nioBuffer()).isEqualTo(records.getAll().get(position).slice(777, 40_000));
  }

  @Test
  void fullBufferAcceptsTheRecordAfterASync() {
    AtomicInteger syncCount = new AtomicInteger();
    log.addSyncListener(syncCount::incrementAndGet);
    assertThat(records.append(log, 90_000)).isPositive();
    assertThat(records.append(log, 90_000)).isEqualTo(SharedLog.BUFFER_FULL);
    syncLog();
    appendSynced(90_000);
    assertThat(syncCount.get()).isPositive();
  }

  @Test
  void oversizedRecordIsRejected() {
    assertThatThrownBy(() -> records.append(log, SETTINGS.getMaxRecordBytes() + 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("exceeds the limit of " + SETTINGS.getMaxRecordBytes());
  }

  @Test
  void recoveryStartsAtARecordOrAnEndPosition() throws Exception {
    records.append(log, 100);
    long recordPosition = records.append(log, 200);
    long endInsideBatch = log.getEndPosition();
    appendSynced(300);
    long endAfterBatch = log.getEndPosition();
    for (long from : new long[] {recordPosition, endInsideBatch, endAfterBatch}) {
      assertThat(restart(from)).isEqualTo(records.getAll().tailMap(from));
    }
  }

  @Test
  void recoveryFromBeyondTheEndIsCorruption() {
    appendSynced(100);
    long from = log.getEndPosition() + 8192;
    assertThatThrownBy(() -> restart(from)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void recordLargerThanAReducedRingIsRecovered() throws Exception {
    appendSynced(90_000);
    storage.close();
    storage = openStorage(SETTINGS.withSizes(16 << 10, 64 << 10));
    assertThat(TestRecords.recover(storage.getLog(), 0)).isEqualTo(records.getAll());
  }

  @Test
  void releasedSegmentsAreRecycledAndNeverResurface() throws Exception {
    long firstPosition = appendSynced(10_000);
    long keptPosition = 0;
    for (int round = 0; round < 40; round++) {
      keptPosition = appendSynced(10_000);
      log.releaseBefore(keptPosition + 5);
      assertThat(log.getStartPosition()).isLessThanOrEqualTo(keptPosition);
    }
    assertThat(log.getStartPosition()).isGreaterThan(keptPosition - SETTINGS.segmentBytes());
    assertThat(log.read(firstPosition, 10, Unpooled.buffer())).isFalse();
    assertThat(log.readRecord(firstPosition, 10_000, Unpooled.buffer())).isFalse();
    assertThat(restart(0)).isEqualTo(records.getAll().tailMap(log.getStartPosition()));
    assertThatThrownBy(() -> restart(firstPosition)).isInstanceOf(CorruptionException.class);
  }

  @Test
  void quotaMakesTheLogNearlyFullUntilSegmentsAreReleased() throws Exception {
    storage.close();
    storage = openStorage(SETTINGS.withDiskLimits(128 << 10, 512 << 10));
    log = storage.getLog();
    log.recover(0, (_, _) -> {});
    assertThat(log.isNearlyFull()).isFalse();
    for (int count = 0; count < 10; count++) {
      appendSynced(45_000);
    }
    assertThat(log.isNearlyFull()).isTrue();
    log.releaseBefore(log.getSyncedPosition());
    assertThat(log.isNearlyFull()).isFalse();
  }

  @Test
  void storeAppliesChangesInOrderAndSortsKeysUnsigned() {
    KeyValueStore store = storage.getStore();
    store.write(
        batch -> {
          for (int key : new int[] {0xFE, 0x80, 1, 2, 3, 4, 5}) {
            batch.put(toBytes(key), toBytes(key));
          }
          batch.deleteRange(toBytes(2), toBytes(5));
          batch.deleteRange(toBytes(5), toBytes(1));
          batch.put(toBytes(3), new byte[300]);
          batch.delete(toBytes(1));
        });
    assertThat(scanKeys(store, 0, 0xFF)).containsExactly(3, 5, 0x80, 0xFE);
    assertThat(scanKeys(store, 5, 0xFE)).containsExactly(5, 0x80);
    assertThat(scanKeys(store, 6, 5)).isEmpty();
    assertThat(store.get(toBytes(3))).hasSize(300);
    assertThat(store.get(toBytes(2))).isNull();
  }

  @Test
  void lastChangeOfAKeyWinsInRandomBatches() {
    Random random = new Random(1);
    TreeMap<Integer, Integer> expected = new TreeMap<>();
    for (int round = 0; round < 50; round++) {
      storage
          .getStore()
          .write(
              batch -> {
                for (int value = 0; value < 100; value++) {
                  int key = random.nextInt(40);
                  switch (random.nextInt(20)) {
                    case 0 -> {
                      batch.deleteRange(toBytes(key), toBytes(key + 5));
                      expected.subMap(key, key + 5).clear();
                    }
                    case 1, 2, 3, 4 -> {
                      batch.delete(toBytes(key));
                      expected.remove(key);
                    }
                    default -> {
                      batch.put(toBytes(key), toBytes(value));
                      expected.put(key, value);
                    }
                  }
                }
              });
      assertThat(scanKeys(storage.getStore(), 0, 99)).containsExactlyElementsOf(expected.keySet());
      expected.forEach(
          (key, value) ->
              assertThat(storage.getStore().get(toBytes(key))).isEqualTo(toBytes(value)));
    }
  }

  @Test
  void writerThatThrowsChangesNothing() {
    KeyValueStore store = storage.getStore();
    Consumer<KeyValueStore.Batch> writer =
        batch -> {
          batch.put(toBytes(1), toBytes(1));
          throw new ArithmeticException();
        };
    assertThatThrownBy(() -> store.write(writer)).isInstanceOf(ArithmeticException.class);
    assertThat(store.get(toBytes(1))).isNull();
  }

  @Test
  void scanStopsWhenTheVisitorReturnsFalseAndAllowsWrites() {
    KeyValueStore store = storage.getStore();
    putKeys(1, 2, 3);
    store.scan(
        toBytes(0),
        toBytes(9),
        (key, _) -> {
          store.write(batch -> batch.delete(key));
          return key[0] < 2;
        });
    assertThat(scanKeys(store, 0, 9)).containsExactly(3);
  }

  @Test
  void snapshotIgnoresLaterWrites() {
    KeyValueStore store = storage.getStore();
    putKeys(1, 2);
    KeyValueStore.Snapshot snapshot = store.openSnapshot();
    store.write(batch -> batch.deleteRange(toBytes(0), toBytes(9)));
    putKeys(3);
    store.flush();
    assertThat(scanKeys(snapshot, 0, 9)).containsExactly(1, 2);
    assertThat(snapshot.get(toBytes(3))).isNull();
    snapshot.close();
    assertThatThrownBy(() -> snapshot.get(toBytes(1))).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void restartKeepsAPrefixOfWritesThatIncludesTheFlushedOnes() throws Exception {
    putKeys(1, 2);
    storage.getStore().flush();
    putKeys(3, 4);
    putKeys(5);
    restart(0);
    assertThat(scanKeys(storage.getStore(), 0, 9))
        .isIn(List.of(1, 2), List.of(1, 2, 3, 4), List.of(1, 2, 3, 4, 5));
  }

  @Test
  void metadataSurvivesRestart() throws Exception {
    assertThat(storage.readMetadata()).isNull();
    storage.writeMetadata(new byte[NodeStorage.MAX_METADATA_BYTES]);
    storage.writeMetadata(toBytes(7));
    restart(0);
    assertThat(storage.readMetadata()).containsExactly(7);
    assertThatThrownBy(() -> storage.writeMetadata(new byte[NodeStorage.MAX_METADATA_BYTES + 1]))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void quarantineLeavesEmptyStorageWithItsLabel() {
    for (int round = 0; round < 2; round++) {
      appendSynced(100);
      putKeys(1);
      storage.getStore().flush();
      storage.writeMetadata(toBytes(7));
      storage.writeLabel("label " + round);
      storage.quarantine();
      assertThat(storage.readLabel()).isEqualTo("label " + round);
      log = storage.getLog();
      assertThat(TestRecords.recover(log, 0)).isEmpty();
      assertThat(storage.getStore().get(toBytes(1))).isNull();
      assertThat(storage.readMetadata()).isNull();
    }
  }

  protected long appendSynced(int length) {
    long position = records.append(log, length);
    assertThat(position).isPositive();
    syncLog();
    return position;
  }

  protected NavigableMap<Long, ByteBuffer> restart(long fromPosition) throws Exception {
    storage.close();
    storage = openStorage(SETTINGS);
    log = storage.getLog();
    return TestRecords.recover(log, fromPosition);
  }

  protected void putKeys(int... keys) {
    storage
        .getStore()
        .write(batch -> Arrays.stream(keys).forEach(key -> batch.put(toBytes(key), toBytes(key))));
  }

  protected static List<Integer> scanKeys(KeyValueReader reader, int startKey, int endKey) {
    List<Integer> keys = new ArrayList<>();
    reader.scan(toBytes(startKey), toBytes(endKey), (key, _) -> keys.add(key[0] & 0xFF));
    return keys;
  }

  private static byte[] toBytes(int value) {
    return new byte[] {(byte) value};
  }
}
