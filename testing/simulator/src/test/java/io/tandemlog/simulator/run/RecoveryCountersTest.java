package io.tandemlog.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryCountersTest {
  @Test
  void findsEveryCounterThatSeedsReachAndNoCommandName() {
    Set<String> names = RecoveryCounters.findNames();
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(SeedRun.runSeed(seed).counts().keySet())
          .filteredOn(name -> !name.matches("(client|fault|node|workload)\\..*"))
          .isNotEmpty()
          .isSubsetOf(names);
    }
    assertThat(names)
        .containsAll(RecoveryCounters.TESTS_OUTSIDE_SIMULATOR.keySet())
        .contains("connection.evicted.input_limit")
        .doesNotContain("join.form", "token.create")
        .noneMatch(name -> name.endsWith("."));
  }
}
