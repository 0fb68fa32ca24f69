package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchivedChunks;
import io.tandemlog.server.kernel.schema.ArchivedChunksQuery;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.replication.api.DiscardCheck;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Creates one loop's {@link LastCopyCheck}s, and exchanges their messages. */
final class LastCopyChecks {
  static final MessageType<ArchivedChunksQuery> QUERY =
      MessageType.ofProto(
          MessageId.ARCHIVED_CHUNKS_QUERY,
          Lane.BULK,
          ArchivedChunksQuery.parser(),
          Function.identity(),
          Function.identity());
  private static final MessageType<ArchivedChunks> RESULT =
      MessageType.ofProto(
          MessageId.ARCHIVED_CHUNKS,
          Lane.BULK,
          ArchivedChunks.parser(),
          Function.identity(),
          Function.identity());

  private final ArchiveService service;
  private final LoopContext context;
  private final StoreStall stall;
  private final Map<Integer, LastCopyCheck> checksByGroupId = new HashMap<>();

  LastCopyChecks(ArchiveService service) {
    this.service = service;
    context = service.context;
    stall = new StoreStall(service.getSweepIntervalNanos());
    context.messenger().register(QUERY, this::onQuery);
    context.messenger().register(RESULT, this::onResult);
  }

  DiscardCheck createCheck(DiscardCheck.Subject replica, ExportReader reader) {
    LastCopyCheck check =
        new LastCopyCheck(service, stall, replica, reader, checksByGroupId::remove);
    checksByGroupId.put(replica.getGroupId(), check);
    return check;
  }

  /** A replica that is empty, or is replaced during the read, would report too few chunks. */
  private void onQuery(int sourceId, int partitionId, ArchivedChunksQuery query) {
    ReplicaArchive replica = service.findReplica(partitionId);
    if (replica == null || replica.state.getLastEntryIndex() == 0) {
      return;
    }
    RecordRanges index = new RecordRanges(context.store(), partitionId);
    context
        .loop()
        .runBlocking(
            Priority.CATCH_UP,
            () -> index.readArchivedChunks(query.getRangesList()).setQueryId(query.getQueryId()),
            result -> {
              if (replica.equals(service.findReplica(partitionId))) {
                context
                    .messenger()
                    .send(sourceId, query.getSourceGroupId(), RESULT, result.build());
              }
            });
  }

  private void onResult(int sourceId, int groupId, ArchivedChunks result) {
    LastCopyCheck check = checksByGroupId.get(groupId);
    if (check != null && !context.cluster().isRetired(sourceId)) {
      check.acceptResult(result);
    }
  }
}
