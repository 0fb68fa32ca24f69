package io.tandemlog.server.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputLimitTest {
  @Test
  void limitRisesWithinABurstAndFallsWithTheRate() {
    List<Integer> limits = new ArrayList<>();
    OutputLimit limit = new OutputLimit(limits::add, 0);
    for (int count = 0; count < 100; count++) {
      limit.recordWrite(64 << 10, 0);
    }
    assertThat(limits).containsExactly(64 << 10, 128 << 10, 256 << 10, 512 << 10);

    limits.clear();
    for (int millis = 100; millis <= 5000; millis += 100) {
      limit.recordWrite(64 << 10, MILLISECONDS.toNanos(millis));
    }
    assertThat(limits).containsExactly(64 << 10);
  }
}
