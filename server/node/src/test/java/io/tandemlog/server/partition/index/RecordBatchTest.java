package io.tandemlog.server.partition.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordBatchTest extends RecordLogFixture {
  private final Map<Integer, byte[]> results = new TreeMap<>();

  @Test
  void eachRunOfNeighborsTakesOneReadInAnyOrderOfRequests() {
    appendRecords(50);
    log.append(Unpooled.buffer().writeZero(20 << 10));
    appendRecords(50);
    storage.commitAll();

    assertThat(readAllAndListFailures()).isEmpty();
    assertThat(readLengths).hasSize(2).allMatch(length -> length < 20 << 10);
  }

  @Test
  void unsyncedRecordsAreReadSeparately() {
    appendRecords(2);
    storage.commitAll();
    appendRecords(2);

    assertThat(readAllAndListFailures()).isEmpty();
    assertThat(readLengths).hasSize(3);
  }

  @Test
  void onlyTheDamagedRecordOfASpanFails() {
    appendRecords(1);
    byte[] damagedRecord = encodeRecord();
    damagedRecord[5] ^= 1;
    appendRecord(damagedRecord);
    appendRecords(1);
    storage.commitAll();

    assertThat(readAllAndListFailures()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void intactRecordOfAnotherPositionFails(boolean hasChecksums) {
    this.hasChecksums = hasChecksums;
    appendThreeRecordsAndMisdirectFirst();

    assertThat(readAllAndListFailures()).containsExactly(1);
  }

  private List<Integer> readAllAndListFailures() {
    IndexChunk chunk = createChunk();
    RecordBatch batch = new RecordBatch(observeLog());
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, records.size()).boxed().toList());
    Collections.shuffle(indexes, new SplittableRandom(1));
    for (int index : indexes) {
      batch.addRecord(
          chunk.getLocation(FIRST_OFFSET + index),
          record -> results.put(index, record == null ? null : ByteBufUtil.getBytes(record)));
    }
    batch.takeJobs().forEach(Runnable::run);

    assertThat(results)
        .hasSameSizeAs(records)
        .allSatisfy((index, bytes) -> assertThat(bytes).isIn(null, records.get(index)));
    return indexes.stream().filter(index -> results.get(index) == null).toList();
  }
}
