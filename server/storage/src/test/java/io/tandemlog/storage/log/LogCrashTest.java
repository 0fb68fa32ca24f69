package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.TestRecords;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Runs random operations that a power loss or a process kill interrupts at any I/O call, recovery
 * included. Every recovery must return a prefix of the appended records with all the synced ones.
 */
class LogCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("tandem.storage.seeds", 1500);

  @Test
  void recoveryReturnsAPrefixWithEverySyncedRecord() {
    int lostRecordCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        lostRecordCount += new CrashRun(seed).runCrashes();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(lostRecordCount).as("unsynced records that crashes removed").isPositive();
  }

  private static final class CrashRun {
    private final LogFixture fixture = new LogFixture();
    private final NavigableMap<Long, ByteBuffer> expected = fixture.records.getAll();
    private final SplittableRandom random;

    /** Equal sizes put new frames exactly where discarded ones were. */
    private final boolean hasEqualSizes;

    private long syncedPosition;
    private long releasedPosition;

    CrashRun(int seed) {
      random = new SplittableRandom(seed);
      hasEqualSizes = random.nextBoolean();
    }

    int runCrashes() {
      int lostRecordCount = 0;
      for (int round = 0; round < 8; round++) {
        fixture.directory.failAfter(random.nextInt(120));
        try {
          lostRecordCount += recoverAndCheck();
          for (int step = random.nextInt(100); step > 0; step--) {
            runRandomOperation(fixture.log);
          }
        } catch (UncheckedIOException e) {
          assertThat(e).hasMessageContaining("injected");
        }
        if (random.nextInt(3) > 0) {
          fixture.directory.crash(random);
        }
        fixture.directory.clearFailures();
      }
      return lostRecordCount + recoverAndCheck();
    }

    private int recoverAndCheck() {
      SegmentedLog log = LogFixture.openLog(fixture.directory);
      Long checkpoint = expected.ceilingKey(random.nextLong(releasedPosition, syncedPosition + 1));
      long from =
          checkpoint != null && checkpoint < syncedPosition && random.nextBoolean()
              ? checkpoint
              : 0;
      NavigableMap<Long, ByteBuffer> recovered = TestRecords.recover(log, from);
      fixture.log = log;

      long end = log.getEndPosition();
      assertThat(end).isGreaterThanOrEqualTo(syncedPosition);
      assertThat(log.getStartPosition())
          .isLessThanOrEqualTo(Math.max(releasedPosition, fixture.directory.getBlockBytes()));
      int lostRecordCount = expected.tailMap(end).size();
      expected.tailMap(end).clear();
      expected.headMap(log.getStartPosition()).clear();
      assertThat(recovered).isEqualTo(expected.tailMap(from));
      syncedPosition = end;
      return lostRecordCount;
    }

    private void runRandomOperation(SegmentedLog log) {
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> fixture.records.append(log, chooseLength());
        case 4, 5, 6 -> log.writeBatch();
        case 7 -> log.syncBatches();
        case 8 -> log.writeMark();
        case 9 -> log.prepareSegment();
        case 10 -> {
          releasedPosition = random.nextLong(releasedPosition, syncedPosition + 1);
          log.releaseBefore(releasedPosition);
        }
        default -> {
          var entry =
              expected.ceilingEntry(random.nextLong(releasedPosition, log.getEndPosition() + 1));
          if (entry != null) {
            assertThat(TestRecords.readRecord(log, entry.getKey(), entry.getValue().remaining()))
                .isEqualTo(entry.getValue());
          }
        }
      }
      syncedPosition = log.getSyncedPosition();
    }

    private int chooseLength() {
      if (hasEqualSizes) {
        return 512 - FrameFormat.HEADER_BYTES;
      }
      return random.nextInt(
          random.nextInt(4) == 0 ? LogFixture.SETTINGS.getMaxRecordBytes() + 1 : 600);
    }
  }
}
