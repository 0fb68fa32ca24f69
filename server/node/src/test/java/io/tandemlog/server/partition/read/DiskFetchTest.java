package io.tandemlog.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fetches of a record whose index entry has no checksum, as in data format 4. */
class DiskFetchTest {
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

  /** The restart empties the log's caches. */
  private void damageLog(long damagedPosition) {
    long endPosition = log.getSyncedPosition();
    storage.crashProcess();
    storage.damageLog(damagedPosition, /* isUnreadable= */ false);
    log = storage.getLog();
    log.recover(endPosition, (_, _) -> {});
  }

  private boolean isFetched(int requesterChecksum) {
    StreamName name = new StreamName(new byte[] {'s'});
    Fetch request =
        new Fetch(null, new FetchRequest(name, 0, 1, 1000, false, false, requesterChecksum));
    request.state = new StreamState(0, 1, false, Map.of());
    request.recent = chunk;
    DiskFetch fetch = new DiskFetch(request);
    fetch.planParts(storage.getStore()).forEach(part -> part.readRecords(log));
    return fetch.hasResult();
  }
}
