package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryBatch;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RecordType;
import org.jspecify.annotations.Nullable;

/** The entries of an append, each a varint length and a record that goes to the log unchanged. */
final class ReceivedEntries implements EntryBatch {
  private static final int FREE_BYTES_PER_BACKLOG_BYTE = 2;

  private final HostServices host;
  private final ReplicaGroup group;
  private final long leaderCommitIndex;
  private final ByteBuf input;
  private long index;
  private ByteBuf record = Unpooled.EMPTY_BUFFER;
  private @Nullable EntryRecord entry;

  ReceivedEntries(HostServices host, ReplicaGroup group, Append append, ByteBuf input) {
    this.host = host;
    this.leaderCommitIndex = append.commitIndex();
    this.group = group;
    this.input = input;
    this.index = append.previousEntry().index();
  }

  @Override
  public boolean advance() {
    if (!input.isReadable()) {
      return false;
    }
    index++;
    record = input.readSlice(Wire.readLength(input));
    entry = EntryRecord.parse(record);
    return true;
  }

  @Override
  public EntryDigest getDigest() {
    return requireNonNull(entry).getDigest();
  }

  @Override
  public long getPreviousHash() {
    return requireNonNull(entry).previousHash();
  }

  @Override
  public @Nullable Configuration getConfiguration() {
    return requireNonNull(entry).readConfiguration();
  }

  @Override
  public boolean store() {
    EntryRecord parsed = requireNonNull(entry);
    return requireNonNull(group.getMember()).replica.admitEntry()
        && hasDiskSpace(parsed)
        && group.writer.appendEntry(record, parsed);
  }

  /**
   * A short backlog may use the end of the disk reserve, because the trim that frees space comes
   * after it. Leaders refuse commits only for a voter's full disk, so a learner takes no payload.
   */
  private boolean hasDiskSpace(EntryRecord parsed) {
    if (!host.log.isReserveLow()) {
      return true;
    }
    if (parsed.type() == RecordType.COMMAND && !group.writer.hasReserveSpace()) {
      return false;
    }
    long backlogBytes = Math.max(1, leaderCommitIndex + 1 - index) * record.readableBytes();
    long allowedBytes = host.log.getFreeBytes() / FREE_BYTES_PER_BACKLOG_BYTE;
    if (parsed.type() != RecordType.COMMAND
        || record.readableBytes() == parsed.operationsOffset() + parsed.operationsLength()) {
      allowedBytes = Math.max(allowedBytes, host.settings.chunkBytes());
    } else if (!group.state.raftLog.getConfiguration().isVoter(host.cluster.getLocalNodeId())) {
      allowedBytes = 0;
    }
    return backlogBytes <= allowedBytes || group.writer.hasDiskSpace();
  }
}
