package io.tandemlog.server.replication.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryHashes;
import io.tandemlog.raft.HardState;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.storage.LogRange;

/**
 * A group's Raft state in the store, written atomically with its state machine's checkpoint.
 *
 * @param coveredPosition the group's records below this log position are reflected here
 * @param unapplied the locations of the entries after the applied index
 */
public record GroupCheckpoint(
    boolean isRemoved,
    HardState hardState,
    long coveredPosition,
    long commitIndex,
    RaftLog.Image logImage,
    EntryLocations unapplied,
    AgeMarks ageMarks,
    DetachedEntries.Image detached) {
  private static final int FORMAT_VERSION = 3;

  /** The version of release 0.1.0, which has no age marks. */
  private static final int FIRST_VERSION = 1;

  /** Returns the state of a replica that has applied all of a log with no entries of its own. */
  static GroupCheckpoint ofSnapshot(
      HardState hardState, long coveredPosition, RaftLog.Image image) {
    return new GroupCheckpoint(
        false,
        hardState,
        coveredPosition,
        image.lastIndex(),
        image,
        new EntryLocations(image.lastIndex() + 1),
        AgeMarks.EMPTY,
        DetachedEntries.Image.EMPTY);
  }

  public long getAppliedIndex() {
    return unapplied.getFirstIndex() - 1;
  }

  /** Returns the lowest position of an unapplied or detached entry, or {@link Long#MAX_VALUE}. */
  public long getLowestNeededPosition() {
    return Math.min(unapplied.getLowestPosition(), detached.getLowestPosition());
  }

  /**
   * Returns a range with the start of every entry that the replica needs. For one that lacks
   * entries, it also covers its later records and the {@code replayedRange} of this start, where a
   * {@link BackgroundReplay} may find what could not be read.
   */
  public LogRange getNeededRange(LogRange replayedRange) {
    long start = getLowestNeededPosition();
    return detached.equals(DetachedEntries.Image.EMPTY)
        ? new LogRange(start, unapplied.getHighestPosition() + 1)
        : new LogRange(
            Math.min(start, replayedRange.start()), Math.max(coveredPosition, replayedRange.end()));
  }

  public byte[] encode() {
    ByteBuf output = Unpooled.buffer();
    RaftCodec.writeHardState(output.writeByte(FORMAT_VERSION).writeBoolean(isRemoved), hardState);
    Wire.writeVarint(output, coveredPosition);
    Wire.writeVarint(output, commitIndex);
    RaftCodec.writeLogImage(output, logImage);
    RaftCodec.writeHashes(output, logImage.hashes());
    unapplied.write(output);
    ageMarks.write(output);
    if (!detached.equals(DetachedEntries.Image.EMPTY)) {
      detached.write(output);
    }
    return ByteBufUtil.getBytes(output);
  }

  public static GroupCheckpoint decode(byte[] value) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    int version = input.readUnsignedByte();
    if (version < FIRST_VERSION || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "group checkpoint has format version " + version + ", expected " + FORMAT_VERSION);
    }
    boolean isRemoved = input.readBoolean();
    HardState hardState = RaftCodec.readHardState(input);
    long coveredPosition = Wire.readVarint(input);
    long commitIndex = Wire.readVarint(input);
    RaftLog.Image logImage = RaftCodec.readLogImage(input);
    EntryHashes hashes = version == FORMAT_VERSION ? RaftCodec.readHashes(input) : null;
    EntryLocations unapplied = EntryLocations.read(input);
    int unappliedCount = Math.toIntExact(unapplied.getEndIndex() - unapplied.getFirstIndex());
    return new GroupCheckpoint(
        isRemoved,
        hardState,
        coveredPosition,
        commitIndex,
        logImage.withHashes(
            hashes != null
                ? hashes
                : EntryHashes.ofRepeatedHash(EntryDigest.NO_HASH, unappliedCount + 1)),
        unapplied,
        version == FIRST_VERSION ? AgeMarks.EMPTY : AgeMarks.read(input),
        input.isReadable()
            ? DetachedEntries.Image.read(input, hashes != null)
            : DetachedEntries.Image.EMPTY);
  }
}
