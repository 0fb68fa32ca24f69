package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogDamageTest {
  private static final String FIRST_SEGMENT = "0000000000000000.segment";

  /** The smallest damage that a recovery does not correct. */
  private static final int TWO_BITS = 0b11;

  private final LogFixture fixture = new LogFixture();

  /** A recovery that continues after damage. */
  private static final class Recovery implements SharedLog.RecordVisitor {
    final Map<Long, ByteBuffer> records = new TreeMap<>();
    final Map<Long, Long> damagedRanges = new TreeMap<>();
    final List<Long> sealedTailStarts = new ArrayList<>();
    final SegmentedLog log;

    Recovery(MemoryDirectory directory, long syncedPosition) {
      log = LogFixture.openLog(directory);
      log.recover(0, syncedPosition, this);
    }

    @Override
    public void visitRecord(long position, ByteBuf record) {
      records.put(position, ByteBuffer.wrap(ByteBufUtil.getBytes(record)));
    }

    @Override
    public void visitDamage(long start, long end) {
      damagedRanges.put(start, end);
    }

    @Override
    public void visitSealedTail(long start) {
      sealedTailStarts.add(start);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, TWO_BITS})
  void flipInAnyMarkedByteIsCorrectedOrDetectedUnlessItIsPadding(int mask) {
    for (int length : new int[] {0, 300, 7}) {
      fixture.records.append(fixture.log, length);
      fixture.appendSynced(length);
    }
    long markedEnd = fixture.log.getSyncedPosition();
    fixture.syncMark();

    int detectedCount = 0;
    for (long address = fixture.log.getStartPosition(); address < markedEnd; address++) {
      MemoryDirectory damaged = fixture.directory.copy();
      LogFixture.damageLog(damaged, address, mask << (address % (9 - Integer.bitCount(mask))));
      try {
        assertThat(TestRecords.recover(LogFixture.openLog(damaged), 0))
            .isEqualTo(fixture.records.getAll());
      } catch (CorruptionException e) {
        detectedCount++;
      }
    }
    // The trailer shows where the records end, so a damaged seal marker hides nothing.
    int recordBytes = 2 * 307 + 6 * FrameFormat.HEADER_BYTES;
    assertThat(detectedCount)
        .isEqualTo((mask == TWO_BITS ? recordBytes : 0) + 3 * FrameFormat.TRAILER_BYTES);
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
      damaged.flipBits(random);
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
    LogFixture.damageLog(fixture.directory, position + 50, TWO_BITS);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(fixture::restart)
          .isInstanceOf(CorruptionException.class)
          .hasMessageContaining("position " + position);
    }
    LogFixture.damageLog(fixture.directory, position + 50, TWO_BITS);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @Test
  void recoveredRecordsCountAsMarked() {
    long position = fixture.appendWritten(100);
    assertThat(fixture.restart()).containsOnlyKeys(position);
    LogFixture.damageLog(fixture.directory, position + 50, TWO_BITS);
    assertThatThrownBy(fixture::restart).isInstanceOf(CorruptionException.class);
  }

  @Test
  void flipInAnyByteOfTheUnmarkedRecordsIsCorrectedDurably() {
    fixture.appendSynced(100);
    long start = fixture.records.append(fixture.log, 700);
    long sealPosition = fixture.appendSynced(7) + FrameFormat.HEADER_BYTES + 7;

    for (long address = start; address < sealPosition + Integer.BYTES; address++) {
      MemoryDirectory damaged = fixture.directory.copy();
      LogFixture.damageLog(damaged, address, 1 << (address % 8));
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(TestRecords.recover(LogFixture.openLog(damaged), 0))
            .isEqualTo(fixture.records.getAll());
        damaged.crash(new SplittableRandom(address));
      }
    }
  }

  @Test
  void flipsInSeveralBatchesAreCorrectedDurablyAroundOtherDamage() {
    long firstPosition = fixture.appendSynced(10_000);
    long lostPosition = fixture.appendSynced(100);
    long[] flippedPositions = {
      firstPosition, fixture.appendSynced(10_000), fixture.appendSynced(10_000)
    };
    for (long position : flippedPositions) {
      LogFixture.damageLog(fixture.directory, position + 9000, 1);
    }
    LogFixture.damageLog(fixture.directory, lostPosition + 50, TWO_BITS);
    fixture.records.getAll().remove(lostPosition);

    Recovery recovery = new Recovery(fixture.directory, 0);

    assertThat(recovery.records).isEqualTo(fixture.records.getAll());
    assertThat(recovery.damagedRanges).containsOnlyKeys(lostPosition);
    for (int seed = 0; seed < 10; seed++) {
      MemoryDirectory crashed = fixture.directory.copy();
      crashed.crash(new SplittableRandom(seed));
      SegmentedLog log = LogFixture.openLog(crashed);
      assertThat(TestRecords.recover(log, recovery.log.getEndPosition())).isEmpty();
      for (long position : flippedPositions) {
        assertThat(TestRecords.readRecord(log, position, 10_000))
            .isEqualTo(fixture.records.getAll().get(position));
      }
    }
  }

  @Test
  void tornBatchThatOnlyItsBatchChecksumTakesForOneFlipIsDropped() {
    long position = fixture.appendWritten(100);
    // The CRC-32 polynomial, which leaves that checksum unchanged, and then one more bit.
    int[] masks = {0x41, 0x06, 0x71, 0xDB, 0x01, 0x01};
    for (int index = 0; index < masks.length; index++) {
      LogFixture.damageLog(fixture.directory, position + 50 + index, masks[index]);
    }
    assertThat(fixture.restart()).isEmpty();
  }

  @Test
  void discardedTailWithAnIntactSealIsReportedOnce() {
    long tailPosition = fixture.appendWritten(100);
    LogFixture.damageLog(fixture.directory, tailPosition + 50, TWO_BITS);

    assertThat(new Recovery(fixture.directory, 0).sealedTailStarts).containsExactly(tailPosition);
    assertThat(new Recovery(fixture.directory, 0).sealedTailStarts).isEmpty();
  }

  @Test
  void intactBatchBehindATornOneStaysDiscarded() {
    long tornPosition = fixture.appendWritten(100);
    fixture.appendWritten(100);
    LogFixture.damageLog(fixture.directory, tornPosition + 50, 0xFF);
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
  void flipInAnyByteOfARecordLosesOnlyThatRecord() {
    fixture.records.append(fixture.log, 40);
    long position = fixture.records.append(fixture.log, 300);
    long nextPosition = fixture.appendSynced(7);
    fixture.appendSynced(100);
    fixture.records.getAll().remove(position);
    for (long address = position; address < nextPosition; address++) {
      MemoryDirectory damaged = fixture.directory.copy();
      LogFixture.damageLog(damaged, address, TWO_BITS << (address % 7));
      Recovery recovery = new Recovery(damaged, 0);
      assertThat(recovery.records).isEqualTo(fixture.records.getAll());
      assertThat(recovery.damagedRanges).isEqualTo(Map.of(position, nextPosition));
    }
  }

  @Test
  void unreadableBlockLosesOnlyTheRecordsInIt() {
    fixture.records.append(fixture.log, 40);
    long position = fixture.records.append(fixture.log, 1000);
    long nextPosition = fixture.appendSynced(7);
    fixture.syncMark();
    fixture.directory.makeUnreadable(FIRST_SEGMENT, position + 500);
    fixture.records.getAll().remove(position);

    Recovery recovery = new Recovery(fixture.directory, 0);

    assertThat(recovery.records).isEqualTo(fixture.records.getAll());
    assertThat(recovery.damagedRanges).isEqualTo(Map.of(position, nextPosition));
    assertThatThrownBy(() -> recovery.log.readRecord(position, 1000, Unpooled.buffer()))
        .isInstanceOf(CorruptionException.class);
    assertThat(TestRecords.readRecord(recovery.log, nextPosition, 7))
        .isEqualTo(fixture.records.getAll().get(nextPosition));
  }

  @Test
  void unreadableLastBatchIsDamageAndIsNotOverwritten() {
    long position = fixture.appendSynced(100);
    long end = fixture.log.getEndPosition();
    fixture.directory.makeUnreadable(FIRST_SEGMENT, position);

    Recovery recovery = new Recovery(fixture.directory, 0);

    assertThat(recovery.damagedRanges).isEqualTo(Map.of(position, end));
    assertThat(recovery.log.getEndPosition()).isEqualTo(end);
  }

  @Test
  void unmarkedBatchThatTheCallerKnowsAsSyncedIsNotTorn() {
    long position = fixture.records.append(fixture.log, 100);
    long nextPosition = fixture.appendSynced(1000);
    LogFixture.damageLog(fixture.directory, position + 50, TWO_BITS);

    Recovery recovery = new Recovery(fixture.directory, position + 1);

    assertThat(recovery.records).containsOnlyKeys(nextPosition);
    assertThat(recovery.damagedRanges).isEqualTo(Map.of(position, nextPosition));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingOrShortLastSegmentIsDamageAndIsNotRecycled(boolean isShort) {
    long intactPosition = fixture.appendSynced(10_000);
    long lostPosition = fixture.appendSynced(10_000);
    fixture.directory.deleteFile("0000000000000001.segment");
    if (isShort) {
      fixture.directory.createFile("0000000000000001.segment", 1024).close();
    }

    Recovery recovery = new Recovery(fixture.directory, 0);

    assertThat(recovery.records).containsOnlyKeys(intactPosition);
    assertThat(recovery.damagedRanges)
        .isEqualTo(Map.of(lostPosition, 2L * LogFixture.SETTINGS.segmentBytes()));
    fixture.log = recovery.log;
    for (int count = 0; count < 10; count++) {
      fixture.log.releaseBefore(fixture.appendSynced(10_000));
    }
    assertThat(fixture.restart())
        .isEqualTo(fixture.records.getAll().tailMap(fixture.log.getStartPosition()));
  }

  @Test
  void discardedTailStaysInvalidAfterARecoveryHasSkippedOverIt() {
    long tornPosition = fixture.records.append(fixture.log, 2000);
    fixture.appendWritten(100);
    LogFixture.damageLog(fixture.directory, tornPosition + 50, 0xFF);
    assertThat(fixture.restart()).isEmpty();
    long position = fixture.appendSynced(100);
    fixture.log.prepareSegment();
    fixture.directory.deleteFile("0000000000000001.segment");

    for (int startCount = 0; startCount < 20; startCount++) {
      assertThat(new Recovery(fixture.directory, 0).records).containsOnlyKeys(position);
    }
  }

  @Test
  void lostWriteDoesNotReviveADiscardedBatch() {
    long tornPosition = fixture.appendWritten(100);
    fixture.appendWritten(100);
    LogFixture.damageLog(fixture.directory, tornPosition + 50, 0xFF);
    assertThat(fixture.restart()).isEmpty();
    fixture.appendSynced(100);
    long position = fixture.appendSynced(100);
    fixture.restart();
    fixture.directory.revertBlock(FIRST_SEGMENT, position);

    assertThat(new Recovery(fixture.directory, 0).records).containsOnlyKeys(tornPosition);
  }

  @Test
  void oldManifestOfTheSameGenerationOpensTheNewerSegments() {
    fixture.appendSynced(100);
    ByteBuffer manifest = readManifest();
    for (int count = 0; count < 10; count++) {
      fixture.appendSynced(10_000);
    }
    writeManifest(manifest);

    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
    fixture.appendSynced(10_000);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void manifestOfAnEarlierGenerationIsRefusedWithoutAChange(int recordCount) {
    fixture.appendSynced(100);
    ByteBuffer oldManifest = readManifest();
    fixture.restart();
    for (int count = 0; count < recordCount; count++) {
      fixture.appendSynced(10_000);
    }
    ByteBuffer currentManifest = readManifest();
    writeManifest(oldManifest);

    assertThatThrownBy(() -> new Recovery(fixture.directory, 0))
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining("manifest is an old copy");
    assertThat(readManifest()).isEqualTo(oldManifest);
    writeManifest(currentManifest);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @Test
  void manifestOfAnotherLogIsRefusedWithoutAChange() {
    for (int count = 0; count < 10; count++) {
      fixture.appendSynced(10_000);
    }
    ByteBuffer currentManifest = readManifest();
    SegmentedLog.create(fixture.directory, LogFixture.SETTINGS, 1);

    assertThatThrownBy(fixture::restart).hasMessageContaining("belongs to another log");
    writeManifest(currentManifest);
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @Test
  void readErrorThatDoesNotRepeatEndsTheRecoveryWithoutAChange() {
    fixture.directory.makeUnreadable(FIRST_SEGMENT, fixture.appendSynced(100));
    SegmentedLog log = LogFixture.openLog(fixture.directory);
    SharedLog.RecordVisitor visitor =
        new SharedLog.RecordVisitor() {
          @Override
          public void visitRecord(long position, ByteBuf record) {}

          @Override
          public void visitDamage(long start, long end) {
            fixture.directory.clearReadErrors();
          }
        };

    assertThatThrownBy(() -> log.recover(0, visitor)).isInstanceOf(ReadOutageException.class);
    assertThat(TestRecords.recover(log, 0)).isEqualTo(fixture.records.getAll());
  }

  @Test
  void segmentThatDisappearsBeforeItsReleaseIsNotRecycled() {
    fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);
    fixture.directory.deleteFile(FIRST_SEGMENT);
    for (int count = 0; count < 10; count++) {
      fixture.appendSynced(10_000);
    }
    fixture.log.releaseBefore(fixture.log.getSyncedPosition());
    for (int count = 0; count < 10; count++) {
      fixture.appendSynced(10_000);
    }

    assertThat(fixture.restart())
        .isEqualTo(fixture.records.getAll().tailMap(fixture.log.getStartPosition()));
  }

  @Test
  void segmentThatDisappearsAheadOfTheWriterIsCreatedAgain() {
    fixture.appendSynced(10_000);
    fixture.log.prepareSegment();
    fixture.restart(); // The reader now has a descriptor of the empty segment.
    fixture.directory.deleteFile("0000000000000001.segment");
    long position = fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);

    assertThat(TestRecords.readRecord(fixture.log, position, 10_000))
        .isEqualTo(fixture.records.getAll().get(position));
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  private ByteBuffer readManifest() {
    ByteBuffer content = ByteBuffer.allocate(2 * fixture.directory.getBlockBytes());
    try (BlockFile file = fixture.directory.openFile(Manifest.FILE_NAME)) {
      file.read(0, content);
    }
    return content.flip();
  }

  private void writeManifest(ByteBuffer content) {
    try (BlockFile file = fixture.directory.openFile(Manifest.FILE_NAME)) {
      file.write(0, content.duplicate());
      file.sync();
    }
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
