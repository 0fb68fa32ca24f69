package io.tandemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SequenceMapTest {
  private final SequenceMap<String> map = new SequenceMap<>();

  @Test
  void agreesWithASortedMap() {
    Random random = new Random(1);
    TreeMap<Long, String> expected = new TreeMap<>();
    for (int step = 0; step < 30_000; step++) {
      int targetSize = new int[] {3, 0, 200, 20, 700, 5}[step / 1250 % 6];
      if (random.nextInt(2 * targetSize + 1) >= expected.size()) {
        String value = "value " + step;
        expected.put(map.addValue(value), value);
      } else {
        // Most removals are of recent sequences, so that old values remain behind them.
        long distance = random.nextInt(random.nextInt(20) == 0 ? 5000 : 30);
        Long sequence = expected.floorKey(map.getNextSequence() - distance);
        sequence = sequence == null ? expected.firstKey() : sequence;
        expected.remove(sequence);
        map.removeValue(sequence);
      }
      long probe = map.getNextSequence() + 20 - random.nextInt(step % 2 == 0 ? 60 : 3000);
      assertThat(map.findValue(probe)).isEqualTo(expected.get(probe));
      assertThat(map.isEmpty()).isEqualTo(expected.isEmpty());
      assertThat(map.getLowestSequence())
          .isEqualTo(expected.isEmpty() ? map.getNextSequence() : expected.firstKey());
      if (step % 100 == 0) {
        assertThat(map.streamValues()).containsExactlyElementsOf(expected.values());
      }
    }
  }

  @Test
  void oldValueDoesNotGrowTheRing() {
    long oldSequence = map.addValue("old");
    int slotCount = map.getSlotCount();
    for (int i = 0; i < 100_000; i++) {
      map.removeValue(map.addValue("new"));
    }
    assertThat(map.getSlotCount()).isEqualTo(slotCount);
    assertThat(map.getLowestSequence()).isEqualTo(oldSequence);
    assertThat(map.findValue(oldSequence)).isEqualTo("old");
  }
}
