package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/**
 * Measures the store under idempotency keys: random keys written in checkpoint-sized batches, then
 * lookups of absent ones. Arguments: a scratch directory, the key count and the budget in MiB.
 */
public final class StoreBenchmark {
  private static final int BATCH_KEY_COUNT = 30_000;
  private static final int BATCHES_PER_FLUSH = 10;
  private static final int LOOKUP_COUNT = 500_000;
  private static final int KEY_BYTES = 24;
  private static final int VALUE_BYTES = 40;

  private final SplittableRandom random = new SplittableRandom(1);

  public static void main(String[] arguments) throws Exception {
    Path root = Files.createTempDirectory(Path.of(arguments[0]), "store-benchmark");
    StorageSettings settings =
        StorageSettings.forMemory(0).withStoreMemoryBytes(Long.parseLong(arguments[2]) << 20);
    try (DataDirectory directory = DataDirectory.open(root, settings, _ -> {})) {
      new StoreBenchmark().measure(directory.getStore(), Long.parseLong(arguments[1]));
    } finally {
      FileTrees.deleteTree(root);
    }
  }

  private void measure(KeyValueStore store, long keyCount) throws Exception {
    long callerStartNanos = getThreadCpuNanos();
    long startNanos = System.nanoTime();
    for (int batchCount = 1; (long) batchCount * BATCH_KEY_COUNT <= keyCount; batchCount++) {
      store.write(
          batch -> {
            for (int index = 0; index < BATCH_KEY_COUNT; index++) {
              batch.put(createBytes(KEY_BYTES), createBytes(VALUE_BYTES));
            }
          });
      if (batchCount % BATCHES_PER_FLUSH == 0) {
        store.flush();
      }
    }
    System.out.printf(
        "put: %.2f us elapsed, %.2f us caller CPU, %.2f us process CPU; write amplification %.1f%n",
        (System.nanoTime() - startNanos) / 1e3 / keyCount,
        (getThreadCpuNanos() - callerStartNanos) / 1e3 / keyCount,
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3 / keyCount,
        readProcessFigure("io", "wchar:") / ((double) keyCount * (KEY_BYTES + VALUE_BYTES)));
    for (int pass = 0; pass < 2; pass++) {
      startNanos = getThreadCpuNanos();
      for (int index = 0; index < LOOKUP_COUNT; index++) {
        assertThat(store.get(createBytes(KEY_BYTES)) == null).isTrue();
      }
      System.out.printf(
          "absent key: %.2f us CPU%n", (getThreadCpuNanos() - startNanos) / 1e3 / LOOKUP_COUNT);
    }
    System.out.printf("peak resident: %d MiB%n", readProcessFigure("status", "VmHWM:") >> 10);
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long readProcessFigure(String fileName, String label) throws Exception {
    String line =
        Files.readAllLines(Path.of("/proc/self", fileName)).stream()
            .filter(text -> text.startsWith(label))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", ""));
  }
}
