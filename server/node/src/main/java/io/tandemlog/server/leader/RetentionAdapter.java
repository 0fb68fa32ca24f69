package io.tandemlog.server.leader;

import io.tandemlog.server.core.RetentionRule;
import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.retention.RetainedPartition;
import io.tandemlog.server.stream.StreamName;
import io.tandemlog.server.transaction.EntryWriter;
import java.util.List;

/** Gives retention its view of a partition's leader. */
record RetentionAdapter(Replica replica, PartitionState state, EntryWriter entries)
    implements RetainedPartition {
  @Override
  public long getExpiredTimestamp(long ageMicros) {
    return replica.getExpiredTimestamp(ageMicros);
  }

  @Override
  public void appendTrim(StreamName name, long firstOffset) {
    entries.append(new Operation.Trim(name, firstOffset));
  }

  @Override
  public void whenApplied(Runnable callback) {
    entries.whenApplied(callback);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    replica.confirmLeadership(callback);
  }

  @Override
  public List<RetentionRule> getLegacyRules() {
    return state.getLegacyRetentionRules();
  }
}
