package io.tandemlog.server.control.clock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.control.clock.WallClockSamples.OffsetRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallClockSamplesTest {
  private final WallClockSamples samples = new WallClockSamples();

  @Test
  void rangeNeedsFreshSamplesOfAMajority() {
    samples.recordSample(1, 100, 0, 0);
    assertThat(samples.findMajorityRange(3, 0)).isNull();
    samples.recordSample(2, 900, 0, 0);
    assertThat(samples.findMajorityRange(3, 0)).isEqualTo(new OffsetRange(100, 900));
    samples.recordSample(3, 200, 0, 0);
    assertThat(samples.findMajorityRange(3, 0)).isEqualTo(new OffsetRange(200, 200));

    assertThat(samples.findMajorityRange(3, WallClockSamples.MIN_LIFETIME_NANOS + 1)).isNull();
  }

  @Test
  void roundTripWidensTheRange() {
    samples.recordSample(1, 100, 10_000, 30_000);

    assertThat(samples.findMajorityRange(1, 30_000)).isEqualTo(new OffsetRange(70, 90));
  }

  /** Probes reach 33 of the reachable nodes a second, in turn, for a period of 300 s. */
  @ParameterizedTest
  @CsvSource({"1000, 500, 0", "600, 500, 0", "1000, 501, 1", "600, 501, 1"})
  void onlyAMajorityOfAThousandNodesRaisesTheOffset(
      int upCount, int aheadCount, long expectedOffsetMicros) {
    int probeCount = 0;
    for (long second = 0; second < 331; second++) {
      long nowNanos = second * 1_000_000_000;
      for (int i = 0; i < 33; i++) {
        int nodeId = probeCount++ % upCount;
        long wallMicros = nowNanos / 1000 + (nodeId < aheadCount ? 1 : 0);
        samples.recordSample(nodeId, wallMicros, nowNanos, nowNanos);
      }
      if (probeCount >= upCount) {
        OffsetRange range = requireNonNull(samples.findMajorityRange(1000, nowNanos));
        assertThat(range.lowMicros()).isEqualTo(expectedOffsetMicros);
      }
    }
  }
}
