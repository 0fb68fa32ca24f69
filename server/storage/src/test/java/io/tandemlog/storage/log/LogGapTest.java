package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.Verifier;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Releases of ranges that are not a prefix of the log. */
class LogGapTest implements SharedLog.DamageInspector {
  private static final long SEGMENT_BYTES = LogFixture.SETTINGS.segmentBytes();

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> damagedPositions = new ArrayList<>();
  private LogFixture fixture = new LogFixture();
  private int verifiedCount;

  @Override
  public boolean isIntactPayload(ByteBuffer payload) {
    verifiedCount++;
    return true;
  }

  @Override
  public void onDamagedRange(long start, long end) {
    damagedPositions.add(start);
  }

  @Test
  void crashAtAnyStepOfAReleaseKeepsEveryOtherRecord() {
    int maxRangeCount = 0;
    for (int stepCount = 0; stepCount < 200; stepCount++) {
      fixture = new LogFixture();
      appendUpTo(80 * SEGMENT_BYTES);
      LogRanges requested = new LogRanges();
      fixture.directory.failAfter(stepCount);
      try {
        for (long start = SEGMENT_BYTES; start < 76 * SEGMENT_BYTES; start += 4 * SEGMENT_BYTES) {
          LogRange range = fixture.log.extendToBatches(start, start + SEGMENT_BYTES);
          requested.addRange(range.start(), range.end());
          assertThat(fixture.log.releaseRange(range.start(), range.end())).isTrue();
        }
      } catch (UncheckedIOException e) {
        assertThat(e).hasMessageContaining("injected");
      }
      fixture.directory.crash(random);
      fixture.directory.clearFailures();
      fixture.restart();
      appendUpTo(100 * SEGMENT_BYTES);

      for (long position : fixture.records.getAll().keySet()) {
        assertThat(!fixture.log.isReleased(position) || requested.findRange(position) != null)
            .isTrue();
      }
      assertStoredRecordsAreIntact();
      maxRangeCount = Math.max(maxRangeCount, fixture.log.listStoredRanges().size());
    }
    // More ranges than the manifest's first block holds.
    assertThat(maxRangeCount).isEqualTo(20);
  }

  @Test
  void releaseKeepsTheBatchesThatItCoversOnlyInPart() {
    appendUpTo(30 * SEGMENT_BYTES);
    long usedBytes = fixture.log.getDiskUsage().usedBytes();

    assertThat(fixture.log.releaseRange(SEGMENT_BYTES + 1, 2 * SEGMENT_BYTES + 1)).isFalse();
    assertThat(fixture.log.releaseRange(5 * SEGMENT_BYTES + 1, 20 * SEGMENT_BYTES - 1)).isTrue();

    assertThat(fixture.log.isReleased(5 * SEGMENT_BYTES)).isFalse();
    assertThat(fixture.log.isReleased(20 * SEGMENT_BYTES - 1)).isFalse();
    assertThat(fixture.log.hasReleasedRecords()).isTrue();
    assertThat(usedBytes - fixture.log.getDiskUsage().usedBytes()).isEqualTo(13 * SEGMENT_BYTES);
    assertStoredRecordsAreIntact();
  }

  @Test
  void releasesInsideDamageReadOnlyTheirOwnRanges() {
    appendUpTo(60 * SEGMENT_BYTES);
    int blockBytes = fixture.directory.getBlockBytes();
    LogRange damage = new LogRange(5 * SEGMENT_BYTES, 55 * SEGMENT_BYTES);
    for (long block = damage.start(); block < damage.end(); block += blockBytes) {
      LogFixture.damageLog(fixture.directory, block + blockBytes - 1, 0x40);
    }

    // The cleaner requests each gap between two damaged records.
    for (long block = damage.start(); block < damage.end(); block += blockBytes) {
      long previousReadBytes = fixture.directory.getReadBytes();
      assertThat(fixture.log.releaseRange(block + 1, block + blockBytes + 1)).isFalse();
      assertThat(fixture.directory.getReadBytes() - previousReadBytes)
          .isLessThanOrEqualTo(2L * blockBytes);
    }

    LogRange batches = fixture.log.extendToBatches(damage.start(), damage.end());
    assertThat(fixture.log.releaseRange(batches.start(), batches.end())).isTrue();
    assertStoredRecordsAreIntact();
  }

  @Test
  void verifierReportsDamageOnBothSidesOfAGap() {
    appendUpTo(10 * SEGMENT_BYTES);
    fixture.log.releaseRange(3 * SEGMENT_BYTES, 7 * SEGMENT_BYTES);
    long before =
        fixture.records.getAll().lowerKey(fixture.log.listStoredRanges().getFirst().end());
    long after = fixture.log.getStartPosition();
    LogFixture.damageLog(fixture.directory, before, 0x40);
    LogFixture.damageLog(fixture.directory, after, 0x40);

    verifyLog();

    assertThat(damagedPositions).containsExactly(before, after);
  }

  @Test
  void recoveryDoesNotStartBeforeAGap() {
    appendUpTo(10 * SEGMENT_BYTES);
    fixture.log.releaseRange(3 * SEGMENT_BYTES, 7 * SEGMENT_BYTES);
    long firstPosition = fixture.records.getAll().firstKey();

    assertThatThrownBy(
            () -> TestRecords.recover(LogFixture.openLog(fixture.directory), firstPosition))
        .isInstanceOf(CorruptionException.class);
    assertThat(fixture.restart())
        .isEqualTo(fixture.records.getAll().tailMap(fixture.log.getStartPosition()));
  }

  private void appendUpTo(long position) {
    while (fixture.log.getEndPosition() < position) {
      fixture.records.append(fixture.log, 1 + random.nextInt(4000));
      fixture.appendSynced(1 + random.nextInt(4000));
    }
  }

  private void assertStoredRecordsAreIntact() {
    SharedLog log = fixture.log;
    int storedCount = 0;
    for (var record : fixture.records.getAll().entrySet()) {
      int length = record.getValue().remaining();
      boolean isStored = !log.isReleased(record.getKey());
      assertThat(log.readRecord(record.getKey(), length, Unpooled.buffer())).isEqualTo(isStored);
      assertThat(log.readVerified(record.getKey(), length, Unpooled.buffer(), true, _ -> true))
          .isEqualTo(isStored);
      storedCount += isStored ? 1 : 0;
    }
    verifyLog();
    assertThat(damagedPositions).isEmpty();
    assertThat(verifiedCount).isEqualTo(storedCount);
  }

  private void verifyLog() {
    verifiedCount = 0;
    for (Verifier verifier = fixture.log.openVerifier(this); verifier.getRemainingBytes() > 0; ) {
      verifier.verifyNextPart();
    }
  }
}
