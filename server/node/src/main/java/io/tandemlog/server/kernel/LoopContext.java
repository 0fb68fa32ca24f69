package io.tandemlog.server.kernel;

import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;

/** The services of the protocol thread, on a node that belongs to a cluster. */
public record LoopContext(
    NodeLoop loop,
    Messenger messenger,
    ClusterView cluster,
    SharedLog log,
    KeyValueStore store,
    Counters counters) {

  public LoopScheduler scheduler() {
    return loop.getScheduler();
  }
}
