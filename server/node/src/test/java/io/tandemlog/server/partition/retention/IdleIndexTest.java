package io.tandemlog.server.partition.retention;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.storage.SpaceCharge.Exemption;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored index of idle streams, compared with a map of their values. */
class IdleIndexTest {
  private static final int PARTITION_ID = 3;
  private static final byte[] END_NAME = {(byte) 0xFF};

  private final MemoryStore store = new MemoryStore();
  private final Map<String, StreamValue> values = new TreeMap<>();
  private long clock;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void indexIsExactWhenCheckpointsInterruptItsBuild(int seed) {
    Random random = new Random(seed);
    RetentionPolicy policy = RetentionPolicy.EMPTY;
    for (int round = 0; round < 8; round++) {
      String prefix = List.of("s", "s1", "s12", "s2").get(round < 2 ? 0 : random.nextInt(4));
      policy =
          policy.withRule(
              prefix,
              round == 0
                  ? null
                  : new RetentionRule(prefix, 0, 0, 0, round == 1 ? 1 : random.nextInt(2), 0));
      do {
        changeRandomStreams(random);
        assertThat(listStreams("s1", "s3").stream().filter(this::exists).toList())
            .isEqualTo(
                values.keySet().stream()
                    .filter(name -> name.matches("s[12].*") && exists(name))
                    .toList());
      } while (!IdleIndex.advanceIndex(
          store, Exemption.RECOVERY, PARTITION_ID, NameRange.listIdleRanges(policy).keySet()));

      long cutoff = clock - 3000;
      Set<String> expectedIdle = new TreeSet<>();
      List<String> expectedListed = new ArrayList<>();
      for (String name : values.keySet()) {
        RetentionRule rule = policy.findMatchingRule(name);
        boolean hasIdleLimit = rule != null && rule.maxIdleMicros() > 0;
        if (hasIdleLimit && StreamAttributes.findLastActivity(values.get(name)) <= cutoff) {
          expectedIdle.add(name);
        }
        if (!hasIdleLimit || exists(name)) {
          expectedListed.add(name);
        }
      }
      assertThat(listIdleStreams(policy, cutoff)).isEqualTo(List.copyOf(expectedIdle));
      assertThat(listStreams("", null))
          .as("expired names are not passed")
          .isEqualTo(expectedListed);
    }

    IdleIndex.advanceIndex(store, Exemption.RECOVERY, PARTITION_ID, Set.of());
    assertThat(
            store.containsAny(
                StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE),
                StoreKeys.getTableStart(PARTITION_ID, PartitionKeys.RETENTION_TABLE + 1)))
        .isFalse();
  }

  private void changeRandomStreams(Random random) {
    IdleIndex index = new IdleIndex(store, PARTITION_ID);
    store.write(
        batch -> {
          random
              .ints(0, 12_000)
              .distinct()
              .limit(3000)
              .forEach(
                  id -> {
                    StreamValue value =
                        StreamValue.newBuilder()
                            .setNextOffset(1)
                            .setStartOffset(random.nextInt(3) == 0 ? 1 : 0)
                            .setLastTimestamp(++clock)
                            .build();
                    StreamName name = new StreamName(("s" + id).getBytes(UTF_8));
                    values.put(name.toString(), value);
                    batch.put(
                        PartitionKeys.getStreamKey(PARTITION_ID, name),
                        StreamValueCodec.encode(value));
                    index.updateStream(batch, name, value);
                  });
          index.storeRanges(batch);
        });
  }

  private boolean exists(String name) {
    return values.get(name).getStartOffset() == 0;
  }

  private List<String> listStreams(String startName, String endName) {
    List<String> names = new ArrayList<>();
    new IdleIndex(store, PARTITION_ID)
        .scanStreams(
            startName.getBytes(UTF_8),
            endName == null ? END_NAME : endName.getBytes(UTF_8),
            (name, _) -> names.add(name.toString()));
    return names;
  }

  private List<String> listIdleStreams(RetentionPolicy policy, long cutoff) {
    IdlePass pass = new IdlePass(policy, _ -> cutoff);
    List<String> names = new ArrayList<>();
    while (!pass.isFinished()) {
      pass.selectStreams(new IdleIndex(store, PARTITION_ID))
          .candidates()
          .forEach(candidate -> names.add(candidate.name().toString()));
    }
    return names.stream().sorted().toList();
  }
}
