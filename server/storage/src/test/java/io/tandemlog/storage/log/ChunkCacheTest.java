package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.TestRecords;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private final LogFixture fixture = new LogFixture();

  @Test
  void chunkIsServedFromMemoryAfterItsSecondRead() {
    long position = fixture.appendSynced(100);
    fixture.appendSynced(10_000);
    fixture.restart();
    ByteBuffer expected = fixture.records.getAll().get(position);
    TestRecords.readRecord(fixture.log, position, 100);
    TestRecords.readRecord(fixture.log, position, 100);

    LogFixture.damageLog(fixture.directory, position + 50, 1);
    assertThat(TestRecords.readRecord(fixture.log, position, 100)).isEqualTo(expected);
  }

  @Test
  void chunkThatIsStillGrowingIsNotCached() {
    long firstPosition = fixture.appendSynced(100);
    fixture.restart();
    TestRecords.readRecord(fixture.log, firstPosition, 100);
    TestRecords.readRecord(fixture.log, firstPosition, 100);

    long laterPosition = fixture.appendSynced(100);
    fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);
    assertThat(TestRecords.readRecord(fixture.log, laterPosition, 100))
        .isEqualTo(fixture.records.getAll().get(laterPosition));
  }
}
