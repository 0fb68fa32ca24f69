package io.tandemlog.server.messages.operation;

import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of a transaction, without its records. The gateway encodes it, and the
 * leader logs the same bytes: the header, {@code sender_hash:u32 previous_distance stream_count
 * stream_hashes:u32...}, the key if a flag says so, and the {@link StreamWrite}s.
 *
 * <p>Only a coordinator's part has a predecessor, stream hashes or a key. Routing hashes stand in
 * for partition ids, so that a logged part stays valid if hash ranges change.
 */
public final class Prepare extends PrepareHeader {
  private final byte[] encoded;
  private final int senderHash;
  private final long previousSequence;
  private final int streamCount;
  private final int hashesIndex;
  private final @Nullable IdempotencyKey key;
  private final int writesIndex;
  private final transient int firstNameHash;

  // The predecessor's values, or 0 if unknown. They are in the message, and are not logged.
  transient long previousSubmitMicros;
  transient int previousDigest;

  /** Reads all of {@code input}'s array up to the first write. The array must never change. */
  public Prepare(ArrayReader input) {
    encoded = input.getArray();
    readHeader(input);
    senderHash = input.readInt();
    long previousDistance = input.readVarint();
    previousSequence = previousDistance == 0 ? 0 : sequence - previousDistance;
    streamCount = Objects.checkIndex(input.readVarintAsInt(), encoded.length);
    hashesIndex = input.skipBytes(streamCount * Integer.BYTES);
    key = hasFlag(KEY_FLAG) ? IdempotencyKey.read(input) : null;
    writesIndex = input.getIndex();
    firstNameHash = writeCount == 0 ? 0 : StreamName.readHash(input);
    input.setIndex(writesIndex);
  }

  /** Writes the fields between the header and the key. */
  public static void writeRouting(
      ArrayWriter output,
      int senderHash,
      long previousDistance,
      int[] streamHashes,
      int streamCount) {
    output.writeInt(senderHash).writeVarint(previousDistance).writeVarint(streamCount);
    for (int i = 0; i < streamCount; i++) {
      output.writeInt(streamHashes[i]);
    }
  }

  /** Returns the encoding, which the caller must not change. */
  public byte[] getEncoded() {
    return encoded;
  }

  public boolean isCoordinator() {
    return hasFlag(COORDINATOR_FLAG);
  }

  /** Returns the sequence of the sender's preceding transaction, or 0. */
  public long getPreviousSequence() {
    return previousSequence;
  }

  /**
   * Returns whether the known transaction with the predecessor's id is another one, as after the
   * client's machine was cloned.
   */
  public boolean hasOtherPredecessor(long knownSubmitMicros, int knownDigest) {
    return (previousSubmitMicros != 0 && previousSubmitMicros != knownSubmitMicros)
        || (previousDigest != 0 && !matchesDigest(previousDigest, knownDigest));
  }

  /** Returns the number of streams in the whole transaction, or 0 for a participant. */
  public int getStreamCount() {
    return streamCount;
  }

  public @Nullable IdempotencyKey getKey() {
    return key;
  }

  public int getWritesIndex() {
    return writesIndex;
  }

  /** Returns the {@link StreamName#hashCode} of the first write's stream, or 0 without a write. */
  public int getFirstNameHash() {
    return firstNameHash;
  }

  /** Returns for the coordinator the other partitions, ascending, and otherwise the coordinator. */
  public int[] findPeers(PartitionMap partitions) {
    int coordinator = partitions.getPartitionIdOfHash(senderHash);
    if (!isCoordinator()) {
      return new int[] {coordinator};
    }
    ArrayReader reader = new ArrayReader(encoded, hashesIndex);
    int[] peers = new int[streamCount];
    int count = 0;
    for (int i = 0; i < streamCount; i++) {
      int partitionId = partitions.getPartitionIdOfHash(reader.readInt());
      if (partitionId != coordinator) {
        peers[count++] = partitionId;
      }
    }
    return count <= 1
        ? Arrays.copyOf(peers, count)
        : Arrays.stream(peers, 0, count).sorted().distinct().toArray();
  }
}
