package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.storage.SpaceCharge;
import io.tandemlog.storage.SpaceLedger.Job;
import io.tandemlog.storage.SpaceRefusedException;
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

  private enum StepResult {
    BUILT,
    UNFINISHED,
    LACKS_SPACE
  }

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
    if (index == null) {
      context.loop().schedule(intervalNanos, this::runNextStep);
      return;
    }
    context
        .loop()
        .runInStoreOrder(
            () -> advanceIndexes(index.partitionId, policy),
            result -> {
              index.onBuildStep(policy, result == StepResult.BUILT);
              if (result == StepResult.LACKS_SPACE) {
                context.loop().schedule(intervalNanos, this::runNextStep);
              } else {
                runNextStep();
              }
            });
  }

  /** Blocks. */
  private StepResult advanceIndexes(int partitionId, RetentionPolicy policy) {
    SpaceCharge charge = context.log().getSpaceLedger().getAccount(Job.CLEANUP);
    try {
      return IndexBuildStep.advanceIndex(
                  context.store(), charge, partitionId, NameRange.listRanges(policy).keySet())
              && IdleIndex.advanceIndex(
                  context.store(), charge, partitionId, NameRange.listIdleRanges(policy).keySet())
          ? StepResult.BUILT
          : StepResult.UNFINISHED;
    } catch (SpaceRefusedException _) {
      return StepResult.LACKS_SPACE;
    }
  }

  private boolean isLeader(RetentionIndex index) {
    return context.cluster().getLeader(index.partitionId) == context.cluster().getLocalNodeId();
  }
}
