package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.log.RaftCodec;

/**
 * Deletes one loop's replicas that have moved away. Runs on that loop.
 *
 * <p>This node's metadata only says which replicas to ask about, because it may be stale: a replica
 * can have moved back, and vote again. Memberships are told apart by their entry ids. The group's
 * confirmed leader names a committed entry at which this node is no member. Every later membership
 * starts with a later entry, which a replica must have before it votes. So a replica is deleted
 * only if it has no later entry.
 */
final class ReplicaRemover {
  /** Carries the replica's last committed entry. */
  private static final MessageType<EntryDigest> REMOVAL_QUERY =
      MessageType.of(
          MessageId.REMOVAL_QUERY,
          Lane.CONTROL,
          RaftCodec::readDigest,
          (entry, output) -> RaftCodec.writeDigest(output, entry));

  private static final MessageType<EntryId> REMOVAL_CONFIRMATION =
      createConfirmationType(MessageId.REMOVAL_CONFIRMATION);

  /** Replaces the confirmation if the leader no longer has the hash of the replica's entry. */
  private static final MessageType<EntryId> REMOVAL_AFTER_COMPARISON =
      createConfirmationType(MessageId.REMOVAL_AFTER_COMPARISON);

  private final LoopView view;
  private final ReplicationHost host;
  private final Messenger messenger;
  private final Counters counters;
  private final RecordComparer comparer;

  ReplicaRemover(
      LoopView view,
      ReplicationHost host,
      Messenger messenger,
      Counters counters,
      RecordComparer comparer) {
    this.comparer = comparer;
    this.view = view;
    this.host = host;
    this.messenger = messenger;
    this.counters = counters;
    messenger.register(REMOVAL_QUERY, this::onQuery);
    messenger.register(
        REMOVAL_CONFIRMATION,
        (sourceId, groupId, entry) ->
            onConfirmation(sourceId, groupId, entry, /* needsComparison= */ false));
    messenger.register(
        REMOVAL_AFTER_COMPARISON,
        (sourceId, groupId, entry) ->
            onConfirmation(sourceId, groupId, entry, /* needsComparison= */ true));
  }

  private static MessageType<EntryId> createConfirmationType(MessageId id) {
    return MessageType.of(
        id,
        Lane.CONTROL,
        input -> new EntryId(input.readLong(), input.readLong()),
        (entry, output) -> output.writeLong(entry.term()).writeLong(entry.index()));
  }

  /** Asks the group's leader to confirm the removal, if the placement does not name this node. */
  void checkReplica(int groupId) {
    int leaderId = view.getLeader(groupId);
    if (!isHosted(groupId, view.getLocalNodeId()) && leaderId != ClusterView.NO_NODE) {
      messenger.send(leaderId, groupId, REMOVAL_QUERY, host.getCommittedEntry(groupId));
    }
  }

  private void onQuery(int sourceId, int groupId, EntryDigest committedEntry) {
    host.readCommittedHash(
        groupId,
        committedEntry.index(),
        storedHash ->
            host.confirmLeadership(
                groupId, () -> confirmRemoval(sourceId, groupId, committedEntry, storedHash)));
  }

  private void confirmRemoval(
      int nodeId, int groupId, EntryDigest committedEntry, long storedHash) {
    ReplicaStatus status = host.getStatus(groupId);
    if (status != null
        && status.isConfigurationCommitted()
        && !status.configuration().isMember(nodeId)
        && !isHosted(groupId, nodeId)
        && host.checkFormerMember(groupId, nodeId, committedEntry, storedHash)) {
      boolean needsComparison =
          storedHash == EntryDigest.UNKNOWN_HASH
              && committedEntry.index() > 0
              && view.getFormatLevel() >= FormatLevel.RELEASE_0_3_1;
      // An active leader's last committed entry has its own term.
      messenger.send(
          nodeId,
          groupId,
          needsComparison ? REMOVAL_AFTER_COMPARISON : REMOVAL_CONFIRMATION,
          new EntryId(status.term(), status.commitIndex()));
    }
  }

  private void onConfirmation(
      int sourceId, int groupId, EntryId confirmedEntry, boolean needsComparison) {
    ReplicaStatus status = host.getStatus(groupId);
    if (status != null
        && !view.isRetired(sourceId)
        && !isHosted(groupId, view.getLocalNodeId())
        && new EntryId(status.lastTerm(), status.lastIndex()).compareTo(confirmedEntry) <= 0
        && host.getRecords().allowsRemoval(groupId)
        && (!needsComparison || comparer.checkReplica(groupId, status.commitIndex()))) {
      counters.increment("cluster.replica_removed");
      host.removeReplica(groupId);
    }
  }

  private boolean isHosted(int groupId, int nodeId) {
    // The SplitDriver removes the replicas of retired partitions.
    return !view.getMetadata().containsGroup(groupId)
        || view.getMetadata().isHostedBy(groupId, nodeId);
  }
}
