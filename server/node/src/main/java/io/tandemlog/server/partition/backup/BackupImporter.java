package io.tandemlog.server.partition.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.ImportRequest;
import io.tandemlog.archive.schema.RestorePart;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.archive.schema.StreamEntry;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.BackupCalls;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.state.RestoreState;
import java.util.Map;

/** One loop's part in a restore: it sends objects to leaders, and its leaders log their parts. */
final class BackupImporter {
  private final LoopContext context;
  private final BackupCalls calls;
  private final BudgetQueue objects;

  BackupImporter(LoopContext context, BackupCalls calls, BudgetQueue objects) {
    this.context = context;
    this.calls = calls;
    this.objects = objects;
  }

  void readRestore(LeaderCall call) {
    call.source().getReplica().confirmLeadership(() -> sendProgress(call));
    awaitMajority(call);
  }

  /** The result shows whether the partition has entered {@code stage}. */
  void setStage(LeaderCall call, long backupId, long timestamp, RestoreStage stage) {
    RestoreState restore = call.getState().getRestore();
    if (timestamp > ClusterTime.MAX_MICROS) {
      call.responder()
          .sendError(
              ErrorDetail.ofLimit("the backup's timestamp", timestamp, ClusterTime.MAX_MICROS));
    } else if (restore.canEnterStage(stage, backupId)) {
      // New records must sort after the restored ones, even if the old cluster's time was ahead.
      context.cluster().raiseClusterTime(timestamp);
      call.commits().getClock().raiseTo(timestamp);
      call.source().recordRestoredTimestamp(timestamp);
      restore.writeStageRow(call.commits().getEntries().addRow(), stage, backupId);
      call.commits().getEntries().commitRows(() -> sendProgress(call));
      awaitMajority(call);
    } else {
      readRestore(call);
    }
  }

  /** Answers once every partition has committed its part of the object. */
  void importObject(CallResponder responder, long backupId, ImportRequest request) {
    long size = Integer.toUnsignedLong(request.getObject().getSize());
    if (size > Limits.MAX_TRANSACTION_BYTES) {
      responder.sendError(
          ErrorDetail.ofLimit("object size in bytes", size, Limits.MAX_TRANSACTION_BYTES));
      return;
    }
    PartitionMap partitions = context.cluster().getPartitions();
    objects.submitJob(
        BackupService.OBJECT_COPY_COUNT * size,
        releaseBytes -> {
          ObjectJob job = new ObjectJob(context, responder, releaseBytes);
          job.runOnTransferWorker(
              client ->
                  new ObjectSplitter(request, partitions)
                      .splitObject(backupId, fetchContent(client, request)),
              parts -> sendParts(job, parts));
        });
  }

  void logPart(LeaderCall call, RestorePart part) {
    if (!call.getState().getRestore().isRunning(part.getBackupId())) {
      call.responder()
          .sendError(
              ErrorCode.EXPIRED,
              "partition " + call.getState().getPartitionId() + " is not restoring this backup");
    } else if (call.commits().isAnyDiskFull()) {
      call.refuseRetryably("has a replica whose disk is nearly full");
    } else {
      EntryWriter entries = call.commits().getEntries();
      part.getStreamsList().forEach(stream -> logStream(entries, stream));
      part.getKeysList().forEach(key -> RestoreState.writeKeyRow(entries.addRow(), key));
      new RunImport(
              call, part.getRunsList(), () -> entries.commitRows(call.responder()::sendSuccess))
          .logNextBatches();
      awaitMajority(call);
    }
  }

  private static ByteString fetchContent(UrlClient client, ImportRequest request) {
    return request.hasDownloadUrl()
        ? UnsafeByteOperations.unsafeWrap(
            client.downloadObject(request.getDownloadUrl(), request.getObject().getSize()))
        : request.getContent();
  }

  /** The first error answers the call, but the memory is in use until every part has an answer. */
  private void sendParts(ObjectJob job, Map<Integer, byte[]> parts) {
    int[] remainingCount = {parts.size() + 1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            job.endWithResult(BackupResponse.newBuilder());
          }
        };
    parts.forEach(
        (partitionId, part) ->
            calls.callLeader(
                partitionId,
                BackupCalls.RESTORE_PART,
                part,
                _ -> countDown.run(),
                error -> {
                  job.responder().sendError(error);
                  countDown.run();
                }));
    countDown.run();
  }

  private static void logStream(EntryWriter entries, StreamEntry stream) {
    StreamName name = new StreamName(stream.getStream().toByteArray());
    byte[] value = StreamValueCodec.encode(StreamEntries.createInitialValue(stream));
    entries.reserveStreamState(name, value.length);
    RestoreState.writeStreamRow(entries.addRow(), name, value);
  }

  private static void sendProgress(LeaderCall call) {
    RestoreState restore = call.getState().getRestore();
    call.responder()
        .sendResult(
            BackupResponse.newBuilder()
                .setRestore(restore.getProgress())
                .setIsUsed(restore.isPartitionUsed()));
  }

  private static void awaitMajority(LeaderCall call) {
    call.pollUntilAnswered("a majority of its replicas", () -> {});
  }
}
