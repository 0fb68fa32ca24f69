package io.tandemlog.server.control.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private final CongestionDetector detector = new CongestionDetector();

  @Test
  void congestionSpansTheSecondsInWhichItsQueuesAreAtOneLink() {
    for (int round = 0; round < 10; round++) {
      recordBaseline(70, 4);
      recordBaseline(4, 12);
      assertThat(detector.isCongested()).isTrue();
    }

    recordBaseline(4, 30);
    assertThat(detector.isCongested()).isFalse();
  }

  @Test
  void shortCongestionEndsSoon() {
    recordBaseline(200, 1);
    recordBaseline(4, 4);

    assertThat(detector.isCongested()).isFalse();
  }

  @Test
  void constantDistanceIsNoCongestion() {
    recordBaseline(80, 70);

    assertThat(detector.isCongested()).isFalse();
  }

  private void recordBaseline(int baselineMillis, int seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      detector.recordBaseline(1000 * baselineMillis);
    }
  }
}
