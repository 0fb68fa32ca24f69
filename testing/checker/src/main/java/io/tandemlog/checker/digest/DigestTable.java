package io.tandemlog.checker.digest;

import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * For each bucket of streams, the acknowledged records minus the records found by one kind of
 * reader, as a count and a hash sum. Summed over all machines, every bucket must be zero.
 */
final class DigestTable {
  private static final int BUCKET_BYTES = 2 * Long.BYTES + 1;

  private final String readerName;
  private final long[] counts;
  private final long[] hashSums;
  private final BitSet excludedBuckets = new BitSet();

  DigestTable(String readerName, int bucketCount) {
    this.readerName = readerName;
    counts = new long[bucketCount];
    hashSums = new long[bucketCount];
  }

  void add(int stream, long recordCount, long hashSum) {
    counts[stream % counts.length] += recordCount;
    hashSums[stream % counts.length] += hashSum;
  }

  void exclude(int stream) {
    excludedBuckets.set(stream % counts.length);
  }

  int getExcludedBucketCount() {
    return excludedBuckets.cardinality();
  }

  int getEncodedLength() {
    return counts.length * BUCKET_BYTES;
  }

  void encode(ByteBuffer output) {
    for (int bucket = 0; bucket < counts.length; bucket++) {
      output.putLong(counts[bucket]).putLong(hashSums[bucket]);
      output.put((byte) (excludedBuckets.get(bucket) ? 1 : 0));
    }
  }

  void addEncoded(ByteBuffer input) {
    for (int bucket = 0; bucket < counts.length; bucket++) {
      add(bucket, input.getLong(), input.getLong());
      if (input.get() != 0) {
        exclude(bucket);
      }
    }
  }

  void verify(int streamCount, Violations violations) {
    for (int bucket = 0; bucket < counts.length; bucket++) {
      long count = counts[bucket];
      if (excludedBuckets.get(bucket) || (count == 0 && hashSums[bucket] == 0)) {
        continue;
      }
      String subject =
          (streamCount > counts.length
                  ? "streams " + bucket + " modulo " + counts.length
                  : "stream " + bucket)
              + ": "
              + readerName;
      if (count > 0) {
        violations.add(
            Violations.Kind.MISSING_RECORD,
            subject + " found " + count + " fewer records than were acknowledged");
      } else if (count < 0) {
        violations.add(
            Violations.Kind.EXTRA_RECORD,
            subject + " found " + -count + " more records than were acknowledged");
      } else {
        violations.add(
            Violations.Kind.MISMATCH,
            subject + " found other offsets, timestamps or identities than were acknowledged");
      }
    }
  }
}
