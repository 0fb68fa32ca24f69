package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryReader;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.wire.RepairRequest;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the entries that a replica's group has given up to a file. The file has the newest entry
 * first, each as a varint length and an {@link EntryRecord}.
 */
final class ForkArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkArchiver.class);

  /** Limits the copy that a write needs. */
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private final HostServices host;
  private final GroupMember member;
  private final GroupState state;
  private final EntryId lastEntry;
  private final long lowestIndex;
  private final String fileName;
  private final Outcome outcome;
  private final Runnable onSaved;
  private long nextIndex;
  private long writtenBytes;

  /** What happens to the replica once its entries are saved. */
  enum Outcome {
    REBUILD("discarded"),
    TRUNCATION("truncated"),
    SNAPSHOT_INSTALLATION("replaced by a snapshot");

    private final String description;

    Outcome(String description) {
      this.description = description;
    }
  }

  /**
   * Saves the entries after {@code sharedIndex}, and runs {@code onSaved} unless the member closes.
   */
  ForkArchiver(
      HostServices host, GroupMember member, long sharedIndex, Outcome outcome, Runnable onSaved) {
    this.outcome = outcome;
    this.onSaved = onSaved;
    this.host = host;
    this.member = member;
    state = member.group.state;
    lastEntry = state.raftLog.getLastEntry();
    lowestIndex = sharedIndex + 1;
    nextIndex = lastEntry.index();
    fileName = "group-" + state.groupId + "-term-" + lastEntry.term() + "-index-" + nextIndex;
  }

  void start() {
    host.loop.deferWork(this::saveNextBatch);
  }

  private void saveNextBatch() {
    if (member.isClosed()) {
      return;
    } else if (nextIndex < lowestIndex
        || nextIndex <= state.raftLog.getBaseIndex()
        || nextIndex > state.raftLog.getLastIndex()
        || !hasDiskSpace()) {
      finishArchive();
      return;
    }
    EntryId nextEntry = new EntryId(state.raftLog.getTerm(nextIndex), nextIndex);
    Supplier<EntryLocations> locations =
        member.group.repairResponder.locateEntries(new RepairRequest(nextEntry, lowestIndex));
    host.loop.runBlocking(Priority.CATCH_UP, locations, this::readBatch);
  }

  private void readBatch(EntryLocations locations) {
    host.transferReader.readBatch(
        host.cluster.getLocalNodeId(),
        state.groupId,
        locations,
        Priority.CATCH_UP,
        batch -> {
          ByteBuf entries = batch.entries;
          if (entries != null) {
            long position = writtenBytes;
            host.loop.runBlocking(
                Priority.CATCH_UP,
                () -> writeEntries(entries, position),
                saved -> {
                  batch.markSent();
                  onBatchSaved(saved);
                });
          }
        });
  }

  /** Returns the entries that it has saved. Blocks. */
  private ByteBuf writeEntries(ByteBuf entries, long position) {
    try {
      for (int index = 0; index < entries.writerIndex(); index += MAX_WRITE_BYTES) {
        int length = Math.min(MAX_WRITE_BYTES, entries.writerIndex() - index);
        byte[] bytes = ByteBufUtil.getBytes(entries, index, length);
        host.node.getForkArchive().writeForkFile(fileName, position + index, bytes);
      }
      return entries;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Group {} cannot save more entries: {}", state.groupId, e.getMessage());
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private void onBatchSaved(ByteBuf entries) {
    writtenBytes += entries.readableBytes();
    nextIndex -= EntryReader.countEntries(entries);
    if (entries.isReadable()) {
      saveNextBatch();
    } else if (!member.isClosed()) {
      finishArchive();
    }
  }

  /** The files of all groups together take about half of the free space at most. */
  private boolean hasDiskSpace() {
    long groupCount = (long) host.groups.size() * host.node.getLoopCount();
    return !host.log.isNearlyFull() && writtenBytes * groupCount <= host.log.getFreeBytes();
  }

  private void finishArchive() {
    LOGGER.warn(
        "Group {} has continued with a history that differs from this replica's, so acknowledged records may be lost. The replica is {}; its last {} entries are saved as tandem.forked/{}",
        state.groupId,
        outcome.description,
        lastEntry.index() - nextIndex,
        fileName);
    host.counters.increment(
        switch (outcome) {
          case REBUILD -> "replication.forked_replica_rebuilt";
          case TRUNCATION -> "replication.halted_replica_truncated";
          case SNAPSHOT_INSTALLATION -> "replication.forked_replica_replaced";
        });
    onSaved.run();
  }
}
