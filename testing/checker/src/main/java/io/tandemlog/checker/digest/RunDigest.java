package io.tandemlog.checker.digest;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Compares what was acknowledged with what the cluster holds, what each stream's owner received,
 * and what observers received. Each machine adds its own part; the parts are merged by addition.
 * Not thread-safe.
 */
public final class RunDigest {
  private final int streamCount;
  private final DigestTable stored;
  private final DigestTable delivered;
  private final DigestTable observed;
  private final List<DigestTable> tables;

  /** With {@code bucketCount} equal to {@code streamCount}, a violation names its stream. */
  public RunDigest(int streamCount, int bucketCount) {
    this.streamCount = streamCount;
    stored = new DigestTable("stat", bucketCount);
    delivered = new DigestTable("the owner", bucketCount);
    observed = new DigestTable("observers", bucketCount);
    tables = List.of(stored, delivered, observed);
  }

  /**
   * Adds one machine's acknowledgements.
   *
   * @param observerCounts for a stream, how many follows on all machines together are passed to
   *     {@link #addObserved} or {@link #excludeObserved}
   */
  public void addAcknowledged(AcknowledgedRecords records, IntUnaryOperator observerCounts) {
    for (int stream = 0; stream < records.getStreamCount(); stream++) {
      long recordCount = records.getRecordCount(stream);
      long hashSum = records.getHashSum(stream);
      int observerCount = observerCounts.applyAsInt(stream);
      stored.add(stream, recordCount, 0);
      delivered.add(stream, recordCount, hashSum);
      observed.add(stream, observerCount * recordCount, observerCount * hashSum);
    }
  }

  /** Adds a stream's next offset after the load. One machine does so for each stream. */
  public void addStored(int stream, long nextOffset) {
    stored.add(stream, -nextOffset, 0);
  }

  /** Adds a follow or a read of a whole stream. One machine does so for each stream. */
  public void addDelivered(FollowCheck follow) {
    delivered.add(follow.getStream(), -follow.getRecordCount(), -follow.getHashSum());
  }

  public void addObserved(FollowCheck follow) {
    observed.add(follow.getStream(), -follow.getRecordCount(), -follow.getHashSum());
  }

  /** Declares that nobody has read the whole of {@code stream}. */
  public void excludeDelivered(int stream) {
    delivered.exclude(stream);
  }

  /** Declares that an observer has not read the whole of {@code stream}. */
  public void excludeObserved(int stream) {
    observed.exclude(stream);
  }

  /** Declares that a transaction on {@code stream} has an unknown outcome. */
  public void excludeUnknown(int stream) {
    tables.forEach(table -> table.exclude(stream));
  }

  /** Returns the number of buckets whose delivered records {@link #verify} does not compare. */
  public int getExcludedDeliveredCount() {
    return delivered.getExcludedBucketCount();
  }

  /** Returns the number of buckets whose observed records {@link #verify} does not compare. */
  public int getExcludedObservedCount() {
    return observed.getExcludedBucketCount();
  }

  /**
   * Returns the digest, compressed: the buckets of a single machine are zero unless they differ.
   */
  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(getEncodedLength());
    tables.forEach(table -> table.encode(output));
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream deflater = new DeflaterOutputStream(compressed)) {
      deflater.write(output.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** Adds the result of {@link #encode} of a digest with the same number of buckets. */
  public void addEncoded(byte[] compressed) {
    byte[] encoded;
    try (InputStream inflater = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      encoded = inflater.readNBytes(getEncodedLength() + 1);
    } catch (IOException e) {
      throw new IllegalArgumentException("the digest is damaged: " + e.getMessage(), e);
    }
    if (encoded.length != getEncodedLength()) {
      throw new IllegalArgumentException(
          "the digest has " + encoded.length + " bytes; expected " + getEncodedLength());
    }
    ByteBuffer input = ByteBuffer.wrap(encoded);
    tables.forEach(table -> table.addEncoded(input));
  }

  private int getEncodedLength() {
    return tables.size() * stored.getEncodedLength();
  }

  /** Reports each bucket that differs. Call it once every machine's part has been added. */
  public void verify(Violations violations) {
    tables.forEach(table -> table.verify(streamCount, violations));
  }
}
