package io.tandemlog.server.control.balancing;

import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.kernel.schema.LastRecordsQuery;
import io.tandemlog.server.kernel.schema.LastRecordsResult;
import io.tandemlog.server.replication.ReplicaRecords;
import io.tandemlog.server.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the last records of a replica that is to be removed with the partitions that own their
 * streams now, and saves its entries if one is missing. That finds a fork within one term, whose
 * hashes no other replica has any more. Runs on the replica's loop.
 */
final class RecordComparer {
  private static final MessageType<LastRecordsQuery> QUERY =
      MessageType.ofProto(
          MessageId.LAST_RECORDS_QUERY,
          Lane.BULK,
          LastRecordsQuery.parser(),
          Function.identity(),
          Function.identity());
  private static final MessageType<LastRecordsResult> RESULT =
      MessageType.ofProto(
          MessageId.LAST_RECORDS_RESULT,
          Lane.CONTROL,
          LastRecordsResult.parser(),
          Function.identity(),
          Function.identity());

  private final LoopView view;
  private final ReplicaRecords replicas;
  private final Messenger messenger;
  private final Map<Integer, Comparison> comparisonsByGroupId = new HashMap<>();

  RecordComparer(LoopView view, ReplicationHost host, Messenger messenger) {
    this.view = view;
    this.messenger = messenger;
    replicas = host.getRecords();
    messenger.register(QUERY, this::onQuery);
    messenger.register(RESULT, this::onResult);
  }

  /**
   * Returns whether the replica may be removed, and otherwise continues its comparison. The caller
   * repeats the call. The owners must have applied the entry at {@code minIndex}.
   */
  boolean checkReplica(int groupId, long minIndex) {
    Object replica = replicas.findAppliedReplica(groupId);
    Comparison comparison = comparisonsByGroupId.get(groupId);
    if (replica == null) {
      return false;
    } else if (comparison == null
        || !comparison.replica.equals(replica)
        || comparison.minIndex != minIndex) {
      comparison = new Comparison(groupId, replica, minIndex);
      comparisonsByGroupId.put(groupId, comparison);
      comparison.readPage();
    } else if (comparison.isFinished) {
      comparisonsByGroupId.remove(groupId);
    } else if (comparison.isForked) {
      comparison.saveEntries();
    } else {
      comparison.sendQueries();
    }
    return comparison.isFinished;
  }

  private void onQuery(int sourceId, int partitionId, LastRecordsQuery query) {
    replicas.compareRecords(
        partitionId,
        query.getMinIndex(),
        query.getRecordsList(),
        isForked ->
            messenger.send(
                sourceId,
                query.getSourceGroupId(),
                RESULT,
                LastRecordsResult.newBuilder()
                    .setPartitionId(partitionId)
                    .setPageId(query.getPageId())
                    .setIsForked(isForked)
                    .build()));
  }

  private void onResult(int sourceId, int groupId, LastRecordsResult result) {
    Comparison comparison = comparisonsByGroupId.get(groupId);
    if (comparison != null
        && comparison.pageId == result.getPageId()
        && !view.isRetired(sourceId)) {
      comparison.acceptResult(result);
    }
  }

  private int getOwnerId(LastRecord record) {
    return view.getCommittedMetadata()
        .partitions()
        .getPartitionId(record.getStream().toByteArray());
  }

  private final class Comparison {
    private final int groupId;
    private final Object replica;
    private final long minIndex;
    private final List<LastRecord> unconfirmedRecords = new ArrayList<>();
    private byte @Nullable [] nextKey;
    private long pageId;
    private boolean isForked;
    private boolean isFinished;

    Comparison(int groupId, Object replica, long minIndex) {
      this.groupId = groupId;
      this.replica = replica;
      this.minIndex = minIndex;
    }

    void readPage() {
      replicas.readPage(
          groupId,
          nextKey,
          page -> {
            pageId = view.getLoop().getRandom().nextLong();
            nextKey = page.nextKey();
            unconfirmedRecords.addAll(page.records());
            if (unconfirmedRecords.isEmpty()) {
              finishPage();
            }
            sendQueries();
          });
    }

    void sendQueries() {
      // At format level 1 no other node can be asked.
      if (view.getFormatLevel() < FormatLevel.RELEASE_0_3_1) {
        dropRecords(ownerId -> !isLocalOwner(ownerId));
      }
      Map<Integer, List<LastRecord>> recordsByOwnerId = new TreeMap<>();
      for (LastRecord record : unconfirmedRecords) {
        recordsByOwnerId.computeIfAbsent(getOwnerId(record), _ -> new ArrayList<>()).add(record);
      }
      recordsByOwnerId.forEach(this::sendQuery);
    }

    private void sendQuery(int ownerId, List<LastRecord> records) {
      int nodeId = isLocalOwner(ownerId) ? view.getLocalNodeId() : view.getLeader(ownerId);
      if (nodeId != ClusterView.NO_NODE) {
        messenger.send(
            nodeId,
            ownerId,
            QUERY,
            LastRecordsQuery.newBuilder()
                .setSourceGroupId(groupId)
                .setPageId(pageId)
                .setMinIndex(minIndex)
                .addAllRecords(records)
                .build());
      }
    }

    private boolean isLocalOwner(int ownerId) {
      return ownerId != groupId
          && view.getCommittedMetadata().isHostedBy(ownerId, view.getLocalNodeId());
    }

    void acceptResult(LastRecordsResult result) {
      if (result.getIsForked()) {
        isForked = true;
      } else if (!isForked) {
        dropRecords(ownerId -> ownerId == result.getPartitionId());
      }
    }

    private void dropRecords(IntPredicate ownerFilter) {
      if (unconfirmedRecords.removeIf(record -> ownerFilter.test(getOwnerId(record)))
          && unconfirmedRecords.isEmpty()) {
        finishPage();
      }
    }

    private void finishPage() {
      if (nextKey == null) {
        isFinished = true;
      } else {
        readPage();
      }
    }

    void saveEntries() {
      replicas.saveEntries(groupId, () -> isFinished = true);
    }
  }
}
