package io.tandemlog.server.partition.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvictedStreamsTest {
  @ParameterizedTest
  @ValueSource(ints = {1 << 10, 50 << 10, 3 << 20})
  void takenStateIsTheLastOneOfItsOwnerAndName(int limitBytes) {
    EvictedStreams cache = new EvictedStreams(limitBytes);
    Map<List<Integer>, byte[]> expectedStates = new HashMap<>();
    Random random = new Random(limitBytes);
    int hitCount = 0;
    for (int count = 0; count < 50_000; count++) {
      int ownerId = 100 * random.nextInt(3);
      int nameIndex = random.nextInt(limitBytes >> 8);
      byte[] taken = cache.takeState(ownerId, createName(nameIndex));
      if (taken != null) {
        assertThat(taken).isEqualTo(expectedStates.get(List.of(ownerId, nameIndex)));
        hitCount++;
      }
      byte[] state = new byte[random.nextInt(270)];
      random.nextBytes(state);
      expectedStates.put(List.of(ownerId, nameIndex), state);
      cache.putState(
          ownerId, createName(nameIndex), new ArrayWriter().writeRange(state, 0, state.length));
    }

    assertThat(hitCount).isGreaterThan(10_000);
    assertThat(cache.getAllocatedBytes()).isLessThanOrEqualTo(limitBytes);
  }

  @Test
  void memoryGrowsWithTheEntriesAndLosesNoneBelowTheLimit() {
    EvictedStreams cache = new EvictedStreams(64 << 20);
    assertThat(cache.getAllocatedBytes()).isZero();

    for (int index = 0; index < 20_000; index++) {
      cache.putState(0, createName(index), new ArrayWriter().writeLong(index));
    }

    assertThat(cache.getAllocatedBytes()).isLessThanOrEqualTo(4 << 20);
    assertThat(IntStream.range(0, 20_000)).allMatch(i -> cache.takeState(0, createName(i)) != null);
    assertThat(cache.takeState(0, createName(0))).isNull();
  }

  private static StreamName createName(int index) {
    return new StreamName(("agent-" + index).getBytes(UTF_8));
  }
}
