package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RetentionPolicy;
import java.util.List;
import java.util.function.Supplier;

/**
 * Builds the missing parts of the retention indexes of a node's replicas: after a change of the
 * rules, a snapshot or an upgrade. It runs one step at a time, so that checkpoints run in between.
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
    for (RetentionIndex index : openIndexes.get()) {
      if (!index.isBuiltFor(policy)) {
        context
            .loop()
            .runInStoreOrder(
                () ->
                    IndexBuildStep.advanceIndex(
                        context.store(), index.partitionId, NameRange.listRanges(policy).keySet()),
                isBuilt -> {
                  index.onBuildStep(policy, isBuilt);
                  runNextStep();
                });
        return;
      }
    }
    context.loop().schedule(intervalNanos, this::runNextStep);
  }
}
