package io.tandemlog.server.control.balancing;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.control.context.MessageTypes;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.ReplicaStatus;
import io.tandemlog.server.replication.ReplicationHost;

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
  private final LoopView view;
  private final ReplicationHost host;
  private final Messenger messenger;
  private final Counters counters;

  ReplicaRemover(LoopView view, ReplicationHost host, Messenger messenger, Counters counters) {
    this.view = view;
    this.host = host;
    this.messenger = messenger;
    this.counters = counters;
    messenger.register(MessageTypes.REMOVAL_QUERY, this::onQuery);
    messenger.register(MessageTypes.REMOVAL_CONFIRMATION, this::onConfirmation);
  }

  /** Asks the group's leader to confirm the removal, if the placement does not name this node. */
  void checkReplica(int groupId) {
    int leaderId = view.getLeader(groupId);
    if (!isHosted(groupId, view.getLocalNodeId()) && leaderId != ClusterView.NO_NODE) {
      messenger.begin(leaderId, Lane.CONTROL, MessageTypes.REMOVAL_QUERY, groupId);
      messenger.end();
    }
  }

  private void onQuery(int sourceId, int groupId, ByteBuf body) {
    host.confirmLeadership(groupId, () -> confirmRemoval(sourceId, groupId));
  }

  private void confirmRemoval(int nodeId, int groupId) {
    ReplicaStatus status = host.getStatus(groupId);
    if (status != null
        && status.isConfigurationCommitted()
        && !status.configuration().isMember(nodeId)
        && !isHosted(groupId, nodeId)) {
      // An active leader's last committed entry has its own term.
      messenger
          .begin(nodeId, Lane.CONTROL, MessageTypes.REMOVAL_CONFIRMATION, groupId)
          .writeLong(status.term())
          .writeLong(status.commitIndex());
      messenger.end();
    }
  }

  private void onConfirmation(int sourceId, int groupId, ByteBuf body) {
    EntryId confirmedEntry = new EntryId(body.readLong(), body.readLong());
    ReplicaStatus status = host.getStatus(groupId);
    if (status != null
        && !view.isRetired(sourceId)
        && !isHosted(groupId, view.getLocalNodeId())
        && new EntryId(status.lastTerm(), status.lastIndex()).compareTo(confirmedEntry) <= 0) {
      counters.increment("cluster.replica_removed");
      host.removeReplica(groupId);
    }
  }

  private boolean isHosted(int groupId, int nodeId) {
    return view.getMetadata().getPlacement(groupId).isHostedBy(nodeId);
  }
}
