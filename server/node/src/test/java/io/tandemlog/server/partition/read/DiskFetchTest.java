package io.tandemlog.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches of a record whose index entry has no checksum, as in data format 4, until it moves. */
class DiskFetchTest {
  private static final StreamName NAME = new StreamName(new byte[] {'s'});

  private final MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
  private SharedLog log = storage.getLog();
  private final IndexChunk chunk = new IndexChunk(0, 1);
  private int checksum;
  private long position;

  @BeforeEach
  void appendFrame() {
    byte[] data = new byte[20];
    CRC32C crc = new CRC32C();
    crc.update(data);
    checksum = (int) crc.getValue();
    log.recover(0, (_, _) -> {});
    position =
        log.append(
                Unpooled.buffer().writeByte(0).writeInt(checksum).writeBytes(data).writeZero(100))
            + 1;
    storage.commitAll();
    chunk.set(
        0, position, StoredRecord.CHECKSUM_BYTES + data.length, StoredRecord.UNKNOWN_CHECKSUM, 1);
  }

  @Test
  void damagedFrameSuppliesOnlyARecordThatEqualsTheRequestersCopy() {
    damageLog(position + 80);

    assertThat(isFetched(StoredRecord.UNKNOWN_CHECKSUM)).isFalse();
    assertThat(isFetched(checksum + 1)).isFalse();
    assertThat(isFetched(chunk.getLocation(0).readStoredChecksum(log))).isTrue();
  }

  @Test
  void damagedRecordIsNotSupplied() {
    damageLog(position + 26);

    assertThat(isFetched(checksum)).isFalse();
  }

  @Test
  void intactFrameOverridesTheRequestersCopy() {
    assertThat(isFetched(checksum + 1)).isTrue();
  }

  @Test
  void placeholderOfASnapshotIsNotServedFromMemory() {
    long placeholderPosition = log.append(Unpooled.buffer().writeByte(0).writeZero(24)) + 1;

    assertThat(StoredRecord.readCached(log, position, 24, Unpooled.buffer())).isTrue();
    assertThat(log.readCached(placeholderPosition, 24, Unpooled.buffer())).isTrue();
    assertThat(StoredRecord.readCached(log, placeholderPosition, 24, Unpooled.buffer())).isFalse();
  }

  @Test
  void recordThatMovesAfterItsLookupIsReadAtItsNewPosition() {
    DiskFetch fetch = fetchAround(this::moveRecord);

    assertThat(fetch.findDamagedRecord()).isNull();
    assertThat(fetch.hasResult()).isTrue();
  }

  @Test
  void repairedRecordsOfADamagedFrameCostOneSearch() {
    int recordCount = 100;
    ByteBuf record = Unpooled.buffer().writeInt(checksum).writeZero(20);
    int length = record.readableBytes();
    ByteBuf frame = Unpooled.buffer().writeByte(0);
    for (int index = 0; index < recordCount; index++) {
      frame.writeBytes(record, 0, length);
    }
    long framePosition = log.append(frame.writeZero(100_000).duplicate());
    storage.commitAll();
    damageLog(framePosition + 50_000);
    long copyPosition = log.append(frame.slice(0, 1 + recordCount * length));
    storage.commitAll();
    IndexChunk records = new IndexChunk(0, recordCount);
    for (long index = 0; index < recordCount; index++) {
      records.set(
          index, framePosition + 1 + index * length, length, StoredRecord.UNKNOWN_CHECKSUM, 1);
    }
    storage.getStore().write(batch -> records.store(batch, 0, NAME));
    DiskFetch fetch =
        createFetch(StoredRecord.UNKNOWN_CHECKSUM, new IndexChunk(recordCount, 0), recordCount);
    List<DiskFetch.Part> parts = fetch.planParts(storage.getStore());
    long startCount = storage.getLogReadCount();
    records.getLocation(0).readRecord(log, Unpooled.buffer());
    long searchReadCount = storage.getLogReadCount() - startCount;
    for (long index = 0; index < recordCount; index++) {
      records.setLocation(index, copyPosition + 1 + index * length, checksum);
    }
    storage.getStore().write(batch -> records.store(batch, 0, NAME));

    parts.forEach(part -> part.readRecords(log, storage.getStore()));

    assertThat(fetch.findDamagedRecord()).isNull();
    assertThat(fetch.getPlannedBytes()).isEqualTo(recordCount * length);
    assertThat(storage.getLogReadCount() - startCount).isLessThan(4 * searchReadCount);
  }

  @Test
  void damageToAMovedRecordIsReportedAtItsNewPosition() {
    DiskFetch fetch =
        fetchAround(
            () -> {
              moveRecord();
              damageLog(chunk.getPosition(0) + 26);
            });

    assertThat(fetch.findDamagedRecord()).isEqualTo(chunk.getLocation(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordThatIsTrimmedAndFreedAfterItsLookupIsNotDamaged(boolean isChunkDeleted) {
    byte[] value =
        StreamValueCodec.encode(
            StreamValue.newBuilder().setFirstOffset(1).setNextOffset(1).build());

    DiskFetch fetch =
        fetchAround(
            () -> {
              storage
                  .getStore()
                  .write(batch -> batch.put(PartitionKeys.getStreamKey(0, NAME), value));
              if (isChunkDeleted) {
                storage
                    .getStore()
                    .write(batch -> batch.delete(PartitionKeys.getChunkKey(0, NAME, 1)));
              }
              releaseLog();
            });

    assertThat(fetch.findDamagedRecord()).isNull();
    assertThat(fetch.hasResult()).isFalse();
  }

  @Test
  void untrimmedRecordInAReleasedRangeIsDamaged() {
    assertThat(fetchAround(this::releaseLog).findDamagedRecord()).isEqualTo(chunk.getLocation(0));
  }

  /** Runs {@code change} between the lookup of the stored record and its read. */
  private DiskFetch fetchAround(Runnable change) {
    storage.getStore().write(batch -> chunk.store(batch, 0, NAME));
    storage.getStore().flush();
    DiskFetch fetch = createFetch(StoredRecord.UNKNOWN_CHECKSUM, new IndexChunk(1, 0));
    List<DiskFetch.Part> parts = fetch.planParts(storage.getStore());
    change.run();
    parts.forEach(part -> part.readRecords(log, storage.getStore()));
    return fetch;
  }

  private void moveRecord() {
    releaseLog();
    long copyPosition = log.append(Unpooled.buffer().writeInt(checksum).writeZero(20));
    storage.commitAll();
    chunk.setLocation(0, copyPosition, checksum);
    storage.getStore().write(batch -> chunk.store(batch, 0, NAME));
    storage.getStore().flush();
  }

  private void releaseLog() {
    for (int count = 0; count < 20; count++) {
      log.append(Unpooled.buffer().writeZero(log.getSegmentBytes()));
      storage.commitAll();
    }
    log.releaseBefore(log.getSyncedPosition() - log.getSegmentBytes());
    assertThat(log.isReleased(position)).isTrue();
  }

  /** The restart empties the log's caches. */
  private void damageLog(long damagedPosition) {
    long endPosition = log.getSyncedPosition();
    storage.crashProcess();
    storage.damageLog(damagedPosition, /* isUnreadable= */ false);
    log = storage.getLog();
    log.recover(endPosition, (_, _) -> {});
  }

  private boolean isFetched(int requesterChecksum) {
    DiskFetch fetch = createFetch(requesterChecksum, chunk);
    fetch.planParts(storage.getStore()).forEach(part -> part.readRecords(log, storage.getStore()));
    return fetch.hasResult();
  }

  private static DiskFetch createFetch(int requesterChecksum, IndexChunk recent) {
    return createFetch(requesterChecksum, recent, 1);
  }

  private static DiskFetch createFetch(int requesterChecksum, IndexChunk recent, int recordCount) {
    Fetch request =
        new Fetch(
            new RequestResponder<>(null, FetchRequest.TYPE, 0, 0, 0, 0, null),
            new FetchRequest(
                NAME, 0, recordCount, 1000 * recordCount, false, false, requesterChecksum));
    request.state = new StreamState(0, recordCount, false, Map.of());
    request.recent = recent;
    return new DiskFetch(request);
  }
}
