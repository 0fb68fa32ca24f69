package io.tandemlog.server.data;

import io.tandemlog.server.cleaner.Cleaner;
import io.tandemlog.server.leader.PartitionLeader;
import io.tandemlog.server.partition.EntryApplier;
import io.tandemlog.server.partition.PartitionCheckpoint;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.replication.StateMachine;
import org.jspecify.annotations.Nullable;

/** One partition's replica: its replicated state, and its leader while it has that role. */
final class PartitionMachine implements StateMachine {
  final Replica replica;
  final PartitionState state;
  @Nullable PartitionLeader leader;
  private final PartitionHost host;
  private final EntryApplier applier;
  private boolean isCheckpointRequested;

  PartitionMachine(PartitionHost host, Replica replica, PartitionState state) {
    this.host = host;
    this.replica = replica;
    this.state = state;
    applier = new EntryApplier(state, host.context.loop().getAllocator(), replica::resumeApply);
  }

  @Override
  public void prefetch(byte[] operations) {
    applier.announce(operations);
  }

  @Override
  public boolean apply(long index, byte[] operations, long payloadPosition) {
    if (!applier.apply(operations, payloadPosition)) {
      host.context.counters().increment("partition.apply_waited_for_streams");
      return false;
    }
    if (leader != null) {
      leader.getEntries().onEntryApplied();
    }
    if (!isCheckpointRequested && state.getUnstoredEntryCount() > host.getUnstoredEntryLimit()) {
      isCheckpointRequested = true;
      replica.requestCheckpoint();
    }
    return true;
  }

  @Override
  public void onLeaderStart() {
    leader = new PartitionLeader(host.context, replica, state, host.leaderSettings);
    leader.start();
  }

  @Override
  public void onLeaderStop() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  @Override
  public void onProposeReady() {
    if (leader != null) {
      leader.getEntries().proposeSealed();
    }
  }

  @Override
  public Checkpoint startCheckpoint() {
    isCheckpointRequested = false;
    return new PartitionCheckpoint(state, () -> Cleaner.reportGarbage(host.context));
  }

  @Override
  public void close() {
    onLeaderStop();
    state.getStreams().close();
    host.remove(this);
  }
}
