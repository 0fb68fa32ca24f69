package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when a leader runs an {@link ArchivePass}. One instance lives for one term. */
final class Archiver {
  /** Passes this far apart, relative to the lowest age, leave many records of a stream together. */
  private static final int PASSES_PER_AGE = 8;

  /** A walk takes 1 to 2 µs per chunk, so this pause keeps it at about 2% of a core. */
  static final long PAUSE_NANOS_PER_CHUNK = 80_000;

  final ObjectUploader uploader;
  final ObjectSearch search;

  private final ArchiveService service;
  private final LoopContext context;
  private final ReplicaArchive owner;
  private final long intervalNanos;
  private @Nullable RewriteSelector requestedRewrite;

  /**
   * The objects whose reads have failed since the last complete rewrite, which must not block it.
   */
  private final Set<ArchivedObject> skippedObjects = new HashSet<>();

  /** Both kinds of pass can be due all the time, and then take turns. */
  private boolean isRewriteNext;

  /** The search and the passes can be due all the time too. */
  private boolean isSearchNext = true;

  /** The last wait whose records have been uploaded again. */
  private UploadIndexer.@Nullable Wait repeatedWait;

  private long passedPolicyVersion = -1;
  private long nextPassNanos;

  // The count of restored records when the last checkpoint was written, and the one before it.
  private long lastRestoredCount;
  private long previousRestoredCount;

  /** Restored records can be older than their rule's age as soon as they are stored. */
  private boolean hasNewRestoredRecords;

  Archiver(ArchiveService service, ReplicaArchive owner, ObjectUploader uploader) {
    this.owner = owner;
    this.uploader = uploader;
    context = service.context;
    intervalNanos = service.intervalNanos;
    this.service = service;
    search =
        new ObjectSearch(
            service, owner, uploader, () -> requestRewrite(owner.createRewriteSelector(List.of())));
    scheduleCheck();
  }

  void requestRewrite(RewriteSelector selector) {
    requestedRewrite = selector;
  }

  /** A record that was applied during the write of a checkpoint is only in the next one. */
  void onCheckpointWritten() {
    long restoredCount = owner.state.getRestore().getProgress().getTotals().getRecordCount();
    hasNewRestoredRecords |= restoredCount != previousRestoredCount;
    previousRestoredCount = lastRestoredCount;
    lastRestoredCount = restoredCount;
  }

  private void scheduleCheck() {
    context.loop().schedule(intervalNanos, this::startPassIfDue);
  }

  private void startPassIfDue() {
    if (uploader.isClosed()) {
      return;
    }
    RetentionPolicy policy = context.cluster().getRetentionPolicy();
    boolean isPassDue =
        policy.hasArchiveRule()
            && (policy.version() != passedPolicyVersion
                || hasNewRestoredRecords
                || context.loop().getNanos() - nextPassNanos >= 0);
    RewriteSelector rewrite = requestedRewrite;
    UploadIndexer.Wait unreadable = owner.indexer.getWait();
    boolean canPass = (rewrite != null || isPassDue) && !owner.indexer.isRunning();
    // A pass over an index that lacks earlier uploads would select their records again.
    if (!(rewrite != null || isPassDue || search.isDue() || unreadable != null)
        || owner.needsClaim()
        || !owner.storeUploads()
        || (owner.indexer.isRunning() && unreadable == null)) {
      scheduleCheck();
    } else if (unreadable != null && !unreadable.equals(repeatedWait)) {
      repeatUpload(unreadable);
    } else if (search.isDue() && (isSearchNext || !canPass)) {
      isSearchNext = false;
      search.runStep(this::finishPass);
    } else if (!canPass) {
      scheduleCheck();
    } else if (rewrite != null && (isRewriteNext || !isPassDue)) {
      rewriteObjects(rewrite);
    } else {
      archiveOldRecords(policy);
    }
  }

  private void archiveOldRecords(RetentionPolicy policy) {
    isRewriteNext = true;
    hasNewRestoredRecords = false;
    long startNanos = context.loop().getNanos();
    long minAgeMicros =
        policy.rules().stream()
            .mapToLong(RetentionRule::archiveAfterMicros)
            .filter(micros -> micros > 0)
            .min()
            .orElseThrow();
    ArchivePass pass =
        ArchivePass.selectOldRecords(
            context.store(), owner.partitionId, policy, context.cluster().getClusterMicros());
    runPass(
        pass,
        isComplete -> {
          passedPolicyVersion = policy.version();
          long agePauseNanos = TimeUnit.MICROSECONDS.toNanos(minAgeMicros) / PASSES_PER_AGE;
          nextPassNanos =
              startNanos
                  + Math.max(
                      isComplete ? agePauseNanos : 0, pass.getChunkCount() * PAUSE_NANOS_PER_CHUNK);
          finishPass();
        });
  }

  private void rewriteObjects(RewriteSelector selector) {
    isRewriteNext = false;
    requestedRewrite = null;
    ArchivePass pass =
        ArchivePass.selectRewrites(
            context.store(), owner.partitionId, selector, Set.copyOf(skippedObjects));
    runPass(
        pass,
        isComplete -> {
          if (isComplete) {
            skippedObjects.clear();
          }
          skippedObjects.addAll(pass.getFailedObjects());
          if (!isComplete && requestedRewrite == null) {
            requestedRewrite = selector;
          }
          finishPass();
        });
  }

  /** A leader of release 0.3.0 may have stored it elsewhere. This upload then takes its place. */
  private void repeatUpload(UploadIndexer.Wait wait) {
    runPass(
        ArchivePass.selectUploadedRecords(context.store(), owner.partitionId, wait.upload()),
        isComplete -> {
          repeatedWait = isComplete ? wait : null;
          finishPass();
        });
  }

  private void runPass(ArchivePass pass, Consumer<Boolean> onFinished) {
    isSearchNext = true;
    new PassRunner(service, owner.reader, owner::reportMissingObject, uploader, pass, onFinished)
        .continuePass();
  }

  private void finishPass() {
    owner.storeUploads();
    scheduleCheck();
  }
}
