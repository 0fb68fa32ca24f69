package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogUsageTest {
  private static final int BLOCK = 4096;

  private static void fill(LogUsage usage, int firstBlock, int endBlock) {
    for (int block = firstBlock; block < endBlock; block++) {
      usage.addRecord((long) block * BLOCK, BLOCK);
    }
  }

  @Test
  void stopsAtTheEdgeOfTheLiveRegion() {
    LogUsage usage = new LogUsage(0, 1000 * BLOCK);
    fill(usage, 900, 1000);

    assertThat(usage.findBestEnd(8)).isEqualTo(900 * BLOCK);
    assertThat(usage.hasLiveBytesBefore(900 * BLOCK)).isFalse();
  }

  @Test
  void movesOldRecordsOnlyWhenThatFreesEnough() {
    LogUsage usage = new LogUsage(0, 100 * BLOCK);
    fill(usage, 0, 20);

    assertThat(usage.findBestEnd(8)).isZero();
    assertThat(usage.findBestEnd(2)).isEqualTo(100 * BLOCK);
    assertThat(usage.limitEnd(100 * BLOCK, 5 * BLOCK)).isEqualTo(5 * BLOCK);
  }

  @Test
  void neverPassesAPinnedPosition() {
    LogUsage usage = new LogUsage(0, 100 * BLOCK);
    usage.pin(10 * BLOCK + 1);

    assertThat(usage.findBestEnd(8)).isEqualTo(10 * BLOCK);
  }
}
