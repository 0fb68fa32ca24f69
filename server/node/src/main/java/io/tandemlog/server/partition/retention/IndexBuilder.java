package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RetentionPolicy;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Builds the missing parts of the retention indexes of one loop's replicas: after a change of the
 * rules, a snapshot or an upgrade. It runs one step at a time, so that checkpoints run in between.
 * Leaders go first: only they trim, and their followers then have fewer streams to index.
 */
public final class IndexBuilder {
  private final LoopContext context;
  private final Supplier<List<RetentionIndex>> openIndexes;
  private final long intervalNanos;

  public IndexBuilder(
      LoopContext context, Supplier<List<RetentionIndex>> openIndexes, long intervalNanos) {
    this.context = context;
    this.openIndexes = openIndexes;
    this.intervalNanos = intervalNanos;
  }

  public void start() {
    runNextStep();
  }

  private void runNextStep() {
    RetentionPolicy policy = context.cluster().getRetentionPolicy();
    RetentionIndex index =
        openIndexes.get().stream()
            .filter(candidate -> !candidate.isBuiltFor(policy))
            .max(Comparator.comparing(this::isLeader))
            .orElse(null);
    if (index == null || !context.log().getSpaceLedger().admitCleanup(/* diskBytes= */ 0)) {
      context.loop().schedule(intervalNanos, this::runNextStep);
      return;
    }
    context
        .loop()
        .runInStoreOrder(
            () -> advanceIndexes(index.partitionId, policy),
            isBuilt -> {
              index.onBuildStep(policy, isBuilt);
              runNextStep();
            });
  }

  /** Returns whether both indexes are built. Blocks. */
  private boolean advanceIndexes(int partitionId, RetentionPolicy policy) {
    boolean isBuilt =
        IndexBuildStep.advanceIndex(
                context.store(), partitionId, NameRange.listRanges(policy).keySet())
            && IdleIndex.advanceIndex(
                context.store(), partitionId, NameRange.listIdleRanges(policy).keySet());
    context.log().getSpaceLedger().sampleFreeSpace();
    return isBuilt;
  }

  private boolean isLeader(RetentionIndex index) {
    return context.cluster().getLeader(index.partitionId) == context.cluster().getLocalNodeId();
  }
}
