package io.tandemlog.server.partition.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkReaderTest {
  private static final long FIRST_OFFSET = 100;
  private static final int UNLIMITED_BYTES = Integer.MAX_VALUE;

  private final MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
  private SharedLog log = storage.getLog();
  private final List<byte[]> records = new ArrayList<>();
  private final List<Long> positions = new ArrayList<>();

  /** The length of each call of {@link SharedLog#read} by the reader. */
  private final List<Integer> readLengths = new ArrayList<>();

  /** False for an index of data formats 1 to 4. */
  private boolean hasChecksums = true;

  ChunkReaderTest() {
    log.recover(0, (_, _) -> {});
  }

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
    for (int i = 0; i < 3; i++) {
      appendRecords(1);
      storage.commitAll();
    }
    storage.copyLogBlock(positions.get(0), positions.get(1));
    storage.close();
    log = storage.getLog();
    log.recover(positions.get(2), (_, _) -> {});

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
    IndexChunk chunk = new IndexChunk(FIRST_OFFSET, records.size());
    for (int i = 0; i < records.size(); i++) {
      int checksum =
          hasChecksums
              ? Unpooled.wrappedBuffer(records.get(i)).getInt(0)
              : StoredRecord.UNKNOWN_CHECKSUM;
      chunk.set(FIRST_OFFSET + i, positions.get(i), records.get(i).length, checksum, i);
    }
    SharedLog observedLog =
        (SharedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SharedLog.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("read")) {
                    readLengths.add((Integer) arguments[1]);
                  }
                  return method.invoke(log, arguments);
                });
    return new ChunkReader(observedLog, chunk, FIRST_OFFSET + recordCount, maxBytes);
  }

  private void appendRecords(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      appendRecord(encodeRecord());
    }
  }

  private void appendRecord(byte[] record) {
    records.add(record);
    positions.add(log.append(Unpooled.wrappedBuffer(record)));
  }

  private byte[] encodeRecord() {
    ArrayWriter prefix = new ArrayWriter().writeLong(0).writeLong(0);
    ByteBuf content = Unpooled.copiedBuffer("record " + records.size(), UTF_8);
    ByteBuf output = Unpooled.buffer();
    int checksum = StoredRecord.computeChecksum(new CRC32C(), prefix, content.nioBuffer());
    StoredRecord.write(
        output,
        checksum,
        prefix,
        content,
        prefix.getSize() + StoredRecord.CHECKSUM_BYTES + content.readableBytes());
    return ByteBufUtil.getBytes(output);
  }
}
