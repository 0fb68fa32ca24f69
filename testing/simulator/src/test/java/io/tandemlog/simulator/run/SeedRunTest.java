package io.tandemlog.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The quick subset of the seeds. {@code bin/simulate --seeds N --trace} replays a failure. */
class SeedRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void seedKeepsEveryPromise(long seed) {
    SeedResult result = SeedRun.runSeed(seed);
    if (result.failure() != null) {
      throw new AssertionError("seed " + seed + " failed", result.failure());
    }
    assertThat(result.counts()).containsKey("client.committed");
  }

  @Test
  void seedReplaysExactly() {
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 1; seed <= 3; seed++) {
      SeedResult result = SeedRun.runSeed(seed);
      assertThat(SeedRun.runSeed(seed)).isEqualTo(result);
      traceHashes.add(result.traceHash());
    }
    assertThat(traceHashes).hasSize(3);
  }
}
