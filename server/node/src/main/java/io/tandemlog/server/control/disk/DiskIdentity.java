package io.tandemlog.server.control.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.storage.NodeStorage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The storage's metadata blob: who this disk is, and what it has seen of other disks.
 *
 * @param nodeId the id that a cluster assigned to this disk, or 0
 * @param lastStart the stamp with which the node last started to serve
 * @param loss the evidence for {@link DiskReport#isOld}
 * @param witnessedStamps the latest stamps of other nodes, by node id
 */
public record DiskIdentity(
    long diskId,
    int nodeId,
    DiskStamp lastStart,
    EntryLoss loss,
    Map<Integer, DiskStamp> witnessedStamps) {
  /** A stamp with its node id takes at most 35 bytes. */
  static final int MAX_STAMP_COUNT = NodeStorage.MAX_METADATA_BYTES / 36;

  private static final int FORMAT_VERSION = 2;

  /** In the order of their stored values. */
  private static final List<EntryLoss> LOSSES =
      List.of(EntryLoss.NONE, EntryLoss.OLD_DISK, EntryLoss.LOST_WRITES);

  /** Creates the identity of a node that has never served. */
  public DiskIdentity(long diskId, int nodeId) {
    this(diskId, nodeId, DiskStamp.UNKNOWN, EntryLoss.NONE, Map.of());
  }

  public boolean isOld() {
    return loss != EntryLoss.NONE;
  }

  public static DiskIdentity decode(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    int formatVersion = input.readInt();
    if (formatVersion == 1) {
      return decodeVersion1(input);
    } else if (formatVersion != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the node identity has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    DiskIdentity identity =
        new DiskIdentity(
            input.readLong(),
            input.readInt(),
            DiskStamp.read(input),
            LOSSES.get(input.readUnsignedByte()),
            new TreeMap<>());
    while (input.isReadable()) {
      identity.witnessedStamps.put(Wire.readVarintAsInt(input), DiskStamp.read(input));
    }
    return identity;
  }

  /** Blocks until the identity is durable, and returns it. */
  public DiskIdentity writeTo(NodeStorage storage) {
    ByteBuf output = Unpooled.buffer();
    output.writeInt(FORMAT_VERSION).writeLong(diskId).writeInt(nodeId);
    lastStart.write(output);
    output.writeByte(LOSSES.indexOf(loss));
    witnessedStamps.forEach(
        (witnessedId, stamp) -> {
          Wire.writeVarint(output, witnessedId);
          stamp.write(output);
        });
    storage.writeMetadata(ByteBufUtil.getBytes(output));
    return this;
  }

  private static DiskIdentity decodeVersion1(ByteBuf input) {
    DiskIdentity identity =
        new DiskIdentity(
            input.readLong(),
            input.readInt(),
            new DiskStamp(input.readLong(), 0, 0, 0),
            EntryLoss.NONE,
            new TreeMap<>());
    while (input.isReadable()) {
      identity.witnessedStamps.put(
          Wire.readVarintAsInt(input),
          new DiskStamp(Wire.readVarint(input), input.readLong(), Wire.readVarint(input), 0));
    }
    return identity;
  }
}
