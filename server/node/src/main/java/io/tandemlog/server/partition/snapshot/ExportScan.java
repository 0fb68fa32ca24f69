package io.tandemlog.server.partition.snapshot;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.retention.RetentionIndex;
import io.tandemlog.storage.KeyValueReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A range of keys to export. Of its index chunks, it covers only those whose first timestamp is
 * from {@code minTimestamp} to {@code maxTimestamp}, both inclusive.
 */
@SuppressWarnings("ArrayRecordComponent")
record ExportScan(byte[] startKey, byte[] endKey, long minTimestamp, long maxTimestamp) {
  /** Expiring records are sent in this many groups by age. Each costs a scan of their index. */
  private static final int WINDOW_COUNT = 8;

  private static final int MAX_SAMPLE_COUNT = 1024;

  /**
   * Returns scans that cover a partition's streams, chunks, keys and uploads once. The records that
   * retention will trim first come first, so that an export stays ahead of the cleaner. Blocks.
   */
  static List<ExportScan> listScans(KeyValueReader store, int partitionId) {
    List<List<ExportScan>> expiringScans = new ArrayList<>();
    List<ExportScan> otherScans = new ArrayList<>();
    byte[] nextKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE);
    for (var names : RetentionIndex.listExpiringNames(store, partitionId)) {
      byte[] startKey = PartitionKeys.getChunkKey(partitionId, names.start(), 0);
      otherScans.add(ofKeys(nextKey, startKey));
      nextKey = PartitionKeys.getChunkKey(partitionId, names.end(), 0);
      expiringScans.add(ofKeys(startKey, nextKey).divideByAge(store));
    }
    otherScans.add(ofKeys(nextKey, StoreKeys.getTableStart(partitionId, PartitionKeys.END_TABLE)));
    otherScans.add(
        ofKeys(
            StoreKeys.getTableStart(partitionId, PartitionKeys.UPLOAD_TABLE),
            StoreKeys.getTableStart(partitionId, PartitionKeys.UPLOAD_TABLE + 1)));
    // The range whose oldest records are the youngest has the shortest retention.
    expiringScans.sort(Comparator.comparingLong(scans -> -scans.getFirst().maxTimestamp));
    expiringScans.add(otherScans);
    return expiringScans.stream().flatMap(List::stream).toList();
  }

  boolean coversChunk(byte[] value) {
    long timestamp = IndexChunk.decodeFirstTimestamp(value);
    return timestamp >= minTimestamp && timestamp <= maxTimestamp;
  }

  private static ExportScan ofKeys(byte[] startKey, byte[] endKey) {
    return new ExportScan(startKey, endKey, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Divides this range of chunks into scans of similar size, the oldest first. */
  private List<ExportScan> divideByAge(KeyValueReader store) {
    TimestampSampler sampler = new TimestampSampler();
    store.scan(startKey, endKey, (_, value) -> sampler.addChunk(value));
    long[] sorted = sampler.samples.longStream().sorted().toArray();
    List<ExportScan> scans = new ArrayList<>();
    long nextTimestamp = Long.MIN_VALUE;
    for (int window = 1; window < WINDOW_COUNT && sorted.length > 0; window++) {
      long quantile = sorted[window * sorted.length / WINDOW_COUNT];
      if (quantile >= nextTimestamp) {
        scans.add(new ExportScan(startKey, endKey, nextTimestamp, quantile));
        nextTimestamp = quantile + 1;
      }
    }
    scans.add(new ExportScan(startKey, endKey, nextTimestamp, Long.MAX_VALUE));
    return scans;
  }

  /** Keeps the first timestamp of every {@code stride}th chunk. */
  private static final class TimestampSampler {
    final LongArrayList samples = new LongArrayList();
    private long stride = 1;
    private long chunkCount;

    boolean addChunk(byte[] value) {
      if (chunkCount++ % stride == 0) {
        samples.add(IndexChunk.decodeFirstTimestamp(value));
        if (samples.size() == MAX_SAMPLE_COUNT) {
          for (int index = 0; index < MAX_SAMPLE_COUNT / 2; index++) {
            samples.set(index, samples.getLong(2 * index));
          }
          samples.size(MAX_SAMPLE_COUNT / 2);
          stride *= 2;
        }
      }
      return true;
    }
  }
}
