package io.tandemlog.server.kernel;

import io.tandemlog.server.kernel.activity.ActivityMeter;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;

/** The services of one loop of a node that belongs to a cluster. */
public record LoopContext(
    NodeLoop loop,
    Messenger messenger,
    ClusterView cluster,
    SharedLog log,
    KeyValueStore store,
    Counters counters,
    MemoryPool memory,
    BulkWork bulkWork,
    LargeReadQueue largeReads,
    ReadPacer readPacer,
    ActivityMeter activity) {

  public LoopContext(
      NodeLoop loop,
      Messenger messenger,
      ClusterView cluster,
      SharedLog log,
      KeyValueStore store,
      Counters counters,
      MemoryPool memory,
      long largeReadBytes) {
    this(
        loop,
        messenger,
        cluster,
        log,
        store,
        counters,
        memory,
        new BulkWork(loop),
        new LargeReadQueue(loop, memory, largeReadBytes),
        new ReadPacer(loop),
        new ActivityMeter(loop::getNanos, () -> cluster.getClusterMicros()));
  }
}
