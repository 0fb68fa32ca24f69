package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the counts with a scan of the index, after each of many random batches. */
class CountingStoreTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final int SEGMENT_COUNT = 12;
  private static final int PARTITION_COUNT = 2;
  private static final StreamName NAME = new StreamName(new byte[] {'s'});

  private final SplittableRandom random = new SplittableRandom(1);
  private final CountingStore store = new CountingStore(new MemoryStore(), SEGMENT_BYTES, () -> 1);

  @Test
  void countsAreExactIfEachChangedChunkIsDeletedFirst() {
    for (int round = 0; round < 300; round++) {
      if (round % 50 == 0) {
        recountDuring(this::replaceChunk);
      }
      replaceChunk();
      store.write(batch -> createChunk().store(StagedTables.redirectBatch(batch), 0, NAME));
      store.write(
          batch ->
              batch.deleteRange(
                  StoreKeys.getTableStart(0, PartitionKeys.CHUNK_TABLE + 1),
                  StoreKeys.getTableStart(1, PartitionKeys.CHUNK_TABLE)));

      SegmentBytes expected = scanIndex(store);
      for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
        assertThat(store.copyLiveBytes().getBytes(segment)).isEqualTo(expected.getBytes(segment));
      }
      assertThat(store.needsRecount()).isFalse();
    }
  }

  @Test
  void noBatchMakesACountTooLow() {
    for (int round = 0; round < 1000; round++) {
      if (round % 5 == 0) {
        recountDuring(this::writeRandomBatch);
      }
      writeRandomBatch();

      SegmentBytes expected = scanIndex(store);
      for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
        assertThat(store.copyLiveBytes().getBytes(segment))
            .isGreaterThanOrEqualTo(expected.getBytes(segment));
      }
    }
  }

  @Test
  void deletionOfAPartitionsTablesAsksForARecount() {
    recountDuring(this::replaceChunk);

    store.write(CountingStoreTest::deleteFirstPartition);

    assertThat(store.needsRecount()).isTrue();
  }

  private void replaceChunk() {
    IndexChunk chunk = createChunk();
    int partitionId = random.nextInt(PARTITION_COUNT);
    IndexChunk stored = PartitionKeys.findChunk(store, partitionId, NAME, chunk.getEndOffset() - 1);
    if (stored == null) {
      store.write(batch -> chunk.store(batch, partitionId, NAME));
    } else {
      stored.setLocation(chunk.getEndOffset() - 1, chunk.getPosition(chunk.getFirstOffset()), 1);
      long startOffset = stored.getFirstOffset() + random.nextInt(3);
      store.write(batch -> stored.replaceStored(batch, partitionId, NAME, startOffset));
    }
  }

  private void writeRandomBatch() {
    store.write(
        batch -> {
          for (int count = random.nextInt(6); count > 0; count--) {
            IndexChunk chunk = createChunk();
            int partitionId = random.nextInt(PARTITION_COUNT);
            switch (random.nextInt(8)) {
              case 0 -> deleteFirstPartition(batch);
              case 1, 2, 3 ->
                  batch.delete(PartitionKeys.getChunkKey(partitionId, NAME, chunk.getEndOffset()));
              default -> chunk.store(batch, partitionId, NAME);
            }
          }
        });
  }

  private static void deleteFirstPartition(KeyValueStore.Batch batch) {
    batch.deleteRange(StoreKeys.getTableStart(0, 0), StoreKeys.getTableStart(1, 0));
  }

  private IndexChunk createChunk() {
    IndexChunk chunk = new IndexChunk(3L * random.nextInt(3), 3);
    for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
      chunk.set(offset, random.nextInt(10 * SEGMENT_BYTES), random.nextInt(1, 1500), 1, offset);
    }
    return chunk;
  }

  private void recountDuring(Runnable write) {
    try (KeyValueStore.Snapshot view = store.startRecount()) {
      write.run();
      store.finishRecount(scanIndex(view));
    }
  }

  private static SegmentBytes scanIndex(KeyValueReader reader) {
    SegmentBytes bytes = new SegmentBytes(SEGMENT_BYTES);
    for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
      new IndexWalk(
              reader,
              partitionId,
              (_, chunk, _) -> {
                bytes.addChunk(chunk, 1);
                return true;
              })
          .visitPage();
    }
    return bytes;
  }
}
