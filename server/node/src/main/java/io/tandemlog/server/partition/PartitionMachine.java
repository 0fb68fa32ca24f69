package io.tandemlog.server.partition;

import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.partition.archive.ReplicaArchive;
import io.tandemlog.server.partition.backup.BackupSource;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.server.partition.keys.StoredKeys;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.state.EntryApplier;
import io.tandemlog.server.partition.state.PartitionCheckpoint;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.StateCodec;
import io.tandemlog.server.partition.timeline.TimelineStarter;
import io.tandemlog.server.partition.upgrade.PartitionUpgrade;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.SplitPoint;
import io.tandemlog.server.replication.api.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One partition's replica: its replicated state, and its leader while it has that role. */
public final class PartitionMachine implements StateMachine, BackupSource {
  final Replica replica;
  public final PartitionState state;
  @Nullable PartitionLeader leader;
  private final PartitionHost host;
  private final EntryApplier applier;
  private final PartitionUpgrade upgrade;
  private final ReplicaArchive archive;

  /** Exists while this replica leads. */
  private @Nullable TimelineStarter starter;

  /** Whether a checkpoint is requested or running. */
  private boolean isCheckpointPending;

  /** The observers of the next checkpoint that starts. */
  private final List<CheckpointObserver> checkpointObservers = new ArrayList<>();

  private boolean isWaitingForCheckpoint;
  private boolean isLoadingFilter;
  private boolean isClosed;

  PartitionMachine(
      PartitionHost host, Replica replica, PartitionState state, PartitionUpgrade upgrade) {
    this.upgrade = upgrade;
    this.host = host;
    this.replica = replica;
    this.state = state;
    applier = new EntryApplier(state, replica::resumeApply);
    archive = host.archive.addReplica(replica, state, host::reportDamageFromWorker);
    host.timelineVerifier.addReplica(replica, state);
    reportSplit();
  }

  /** Builds the missing filters of the stored keys, one per job, so checkpoints run in between. */
  void loadKeyFilters() {
    loadFilter(state.getClients().getArchive().getStored(), host.getArchivePolicy(state));
    loadFilter(state.getKeys().getStored(), host.getKeyPolicy(replica));
  }

  /** Returns whether a checkpoint would delete idempotency keys or archived clients. */
  boolean hasExpiredKeys() {
    return state.getKeys().getStored().hasExpiredKeys(host.getKeyPolicy(replica))
        || state.getClients().getArchive().getStored().hasExpiredKeys(host.getArchivePolicy(state));
  }

  private void loadFilter(StoredKeys keys, KeyPolicy policy) {
    if (!isLoadingFilter && !isClosed && keys.needsFilter(policy)) {
      isLoadingFilter = true;
      host.context
          .loop()
          .runInStoreOrder(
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
    if (!PartitionUpgrade.isLegacyEntry(operations)) {
      applier.announceEntry(operations);
    }
  }

  @Override
  public boolean apply(long index, byte[] operations, long payloadPosition) {
    // Entries can arrive faster than checkpoints release memory, above all in a replay.
    if (isCheckpointPending && isCheckpointDue() && host.memory.isUnstoredLimitExceeded()) {
      host.context.counters().increment("partition.apply_waited_for_checkpoint");
      isWaitingForCheckpoint = true;
      return false;
    }
    if (!applyEntry(operations, payloadPosition)) {
      host.context.counters().increment("partition.apply_waited_for_streams");
      return false;
    }
    host.memory.onEntryApplied();
    host.context.loop().getCycle().countTransactions(applier.takePrepareCount());
    state.setLastEntryIndex(index);
    reportSplit();
    if (leader != null) {
      leader.getCommits().onEntryApplied();
    }
    requestCheckpointIfDue();
    return true;
  }

  @Override
  public void onLeaderStart() {
    upgrade.convertState(host.context.cluster().getPartitions());
    starter = new TimelineStarter(host.context, replica, state, host.timelineVerifier);
  }

  @Override
  public boolean tryStartServing() {
    if (starter == null || !starter.advanceStart()) {
      return false;
    }
    leader = createLeader();
    host.setLeader(state.getPartitionId(), leader);
    archive.onLeaderStart(leader.getCommits().getEntries());
    leader.start();
    return true;
  }

  @Override
  public String requestSplit(PartitionSplit split) {
    if (state.getRestore().isBlocking()) {
      return "the end of the restore";
    }
    return leader == null || !state.getTimelines().isVerified()
        ? "the comparison with all other partitions that follows a reboot"
        : leader.getCommits().requestSplit(split, this::onLeaderStop);
  }

  @Override
  public void sealRetiredGroup(PartitionSplit split) {
    if (leader == null) {
      leader = createLeader();
      leader.start();
    }
    leader.getCommits().sealRetiredPartition(split, this::onLeaderStop);
  }

  private PartitionLeader createLeader() {
    return new PartitionLeader(
        host.context,
        replica,
        state,
        host.leaderServices,
        host.undoQueue,
        host.subscriptionBudget,
        host.listingPages);
  }

  public TimelineStatus getTimelineStatus() {
    return starter == null || leader != null ? TimelineStatus.VERIFIED : starter.getStatus();
  }

  @Override
  public void onLeaderStop() {
    if (starter != null) {
      starter.close();
      starter = null;
    }
    if (leader != null) {
      archive.onLeaderStop();
      leader.close();
      leader = null;
      host.setLeader(state.getPartitionId(), null);
    }
  }

  @Override
  public void onProposeReady() {
    if (leader != null) {
      leader.getCommits().getEntries().proposeSealed();
    }
  }

  @Override
  public Checkpoint startCheckpoint() {
    isCheckpointPending = true;
    loadKeyFilters();
    List<CheckpointObserver> observers = List.copyOf(checkpointObservers);
    checkpointObservers.clear();
    observers.forEach(CheckpointObserver::onCaptured);
    return new PartitionCheckpoint(
        state,
        Objects.requireNonNullElseGet(upgrade.captureState(), () -> StateCodec.captureState(state)),
        host.context.store(),
        host.getKeyPolicy(replica),
        host.getArchivePolicy(state),
        () -> Cleaner.reportGarbage(host.context),
        () -> {
          observers.forEach(CheckpointObserver::onWritten);
          onCheckpointWritten();
        });
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public PartitionState getState() {
    return state;
  }

  @Override
  public @Nullable CommitDriver findCommits() {
    return leader == null ? null : leader.getCommits();
  }

  @Override
  public void recordRestoredTimestamp(long timestamp) {
    Objects.requireNonNull(leader).getHistory().recordTimestamp(timestamp);
  }

  @Override
  public void requestCheckpoint(CheckpointObserver observer) {
    checkpointObservers.add(observer);
    replica.requestCheckpoint();
  }

  @Override
  public void close() {
    isClosed = true;
    onLeaderStop();
    state.getStreams().close();
    archive.close();
    host.timelineVerifier.removeReplica(replica, state);
    host.remove(this);
  }

  /** Starts to release the memory that exceeds this partition's shares of the budgets. */
  void releaseExcessMemory() {
    requestCheckpointIfDue();
    state.getStreams().scheduleEviction(host.context.bulkWork());
  }

  private boolean applyEntry(byte[] operations, long payloadPosition) {
    if (PartitionUpgrade.isLegacyEntry(operations)) {
      return upgrade.applyEntry(operations, payloadPosition, replica::resumeApply);
    }
    upgrade.convertState(host.context.cluster().getPartitions());
    return applier.apply(operations, payloadPosition);
  }

  private void reportSplit() {
    SplitPoint point = state.getSplitPoint();
    if (point != null) {
      replica.onSplitApplied(point);
    }
  }

  private void onCheckpointWritten() {
    isCheckpointPending = false;
    archive.onCheckpointWritten();
    releaseExcessMemory();
    if (isWaitingForCheckpoint) {
      isWaitingForCheckpoint = false;
      replica.resumeApply();
    }
  }

  private void requestCheckpointIfDue() {
    if (!isCheckpointPending && isCheckpointDue()) {
      isCheckpointPending = true;
      replica.requestCheckpoint();
    }
  }

  private boolean isCheckpointDue() {
    return state.getUnstoredBytes() > host.memory.getCheckpointThresholdBytes();
  }
}
