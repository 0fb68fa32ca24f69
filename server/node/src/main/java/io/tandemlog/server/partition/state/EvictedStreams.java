package io.tandemlog.server.partition.state;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One loop's cache of the streams that its {@link StreamCache}s have evicted, encoded in direct
 * memory. It grows with its contents up to a limit, and then drops the oldest entries of each
 * bucket. See {@code journal/decisions/evicted-streams.md}.
 *
 * <p>A bucket is {@code end_index:u16} and entries, oldest first. An entry is {@code length:u8
 * name:bytes owner_id:varint state}.
 */
public final class EvictedStreams {
  static final int BUCKET_BYTES = 1024;
  private static final int HEADER_BYTES = Short.BYTES;
  private static final int MAX_ENTRY_BYTES = 255;

  /** A shard grows in one step on a loop, which takes about a millisecond for this size. */
  private static final int MAX_SHARD_BYTES = 1 << 20;

  /** Each step multiplies a shard's size by 4, so the replaced buffers add up to a third. */
  private static final int GROWTH_BITS = 2;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Shard[] shards;
  private final int maxBucketCount;
  private final AtomicLong nextOwnerId = new AtomicLong();

  public EvictedStreams(long limitBytes) {
    int shardCount =
        limitBytes < BUCKET_BYTES ? 0 : (int) Math.ceilDiv(limitBytes, MAX_SHARD_BYTES);
    maxBucketCount = (int) (limitBytes / Math.max(1, shardCount) / BUCKET_BYTES);
    shards = new Shard[shardCount];
    Arrays.setAll(shards, _ -> new Shard());
  }

  boolean isEnabled() {
    return shards.length > 0;
  }

  /**
   * Returns a new id, on any thread. The entries of an owner that has closed are dropped like any
   * old ones.
   */
  long createOwnerId() {
    return nextOwnerId.getAndIncrement();
  }

  /** Adds an entry that is not here, unless it is large. The cache must be enabled. */
  void putState(long ownerId, StreamName name, ArrayWriter state) {
    if (name.getBytes().length + state.getSize() < MAX_ENTRY_BYTES) {
      ArrayWriter entry = encodeKey(ownerId, name).writeRange(state.getArray(), 0, state.getSize());
      if (entry.getSize() < MAX_ENTRY_BYTES) {
        findShard(name).addEntry(name.hashCode(), entry);
      }
    }
  }

  /** Removes an entry, and returns its state. The cache must be enabled. */
  byte @Nullable [] takeState(long ownerId, StreamName name) {
    return findShard(name).takeState(name.hashCode(), encodeKey(ownerId, name));
  }

  long getAllocatedBytes() {
    return Arrays.stream(shards).mapToLong(Shard::getAllocatedBytes).sum();
  }

  private static ArrayWriter encodeKey(long ownerId, StreamName name) {
    return new ArrayWriter().writeBytes(name.getBytes()).writeVarint(ownerId);
  }

  private Shard findShard(StreamName name) {
    return shards[selectIndex((int) ((name.hashCode() * HASH_MULTIPLIER) >>> 32), shards.length)];
  }

  private static int selectIndex(int hash, int count) {
    return (int) ((Integer.toUnsignedLong(hash) * count) >>> Integer.SIZE);
  }

  private final class Shard {
    /** A copy of one bucket, with room for one more entry. */
    private final byte[] bucket = new byte[BUCKET_BYTES + MAX_ENTRY_BYTES];

    private ByteBuffer buckets = ByteBuffer.allocate(0);

    int getAllocatedBytes() {
      return buckets.capacity();
    }

    void addEntry(int hash, ArrayWriter entry) {
      while (getBucketCount() < maxBucketCount && !hasRoom(hash, entry.getSize())) {
        growBuckets();
      }
      appendEntry(hash, entry.getArray(), 0, entry.getSize());
    }

    byte @Nullable [] takeState(int hash, ArrayWriter key) {
      if (getBucketCount() == 0) {
        return null;
      }
      int position = findBucket(hash);
      int endIndex = getEndIndex(buckets, position);
      buckets.get(position, bucket, 0, endIndex);
      for (int index = HEADER_BYTES; index < endIndex; ) {
        int nextIndex = skipEntry(bucket, index);
        int stateIndex = index + 1 + key.getSize();
        if (stateIndex <= nextIndex
            && Arrays.equals(bucket, index + 1, stateIndex, key.getArray(), 0, key.getSize())) {
          buckets.put(position + index, bucket, nextIndex, endIndex - nextIndex);
          buckets.putShort(position, (short) (endIndex - (nextIndex - index)));
          return Arrays.copyOfRange(bucket, stateIndex, nextIndex);
        }
        index = nextIndex;
      }
      return null;
    }

    private boolean hasRoom(int hash, int length) {
      return getBucketCount() > 0 && getEndIndex(buckets, findBucket(hash)) + length < BUCKET_BYTES;
    }

    private void appendEntry(int hash, byte[] source, int sourceIndex, int length) {
      int position = findBucket(hash);
      int endIndex = getEndIndex(buckets, position);
      if (!hasRoom(hash, length)) {
        buckets.get(position, bucket, 0, endIndex);
        int keptIndex = HEADER_BYTES;
        while (HEADER_BYTES + endIndex - keptIndex + length >= BUCKET_BYTES) {
          keptIndex = skipEntry(bucket, keptIndex);
        }
        buckets.put(position + HEADER_BYTES, bucket, keptIndex, endIndex - keptIndex);
        endIndex -= keptIndex - HEADER_BYTES;
      }
      buckets.put(position + endIndex, (byte) length);
      buckets.put(position + endIndex + 1, source, sourceIndex, length);
      buckets.putShort(position, (short) (endIndex + 1 + length));
    }

    private void growBuckets() {
      int bucketCount = maxBucketCount;
      while (bucketCount >> GROWTH_BITS > getBucketCount()) {
        bucketCount >>= GROWTH_BITS;
      }
      ByteBuffer oldBuckets = buckets;
      buckets = ByteBuffer.allocateDirect(bucketCount * BUCKET_BYTES);
      byte[] oldBucket = new byte[BUCKET_BYTES];
      for (int position = 0; position < oldBuckets.capacity(); position += BUCKET_BYTES) {
        int endIndex = getEndIndex(oldBuckets, position);
        oldBuckets.get(position, oldBucket);
        for (int index = HEADER_BYTES; index < endIndex; index = skipEntry(oldBucket, index)) {
          int hash = StreamName.readHash(new ArrayReader(oldBucket, index + 1));
          appendEntry(hash, oldBucket, index + 1, Byte.toUnsignedInt(oldBucket[index]));
        }
      }
    }

    private int getBucketCount() {
      return buckets.capacity() / BUCKET_BYTES;
    }

    private int findBucket(int hash) {
      return selectIndex(hash, getBucketCount()) * BUCKET_BYTES;
    }

    /** A new bucket has only zeros. */
    private static int getEndIndex(ByteBuffer source, int position) {
      return Math.max(HEADER_BYTES, source.getShort(position));
    }

    private static int skipEntry(byte[] source, int index) {
      return index + 1 + Byte.toUnsignedInt(source[index]);
    }
  }
}
