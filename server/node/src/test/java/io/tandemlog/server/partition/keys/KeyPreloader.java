package io.tandemlog.server.partition.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Adds idempotency keys to the store of a stopped node, through the code that checkpoints use. The
 * keys belong to no real transaction. Key {@code N} is {@code call-} and {@code N} times an odd
 * constant in hexadecimal; key 0 of sender {@code preloaded-0} is {@code call-0}.
 *
 * <p>Arguments: the data directory, the partition count and the key count. See {@code
 * bin/bench-stored-keys}.
 */
public final class KeyPreloader {
  /** As many as a partition of 48 settles between two checkpoints at 120,000 commits per second. */
  private static final int CHECKPOINT_KEY_COUNT = 30_000;

  private static final int CHECKPOINTS_PER_FLUSH = 16;
  private static final int SENDER_COUNT = 300_000;

  private KeyPreloader() {}

  public static void main(String[] arguments) throws IOException {
    StorageSettings settings = StorageSettings.forMemory(16L << 30);
    try (DataDirectory directory = DataDirectory.open(Path.of(arguments[0]), settings, _ -> {})) {
      preloadKeys(
          directory.getStore(), Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
    }
  }

  private static void preloadKeys(KeyValueStore store, int partitionCount, long keyCount) {
    PartitionMap partitions = PartitionMap.createUniform(partitionCount);
    BlockPool pool = new BlockPool();
    List<KeyTable> tables = new ArrayList<>();
    List<List<StreamName>> senders = new ArrayList<>();
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      tables.add(new KeyTable(partitionId, pool));
      tables.getLast().getStored().restore(store, 0);
      senders.add(new ArrayList<>());
    }
    for (int i = 0; i < SENDER_COUNT; i++) {
      StreamName sender = new StreamName(("preloaded-" + i).getBytes(UTF_8));
      senders.get(sender.getPartition(partitions)).add(sender);
    }

    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    KeyPolicy policy = new KeyPolicy(nowMicros, 0, TimeUnit.DAYS.toMicros(1), 0);
    Random random = new Random(1);
    long partitionKeyCount = Math.ceilDiv(keyCount, partitionCount);
    int checkpointCount = 0;
    for (long start = 0; start < partitionKeyCount; start += CHECKPOINT_KEY_COUNT) {
      for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
        KeyTable table = tables.get(partitionId);
        List<StreamName> candidates = senders.get(partitionId);
        for (long i = start; i < Math.min(start + CHECKPOINT_KEY_COUNT, partitionKeyCount); i++) {
          StreamName sender = candidates.get((int) (i % candidates.size()));
          byte[] key = ("call-" + Long.toHexString(i * 0x9E3779B97F4A7C15L)).getBytes(UTF_8);
          long[] offsets = {random.nextInt(1000), random.nextInt(100_000)};
          table.add(
              IdempotencyKey.createScopedName(sender.getBytes(), key),
              new KeyResult(nowMicros - random.nextInt(10_000_000), random.nextLong(), offsets));
        }
        store.write(table.startCheckpoint(policy));
        table.finishCheckpoint();
        if (++checkpointCount % CHECKPOINTS_PER_FLUSH == 0) {
          store.flush();
        }
      }
    }
    store.flush();
  }
}
