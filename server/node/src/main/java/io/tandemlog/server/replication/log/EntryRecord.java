package io.tandemlog.server.replication.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry, whose bytes are the same in every replica's log and on the wire: the type,
 * then as varints the group id, index, term, distance to the leader's commit index and length of
 * the operations, then the operations and the payload. A no-op or a configuration can be the first
 * entry of its term, so its payload is the term of the previous entry.
 *
 * <p>From data format 5 on, every entry but a group's first has a zero byte and two 32-bit hashes
 * before the distance, which is otherwise never 0. See {@link EntryDigest#hash}.
 *
 * @param commitIndex an index that was committed when the entry was created, so that a restarted
 *     replica can apply up to it without a leader
 * @param operationsOffset where the operations start in {@code bytes}, counted from the record
 */
public record EntryRecord(
    ByteBuf bytes,
    int startIndex,
    int type,
    int groupId,
    long index,
    long term,
    long previousHash,
    long hash,
    long commitIndex,
    int operationsOffset,
    int operationsLength) {

  public static final long NO_TERM = 0;

  private static final int HASH_MARKER = 0;

  /** Reads the header of the record at the reader index, which does not change. */
  public static EntryRecord parse(ByteBuf input) {
    int startIndex = input.readerIndex();
    int type = input.readUnsignedByte();
    int groupId = Wire.readVarintAsInt(input);
    long index = Wire.readVarint(input);
    long term = Wire.readVarint(input);
    boolean hasHashes = index > 1 && input.getByte(input.readerIndex()) == HASH_MARKER;
    long previousHash = hasHashes ? input.skipBytes(1).readUnsignedInt() : EntryDigest.NO_HASH;
    long hash = hasHashes ? input.readUnsignedInt() : EntryDigest.NO_HASH;
    long commitIndex = index - Wire.readVarint(input);
    int operationsLength = Wire.readLength(input);
    int operationsOffset = input.readerIndex() - startIndex;
    input.readerIndex(startIndex);
    return new EntryRecord(
        input,
        startIndex,
        type,
        groupId,
        index,
        term,
        previousHash,
        hash,
        commitIndex,
        operationsOffset,
        operationsLength);
  }

  /**
   * Writes an entry's header to the empty buffer {@code output}, and returns the entry's hash. It
   * depends on the contents, because a machine that is reverted to a snapshot repeats its random
   * numbers.
   */
  public static long writeHeader(
      ByteBuf output,
      int type,
      int groupId,
      EntryId id,
      long previousHash,
      long commitIndex,
      ByteBuf operations,
      ByteBuf payload) {
    RaftCodec.writeFields(output, type, groupId, id.index(), id.term());
    long hash = EntryDigest.NO_HASH;
    if (id.index() > 1) {
      output.writeByte(HASH_MARKER).writeInt((int) previousHash);
      hash = Integer.toUnsignedLong(RaftCodec.computeChecksum(output, operations, payload));
      output.writeInt((int) hash);
    }
    Wire.writeVarint(output, id.index() - commitIndex);
    Wire.writeVarint(output, operations.readableBytes());
    return hash;
  }

  public EntryDigest getDigest() {
    return new EntryDigest(term, index, hash);
  }

  public EntryId getId() {
    return new EntryId(term, index);
  }

  /** Returns the previous entry's term, or {@link #NO_TERM} if the record does not tell it. */
  public long readPreviousTerm() {
    if (type != RecordType.NO_OP && type != RecordType.CONFIGURATION) {
      return term;
    }
    ByteBuf payload =
        bytes.duplicate().readerIndex(startIndex + operationsOffset + operationsLength);
    return payload.isReadable() ? Wire.readVarint(payload) : NO_TERM;
  }

  public @Nullable Configuration readConfiguration() {
    return type == RecordType.CONFIGURATION
        ? RaftCodec.readConfiguration(bytes.slice(startIndex + operationsOffset, operationsLength))
        : null;
  }

  public AgeMark readAgeMark() {
    return AgeMark.read(bytes.slice(startIndex + operationsOffset, operationsLength));
  }

  public Operations copyOperations() {
    return type == RecordType.COMMAND || type == RecordType.AGE_MARK
        ? new Operations(
            type,
            ByteBufUtil.getBytes(bytes, startIndex + operationsOffset, operationsLength),
            operationsOffset + operationsLength)
        : Operations.INTERNAL;
  }
}
