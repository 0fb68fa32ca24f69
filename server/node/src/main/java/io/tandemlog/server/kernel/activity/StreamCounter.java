package io.tandemlog.server.kernel.activity;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.StreamRate;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds the streams with the most records, by the Misra-Gries algorithm. The counts are exact for
 * up to {@link #CAPACITY} streams. Beyond that, a count is never too high, and lacks at most one
 * record per {@link #CAPACITY} records of all streams.
 */
final class StreamCounter {
  static final int CAPACITY = 2048;

  final long startNanos;

  private long totalRecordCount;

  @SuppressWarnings("UndefinedEquals") // The strategy compares the contents of the arrays.
  private final Map<byte[], Counts> countsByName =
      new Object2ObjectOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);

  /** The rate of all streams, and the highest rates of single ones in descending order. */
  record Rates(double recordsPerSecond, List<StreamRate> busiestStreams) {}

  private static final class Counts {
    /** {@code recordCount} minus the decrements. The entry is evicted at 0. */
    long weight;

    long recordCount;
    long byteCount;
  }

  StreamCounter(long startNanos) {
    this.startNanos = startNanos;
  }

  /** {@code name} must not change after this call. */
  void addRecord(byte[] name, int length) {
    totalRecordCount++;
    Counts counts = countsByName.get(name);
    if (counts == null) {
      if (countsByName.size() == CAPACITY) {
        // Each decrement undoes one increment, so the amortized cost per record is constant.
        countsByName.values().removeIf(other -> --other.weight == 0);
        return;
      }
      counts = new Counts();
      countsByName.put(name, counts);
    }
    counts.weight++;
    counts.recordCount++;
    counts.byteCount += length;
  }

  /** Returns the rates from {@link #startNanos} to {@code endNanos}. */
  Rates computeRates(long endNanos) {
    double seconds = (endNanos - startNanos) / 1e9;
    List<StreamRate> busiestStreams =
        countsByName.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().recordCount))
            .limit(ActivityScope.MAX_STREAM_COUNT)
            .map(
                entry ->
                    StreamRate.newBuilder()
                        .setName(ByteString.copyFrom(entry.getKey()))
                        .setRecordsPerSecond(entry.getValue().recordCount / seconds)
                        .setBytesPerSecond(entry.getValue().byteCount / seconds)
                        .build())
            .toList();
    return new Rates(totalRecordCount / seconds, busiestStreams);
  }
}
