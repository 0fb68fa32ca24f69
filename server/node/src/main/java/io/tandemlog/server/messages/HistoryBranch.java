package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionMap;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that change when a stream may have lost records that it has delivered. Clients store
 * the encoding in a {@link HistoryToken}, so every later release must read it.
 *
 * @param recoveryNumber that of the stream's partition
 * @param historyVersion how often another partition's recovery may have changed the stream
 * @param timelineId that of the stream's partition
 */
public record HistoryBranch(int recoveryNumber, int historyVersion, long timelineId) {
  /** The usual upper limit of the encoding for clients, with its length. */
  public static final int ESTIMATED_BYTES = 12;

  /** Release 0.2.0: {@code digest:u8}, and {@code timeline_id:i64} unless that is 0. */
  private static final int DIGEST_FORMAT = 0;

  /** {@code recovery_number history_version timeline_id}. */
  private static final int EXPLICIT_FORMAT = 1;

  public static HistoryBranch read(ByteBuf input) {
    return new HistoryBranch(
        Wire.readVarintAsInt(input), Wire.readVarintAsInt(input), Wire.readVarint(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, recoveryNumber);
    Wire.writeVarint(output, historyVersion);
    Wire.writeVarint(output, timelineId);
  }

  /** Returns the {@code branch} of a {@link HistoryToken}. */
  public byte[] encodeForClient() {
    ByteBuf output = Unpooled.buffer(2 * Long.BYTES).writeByte(EXPLICIT_FORMAT);
    write(output);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Returns the branch of {@code token}, or null if no node has issued it. A digest cannot be
   * decoded, so it is also null unless it has the two numbers of {@code current}.
   */
  public static @Nullable HistoryBranch decode(HistoryToken token, HistoryBranch current) {
    ByteBuf input = token.getBranch();
    try {
      return switch (Wire.readUnsignedByte(input)) {
        case EXPLICIT_FORMAT -> read(input);
        case DIGEST_FORMAT -> {
          int digest = Wire.readUnsignedByte(input);
          long timelineId = input.isReadable() ? Wire.readLong(input) : 0;
          var branch =
              new HistoryBranch(current.recoveryNumber, current.historyVersion, timelineId);
          yield branch.computeDigest() == digest ? branch : null;
        }
        default -> null;
      };
    } catch (MalformedFrameException _) {
      return null;
    }
  }

  /**
   * Returns a digest of {@code branches}, which has one for each of {@code partitions}, by id. Each
   * is weighted by its count of hashes, so that a split leaves the digest unchanged.
   */
  public static long computeClusterDigest(
      long clusterId, PartitionMap partitions, Map<Integer, HistoryBranch> branches) {
    long digest = clusterId;
    for (Map.Entry<Integer, HistoryBranch> entry : branches.entrySet()) {
      HashRange range = partitions.getRange(entry.getKey());
      HistoryBranch branch = entry.getValue();
      long branchHash =
          HashCommon.murmurHash3(HashCommon.murmurHash3(branch.timelineId) + branch.recoveryNumber);
      digest += (range.end() - range.start()) * branchHash;
    }
    return digest;
  }

  private long computeDigest() {
    return (recoveryNumber + 101L * (historyVersion & 0xFF) + timelineId % 255) % 255 + 1;
  }
}
