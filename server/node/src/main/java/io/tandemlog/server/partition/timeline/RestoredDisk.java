package io.tandemlog.server.partition.timeline;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.RestoreMark;
import java.util.concurrent.TimeUnit;

/**
 * One loop's copy of {@link RestoreMark#TIMELINES}. It clears that mark once the restore is over.
 */
public final class RestoredDisk {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LoopContext context;
  private boolean isMarked;

  RestoredDisk(LoopContext context) {
    this.context = context;
  }

  /**
   * Called with the stored mark whenever a replica has been loaded, before that replica can lead.
   */
  public void onMarkLoaded(boolean isSet) {
    if (isSet && !isMarked) {
      isMarked = true;
      clearMarkOnceVerified();
    }
  }

  boolean isMarked() {
    return isMarked;
  }

  /** A partition has a route only once it is verified, or an operator has accepted its loss. */
  private void clearMarkOnceVerified() {
    for (int partitionId : context.cluster().getPartitions().getIds()) {
      if (context.cluster().getLeader(partitionId) == ClusterView.NO_NODE) {
        context.loop().schedule(POLL_NANOS, this::clearMarkOnceVerified);
        return;
      }
    }
    context
        .loop()
        .runInStoreOrder(
            () -> {
              RestoreMark.TIMELINES.clear(context.store());
              return true;
            },
            _ -> {
              isMarked = false;
              context.counters().increment("partition.restore_verified");
            });
  }
}
