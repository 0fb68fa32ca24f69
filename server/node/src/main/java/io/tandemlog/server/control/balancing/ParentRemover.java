package io.tandemlog.server.control.balancing;

import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.replication.ReplicaRecords;
import io.tandemlog.server.replication.ReplicaSplits;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.log.RaftCodec;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Deletes one loop's replicas of retired partitions. One that has missed its split may have a
 * forked log, so it is first compared with the terms that a descendant has inherited, and then by
 * its records. Runs on that loop.
 */
final class ParentRemover {
  /** Carries the id of the sender's retired partition. */
  private static final MessageType<Integer> TERMS_QUERY =
      MessageType.of(
          MessageId.DESCENDANT_TERMS_QUERY,
          Lane.CONTROL,
          Wire::readVarintAsInt,
          (parentId, output) -> Wire.writeVarint(output, parentId));

  private static final MessageType<RaftLog.Image> TERMS =
      MessageType.of(
          MessageId.DESCENDANT_TERMS,
          Lane.CONTROL,
          RaftCodec::readLogImage,
          (image, output) -> RaftCodec.writeLogImage(output, image));

  private final LoopView view;
  private final ReplicaSplits splits;
  private final ReplicaRecords records;
  private final Messenger messenger;
  private final RecordComparer comparer;

  ParentRemover(LoopView view, ReplicationHost host, Messenger messenger, RecordComparer comparer) {
    this.comparer = comparer;
    this.view = view;
    this.messenger = messenger;
    splits = host.getSplits();
    records = host.getRecords();
    messenger.register(TERMS_QUERY, this::onQuery);
    messenger.register(TERMS, this::onTerms);
  }

  /**
   * {@code status} is that of a partition whose split has finished. The caller repeats the call.
   */
  void checkReplica(ReplicaStatus status) {
    int parentId = status.groupId();
    if (splits.isReplayingAncestor(parentId)
        || (status.lastIndex() > 0 && !isReplaced(parentId))
        || !records.allowsRemoval(parentId)) {
      return;
    }
    IntList ownerIds = view.getCommittedMetadata().partitions().listOwnerIds(parentId);
    int localId = ownerIds.intStream().filter(this::isHosted).findFirst().orElse(-1);
    if (status.lastIndex() == 0 || splits.isSealed(parentId) || ownerIds.isEmpty()) {
      splits.removeParent(parentId);
    } else if (localId >= 0) {
      messenger.send(view.getLocalNodeId(), localId, TERMS_QUERY, parentId);
    } else if (view.getFormatLevel() >= FormatLevel.RELEASE_0_3_1) {
      messenger.send(view.getLeader(ownerIds.getInt(0)), ownerIds.getInt(0), TERMS_QUERY, parentId);
    } else {
      splits.removeParent(parentId);
    }
  }

  private void onQuery(int sourceId, int descendantId, int parentId) {
    RaftLog.Image image = splits.findLogImage(descendantId);
    if (image != null
        && view.getCommittedMetadata().partitions().getSplits().findSplit(parentId) != null) {
      messenger.send(sourceId, parentId, TERMS, image);
    }
  }

  private void onTerms(int sourceId, int parentId, RaftLog.Image image) {
    PartitionMap partitions = view.getCommittedMetadata().partitions();
    if (!view.isRetired(sourceId)
        && partitions.getSplits().findSplit(parentId) != null
        && !partitions.containsId(parentId)
        && isReplaced(parentId)) {
      splits.removeParentAfterComparison(
          parentId, new RaftLog(image), () -> comparer.checkReplica(parentId, /* minIndex= */ 0));
    }
  }

  /** A retired replica that has missed its split may be the last copy, until its successors run. */
  private boolean isReplaced(int parentId) {
    return view.getCommittedMetadata()
        .partitions()
        .listOwnerIds(parentId)
        .intStream()
        .allMatch(
            id -> isHosted(id) ? splits.hasEntries(id) : view.getLeader(id) != ClusterView.NO_NODE);
  }

  private boolean isHosted(int partitionId) {
    return view.getCommittedMetadata().isHostedBy(partitionId, view.getLocalNodeId());
  }
}
