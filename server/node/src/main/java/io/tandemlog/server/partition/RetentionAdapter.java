package io.tandemlog.server.partition;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.index.LastExpiry.IdleState;
import io.tandemlog.server.partition.retention.RetainedPartition;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.replication.api.Replica;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives retention its view of a partition's leader. */
record RetentionAdapter(
    Replica replica, PartitionState state, CommitDriver commits, LongSupplier batchBudgetBytes)
    implements RetainedPartition {
  @Override
  public long getExpiredTimestamp(long ageMicros) {
    return replica.getExpiredTimestamp(ageMicros);
  }

  @Override
  public long getClock() {
    return state.getClock();
  }

  @Override
  public long pollLowestPublishedTimestamp() {
    return state.pollLowestPublishedTimestamp();
  }

  @Override
  public boolean isRestoring() {
    return state.getRestore().isBlocking();
  }

  @Override
  public long getBatchBudgetBytes() {
    return batchBudgetBytes.getAsLong();
  }

  @Override
  public void appendTrim(StreamName name, long firstOffset, RecordStamp stamp, int stateBytes) {
    commits.getEntries().reserveStreamState(name, stateBytes);
    Rows.writeTrim(
        commits.getEntries().addRemovalRow(/* seenTimestamp= */ 0), name, firstOffset, stamp);
  }

  /** A transaction's conditions hold for the state before the row, so none may span it. */
  @Override
  public boolean tryAppendExpiry(
      StreamName name, long cutoff, int stateBytes, @Nullable IdleState stored) {
    Stream stream = state.getStreams().find(name);
    if (stream != null && stream.isActiveAfter(cutoff)) {
      return false;
    }
    commits.startDeletion(name);
    commits.getEntries().reserveStreamState(name, stateBytes);
    ArrayWriter output = commits.getEntries().addRemovalRow(/* seenTimestamp= */ 0);
    if (stored == null) {
      Rows.writeExpire(output, name, cutoff);
    } else {
      // If neither state is current, the row changes nothing, and a later pass repeats it.
      IdleState cached = stream == null ? null : stream.findIdleState();
      Rows.writeIdleExpire(output, name, cached != null ? cached : stored);
    }
    commits.getEntries().commitRows(() -> commits.finishDeletion(name));
    return true;
  }

  @Override
  public void whenApplied(Runnable callback) {
    commits.getEntries().commitEntry(callback);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    replica.confirmLeadership(callback);
  }

  @Override
  public List<RetentionRule> getLegacyRules() {
    return state.getLegacyRetentionRules();
  }

  @Override
  public RecentRecords createRecentScan() {
    return state.createRecentScan();
  }

  @Override
  public boolean isCheckpointPending() {
    return state.hasUnstoredRecordsOrTrims();
  }
}
