package io.tandemlog.server.partition.backup;

import io.netty.buffer.Unpooled;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.state.RestoreState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs runs of restored records in their order, each from its stream's next offset on. An object of
 * an earlier backup can have records that were trimmed or deleted since, and no erasure would
 * remove those from the log.
 */
final class RunImport {
  private static final int BATCH_RUN_COUNT = 256;

  private final LeaderCall call;
  private final StreamCache cache;
  private final List<RecordRun> runs;
  private final Runnable onLogged;

  /** The pinned streams of the runs from {@link #startIndex} on. */
  private final List<Stream> streams = new ArrayList<>();

  private int startIndex;
  private int loadingCount;

  /** {@code onLogged} does not run if the term ends first. */
  RunImport(LeaderCall call, List<RecordRun> runs, Runnable onLogged) {
    this.call = call;
    this.runs = runs;
    this.onLogged = onLogged;
    cache = call.getState().getStreams();
  }

  /** Continues by itself once the streams that it has to wait for are loaded. */
  void logNextBatches() {
    while (call.isLeading() && startIndex < runs.size()) {
      loadingCount = 1;
      for (RecordRun run :
          runs.subList(startIndex, Math.min(runs.size(), startIndex + BATCH_RUN_COUNT))) {
        streams.add(cache.pin(new StreamName(run.getStream().toByteArray())));
        loadingCount++;
        cache.whenOffsetsLoaded(streams.getLast(), this::onLoaded);
      }
      if (--loadingCount > 0) {
        return;
      }
      logBatch();
    }
    if (call.isLeading()) {
      onLogged.run();
    }
  }

  private void onLoaded() {
    if (--loadingCount == 0) {
      logBatch();
      logNextBatches();
    }
  }

  private void logBatch() {
    for (Stream stream : streams) {
      RecordRun run = runs.get(startIndex++);
      long skippedCount = Math.max(0, stream.getNextOffset() - run.getFirstOffset());
      if (call.isLeading() && skippedCount < run.getLengthsCount()) {
        RecordRun rest = skipRecords(run, (int) skippedCount);
        EntryWriter entries = call.commits().getEntries();
        entries.reserveStreamState(stream, stream.getCheckpointBytes());
        RestoreState.writeRecordsRow(
            entries.addRow(Unpooled.wrappedBuffer(rest.getContent().toByteArray())), rest);
      }
      cache.unpin(stream);
    }
    streams.clear();
  }

  private static RecordRun skipRecords(RecordRun run, int count) {
    if (count == 0) {
      return run;
    }
    int endIndex = run.getLengthsCount();
    int skippedBytes = run.getLengthsList().subList(0, count).stream().mapToInt(each -> each).sum();
    return RecordRun.newBuilder()
        .setStream(run.getStream())
        .setFirstOffset(run.getFirstOffset() + count)
        .addAllTimestamps(run.getTimestampsList().subList(count, endIndex))
        .addAllLengths(run.getLengthsList().subList(count, endIndex))
        .setContent(run.getContent().substring(skippedBytes))
        .build();
  }
}
