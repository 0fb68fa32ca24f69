package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryBatch;
import io.tandemlog.raft.RaftMessage.Append;
import org.jspecify.annotations.Nullable;

/** The entries of an append, each a varint length and a record that goes to the log unchanged. */
final class ReceivedEntries implements EntryBatch {
  private final ReplicaGroup group;
  private final ByteBuf input;
  private long index;
  private ByteBuf record = Unpooled.EMPTY_BUFFER;
  private @Nullable EntryRecord entry;

  ReceivedEntries(ReplicaGroup group, Append append, ByteBuf input) {
    this.group = group;
    this.input = input;
    this.index = append.previousIndex();
  }

  @Override
  public boolean advance() {
    if (!input.isReadable()) {
      return false;
    }
    index++;
    record = input.readSlice(Wire.readLength(input));
    entry = EntryRecord.parse(record);
    if (!RecordType.isEntry(entry.type())
        || entry.groupId() != group.state.groupId
        || entry.index() != index) {
      throw new MalformedFrameException(
          "expected entry " + index + " of group " + group.state.groupId + ", but got " + entry);
    }
    return true;
  }

  @Override
  public long getTerm() {
    return requireNonNull(entry).term();
  }

  @Override
  public @Nullable Configuration getConfiguration() {
    return requireNonNull(entry).readConfiguration();
  }

  @Override
  public boolean store() {
    EntryRecord parsed = requireNonNull(entry);
    // Entries without a payload still go in, because a trim is what frees space.
    boolean hasPayload =
        record.readableBytes() > parsed.operationsOffset() + parsed.operationsLength();
    return requireNonNull(group.getMember()).replica.admitEntry()
        && (!hasPayload || group.writer.hasDiskSpace())
        && group.writer.appendEntry(record, parsed);
  }
}
