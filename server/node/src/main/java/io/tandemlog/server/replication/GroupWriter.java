package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.LogSync;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends one group's records to the shared log, in order, and tracks when they are durable. */
final class GroupWriter {
  private static final int NO_RECORD = 0;
  private static final long DISK_POLL_NANOS = 1_000_000_000;

  private final HostServices host;
  private final GroupState state;
  private final LogSync.Queue syncQueue;
  private final Runnable onCapacityAvailable;

  /** Tasks that wait for a hard state that the log has not accepted yet. */
  private final List<Runnable> blockedTasks = new ArrayList<>();

  private int unwrittenStateType = NO_RECORD;
  private boolean isWaitingForCapacity;
  private boolean isWaitingForDisk;

  /**
   * Creates a writer.
   *
   * @param onCapacityAvailable runs some time after an append was refused
   */
  GroupWriter(HostServices host, GroupState state, Runnable onCapacityAvailable) {
    this.host = host;
    this.state = state;
    this.syncQueue = host.logSync.createQueue();
    this.onCapacityAvailable = onCapacityAvailable;
  }

  boolean isWaitingForCapacity() {
    return isWaitingForCapacity;
  }

  /**
   * Returns whether the disk can take records from a leader, and otherwise has {@code
   * onCapacityAvailable} run later. Leaders refuse writes for a replica whose disk is nearly full,
   * but one that catches up would still fill it.
   */
  boolean hasDiskSpace() {
    boolean isLow = host.log.isReserveLow();
    if (isLow && !isWaitingForDisk) {
      isWaitingForDisk = true;
      host.counters.increment("replication.waited_for_disk_space");
      host.loop.schedule(
          DISK_POLL_NANOS,
          () -> {
            isWaitingForDisk = false;
            onCapacityAvailable.run();
          });
    }
    return !isLow;
  }

  /** Like {@link #hasDiskSpace}, for a command that may use the reserve. */
  boolean hasReserveSpace() {
    return !host.node.isCleanerBehind() || hasDiskSpace();
  }

  /** Writes the hard state in a record of {@code type}: at once, or before any later record. */
  void writeHardState(int type) {
    if (unwrittenStateType == NO_RECORD || type != RecordType.VOTE) {
      unwrittenStateType = type;
    }
    host.markDirty(state);
    retryHardState();
  }

  /** Appends a record, and returns its position or {@link SharedLog#BUFFER_FULL}. */
  long append(ByteBuf... parts) {
    if (unwrittenStateType != NO_RECORD) {
      return SharedLog.BUFFER_FULL;
    }
    return appendRecord(parts);
  }

  /**
   * Returns the record of Raft's own entry after {@code previous}: a configuration, or with null a
   * no-op.
   */
  static ByteBuf encodeInternalEntry(
      int groupId,
      EntryDigest previous,
      long term,
      long commitIndex,
      @Nullable Configuration configuration) {
    ByteBuf body = Unpooled.buffer();
    if (configuration != null) {
      RaftCodec.writeConfiguration(body, configuration);
    }
    ByteBuf payload = Unpooled.buffer();
    Wire.writeVarint(payload, previous.term());
    ByteBuf record = Unpooled.buffer();
    EntryRecord.writeHeader(
        record,
        configuration == null ? RecordType.NO_OP : RecordType.CONFIGURATION,
        groupId,
        new EntryId(term, previous.index() + 1),
        previous.hash(),
        commitIndex,
        body,
        payload);
    return record.writeBytes(body).writeBytes(payload);
  }

  /** Appends the entry that is all of {@code record}. Returns false if the log is full. */
  boolean appendEntry(ByteBuf record, EntryRecord entry) {
    long position = append(record);
    if (position == SharedLog.BUFFER_FULL) {
      return false;
    }
    state.putEntry(position, record.readableBytes(), entry);
    return true;
  }

  /** Runs {@code task} later, once everything written so far is durable. Tasks keep their order. */
  void runWhenDurable(Runnable task) {
    if (unwrittenStateType == NO_RECORD) {
      syncQueue.runWhenSynced(state.endPosition, task);
    } else {
      blockedTasks.add(task);
    }
  }

  private void retryHardState() {
    ByteBuf record = Unpooled.buffer();
    RaftCodec.writeFields(record, unwrittenStateType, state.groupId);
    RaftCodec.writeHardState(record, state.hardState);
    if (appendRecord(record) != SharedLog.BUFFER_FULL) {
      unwrittenStateType = NO_RECORD;
      blockedTasks.forEach(this::runWhenDurable);
      blockedTasks.clear();
    }
  }

  private long appendRecord(ByteBuf... parts) {
    long position = host.log.append(parts);
    if (position == SharedLog.BUFFER_FULL) {
      waitForCapacity();
      return position;
    }
    state.endPosition = position;
    for (ByteBuf part : parts) {
      state.endPosition += part.readableBytes();
    }
    host.markDirty(state, parts[0].getUnsignedByte(parts[0].readerIndex()));
    host.logSync.requestSync();
    return position;
  }

  private void waitForCapacity() {
    if (isWaitingForCapacity) {
      return;
    }
    isWaitingForCapacity = true;
    host.counters.increment("replication.log_buffer_full");
    host.logSync.runWhenCapacityAvailable(
        () -> {
          isWaitingForCapacity = false;
          if (unwrittenStateType != NO_RECORD) {
            retryHardState();
          }
          if (!isWaitingForCapacity) {
            onCapacityAvailable.run();
          }
        });
  }
}
