package io.tandemlog.server.partition.backup;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.RestorePart;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.BackupActivity;
import io.tandemlog.server.messages.BackupCalls;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Dispatches the {@link BackupCalls} that reach one loop. */
public final class BackupService {
  /** How many copies of an object's bytes an export or an import has on the heap at once. */
  static final int OBJECT_COPY_COUNT = 3;

  private final LoopContext context;
  private final Host host;
  private final BackupExporter exporter;
  private final BackupImporter importer;

  /** By backup id. An entry is removed after its backup's last pin on this loop. */
  private final Map<Long, StatedProgress> exportProgress = new TreeMap<>();

  private @Nullable StatedProgress importProgress;

  /** The partitions of the loop. */
  public interface Host {
    void reportDamageFromWorker(int partitionId, StreamName name, RecordLocation location);

    @Nullable BackupSource find(int partitionId);

    /** Returns the timestamp at or below which a checkpoint may delete idempotency keys. */
    long getExpiredKeyTimestamp(Replica replica);
  }

  public BackupService(LoopContext context, Host host, BackupCalls calls) {
    this.context = context;
    this.host = host;
    BudgetQueue objects = new BudgetQueue(context.memory(), context.largeReads().getLimitBytes());
    exporter = new BackupExporter(context, host::reportDamageFromWorker, objects);
    importer = new BackupImporter(context, calls, objects);
  }

  public void registerHandlers() {
    registerHandler(BackupCalls.CLIENT_CALL, BackupRequest.parser(), this::onRequest);
    registerHandler(
        BackupCalls.RESTORE_PART,
        RestorePart.parser(),
        (responder, partitionId, part) ->
            callLeader(responder, partitionId, call -> importer.logPart(call, part)));
  }

  /** Returns the backups with a pin on this loop, and the latest restore, which may have ended. */
  public List<BackupActivity> listActivities() {
    long nowNanos = context.loop().getNanos();
    removeEndedExports();
    List<BackupActivity> activities = new ArrayList<>();
    exportProgress.values().forEach(each -> activities.add(each.toActivity(nowNanos).build()));
    if (importProgress != null) {
      activities.add(importProgress.toActivity(nowNanos).setIsRestore(true).build());
    }
    return activities;
  }

  private void recordProgress(BackupRequest request) {
    StatedProgress progress = StatedProgress.fromRequest(request, context.loop().getNanos());
    if (request.hasImportObject() || request.hasSetRestoreStage()) {
      importProgress = progress;
    } else {
      removeEndedExports();
      exportProgress.put(progress.backupId(), progress);
    }
  }

  private void removeEndedExports() {
    exportProgress.keySet().removeIf(backupId -> !exporter.hasPin(backupId));
  }

  private interface CallHandler<M> {
    void handleCall(CallResponder responder, int partitionId, M body);
  }

  private <M extends Message> void registerHandler(
      MessageType<BackupCalls.Request> type, Parser<M> parser, CallHandler<M> handler) {
    context
        .messenger()
        .register(
            type,
            (nodeId, partitionId, call) -> {
              CallResponder responder = new CallResponder(context.messenger(), nodeId, call);
              try {
                handler.handleCall(responder, partitionId, Protos.parse(parser, call.body(), 0));
              } catch (MalformedFrameException e) {
                responder.sendError(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
              }
            });
  }

  private void onRequest(CallResponder responder, int partitionId, BackupRequest request) {
    long backupId = request.getBackupId();
    long timestamp = request.getTimestamp();
    BackupExporter.PinId pinId = new BackupExporter.PinId(backupId, partitionId);
    recordProgress(request);
    switch (request.getCallCase()) {
      case DESCRIBE_CLUSTER -> responder.sendResult(describeCluster());
      case PIN_CHECKPOINT ->
          callLeader(responder, partitionId, call -> exporter.pinCheckpoint(call, pinId));
      case READ_CLOCK ->
          callPinHolder(responder, partitionId, call -> exporter.readClock(call, pinId));
      case SEAL_PIN ->
          callPinHolder(
              responder,
              partitionId,
              call ->
                  exporter.sealPin(
                      call,
                      pinId,
                      timestamp,
                      host.getExpiredKeyTimestamp(call.source().getReplica())));
      case RENEW_PIN -> {
        if (exporter.renewPin(responder, pinId) != null) {
          responder.sendSuccess();
        }
      }
      case RELEASE_PIN -> {
        exporter.releasePin(pinId);
        responder.sendSuccess();
      }
      case EXPORT_OBJECT -> exporter.exportObject(responder, pinId, request.getExportObject());
      case READ_RESTORE -> callLeader(responder, partitionId, importer::readRestore);
      case SET_RESTORE_STAGE ->
          callLeader(
              responder,
              partitionId,
              call -> importer.setStage(call, backupId, timestamp, request.getSetRestoreStage()));
      case IMPORT_OBJECT -> importer.importObject(responder, backupId, request.getImportObject());
      case CALL_NOT_SET ->
          responder.sendError(ErrorCode.INVALID_REQUEST, "the backup request names no call");
    }
  }

  private BackupResponse.Builder describeCluster() {
    ClusterView cluster = context.cluster();
    return BackupResponse.newBuilder()
        .setClusterId(cluster.getCluster().toString())
        .addAllPartitionIds(cluster.getPartitions().getIds())
        .setNodeCount(cluster.getNodeCount())
        .setHasArchive(context.loop().getArchive() != null)
        .setClock(cluster.getClusterMicros())
        .setKeyWindowMillis(cluster.getWindowPolicy().target().getKeyWindow().toMillis());
  }

  private void callLeader(CallResponder responder, int partitionId, Consumer<LeaderCall> handler) {
    if (!tryCallLeader(responder, partitionId, handler)) {
      context.cluster().reportMisrouted(responder.nodeId, partitionId);
      responder.sendError(
          ErrorCode.UNAVAILABLE, "partition " + partitionId + " has changed its leader");
    }
  }

  /** The call names this node, so a retry could not reach another leader. */
  private void callPinHolder(
      CallResponder responder, int partitionId, Consumer<LeaderCall> handler) {
    if (!tryCallLeader(responder, partitionId, handler)) {
      responder.sendError(
          ErrorCode.EXPIRED,
          "partition " + partitionId + " has changed its leader since its checkpoint");
    }
  }

  private boolean tryCallLeader(
      CallResponder responder, int partitionId, Consumer<LeaderCall> handler) {
    BackupSource source = host.find(partitionId);
    CommitDriver commits = source == null ? null : source.findCommits();
    if (source == null || commits == null) {
      return false;
    }
    handler.accept(new LeaderCall(context, source, commits, responder));
    return true;
  }
}
