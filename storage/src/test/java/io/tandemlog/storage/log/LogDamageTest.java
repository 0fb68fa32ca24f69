package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogDamageTest {
  private final LogFixture fixture = new LogFixture();

  @Test
  void flipInAnyMarkedByteIsDetectedUnlessItIsPadding() {
    for (int length : new int[] {0, 300, 7}) {
      fixture.records.append(fixture.log, length);
      fixture.appendSynced(length);
    }
    long markedEnd = fixture.log.getSyncedPosition();
    fixture.syncMark();

    int detectedCount = 0;
    for (long address = fixture.log.getStartPosition(); address < markedEnd; address++) {
      MemoryDirectory damaged = fixture.directory.copy();
      LogFixture.damageLog(damaged, address, 1 << (address % 8));
      try {
        assertThat(TestRecords.recover(LogFixture.openLog(damaged), 0))
            .isEqualTo(fixture.records.getAll());
      } catch (CorruptionException e) {
        detectedCount++;
      }
    }
    int sealBytes = Integer.BYTES + FrameFormat.TRAILER_BYTES;
    assertThat(detectedCount).isEqualTo(2 * 307 + 6 * FrameFormat.HEADER_BYTES + 3 * sealBytes);
  }

  @Test
  void randomFlipNeverChangesOrShortensAMarkedLog() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 60; count++) {
      long position = fixture.appendSynced(random.nextInt(3000));
      fixture.log.releaseBefore(position - 30_000);
    }
    fixture.syncMark();
    var expected = fixture.records.getAll().tailMap(fixture.log.getStartPosition());

    int detectedCount = 0;
    for (int round = 0; round < 2000; round++) {
      MemoryDirectory damaged = fixture.directory.copy();
      damaged.flipBit(random);
      try {
        assertThat(TestRecords.recover(LogFixture.openLog(damaged), 0)).isEqualTo(expected);
      } catch (CorruptionException e) {
        detectedCount++;
      }
    }
    assertThat(detectedCount).isBetween(1, 1999);
  }

  @Test
  void corruptionIsReportedByEveryRecovery() {
    long position = fixture.appendSynced(100);
    fixture.appendSynced(100);
    LogFixture.damageLog(fixture.directory, position + 50, 1);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(fixture::restart)
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining("position " + position);
    }
    LogFixture.damageLog(fixture.directory, position + 50, 1);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @Test
  void recoveredRecordsCountAsMarked() {
    long position = fixture.appendWritten(100);
    assertThat(fixture.restart()).containsOnlyKeys(position);
    LogFixture.damageLog(fixture.directory, position + 50, 1);
    assertThatThrownBy(fixture::restart).isInstanceOf(CorruptionException.class);
  }

  @Test
  void intactBatchBehindATornOneStaysDiscarded() {
    long tornPosition = fixture.appendWritten(100);
    fixture.appendWritten(100);
    LogFixture.damageLog(fixture.directory, tornPosition + 50, 1);
    assertThat(fixture.restart()).isEmpty();

    assertThat(fixture.appendSynced(100)).isEqualTo(tornPosition);
    assertThat(fixture.restart()).containsOnlyKeys(tornPosition);
  }

  @Test
  void readRecordDetectsDamageAndAWrongLength() {
    long position = fixture.appendSynced(100);
    fixture.restart();
    ByteBuf output = Unpooled.buffer();
    assertThatThrownBy(() -> fixture.log.readRecord(position, 99, output))
        .isInstanceOf(CorruptionException.class);
    LogFixture.damageLog(fixture.directory, position + 50, 1);
    assertThatThrownBy(() -> fixture.log.readRecord(position, 100, output))
        .isInstanceOf(CorruptionException.class);
    assertThat(output.readableBytes()).isZero();
  }

  @Test
  void missingOrShortLastSegmentIsCorruption() {
    fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);
    fixture.directory.deleteFile("0000000000000001.segment");
    assertThatThrownBy(fixture::restart)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("is missing");
    fixture.directory.createFile("0000000000000001.segment", 1024).close();
    assertThatThrownBy(fixture::restart)
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("has 1024 bytes");
  }

  @Test
  void manifestSurvivesDamageToOneCopy() {
    fixture.appendSynced(100);
    LogFixture.damageFile(fixture.directory, Manifest.FILE_NAME, 30, 1);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
    LogFixture.damageFile(fixture.directory, Manifest.FILE_NAME, 30, 1);
    LogFixture.damageFile(
        fixture.directory, Manifest.FILE_NAME, fixture.directory.getBlockBytes() + 30, 1);
    assertThatThrownBy(fixture::restart).isInstanceOf(CorruptionException.class);
  }

  @Test
  void appendThatFailsWhileCopyingStopsTheLog() {
    ByteBuf released = Unpooled.buffer().writeLong(1);
    released.release();
    assertThatThrownBy(() -> fixture.log.append(released))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(fixture.log::writeBatch).hasMessageContaining("failed while copying");
  }
}
