package io.tandemlog.server.partition.state;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.LastExpiry;
import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.TrimBoundary;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.server.partition.retention.RetainedPartition;
import io.tandemlog.server.partition.retention.RetentionIndex;
import io.tandemlog.server.replication.api.SplitPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What every replica derives from a partition's committed rows. It makes no decision: only the
 * leader executes transactions, in the {@code commit} package.
 */
public final class PartitionState {
  final int partitionId;
  final StreamCache streams;
  final LiveTransactions transactions = new LiveTransactions();
  final ClientTable clients;
  final RecentIndex recentIndex;
  final RetentionIndex retentionIndex;
  final KeyTable keys;

  // The highest values in the headers of the applied entries.
  long clock;
  long ceiling;

  /** The ceiling at which this process has converted the state of release 0.1.0. Not stored. */
  long conversionCeiling = -1;

  int recoveryNumber;

  /** For each rise of the recovery number, the previous number and then the clock. */
  long[] recoveryRises = {};

  Timelines timelines = Timelines.FIRST;
  final Dependencies dependencies = new Dependencies();
  long lastEntryIndex;

  /** Null until an entry has sealed the partition. */
  @Nullable SplitPoint splitPoint;

  /** A sum over all published records, by which replicas can be compared. */
  long historyHash;

  /** The rules that release 0.1.0 logged here. The controller reads them once. */
  final List<RetentionRule> legacyRetentionRules = new ArrayList<>();

  final RestoreState restore = new RestoreState(this);
  final ArchiveState archive = new ArchiveState();

  /** One for each backup that has a checkpoint of this replica, and no timestamp yet. */
  final List<ChangeLog> changeLogs = new ArrayList<>();

  boolean hasUnstoredTrims;

  /** No change in the store or in the running checkpoint has a higher timestamp. Not stored. */
  long storedClock = Long.MAX_VALUE;

  /** No applied trim, delete or expiry has a higher timestamp. Not stored. */
  private long removalTimestamp;

  final UnappliedPublications publications = new UnappliedPublications();

  private PartitionObserver observer = PartitionObserver.NONE;
  private long publishedCount;
  private long lowestPublishedTimestamp = Long.MAX_VALUE;
  private long leaderRecordCount;

  public PartitionState(int partitionId, StreamCache streams, BlockPool blocks) {
    this.partitionId = partitionId;
    this.streams = streams;
    recentIndex = new RecentIndex(blocks);
    retentionIndex = new RetentionIndex(partitionId);
    keys = new KeyTable(partitionId, blocks);
    clients = new ClientTable(KeyTable.createClientArchive(partitionId, blocks));
  }

  /** Returns whether no leader has served since the state of release 0.1.0 was converted. */
  public boolean isUnchangedSinceConversion() {
    return ceiling == conversionCeiling;
  }

  public int getPartitionId() {
    return partitionId;
  }

  public StreamCache getStreams() {
    return streams;
  }

  public LiveTransactions getTransactions() {
    return transactions;
  }

  public ClientTable getClients() {
    return clients;
  }

  /** Returns the leader's clock when it sealed the last applied entry. */
  public long getClock() {
    return clock;
  }

  /** Returns the committed ceiling. Every later leader proposes above it. */
  public long getCeiling() {
    return ceiling;
  }

  /** Returns whether the store may have a record, a trim or a delete above {@code timestamp}. */
  public boolean mayStoreChangesAfter(long timestamp) {
    return storedClock > timestamp;
  }

  /** Returns an upper bound on the timestamps of the applied trims, deletes and expiries. */
  public long getRemovalTimestamp() {
    return removalTimestamp;
  }

  /** Called for a trim, a delete or an expiry, and for a loaded state, which may have any. */
  void raiseRemovalTimestamp() {
    removalTimestamp = Math.max(clock, ceiling);
  }

  public int getRecoveryNumber() {
    return recoveryNumber;
  }

  /** Returns the recovery number that applied when the clock reached {@code timestamp}. */
  public int getRecoveryNumberAt(long timestamp) {
    for (int i = 0; i < recoveryRises.length; i += 2) {
      if (timestamp <= recoveryRises[i + 1]) {
        return (int) recoveryRises[i];
      }
    }
    return recoveryNumber;
  }

  /** Returns the highest timestamp whose {@link #getRecoveryNumberAt} is below {@code number}. */
  public long getLastTimestampBeforeRecovery(int number) {
    long timestamp = 0;
    for (int i = 0; i < recoveryRises.length && recoveryRises[i] < number; i += 2) {
      timestamp = recoveryRises[i + 1];
    }
    return recoveryNumber < number ? Long.MAX_VALUE : timestamp;
  }

  void setRecoveryNumber(int newNumber) {
    if (newNumber > recoveryNumber) {
      recoveryRises =
          LongStream.concat(LongStream.of(recoveryRises), LongStream.of(recoveryNumber, clock))
              .toArray();
    }
    recoveryNumber = newNumber;
  }

  public @Nullable SplitPoint getSplitPoint() {
    return splitPoint;
  }

  public Timelines getTimelines() {
    return timelines;
  }

  public HistoryBranch getBranch(Stream stream) {
    return new HistoryBranch(timelines.epoch(), stream.getHistoryVersion(), timelines.id());
  }

  public Dependencies getDependencies() {
    return dependencies;
  }

  /** Returns the index of the last applied entry, not counting Raft's own and age marks. */
  public long getLastEntryIndex() {
    return lastEntryIndex;
  }

  public void setLastEntryIndex(long index) {
    lastEntryIndex = index;
  }

  public long getPublishedCount() {
    return publishedCount;
  }

  /** Returns the records that this replica has published as the leader, so none of a catch-up. */
  public long getLeaderRecordCount() {
    return leaderRecordCount;
  }

  public void countLeaderRecord() {
    leaderRecordCount++;
  }

  public RetentionIndex getRetentionIndex() {
    return retentionIndex;
  }

  public List<RetentionRule> getLegacyRetentionRules() {
    return List.copyOf(legacyRetentionRules);
  }

  public RestoreState getRestore() {
    return restore;
  }

  public ArchiveState getArchive() {
    return archive;
  }

  public void attachChangeLog(ChangeLog log) {
    changeLogs.add(log);
  }

  /** See {@link ChangeLog#pauseRemovals}. */
  public boolean areRemovalsPaused(long nowNanos) {
    return changeLogs.stream().anyMatch(log -> log.areRemovalsPaused(nowNanos));
  }

  /** The leader has logged a client's trim or delete, at {@code timestamp} or later. */
  public void onClientRemoval(long timestamp) {
    changeLogs.forEach(log -> log.onClientRemoval(timestamp));
  }

  public void detachChangeLog(ChangeLog log) {
    changeLogs.remove(log);
  }

  /** Follows and watches may have been waiting since before the restore. */
  void announceRestoreStage() {
    streams.listSubscribed().forEach(observer::onTailChanged);
    observer.onRestoreStageChanged();
  }

  public KeyTable getKeys() {
    return keys;
  }

  /** Returns the heap that only checkpoints release, including the running one. */
  public long getUnstoredBytes() {
    return recentIndex.getEntryCount() * RecentIndex.ENTRY_BYTES
        + keys.getHeapBytes()
        + clients.getArchive().getHeapBytes()
        + archive.getUnstoredBytes()
        + streams.getChangedBytes();
  }

  public RetainedPartition.RecentRecords createRecentScan() {
    return new RecentRecordScan(streams, recentIndex);
  }

  public boolean hasUnstoredRecordsOrTrims() {
    return recentIndex.getEntryCount() > 0 || hasUnstoredTrims;
  }

  /** Returns the upper part of a range of published records that is not in the store yet. */
  public IndexChunk findRecent(Stream stream, long fromOffset, long toOffset) {
    long appliedEnd = Math.min(toOffset, Math.max(fromOffset, stream.nextOffset));
    IndexChunk applied =
        recentIndex.find(stream.getLastEntry(), stream.nextOffset, fromOffset, appliedEnd);
    if (appliedEnd == toOffset) {
      return applied;
    }
    IndexChunk chunk = applied.copyWithEnd(toOffset);
    publications.fillChunk(stream, chunk);
    return chunk;
  }

  /** Starts or ends a leadership. */
  public void setObserver(PartitionObserver observer) {
    this.observer = observer;
    storedClock = Math.min(storedClock, clock);
    publications.dropAll();
  }

  /** Adds the write of the leader's next PUBLISH row, so that reads find its records. */
  public void addPublication(PendingWrite write) {
    publications.addWrite(write);
  }

  boolean hasLeader() {
    return !observer.equals(PartitionObserver.NONE);
  }

  void appendRecord(Stream stream, long position, int length, int checksum, long timestamp) {
    historyHash += (31L * stream.hashCode() + stream.nextOffset) * (timestamp + length);
    stream.appendRecord(
        recentIndex, streams.prepareAppend(stream), position, length, checksum, timestamp);
    publishedCount++;
    recordPublication(timestamp);
  }

  void recordPublication(long timestamp) {
    lowestPublishedTimestamp = Math.min(lowestPublishedTimestamp, timestamp);
  }

  /**
   * Returns the lowest timestamp of the publications applied since the last call, or {@link
   * Long#MAX_VALUE}.
   */
  public long pollLowestPublishedTimestamp() {
    long timestamp = lowestPublishedTimestamp;
    lowestPublishedTimestamp = Long.MAX_VALUE;
    return timestamp;
  }

  /** {@code stamp} is that at {@code firstOffset}. Data formats 1 to 5 logged none. */
  void trimStream(Stream stream, long firstOffset, RecordStamp stamp) {
    long newFirstOffset = Math.min(firstOffset, stream.nextOffset);
    if (newFirstOffset > stream.firstOffset) {
      observer.beforeTrim(stream, newFirstOffset);
      raiseFirstOffset(stream, newFirstOffset, stamp);
    }
  }

  /** Returns the boundary of a trim that is applied now, at an offset with {@code stamp}. */
  public TrimBoundary createTrimBoundary(RecordStamp stamp) {
    return stamp.hasTimestamp()
        ? TrimBoundary.ofStamp(stamp)
        : TrimBoundary.ofTimeline(Timelines.getNumber(timelines.id()));
  }

  /** Like {@link #trimStream}, for the trim of a transaction, which its leader has published. */
  void raiseFirstOffset(Stream stream, long firstOffset, RecordStamp stamp) {
    if (firstOffset > stream.firstOffset) {
      retentionIndex.recordTrim(stream, stream.firstOffset, firstOffset);
      hasUnstoredTrims = true;
      raiseRemovalTimestamp();
      streams.trimStream(stream, firstOffset, createTrimBoundary(stamp));
    }
  }

  void deleteStream(Stream stream, RecordStamp lastStamp) {
    if (!stream.hasDeleteRow()) {
      observer.beforeDelete(stream);
      raiseRemovalTimestamp();
    }
    streams.setAttributes(stream, stream.attributes.toDeleted());
    trimStream(stream, stream.nextOffset, lastStamp);
    observer.onTailChanged(stream);
  }

  /**
   * Removes all of the stream but its next offset, unless it has changed after {@code cutoff}.
   *
   * @param endCursorHashes those of its {@link LastExpiry}, or null at format level 1
   */
  void expireStream(Stream stream, long cutoff, @Nullable ByteString endCursorHashes) {
    long lastActivity = stream.findLastActivity();
    if (lastActivity == StreamAttributes.UNKNOWN_ACTIVITY) {
      streams.setAttributes(stream, stream.attributes.withChanges(StreamChanges.NONE, clock));
    } else if (lastActivity <= cutoff) {
      observer.beforeExpiry(stream);
      raiseRemovalTimestamp();
      trimStream(
          stream,
          stream.nextOffset,
          new RecordStamp(stream.lastTimestamp, stream.lastOrdinal, stream.lastChecksum));
      streams.clearCursors(stream);
      LastExpiry expiry = endCursorHashes == null ? null : new LastExpiry(clock, endCursorHashes);
      streams.setAttributes(stream, stream.attributes.toExpired(stream.nextOffset, expiry));
      logRemoval(stream, /* isExpiry= */ true);
      observer.onTailChanged(stream);
    }
  }

  /** A removal has the timestamp of its entry. */
  void logRemoval(Stream stream, boolean isExpiry) {
    changeLogs.forEach(log -> log.addRemoval(stream, clock, isExpiry));
  }

  void setTimelines(Timelines newTimelines) {
    if (newTimelines.epoch() > timelines.epoch()) {
      // The operator's acceptance covers the losses of other partitions too.
      dependencies.clearDependencies();
    }
    timelines = newTimelines;
  }

  void raiseEpoch(Stream stream) {
    streams.setAttributes(stream, stream.attributes.withNextHistoryVersion());
    observer.onTailChanged(stream);
  }
}
