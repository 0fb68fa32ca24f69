package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Visits the stored index of every partition, one page at a time, while checkpoints go on. It may
 * omit archived chunks.
 */
final class IndexScan {
  private final LoopContext context;
  private final KeyValueReader store;
  private final Visitor visitor;
  private final LongConsumer onDone;
  private int partitionId = -1;
  private @Nullable IndexWalk walk;
  private long chunkCount;

  interface Visitor {
    /** Runs on a worker. See {@link IndexWalk.Visitor}. */
    void visitChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset);

    /** Runs on the loop after each page. The scan continues with {@code onFinished}. */
    default void finishPage(int partitionId, Runnable onFinished) {
      onFinished.run();
    }
  }

  /** {@code onDone} gets the number of chunks. */
  IndexScan(LoopContext context, KeyValueReader store, Visitor visitor, LongConsumer onDone) {
    this.context = context;
    this.store = store;
    this.visitor = visitor;
    this.onDone = onDone;
  }

  void scanRemainingPages() {
    context
        .loop()
        .runBlocking(
            Cleaner.selectPriority(context.log()),
            this::scanPage,
            hasMore -> {
              if (hasMore) {
                visitor.finishPage(partitionId, this::scanRemainingPages);
              } else {
                onDone.accept(chunkCount);
              }
            });
  }

  private boolean scanPage() {
    if (walk == null) {
      partitionId = PartitionKeys.findNextPartition(store, partitionId);
      if (partitionId < 0) {
        return false;
      }
      walk = new IndexWalk(store, partitionId, this::visitChunk).skipArchivedChunks();
    }
    if (!walk.visitPage()) {
      walk = null;
    }
    return true;
  }

  private boolean visitChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    chunkCount++;
    visitor.visitChunk(partitionId, name, chunk, liveOffset);
    return true;
  }
}
