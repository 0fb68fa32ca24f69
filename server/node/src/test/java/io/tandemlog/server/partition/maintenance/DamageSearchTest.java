package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.maintenance.DamageSearch.Candidate;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DamageSearchTest {
  private static final int RECORDS_PER_FRAME = 50;

  private final MemoryStorage storage = new MemoryStorage(StorageSettings.forSimulation(), 1);
  private SharedLog log = storage.getLog();
  private final List<Candidate> candidates = new ArrayList<>();
  private int readCount;

  @BeforeEach
  void damageFirstOfTwoFrames() {
    log.recover(0, (_, _) -> {});
    appendFrame();
    appendFrame();
    storage.commitAll();
    storage.damageLog(candidates.get(20).location().position(), /* isUnreadable= */ false);
  }

  @Test
  void readsADamagedFrameOfRecordsWithoutChecksumsOnce() {
    assertThat(DamageSearch.selectDamagedRecords(createCountingLog(), candidates))
        .isEqualTo(candidates.subList(0, RECORDS_PER_FRAME));
    assertThat(readCount).isEqualTo(1 + RECORDS_PER_FRAME);
  }

  @Test
  void cleanerLeavesTheRestOfADamagedFrameToTheSearch() {
    // The restart empties the log's caches.
    long endPosition = log.getSyncedPosition();
    storage.crashProcess();
    log = storage.getLog();
    log.recover(endPosition, (_, _) -> {});
    CleanerReader reader = new CleanerReader(createCountingLog());
    RecordLocation first = candidates.getFirst().location();
    RecordLocation last = candidates.get(RECORDS_PER_FRAME - 1).location();

    for (Candidate record : candidates.subList(0, RECORDS_PER_FRAME)) {
      assertThat(
              reader.readRecord(new RecordMove(0, null, 0, record.location()), Unpooled.buffer()))
          .isFalse();
    }

    assertThat(readCount).isEqualTo(2);
    assertThat(reader.listDamagedRecords()).map(RecordMove::source).containsExactly(first);
    assertThat(reader.getDamagedRange())
        .isEqualTo(new LogRange(first.position(), last.position() + last.length()));
  }

  private SharedLog createCountingLog() {
    return (SharedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SharedLog.class},
            (_, method, arguments) -> {
              readCount += method.getName().equals("getSegmentBytes") ? 0 : 1;
              return method.invoke(log, arguments);
            });
  }

  private void appendFrame() {
    byte[] data = new byte[20];
    CRC32C checksum = new CRC32C();
    checksum.update(data);
    ByteBuf frame = Unpooled.buffer().writeByte(0);
    for (int i = 0; i < RECORDS_PER_FRAME; i++) {
      frame.writeInt((int) checksum.getValue()).writeBytes(data);
    }
    long position = log.append(frame) + 1;
    int length = StoredRecord.CHECKSUM_BYTES + data.length;
    for (int i = 0; i < RECORDS_PER_FRAME; i++, position += length) {
      candidates.add(
          new Candidate(
              new StreamName(new byte[] {'s'}),
              new RecordLocation(
                  candidates.size(), position, length, StoredRecord.UNKNOWN_CHECKSUM)));
    }
  }
}
