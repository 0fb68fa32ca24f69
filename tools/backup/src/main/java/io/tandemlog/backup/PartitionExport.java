package io.tandemlog.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.BackupResponse;
import io.tandemlog.archive.schema.CoveredRange;
import io.tandemlog.archive.schema.ExportRequest;
import io.tandemlog.archive.schema.ExportResult;
import io.tandemlog.archive.schema.HistoryMark;
import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.store.UrlSigner;
import io.tandemlog.protocol.BackupRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One partition's part of one attempt at a backup. */
final class PartitionExport {
  /** A chain with more than this many bytes for each untrimmed one is replaced by a new copy. */
  private static final int MAX_CHAIN_GROWTH = 2;

  final int partitionId;

  private final BackupContext context;
  private final BackupAttempt attempt;
  private final PartitionBackup.Builder result = PartitionBackup.newBuilder();
  private final RecordCounter untrimmedRecords = new RecordCounter();

  /** The node that has the pin, or {@link BackupRoute#LEADER} while there is none. */
  private int nodeId = BackupRoute.LEADER;

  private List<CoveredRange> recordCoverage = List.of();
  private long keyCoverageTimestamp;
  private long uncoveredBytes;

  PartitionExport(BackupContext context, BackupAttempt attempt, int partitionId) {
    this.context = context;
    this.attempt = attempt;
    this.partitionId = partitionId;
  }

  CompletableFuture<?> pinCheckpoint() {
    return callNode(attempt.createRequest().setPinCheckpoint(true))
        .thenAccept(response -> nodeId = response.getNodeId());
  }

  CompletableFuture<Long> readClock() {
    return callNode(attempt.createRequest().setReadClock(true)).thenApply(BackupResponse::getClock);
  }

  /** Also decides which objects of {@code inventory} the backup reuses. */
  CompletableFuture<?> sealPin(Inventory inventory) {
    return callNode(attempt.createRequest().setSealPin(true))
        .thenAccept(
            response -> {
              List<HistoryMark> history = response.getHistoryList();
              long expiredTimestamp = response.getExpiredKeyTimestamp();
              result.setHistory(history.getLast()).setExpiredKeyTimestamp(expiredTimestamp);
              setRecordChain(inventory.findRecordChain(partitionId, history));
              List<ObjectReference> keyObjects = inventory.findKeyObjects(partitionId, history);
              keyCoverageTimestamp = expiredTimestamp;
              if (keyObjects != null && !response.getHasKeysBeforeRecovery()) {
                keyCoverageTimestamp =
                    Math.max(expiredTimestamp, inventory.lastBackup.getTimestamp());
                keyObjects.stream()
                    .filter(object -> object.getSummary().getTimestamp() > expiredTimestamp)
                    .forEachOrdered(result::addKeyObjects);
              }
            });
  }

  /** Exports the state of every stream, which also shows how many record bytes are new. */
  CompletableFuture<?> exportStreams() {
    return exportObjects(ObjectKind.OBJECT_KIND_STREAMS, ByteString.EMPTY, 0)
        .thenRun(
            () -> {
              long untrimmedBytes = untrimmedRecords.getTotals().getRecordBytes();
              long chainBytes =
                  result.getRecordObjectsList().stream()
                      .mapToLong(object -> object.getSummary().getRecordBytes())
                      .sum();
              long coveredBytes = untrimmedBytes - uncoveredBytes;
              if (chainBytes < coveredBytes || chainBytes > MAX_CHAIN_GROWTH * coveredBytes) {
                setRecordChain(List.of());
                uncoveredBytes = untrimmedBytes;
              }
              attempt.addProgress(0, uncoveredBytes);
            });
  }

  CompletableFuture<?> exportRecordsAndKeys() {
    CompletableFuture<?> records = uncoveredBytes == 0 ? completedFuture(true) : exportRecords();
    return records
        .thenCompose(_ -> exportObjects(ObjectKind.OBJECT_KIND_KEYS, ByteString.EMPTY, 0))
        .thenRun(this::releasePin);
  }

  /** The next export reports a lost pin. */
  void renewPin() {
    if (nodeId != BackupRoute.LEADER) {
      var _ = callNode(attempt.createRequest().setRenewPin(true));
    }
  }

  /** If the request is lost, the pin's lease ends. */
  void releasePin() {
    if (nodeId != BackupRoute.LEADER) {
      var _ = callNode(attempt.createRequest().setReleasePin(true));
      nodeId = BackupRoute.LEADER;
    }
  }

  long getUncoveredBytes() {
    return uncoveredBytes;
  }

  PartitionBackup getResult() {
    return result.setPartitionId(partitionId).setTotals(untrimmedRecords.getTotals()).build();
  }

  /** Each object covers the positions below its end, so a later one hides a part of the earlier. */
  private void setRecordChain(List<ObjectReference> chain) {
    result.clearRecordObjects().addAllRecordObjects(chain);
    recordCoverage = new ArrayList<>();
    ByteString coveredEnd = ByteString.EMPTY;
    for (ObjectReference object : chain.reversed()) {
      ByteString end = object.getSummary().getEndPosition();
      if (end.isEmpty()
          || ByteString.unsignedLexicographicalComparator().compare(end, coveredEnd) > 0) {
        recordCoverage.add(
            CoveredRange.newBuilder()
                .setEndPosition(end)
                .setTimestamp(object.getSummary().getTimestamp())
                .build());
        coveredEnd = end;
      }
      if (end.isEmpty()) {
        return;
      }
    }
    recordCoverage.add(CoveredRange.getDefaultInstance());
  }

  /** Ends once every started object has, so that a later attempt finds them in the target. */
  private CompletableFuture<?> exportRecords() {
    List<CompletableFuture<ExportResult>> exports = new ArrayList<>();
    List<ObjectReference> chain = result.getRecordObjectsList();
    CompletableFuture<Boolean> planning =
        planRecords(ByteString.EMPTY, chain.isEmpty() ? "" : chain.getLast().getName(), exports);
    return planning
        .handle((_, _) -> exports.toArray(CompletableFuture<?>[]::new))
        .thenCompose(CompletableFuture::allOf)
        .thenCompose(_ -> planning)
        .thenRun(
            () ->
                exports.forEach(
                    each -> addExported(ObjectKind.OBJECT_KIND_RECORDS, each.resultNow())));
  }

  /** A plan gives the start of the next object, so several objects can be in transfer at once. */
  private CompletableFuture<Boolean> planRecords(
      ByteString position, String previousName, List<CompletableFuture<ExportResult>> exports) {
    ExportRequest request =
        createExport(ObjectKind.OBJECT_KIND_RECORDS, position)
            .setPreviousName(previousName)
            .build();
    String name = getObjectName(request.getKind(), exports.size());
    return callNode(attempt.createRequest().setExportObject(request.toBuilder().setIsPlan(true)))
        .thenApply(BackupResponse::getExported)
        .thenCompose(
            plan ->
                plan.getIsPlannedObjectEmpty()
                    ? completedFuture(plan)
                    : attempt
                        .slots
                        .acquireSlot()
                        .thenApply(
                            _ -> {
                              exports.add(
                                  attempt.slots.runInSlot(exportObject(name, request.toBuilder())));
                              return plan;
                            }))
        .thenCompose(
            plan ->
                plan.getNextPosition().isEmpty() || attempt.hasFailed()
                    ? completedFuture(true)
                    : planRecords(
                        plan.getNextPosition(),
                        plan.getIsPlannedObjectEmpty() ? previousName : name,
                        exports));
  }

  /** Exports streams or keys, one object after the other. */
  private CompletableFuture<Boolean> exportObjects(
      ObjectKind kind, ByteString position, int index) {
    return attempt
        .slots
        .acquireSlot()
        .thenCompose(
            _ ->
                attempt.slots.runInSlot(
                    exportObject(getObjectName(kind, index), createExport(kind, position))))
        .thenCompose(
            exported -> {
              addExported(kind, exported);
              return exported.getNextPosition().isEmpty() || attempt.hasFailed()
                  ? completedFuture(true)
                  : exportObjects(kind, exported.getNextPosition(), index + 1);
            });
  }

  private String getObjectName(ObjectKind kind, int index) {
    return BackupTarget.getObjectName(attempt.getHeader(), partitionId, kind, index);
  }

  private ExportRequest.Builder createExport(ObjectKind kind, ByteString position) {
    ExportRequest.Builder request =
        ExportRequest.newBuilder()
            .setKind(kind)
            .setStartPosition(position)
            .setMaxBytes(context.objectBytes());
    return kind == ObjectKind.OBJECT_KIND_KEYS
        ? request.addCoverage(CoveredRange.newBuilder().setTimestamp(keyCoverageTimestamp))
        : request.addAllCoverage(recordCoverage);
  }

  /** The result's object has its name, and no content. */
  private CompletableFuture<ExportResult> exportObject(String name, ExportRequest.Builder request) {
    UrlSigner signer = context.getSigner();
    return (signer == null
            ? completedFuture("")
            : context.runBlocking(() -> signer.signUpload(name)))
        .thenCompose(
            url ->
                context.transferObject(
                    partitionId,
                    nodeId,
                    attempt.createRequest().setExportObject(request.setUploadUrl(url))))
        .thenCompose(
            response -> context.runBlocking(() -> storeContent(name, response.getExported())))
        .whenComplete(
            (exported, failure) -> {
              if (failure != null) {
                attempt.onFailure();
              } else if (exported.hasObject()) {
                attempt.onObjectStored(exported.getObject());
              }
            });
  }

  private ExportResult storeContent(String name, ExportResult exported) {
    if (!exported.getContent().isEmpty()) {
      ArchiveFormat.decodeObject(name, exported.getContent());
      context.target().store().putObject(name, exported.getContent());
    }
    ExportResult.Builder stored = exported.toBuilder().clearContent();
    if (exported.hasObject()) {
      stored.getObjectBuilder().setName(name);
    }
    return stored.build();
  }

  private void addExported(ObjectKind kind, ExportResult exported) {
    result.setStreamCount(result.getStreamCount() + exported.getStreamCount());
    untrimmedRecords.addTotals(exported.getTotals());
    uncoveredBytes += exported.getUncoveredBytes();
    if (exported.hasObject()) {
      ObjectReference object = exported.getObject();
      switch (kind) {
        case OBJECT_KIND_STREAMS -> result.addStreamObjects(object);
        case OBJECT_KIND_RECORDS -> result.addRecordObjects(object);
        default -> result.addKeyObjects(object);
      }
    }
  }

  private CompletableFuture<BackupResponse> callNode(BackupRequest.Builder request) {
    return context.callNode(partitionId, nodeId, request);
  }
}
