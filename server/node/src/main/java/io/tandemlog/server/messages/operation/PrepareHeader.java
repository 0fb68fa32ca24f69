package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;

/**
 * The start of a {@link Prepare}, which is all that a follower reads of it: {@code flags:u8
 * client_id:i64 sequence watermark_distance submit:i64 content_digest:i32 payload_bytes
 * write_count}, and {@code peer_bytes} if a flag says so. An instance can be reused.
 */
public class PrepareHeader {
  public static final int COORDINATOR_FLAG = 1;
  public static final int KEY_FLAG = 2;

  // Rows of data formats 4 and 5 can have the flag 4, which has no meaning once they are logged.

  /** This partition withholds its vote until it has those of its peers. */
  public static final int VOTES_LAST_FLAG = 8;

  /** The transaction's other parts have at least {@link #MIN_PEER_BYTES}. */
  private static final int PEER_BYTES_FLAG = 16;

  private static final int UNKNOWN_FLAGS = 32 | 64 | 128;

  /** Less arrives within the fixed part of every timeout. */
  private static final int MIN_PEER_BYTES = 200_000;

  /** 1 MB/s. Much below that, the largest transaction exceeds the default timeout of clients. */
  private static final long TRANSFER_NANOS_PER_BYTE = 1000;

  public int flags;
  public long clientId;
  public long sequence;

  /** The client never sends a lower sequence again. */
  public long watermark;

  public long submitMicros;

  /** Covers the whole transaction. Parts that differ in it never commit together. */
  public int contentDigest;

  public int payloadBytes;
  public int writeCount;

  /** The size of the transaction's parts for other partitions. It is stored as 0 if small. */
  public int peerBytes;

  /** Returns the time that timeouts allow for {@code byteCount} bytes of a transaction. */
  public static long getTransferNanos(long byteCount) {
    return TRANSFER_NANOS_PER_BYTE * byteCount;
  }

  public final void readHeader(ArrayReader input) {
    flags = input.readByte();
    if (hasFlag(UNKNOWN_FLAGS)) {
      throw new IllegalArgumentException(
          "a PREPARE has the unknown flags " + (flags & UNKNOWN_FLAGS));
    }
    clientId = input.readLong();
    sequence = input.readVarint();
    watermark = sequence - input.readVarint();
    submitMicros = input.readLong();
    contentDigest = input.readInt();
    payloadBytes = input.readVarintAsInt();
    writeCount = input.readVarintAsInt();
    peerBytes = hasFlag(PEER_BYTES_FLAG) ? input.readVarintAsInt() : 0;
  }

  public final void writeHeader(ArrayWriter output) {
    output.writeByte(hasLargePeers() ? flags | PEER_BYTES_FLAG : flags);
    output.writeLong(clientId).writeVarint(sequence);
    output.writeVarint(sequence - watermark).writeLong(submitMicros).writeInt(contentDigest);
    output.writeVarint(payloadBytes).writeVarint(writeCount);
    if (hasLargePeers()) {
      output.writeVarint(peerBytes);
    }
  }

  /** Returns whether the transaction's other parts may arrive much later than this one. */
  public final boolean hasLargePeers() {
    return peerBytes >= MIN_PEER_BYTES;
  }

  /**
   * Returns whether this is another transaction than the one with the same id and these fields.
   *
   * @param knownDigest 0 if none was stored, as for a retryable abort or a result of release 0.1.0
   */
  public final boolean reusesIdOf(long knownSubmitMicros, int knownDigest) {
    return submitMicros != knownSubmitMicros || !matchesDigest(contentDigest, knownDigest);
  }

  /** Returns whether {@code knownDigest} is {@code contentDigest}, or 0 for an unknown digest. */
  public static boolean matchesDigest(int contentDigest, int knownDigest) {
    return knownDigest == 0 || knownDigest == contentDigest;
  }

  public final boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }
}
