package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;

/** Visits the stored index of every partition, one page at a time, while checkpoints go on. */
final class IndexScan {
  private final LoopContext context;
  private final Visitor visitor;
  private final Runnable onDone;

  interface Visitor {
    /** Runs on a worker, before the partition's first chunk is read. */
    default void startPartition(int partitionId) {}

    /** Runs on a worker. See {@link IndexWalk.Visitor}. */
    void visitChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset);

    /** Runs on the loop after each page. The scan continues with {@code onFinished}. */
    default void finishPage(int partitionId, Runnable onFinished) {
      onFinished.run();
    }
  }

  IndexScan(LoopContext context, Visitor visitor, Runnable onDone) {
    this.context = context;
    this.visitor = visitor;
    this.onDone = onDone;
  }

  void start() {
    scanPartition(0);
  }

  private void scanPartition(int partitionId) {
    if (partitionId == context.cluster().getPartitions().getIdLimit()) {
      onDone.run();
      return;
    }
    IndexWalk walk =
        new IndexWalk(
            context.store(),
            partitionId,
            (name, chunk, liveOffset) -> {
              visitor.visitChunk(partitionId, name, chunk, liveOffset);
              return true;
            });
    scanPage(partitionId, walk, /* isFirstPage= */ true);
  }

  private void scanPage(int partitionId, IndexWalk walk, boolean isFirstPage) {
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            () -> {
              if (isFirstPage) {
                visitor.startPartition(partitionId);
              }
              return walk.visitPage();
            },
            hasMore ->
                visitor.finishPage(
                    partitionId,
                    hasMore
                        ? () -> scanPage(partitionId, walk, /* isFirstPage= */ false)
                        : () -> scanPartition(partitionId + 1)));
  }
}
