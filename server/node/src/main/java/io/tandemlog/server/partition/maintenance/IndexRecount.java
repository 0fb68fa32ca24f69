package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.TrimQueue;
import io.tandemlog.storage.SpaceLedger.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Scans the whole index to set the counts of a {@link CountingStore}, and queues the streams whose
 * chunks list trimmed records.
 */
final class IndexRecount implements IndexScan.Visitor {
  private final LoopContext context;
  private final CountingStore counts;
  private final SegmentBytes liveBytes;
  private final List<TrimQueue.Entry> trimmedStreams = new ArrayList<>();

  IndexRecount(LoopContext context, CountingStore counts) {
    this.context = context;
    this.counts = counts;
    liveBytes = new SegmentBytes(context.log().getSegmentBytes());
  }

  /** {@code onDone} gets the number of chunks. */
  void countRecords(LongConsumer onDone) {
    context.counters().increment("cleaner.recounted_index");
    context
        .loop()
        .runInStoreOrder(
            () -> {
              TrimQueue.deletePages(context.store());
              return counts.startRecount();
            },
            view ->
                new IndexScan(
                        context,
                        view,
                        this,
                        chunkCount -> {
                          view.close();
                          finishCount(chunkCount, onDone);
                        })
                    .scanRemainingPages());
  }

  @Override
  public void visitChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset) {
    liveBytes.addChunk(chunk, 1);
    if (liveOffset > chunk.getFirstOffset()
        && (trimmedStreams.isEmpty() || !trimmedStreams.getLast().name().equals(name))) {
      trimmedStreams.add(new TrimQueue.Entry(name, chunk.getFirstOffset()));
    }
  }

  @Override
  public void finishPage(int partitionId, Runnable onFinished) {
    if (trimmedStreams.isEmpty()) {
      onFinished.run();
    } else {
      context.loop().runInStoreOrder(() -> queueStreams(partitionId), _ -> onFinished.run());
    }
  }

  private boolean queueStreams(int partitionId) {
    context
        .store()
        .write(
            context.log().getSpaceLedger().getAccount(Job.LOG_RELEASE),
            batch ->
                TrimQueue.addEntries(batch, partitionId, trimmedStreams, /* isRecount= */ true));
    trimmedStreams.clear();
    return true;
  }

  private void finishCount(long chunkCount, LongConsumer onDone) {
    context
        .loop()
        .runInStoreOrder(
            () -> {
              counts.finishRecount(liveBytes);
              return chunkCount;
            },
            onDone::accept);
  }
}
