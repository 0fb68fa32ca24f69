package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;

/**
 * The {@code HISTORY} of a position {@code OFFSET@HISTORY}: a cluster, a branch of a stream's
 * history in it, and the stamp of the stream's record before an end offset. The encoding is {@code
 * cluster_id:i64 branch:bytes end_offset stamp}, and the text is that in hexadecimal. Only nodes
 * decode a branch.
 */
public final class HistoryToken {
  /** The encodings of release 0.2.0 have a cluster id, and then only a branch of these lengths. */
  private static final Set<Integer> UNSTAMPED_BRANCH_LENGTHS = Set.of(1, 1 + Long.BYTES);

  private static final int MAX_BRANCH_BYTES = 64;

  private final long clusterId;
  private final byte[] branch;
  private final long endOffset;
  private final RecordStamp stamp;

  /** Retains {@code branch}, which must not change. */
  public HistoryToken(long clusterId, byte[] branch, long endOffset, RecordStamp stamp) {
    this.clusterId = clusterId;
    this.branch = branch;
    this.endOffset = endOffset;
    this.stamp = stamp;
  }

  /**
   * Parses the text of {@link #toString}, or that of release 0.2.0.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  public static HistoryToken parse(String text) {
    try {
      ByteBuf input = Unpooled.wrappedBuffer(HexFormat.of().parseHex(text));
      if (UNSTAMPED_BRANCH_LENGTHS.contains(input.readableBytes() - Long.BYTES)) {
        return readUnstamped(input);
      }
      HistoryToken token = read(input);
      if (input.isReadable()) {
        throw new MalformedFrameException(input.readableBytes() + " bytes follow the stamp");
      }
      return token;
    } catch (IllegalArgumentException | MalformedFrameException e) {
      throw new IllegalArgumentException(
          "history is \"" + text + "\"; expected all the hexadecimal digits that a follow reported",
          e);
    }
  }

  /** Prepends the format number 0 to the branch. */
  private static HistoryToken readUnstamped(ByteBuf input) {
    long clusterId = input.readLong();
    byte[] branch = new byte[1 + input.readableBytes()];
    input.readBytes(branch, 1, input.readableBytes());
    return new HistoryToken(clusterId, branch, 0, RecordStamp.UNKNOWN);
  }

  public static HistoryToken read(ByteBuf input) {
    HistoryToken token =
        new HistoryToken(
            Wire.readLong(input),
            Wire.readBytes(input),
            Wire.readVarint(input),
            RecordStamp.read(input));
    if (token.endOffset < 0 || token.branch.length > MAX_BRANCH_BYTES) {
      throw new MalformedFrameException(
          "a history has end_offset %d and a branch of %d bytes"
              .formatted(token.endOffset, token.branch.length));
    }
    return token;
  }

  public void write(ByteBuf output) {
    Wire.writeBytes(output.writeLong(clusterId), branch);
    Wire.writeVarint(output, endOffset);
    stamp.write(output);
  }

  /** Returns the token of the same branch for the record before {@code newEndOffset}. */
  public HistoryToken withEnd(long newEndOffset, RecordStamp newStamp) {
    return new HistoryToken(clusterId, branch, newEndOffset, newStamp);
  }

  public long getClusterId() {
    return clusterId;
  }

  public ByteBuf getBranch() {
    return Unpooled.wrappedBuffer(branch);
  }

  public boolean hasSameBranch(HistoryToken other) {
    return Arrays.equals(branch, other.branch);
  }

  public long getEndOffset() {
    return endOffset;
  }

  public RecordStamp getStamp() {
    return stamp;
  }

  @Override
  public String toString() {
    ByteBuf encoded = Unpooled.buffer(4 * Long.BYTES + branch.length);
    write(encoded);
    return ByteBufUtil.hexDump(encoded);
  }
}
