package io.tandemlog.server.partition.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkReaderTest extends RecordLogFixture {
  private static final int UNLIMITED_BYTES = Integer.MAX_VALUE;

  @Test
  void readsNeighbouringRecordsWithOneRead() {
    appendRecords(5);
    storage.commitAll();
    assertReadsRecords(createReader(5, UNLIMITED_BYTES), 0, 5);
    assertThat(readLengths).hasSize(1);
  }

  @Test
  void readsDistantRecordsWithoutTheBytesBetweenThem() {
    appendRecords(1);
    log.append(Unpooled.buffer().writeZero(20 << 10));
    appendRecords(1);
    storage.commitAll();
    assertReadsRecords(createReader(2, UNLIMITED_BYTES), 0, 2);
    assertThat(readLengths).containsExactly(records.get(0).length, records.get(1).length);
  }

  @Test
  void readsAheadNeitherToTheEndOffsetNorBeyondMaxBytes() {
    appendRecords(6);
    storage.commitAll();
    int twoRecordBytes = (int) (positions.get(1) - positions.get(0)) + records.get(1).length;
    assertReadsRecords(createReader(2, UNLIMITED_BYTES), 0, 2);
    assertReadsRecords(createReader(6, twoRecordBytes), 0, 6);
    assertThat(readLengths).hasSize(4).containsOnly(twoRecordBytes);
  }

  @Test
  void readsRecordsThatWereMovedOutOfOrder() {
    appendRecords(4);
    storage.commitAll();
    Collections.reverse(records);
    Collections.reverse(positions);
    assertReadsRecords(createReader(4, UNLIMITED_BYTES), 0, 4);
    assertThat(readLengths).hasSize(1);
  }

  @Test
  void endsASpanBeforeUnsyncedRecords() {
    appendRecords(2);
    storage.commitAll();
    appendRecords(2);
    assertReadsRecords(createReader(4, UNLIMITED_BYTES), 0, 4);
    assertThat(readLengths).hasSize(3).endsWith(records.get(2).length, records.get(3).length);
  }

  @Test
  void rejectsOnlyTheDamagedRecordOfASpan() {
    appendRecords(1);
    byte[] damagedRecord = encodeRecord();
    damagedRecord[damagedRecord.length - 1] ^= 1;
    appendRecord(damagedRecord);
    appendRecords(1);
    storage.commitAll();
    ChunkReader reader = createReader(3, UNLIMITED_BYTES);
    assertReadsRecords(reader, 0, 1);
    assertThat(reader.readRecord(FIRST_OFFSET + 1, Unpooled.buffer())).isFalse();
    assertReadsRecords(reader, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsAnIntactRecordOfAnotherPosition(boolean hasChecksums) {
    this.hasChecksums = hasChecksums;
    appendThreeRecordsAndMisdirectFirst();

    for (int maxBytes : List.of(0, UNLIMITED_BYTES)) {
      ChunkReader reader = createReader(3, maxBytes);
      assertReadsRecords(reader, 0, 1);
      ByteBuf output = Unpooled.buffer();
      assertThat(reader.readRecord(FIRST_OFFSET + 1, output)).isFalse();
      assertThat(ByteBufUtil.getBytes(output)).isEqualTo(records.get(0));
      assertReadsRecords(reader, 2, 3);
    }
  }

  @Test
  void reportsReleasedRecordsAsMissing() {
    appendRecords(2);
    for (int i = 0; i < 40; i++) {
      log.append(Unpooled.buffer().writeZero(16 << 10));
      storage.commitAll();
    }
    log.releaseBefore(log.getSyncedPosition());
    ChunkReader reader = createReader(2, UNLIMITED_BYTES);
    assertThat(reader.readRecord(FIRST_OFFSET, Unpooled.buffer())).isFalse();
    assertThat(reader.readRecord(FIRST_OFFSET + 1, Unpooled.buffer())).isFalse();
  }

  private void assertReadsRecords(ChunkReader reader, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      ByteBuf output = Unpooled.buffer();
      assertThat(reader.readRecord(FIRST_OFFSET + i, output)).isTrue();
      assertThat(ByteBufUtil.getBytes(output)).isEqualTo(records.get(i));
    }
  }

  private ChunkReader createReader(int recordCount, int maxBytes) {
    return new ChunkReader(observeLog(), createChunk(), FIRST_OFFSET + recordCount, maxBytes);
  }
}
