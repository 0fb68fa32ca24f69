package io.tandemlog.server.control.clock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.control.clock.WallClockSamples.OffsetRange;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallClockSamplesTest {
  private final WallClockSamples samples = new WallClockSamples();

  @Test
  void rangeNeedsFreshSamplesOfAMajority() {
    samples.recordSample(1, 100, 0, 0);
    assertThat(samples.findMajorityRange(3, 3, 0)).isNull();
    samples.recordSample(2, 900, 0, 0);
    assertThat(samples.findMajorityRange(3, 3, 0)).isEqualTo(new OffsetRange(100, 900));
    samples.recordSample(3, 200, 0, 0);
    assertThat(samples.findMajorityRange(3, 3, 0)).isEqualTo(new OffsetRange(200, 200));

    assertThat(samples.findMajorityRange(3, 3, WallClockSamples.LIFETIME_NANOS + 1)).isNull();
  }

  @Test
  void roundTripWidensTheRange() {
    samples.recordSample(1, 100, 10_000, 30_000);

    assertThat(samples.findMajorityRange(1, 1, 30_000)).isEqualTo(new OffsetRange(70, 90));
  }

  /** Probes reach 33 random nodes a second, for a period of 300 s. */
  @ParameterizedTest
  @CsvSource({"1000, 490, 0", "600, 450, 0", "1000, 700, 1", "600, 600, 1"})
  void onlyAMajorityOfAThousandNodesRaisesAPeriodsLowestOffset(
      int upCount, int aheadCount, long expectedOffsetMicros) {
    Random random = new Random(1);
    long lowestOffsetMicros = Long.MAX_VALUE;
    for (long second = 0; second < 304; second++) {
      long nowNanos = second * 1_000_000_000;
      for (int i = 0; i < 33; i++) {
        int nodeId = random.nextInt(upCount);
        long wallMicros = nowNanos / 1000 + (nodeId < aheadCount ? 1 : 0);
        samples.recordSample(nodeId, wallMicros, nowNanos, nowNanos);
      }
      if (nowNanos >= WallClockSamples.LIFETIME_NANOS) {
        OffsetRange range = requireNonNull(samples.findMajorityRange(1000, upCount, nowNanos));
        lowestOffsetMicros = Math.min(lowestOffsetMicros, range.lowMicros());
      }
    }

    assertThat(lowestOffsetMicros).isEqualTo(expectedOffsetMicros);
  }
}
