package io.tandemlog.simulator.run;

import io.tandemlog.simulator.runtime.Scheduler;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bin/simulate --rollouts --seeds N --trace} replays a failure. */
class RolloutRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void signalApprovesNoHarmfulStep(long seed) {
    SeedResult result = RolloutRun.runSeed(seed, new Scheduler(seed), OptionalInt.empty());
    if (result.failure() != null) {
      throw new AssertionError("seed " + seed + " failed", result.failure());
    }
  }
}
