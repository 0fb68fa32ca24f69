package io.tandemlog.server.partition.archive;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchiveUsage;
import io.tandemlog.server.kernel.schema.ArchiveUsageQuery;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.RequestResponder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a sweep which objects a partition refers to, or may still come to refer to. One instance
 * lives for one term of a leader.
 */
final class UsageReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(UsageReporter.class);

  private final LoopContext context;
  private final ReplicaArchive owner;
  private final @Nullable Archiver archiver;
  private final PresenceCheck presenceCheck;
  private boolean isBusy;
  private boolean isClosed;

  UsageReporter(ArchiveService service, ReplicaArchive owner, @Nullable Archiver archiver) {
    context = service.context;
    presenceCheck = new PresenceCheck(service, owner);
    this.owner = owner;
    this.archiver = archiver;
  }

  void close() {
    isClosed = true;
  }

  /** Once this leadership is confirmed, no other leader can log an object that is listed by now. */
  void onQuery(RequestResponder<ArchiveUsage> responder, ArchiveUsageQuery query) {
    if (query.getHasSubstitute()) {
      owner.reportMissingObject();
    }
    if (isBusy) {
      responder.sendError(ErrorCode.OVERLOADED, "the leader is answering another sweep");
    } else {
      isBusy = true;
      owner.replica.confirmLeadership(() -> startScan(responder, query));
    }
  }

  private void startScan(RequestResponder<ArchiveUsage> responder, ArchiveUsageQuery query) {
    if (isClosed) {
      return;
    }
    HashRange range = context.cluster().getPartitions().getRange(owner.partitionId);
    if (range.start() != query.getHashStart()
        || range.end() != query.getHashEnd()
        || !owner.state.getTimelines().isVerified()
        || owner.state.getArchive().isPinned()) {
      isBusy = false;
      responder.sendError(
          ErrorCode.UNAVAILABLE, "the partition is in a backup, or its history is in doubt");
      return;
    }
    // An object passes from the uploader to memory and then to the store. This follows that order.
    List<ArchivedObject> pendingObjects = new ArrayList<>();
    ArchivedObject uploading = archiver == null ? null : archiver.uploader.getPendingObject();
    if (uploading != null) {
      pendingObjects.add(uploading);
    }
    owner
        .state
        .getArchive()
        .listUnstoredUploads()
        .forEach(each -> pendingObjects.add(each.getObject()));
    RewriteSelector selector = owner.createRewriteSelector(query.getSparseIdsList());
    long incarnationId = context.cluster().getCluster().incarnationId();
    UsageScan scan =
        new UsageScan(
            context.store().openSnapshot(),
            owner.partitionId,
            object ->
                object.getHashStart() == query.getDirectoryHash()
                    && object.getIncarnationId() == incarnationId,
            selector);
    pendingObjects.forEach(scan::addPendingObject);
    continueScan(responder, scan, selector);
  }

  private void continueScan(
      RequestResponder<ArchiveUsage> responder, UsageScan scan, RewriteSelector selector) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            scan::scanPage,
            hasMore -> {
              if (hasMore && !isClosed) {
                continueScan(responder, scan, selector);
                return;
              }
              scan.close();
              isBusy = false;
              if (!isClosed) {
                sendUsage(responder, scan, selector);
              }
            });
  }

  private void sendUsage(
      RequestResponder<ArchiveUsage> responder, UsageScan scan, RewriteSelector selector) {
    if (!scan.isIndexComplete()) {
      LOGGER.warn(
          "The index of partition {} differs from its streams, so its objects stay in the archive",
          owner.partitionId);
      responder.sendError(ErrorCode.UNAVAILABLE, "the leader's index is incomplete");
      return;
    }
    if (scan.isRewriteDue() && archiver != null) {
      context.counters().increment("archive.rewrite_requested");
      archiver.requestRewrite(selector);
    }
    isBusy = true;
    presenceCheck.checkObjects(
        scan.getExcludedObjects(),
        isComplete -> {
          isBusy = false;
          if (isClosed) {
            return;
          }
          if (isComplete) {
            responder.sendLargeResult(Lane.BULK, scan.getUsage());
          } else {
            responder.sendError(
                ErrorCode.UNAVAILABLE, "an object of the partition may be missing in the archive");
          }
        });
  }
}
