package io.tandemlog.simulator.cluster;

import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Creates partition maps with unequal ranges, whose ids are sparse and not in hash order. */
public final class RandomPartitions {
  private RandomPartitions() {}

  public static PartitionMap createMap(RandomGenerator random, int partitionCount) {
    // Ids from 128 on need a second byte in a varint.
    int idLimit = (random.nextInt(4) == 0 ? 200 : 1) + 2 * partitionCount;
    int[] ids = random.ints(0, idLimit).distinct().limit(partitionCount).toArray();
    long[] ends =
        random
            .longs(1, HashRange.HASH_COUNT)
            .distinct()
            .limit(partitionCount - 1)
            .sorted()
            .toArray();
    Map<Integer, HashRange> rangesById = new TreeMap<>();
    for (int i = 0; i < partitionCount; i++) {
      rangesById.put(
          ids[i],
          new HashRange(
              i == 0 ? 0 : ends[i - 1], i < ends.length ? ends[i] : HashRange.HASH_COUNT));
    }
    return new PartitionMap(rangesById);
  }
}
