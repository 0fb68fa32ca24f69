package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import it.unimi.dsi.fastutil.objects.ObjectArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a leader's {@link StampScan}s. Those that need the store share jobs of a disk worker. */
public final class StampFinder {
  private static final int MAX_BATCH_LOOKUPS = 128;
  private static final int MAX_JOB_COUNT = 2;

  private final LoopContext context;
  private final PartitionState state;
  private final ObjectArrayFIFOQueue<Lookup> waitingLookups = new ObjectArrayFIFOQueue<>();
  private int jobCount;
  private boolean isClosed;

  private record Lookup(
      Stream stream,
      long firstOffset,
      Map<Long, StampScan> scans,
      Consumer<LongFunction<RecordStamp>> callback) {
    boolean isComplete() {
      for (StampScan scan : scans.values()) {
        if (!scan.isComplete()) {
          return false;
        }
      }
      return true;
    }

    RecordStamp getStamp(long offset) {
      StampScan scan = scans.get(offset);
      return scan == null ? RecordStamp.UNKNOWN : scan.getStamp();
    }
  }

  public StampFinder(LoopContext context, PartitionState state) {
    this.context = context;
    this.state = state;
  }

  public void close() {
    isClosed = true;
  }

  /** Returns whether requests must be refused, because too many of them wait for the store. */
  public boolean isFull() {
    return waitingLookups.size() >= state.getStreams().getMaxLoadCount();
  }

  /**
   * Passes {@code callback} the stamps of the loaded {@code stream} by offset, unless leadership
   * ends first. The stamp is unknown at those {@code offsets} that the stream has not reached.
   */
  void findStamps(
      Stream stream, Collection<Long> offsets, Consumer<LongFunction<RecordStamp>> callback) {
    Lookup lookup =
        new Lookup(stream, stream.getFirstOffset(), HashMap.newHashMap(offsets.size()), callback);
    for (Long offset : offsets) {
      if (offset >= 0 && offset <= stream.getNextOffset()) {
        lookup.scans.computeIfAbsent(offset, _ -> new StampScan(state, stream, offset));
      }
    }
    if (lookup.isComplete()) {
      callback.accept(lookup::getStamp);
    } else {
      state.getStreams().pin(stream);
      waitingLookups.enqueue(lookup);
      if (waitingLookups.size() == 1) {
        context.loop().deferWork(this::startJobs);
      }
    }
  }

  public void findStamp(Stream stream, long offset, Consumer<RecordStamp> callback) {
    findStamps(stream, List.of(offset), stamps -> callback.accept(stamps.apply(offset)));
  }

  private void startJobs() {
    while (jobCount < MAX_JOB_COUNT && !waitingLookups.isEmpty()) {
      List<Lookup> batch = new ArrayList<>();
      while (batch.size() < MAX_BATCH_LOOKUPS && !waitingLookups.isEmpty()) {
        batch.add(waitingLookups.dequeue());
      }
      jobCount++;
      context.counters().increment("read.stamps_from_store");
      context.loop().runBlocking(Priority.DELIVERY, () -> readStore(batch), this::finishJob);
    }
  }

  private List<Lookup> readStore(List<Lookup> batch) {
    for (Lookup lookup : batch) {
      lookup
          .scans
          .values()
          .forEach(scan -> scan.readStore(context.store(), state.getPartitionId()));
    }
    return batch;
  }

  private void finishJob(List<Lookup> batch) {
    for (Lookup lookup : batch) {
      if (!isClosed) {
        finishLookup(lookup);
      }
      state.getStreams().unpin(lookup.stream);
    }
    jobCount--;
    startJobs();
  }

  private void finishLookup(Lookup lookup) {
    if (lookup.isComplete() || lookup.stream.getFirstOffset() == lookup.firstOffset) {
      lookup.callback.accept(lookup::getStamp);
    } else {
      // A trim has removed index entries meanwhile, and its boundary may have the stamp.
      findStamps(lookup.stream, lookup.scans.keySet(), lookup.callback);
    }
  }
}
