package io.tandemlog.server.partition;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.server.partition.keys.StoredKeys;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.state.EntryApplier;
import io.tandemlog.server.partition.state.PartitionCheckpoint;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.replication.StateMachine;
import org.jspecify.annotations.Nullable;

/** One partition's replica: its replicated state, and its leader while it has that role. */
public final class PartitionMachine implements StateMachine {
  final Replica replica;
  public final PartitionState state;
  @Nullable PartitionLeader leader;
  private final PartitionHost host;
  private final EntryApplier applier;
  private boolean isCheckpointRequested;
  private boolean isLoadingFilter;
  private boolean isClosed;

  PartitionMachine(PartitionHost host, Replica replica, PartitionState state) {
    this.host = host;
    this.replica = replica;
    this.state = state;
    applier =
        new EntryApplier(
            state, host.context.loop().getAllocator(), host.cacheWarmer, replica::resumeApply);
  }

  /** Builds the missing filters of the stored keys, one per job, so checkpoints run in between. */
  void loadKeyFilters() {
    KeyPolicy policy = host.getKeyPolicy(replica);
    StoredKeys keys = state.getKeys().getStored();
    if (!isLoadingFilter && !isClosed && keys.needsFilter(policy)) {
      isLoadingFilter = true;
      host.context
          .loop()
          .runBlocking(
              NodeLoop.WorkClass.MAINTENANCE,
              () -> {
                keys.loadFilter(host.context.store(), policy);
                return true;
              },
              _ -> {
                host.context.counters().increment("partition.key_filter_loaded");
                isLoadingFilter = false;
                loadKeyFilters();
              });
    }
  }

  @Override
  public void prefetch(byte[] operations) {
    applier.prefetchEntry(operations);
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
    leader = new PartitionLeader(host.context, replica, state, host.leaderSettings, host.undoQueue);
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
    loadKeyFilters();
    return new PartitionCheckpoint(
        state,
        host.context.store(),
        host.getKeyPolicy(replica),
        () -> Cleaner.reportGarbage(host.context));
  }

  @Override
  public void close() {
    isClosed = true;
    onLeaderStop();
    state.getStreams().close();
    host.remove(this);
  }
}
