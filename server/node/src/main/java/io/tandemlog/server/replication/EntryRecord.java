package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry, whose bytes are the same in every replica's log and on the wire: the type,
 * then as varints the group id, index, term, distance to the leader's commit index and length of
 * the operations, then the operations and the payload. A no-op or a configuration can be the first
 * entry of its term, so its payload is the term of the previous entry.
 *
 * @param commitIndex an index that was committed when the entry was created, so that a restarted
 *     replica can apply up to it without a leader
 * @param operationsOffset where the operations start in {@code bytes}, counted from the record
 */
record EntryRecord(
    ByteBuf bytes,
    int startIndex,
    int type,
    int groupId,
    long index,
    long term,
    long commitIndex,
    int operationsOffset,
    int operationsLength) {

  static final long NO_TERM = 0;

  /** Reads the header of the record at the reader index, which does not change. */
  static EntryRecord parse(ByteBuf input) {
    int startIndex = input.readerIndex();
    int type = input.readUnsignedByte();
    int groupId = Wire.readVarintAsInt(input);
    long index = Wire.readVarint(input);
    long term = Wire.readVarint(input);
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
        commitIndex,
        operationsOffset,
        operationsLength);
  }

  static void writeHeader(
      ByteBuf output, int type, int groupId, EntryId id, long commitIndex, int operationsLength) {
    RaftCodec.writeFields(
        output, type, groupId, id.index(), id.term(), id.index() - commitIndex, operationsLength);
  }

  EntryId getId() {
    return new EntryId(term, index);
  }

  /** Returns the previous entry's term, or {@link #NO_TERM} if the record does not tell it. */
  long readPreviousTerm() {
    if (type != RecordType.NO_OP && type != RecordType.CONFIGURATION) {
      return term;
    }
    ByteBuf payload =
        bytes.duplicate().readerIndex(startIndex + operationsOffset + operationsLength);
    return payload.isReadable() ? Wire.readVarint(payload) : NO_TERM;
  }

  @Nullable Configuration readConfiguration() {
    return type == RecordType.CONFIGURATION
        ? RaftCodec.readConfiguration(bytes.slice(startIndex + operationsOffset, operationsLength))
        : null;
  }

  AgeMark readAgeMark() {
    return AgeMark.read(bytes.slice(startIndex + operationsOffset, operationsLength));
  }

  Operations copyOperations() {
    return type == RecordType.COMMAND || type == RecordType.AGE_MARK
        ? new Operations(
            type,
            ByteBufUtil.getBytes(bytes, startIndex + operationsOffset, operationsLength),
            operationsOffset + operationsLength)
        : Operations.INTERNAL;
  }
}
