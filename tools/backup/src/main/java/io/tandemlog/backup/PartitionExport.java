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
              if (keyObjects != null) {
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
              if (chainBytes > MAX_CHAIN_GROWTH * (untrimmedBytes - uncoveredBytes)) {
                setRecordChain(List.of());
                uncoveredBytes = untrimmedBytes;
              }
              attempt.addProgress(0, uncoveredBytes);
            });
  }

  CompletableFuture<?> exportRecordsAndKeys() {
    CompletableFuture<Boolean> records =
        uncoveredBytes == 0
            ? completedFuture(true)
            : exportObjects(ObjectKind.OBJECT_KIND_RECORDS, ByteString.EMPTY, 0);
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

  private CompletableFuture<Boolean> exportObjects(
      ObjectKind kind, ByteString position, int index) {
    String name = BackupTarget.getObjectName(attempt.getHeader(), partitionId, kind, index);
    ExportRequest.Builder request =
        ExportRequest.newBuilder()
            .setKind(kind)
            .setStartPosition(position)
            .setMaxBytes(context.objectBytes());
    if (kind == ObjectKind.OBJECT_KIND_KEYS) {
      request.addCoverageBuilder().setTimestamp(keyCoverageTimestamp);
    } else {
      request.addAllCoverage(recordCoverage);
    }
    if (result.getRecordObjectsCount() > 0) {
      request.setPreviousName(result.getRecordObjectsList().getLast().getName());
    }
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
        .thenCompose(
            exported -> {
              addExported(kind, name, exported);
              return exported.getNextPosition().isEmpty() || attempt.hasFailed()
                  ? completedFuture(true)
                  : exportObjects(kind, exported.getNextPosition(), index + 1);
            });
  }

  private ExportResult storeContent(String name, ExportResult exported) {
    if (!exported.getContent().isEmpty()) {
      ArchiveFormat.decodeObject(name, exported.getContent());
      context.target().store().putObject(name, exported.getContent());
    }
    return exported.toBuilder().clearContent().build();
  }

  private void addExported(ObjectKind kind, String name, ExportResult exported) {
    result.setStreamCount(result.getStreamCount() + exported.getStreamCount());
    untrimmedRecords.addTotals(exported.getTotals());
    uncoveredBytes += exported.getUncoveredBytes();
    if (exported.hasObject()) {
      ObjectReference object = exported.getObject().toBuilder().setName(name).build();
      switch (kind) {
        case OBJECT_KIND_STREAMS -> result.addStreamObjects(object);
        case OBJECT_KIND_RECORDS -> result.addRecordObjects(object);
        default -> result.addKeyObjects(object);
      }
      attempt.onObjectStored(object);
    }
  }

  private CompletableFuture<BackupResponse> callNode(BackupRequest.Builder request) {
    return context.callNode(partitionId, nodeId, request);
  }
}
