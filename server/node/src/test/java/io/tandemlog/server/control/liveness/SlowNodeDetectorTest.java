package io.tandemlog.server.control.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeDetectorTest {
  /** The other nodes have a delay of 10 ms and a CPU wait of 15%. A tick is 100 ms. */
  @ParameterizedTest
  @CsvSource({
    // A high CPU wait alone
    "1, 10, 50, 100, true",
    "4, 10, 50, 100, false",
    // A moderate delay
    "1, 35, 15, 100, true",
    "4, 35, 15, 100, false",
    // A high delay for 2 s, and for 4 s
    "1, 100, 50, 20, true",
    "4, 100, 50, 20, false",
    "4, 100, 50, 40, true"
  })
  void toleranceFactorMultipliesMarginsAndDurations(
      int toleranceFactor, int delayMillis, int cpuWaitPercent, int tickCount, boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> true);
    detector.setToleranceFactor(toleranceFactor);
    for (int nodeId = 2; nodeId <= 20; nodeId++) {
      detector.recordDelay(nodeId, new NodeDelay(10_000, 12, 15, true));
    }
    for (int tick = 0; tick < tickCount; tick++) {
      detector.onTick(
          new NodeDelay(1000 * delayMillis, 12, cpuWaitPercent, true),
          tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }

  @ParameterizedTest
  @CsvSource({
    // A delay below 12 ms is harmless, and a utilization of 60% explains 24 ms.
    "0, 1, 11, 12, 35, false",
    "0, 1, 16, 12, 0, true",
    "0, 1, 24, 60, 0, false",
    "0, 1, 24, 60, 35, true",
    // Idle slow nodes neither lower the median of 20 ms, nor leave the limit at 46 ms.
    "0, 20, 50, 12, 0, true",
    "6, 20, 50, 12, 0, false",
    "6, 20, 100, 12, 0, true",
    // All nodes have just become congested.
    "0, 80, 250, 12, 0, false"
  })
  void limitHasAMinimumAndGrowsWithTheUnavailableNodes(
      int slowCount,
      int otherMillis,
      int delayMillis,
      int utilizationPercent,
      int cpuWaitPercent,
      boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> true);
    for (int index = 0; index < 19; index++) {
      boolean isAvailable = index >= slowCount;
      int delayMicros = isAvailable && index >= 4 + slowCount ? 1000 * otherMillis : 500;
      detector.recordDelay(2 + index, new NodeDelay(delayMicros, 12, 0, isAvailable));
    }
    for (int tick = 0; tick < 15; tick++) {
      detector.onTick(
          new NodeDelay(1000 * delayMillis, utilizationPercent, cpuWaitPercent, true),
          tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.getBaselineMicros()).isEqualTo(1000 * otherMillis);
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }

  @ParameterizedTest
  @CsvSource({"48, 0, 15, true", "3, 0, 15, false", "48, 16, 28, false", "48, 16, 35, true"})
  void marginOfTheCpuWaitGrowsWithTheLostCapacity(
      int nodeCount, int slowCount, int cpuWaitPercent, boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> true);
    for (int index = 0; index < nodeCount - 1; index++) {
      detector.recordDelay(2 + index, new NodeDelay(10_000, 20, 0, index >= slowCount));
    }
    for (int tick = 0; tick < 30; tick++) {
      detector.onTick(
          new NodeDelay(10_000, 20, cpuWaitPercent, true), tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }

  @ParameterizedTest
  @CsvSource({"220, 55, false", "600, 55, true", "600, 80, false"})
  void fullNodeShedsInAnOverloadOnlyIfItsDelayIsExtreme(
      int delayMillis, int otherPercent, boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> true);
    for (int nodeId = 2; nodeId <= 6; nodeId++) {
      detector.recordDelay(nodeId, new NodeDelay(70_000, otherPercent, 48, true));
    }
    for (int tick = 0; tick < 15; tick++) {
      detector.onTick(
          new NodeDelay(1000 * delayMillis, 97, 56, true), tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 90, 45, false",
    "3, 90, 25, true",
    "3, 60, 60, true",
    "3, 67, 67, false",
    "20, 90, 60, false",
    "20, 90, 25, true"
  })
  void fullNodeShedsOnlyIfTheOthersCanCarryItsShare(
      int nodeCount, int ownPercent, int otherPercent, boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> true);
    for (int nodeId = 2; nodeId <= nodeCount; nodeId++) {
      detector.recordDelay(nodeId, new NodeDelay(20_000, otherPercent, 2, true));
    }
    for (int tick = 0; tick < 30; tick++) {
      detector.onTick(
          new NodeDelay(70_000, ownPercent, 2, true), tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }

  /** The other nodes are full, and this node's probes of them have timed out. */
  @ParameterizedTest
  @CsvSource({
    "0, 10, 150, false",
    "0, 10, 250, true",
    // All links are saturated.
    "0, 150, 500, false",
    "0, 150, 700, true",
    "0, 250, 2000, false",
    // Another node has shed already.
    "1, 10, 900, false",
    "1, 10, 1100, true"
  })
  void nodeWithAFullLinkShedsWithoutSpareCapacity(
      int slowCount, int otherMillis, int linkMillis, boolean isSlow) {
    SlowNodeDetector detector = new SlowNodeDetector(1, _ -> "a", _ -> false);
    for (int index = 0; index < 5; index++) {
      detector.recordDelay(2 + index, new NodeDelay(1000 * otherMillis, 90, 0, index >= slowCount));
    }
    detector.setLinkDelayMicros(1000L * linkMillis);
    for (int tick = 0; tick < 15; tick++) {
      detector.onTick(
          new NodeDelay(1000 * linkMillis, 20, 0, true), tick * PeerMonitor.INTERVAL_NANOS);
    }
    assertThat(detector.isSlow()).isEqualTo(isSlow);
  }
}
