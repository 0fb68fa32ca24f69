package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.storage.memory.MemoryStore;
import java.lang.reflect.Proxy;

/** Creates caches of partition 0 over an empty store, which need no loop. */
public final class StreamCaches {
  private StreamCaches() {}

  public static StreamCache createCache(long capacityBytes) {
    NodeLoop loop =
        (NodeLoop)
            Proxy.newProxyInstance(
                NodeLoop.class.getClassLoader(),
                new Class<?>[] {NodeLoop.class},
                (_, method, _) -> {
                  throw new AssertionError("unexpected call of " + method);
                });
    MemoryStore store = new MemoryStore();
    StreamCache cache =
        new StreamCache(
            0,
            loop,
            store,
            () -> capacityBytes,
            Budget.createRoot(1 << 20, 0),
            Budget.createRoot(Budget.UNLIMITED, 0),
            new EvictedStreams(0));
    cache.inspectStore(store);
    return cache;
  }

  /** Has the effect of a checkpoint on the index in memory. */
  public static void discardRecentIndex(PartitionState state) {
    state.recentIndex.discard(state.recentIndex.createView());
  }
}
