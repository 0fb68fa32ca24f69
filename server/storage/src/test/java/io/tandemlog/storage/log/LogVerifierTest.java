package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LogVerifierTest implements SharedLog.DamageInspector {
  private final LogFixture fixture = new LogFixture();
  private final NavigableMap<Long, Long> damagedRanges = new TreeMap<>();
  private int inspectedCount;
  private int rejectedLength = -1;

  @Override
  public boolean isIntactPayload(ByteBuffer payload) {
    inspectedCount++;
    return payload.remaining() != rejectedLength;
  }

  @Override
  public void onDamagedRange(long start, long end) {
    damagedRanges.put(start, end);
  }

  @Test
  void intactLogIsReadInPartsAcrossRestarts() {
    appendRecords(100);
    fixture.restart();
    appendRecords(100);

    assertThat(verifyAll(fixture.log.openVerifier(this))).isGreaterThan(2);
    assertThat(inspectedCount).isEqualTo(200);
    assertThat(damagedRanges).isEmpty();
  }

  @Test
  void everyDamagedByteOfARecordIsReportedWithoutTheRestOfItsBatch() {
    appendRecords(3);
    fixture.records.append(fixture.log, 500);
    long position = fixture.records.append(fixture.log, 300);
    long nextPosition = fixture.appendSynced(500);
    appendRecords(3);
    for (int index = 0; index < FrameFormat.HEADER_BYTES + 300; index++) {
      LogFixture.damageLog(fixture.directory, position + index, 1 << index % 8);
      damagedRanges.clear();
      verifyAll(fixture.log.openVerifier(this));
      assertThat(damagedRanges).isEqualTo(Map.of(position, nextPosition));
      LogFixture.damageLog(fixture.directory, position + index, 1 << index % 8);
    }
  }

  @Test
  void damageLongerThanAPartIsCoveredAndTheRestIsVerified() {
    appendRecords(10);
    long start = fixture.log.getSyncedPosition();
    appendRecords(200);
    long end = fixture.log.getSyncedPosition();
    appendRecords(10);
    for (long address = start; address < end; address += 4) {
      LogFixture.damageLog(fixture.directory, address, 0x55);
    }

    verifyAll(fixture.log.openVerifier(this));

    assertThat(damagedRanges.size()).isGreaterThan(1);
    long coveredEnd = start;
    for (Map.Entry<Long, Long> range : damagedRanges.entrySet()) {
      assertThat(range.getKey()).isEqualTo(coveredEnd);
      coveredEnd = range.getValue();
    }
    assertThat(coveredEnd).isEqualTo(end);
    assertThat(inspectedCount).isEqualTo(20);
  }

  @Test
  void rejectedPayloadIsReported() {
    appendRecords(3);
    long position = fixture.appendSynced(77);
    rejectedLength = 77;
    verifyAll(fixture.log.openVerifier(this));
    assertThat(damagedRanges).containsOnlyKeys(position);
  }

  @Test
  void segmentsRecycledDuringAVerificationAreNotDamage() {
    appendRecords(300);
    Verifier verifier = fixture.log.openVerifier(this);
    verifier.verifyNextPart();
    fixture.log.releaseBefore(fixture.log.getSyncedPosition() - 40_000);
    appendRecords(300);

    assertThat(verifyAll(verifier)).isPositive();
    assertThat(damagedRanges).isEmpty();
  }

  @Test
  void uncachedReadShowsDamageThatTheBufferHides() {
    long position = fixture.appendSynced(100);
    LogFixture.damageLog(fixture.directory, position + FrameFormat.HEADER_BYTES, 1);
    ByteBuf cached = Unpooled.buffer();
    ByteBuf stored = Unpooled.buffer();

    assertThat(fixture.log.read(position, 100, cached)).isTrue();
    assertThat(fixture.log.readUncached(position, 100, stored)).isTrue();
    assertThat(stored).isEqualTo(cached.setByte(0, cached.getByte(0) ^ 1));
  }

  @Test
  void manifestSurvivesDamageToBothCopiesWithAVerificationBetween() {
    appendRecords(3);
    LogFixture.damageFile(fixture.directory, Manifest.FILE_NAME, 20, 1);
    fixture.log.openVerifier(this);
    LogFixture.damageFile(
        fixture.directory, Manifest.FILE_NAME, fixture.directory.getBlockBytes() + 20, 1);

    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      fixture.appendSynced(900);
    }
  }

  /** Returns the number of parts. */
  private static int verifyAll(Verifier verifier) {
    int partCount = 0;
    for (; verifier.getRemainingBytes() > 0; partCount++) {
      verifier.verifyNextPart();
    }
    return partCount;
  }
}
