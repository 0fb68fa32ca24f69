package io.tandemlog.archive.format;

import io.tandemlog.archive.schema.RecordTotals;
import java.util.stream.Stream;

/**
 * Sums up a set of records, in any order and however they are divided into partitions. The digest
 * covers each record's stream, offset, timestamp and length; checksums cover the contents.
 */
public final class RecordCounter {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private long recordCount;
  private long recordBytes;
  private long digest;

  /** {@code nameHash} is the result of {@code Names.hashName}. */
  public void addRecord(long nameHash, long offset, long timestamp, int length) {
    recordCount++;
    recordBytes += length;
    digest += mixBits(mixBits(mixBits(nameHash + offset) + timestamp) + length);
  }

  public void addTotals(RecordTotals totals) {
    recordCount += totals.getRecordCount();
    recordBytes += totals.getRecordBytes();
    digest += totals.getDigest();
  }

  public static RecordTotals sumTotals(Stream<RecordTotals> parts) {
    RecordCounter counter = new RecordCounter();
    parts.forEach(counter::addTotals);
    return counter.getTotals();
  }

  public RecordTotals getTotals() {
    return RecordTotals.newBuilder()
        .setRecordCount(recordCount)
        .setRecordBytes(recordBytes)
        .setDigest(digest)
        .build();
  }

  private static long mixBits(long value) {
    long product = value * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
