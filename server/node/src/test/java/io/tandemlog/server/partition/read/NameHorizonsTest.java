package io.tandemlog.server.partition.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NameHorizonsTest {
  private final NameHorizons horizons = new NameHorizons();

  @Test
  void mergedRangesCoverEveryNameAndNoOtherPrefix() {
    Random random = new Random(1);
    String[] names = new String[2000];
    for (int timestamp = 1; timestamp < names.length; timestamp++) {
      names[timestamp] = (random.nextBoolean() ? "inbox/" : "session/") + random.nextInt(100_000);
      horizons.addTimestamp(names[timestamp].getBytes(UTF_8), timestamp);
    }

    for (int timestamp = 1; timestamp < names.length; timestamp++) {
      assertThat(mayHaveTimestampAbove(names[timestamp], names[timestamp], timestamp - 1)).isTrue();
    }
    assertThat(mayHaveTimestampAbove("a", "z", names.length - 2)).isTrue();
    assertThat(mayHaveTimestampAbove("a", "z", names.length - 1)).isFalse();
    assertThat(mayHaveTimestampAbove("job/", "job/z", 0)).isFalse();
  }

  private boolean mayHaveTimestampAbove(String firstName, String lastName, long timestamp) {
    return horizons.mayHaveTimestampAbove(
        firstName.getBytes(UTF_8), lastName.getBytes(UTF_8), timestamp);
  }
}
