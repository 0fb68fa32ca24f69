package io.tandemlog.server.messages.operation;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;

/**
 * The start of a {@link Prepare}, which is all that a follower reads of it: {@code flags:u8
 * client_id:i64 sequence watermark_distance submit:i64 content_digest:i32 payload_bytes
 * write_count}. An instance can be reused.
 */
public class PrepareHeader {
  public static final int COORDINATOR_FLAG = 1;
  public static final int KEY_FLAG = 2;

  /** A final failure of the predecessor does not abort this transaction. */
  public static final int SURVIVES_FAILURE_FLAG = 4;

  /** This participant withholds its vote until it has the coordinator's. */
  public static final int VOTES_LAST_FLAG = 8;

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

  public final void readHeader(ArrayReader input) {
    flags = input.readByte();
    clientId = input.readLong();
    sequence = input.readVarint();
    watermark = sequence - input.readVarint();
    submitMicros = input.readLong();
    contentDigest = input.readInt();
    payloadBytes = input.readVarintAsInt();
    writeCount = input.readVarintAsInt();
  }

  public final void writeHeader(ArrayWriter output) {
    output.writeByte(flags).writeLong(clientId).writeVarint(sequence);
    output.writeVarint(sequence - watermark).writeLong(submitMicros).writeInt(contentDigest);
    output.writeVarint(payloadBytes).writeVarint(writeCount);
  }

  /**
   * Returns whether this is another transaction than the one with the same id and these fields.
   *
   * @param knownDigest 0 if none was stored, as for an abort or a result of release 0.1.0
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
