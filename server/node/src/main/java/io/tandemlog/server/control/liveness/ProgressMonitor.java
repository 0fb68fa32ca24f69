package io.tandemlog.server.control.liveness;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.storage.NodeStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether this node's loops and disk make progress. */
public final class ProgressMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProgressMonitor.class);

  private final ControlContext context;
  private final NodeStorage storage;
  private final LoopMonitor loops;
  private final DiskTimeout diskTimeout;
  private final long timeoutNanos;
  private boolean isLoopBlocked;
  private long waitNanos;
  private boolean isLogStalled;
  private boolean isDiskStalled;
  private boolean isDiskFaulty;

  public ProgressMonitor(ControlContext context, NodeServices services, DiskTimeout diskTimeout) {
    this.context = context;
    storage = services.storage();
    loops = new LoopMonitor(services.loops());
    this.diskTimeout = diskTimeout;
    timeoutNanos = diskTimeout.getBaseTimeoutNanos();
  }

  /** Called every {@link PeerMonitor#INTERVAL_NANOS}. */
  public void onTick() {
    boolean wasLoopBlocked = isLoopBlocked;
    boolean wasDiskStalled = isDiskStalled;
    long blockedNanos = loops.pollBlockedNanos();
    long syncDelayNanos = storage.getSyncDelayNanos(context.getNanos());
    waitNanos = Math.max(blockedNanos, loops.getWaitNanos()) + syncDelayNanos;
    isLoopBlocked = blockedNanos >= timeoutNanos;
    long diskDelayNanos =
        Math.max(syncDelayNanos, storage.getOperationDelayNanos(context.getNanos()));
    diskTimeout.publishDelay(diskDelayNanos);
    isLogStalled = diskTimeout.isExceeded(syncDelayNanos);
    isDiskFaulty = diskTimeout.isExceeded(diskDelayNanos);
    isDiskStalled = diskDelayNanos >= timeoutNanos;
    if (isLoopBlocked != wasLoopBlocked) {
      LOGGER.warn(isLoopBlocked ? "An event loop is blocked" : "All event loops run again");
      context.counters().increment(isLoopBlocked ? "cluster.loop_blocked" : "cluster.loop_resumed");
    }
    if (isDiskStalled != wasDiskStalled) {
      LOGGER.warn(isDiskStalled ? "The disk has stalled" : "The disk completes operations again");
      context.counters().increment(isDiskStalled ? "cluster.disk_stalled" : "cluster.disk_resumed");
    }
  }

  public boolean isLoopBlocked() {
    return isLoopBlocked;
  }

  /** Returns whether this node can acknowledge entries: its loops run, and its log syncs. */
  public boolean canReplicate() {
    return !isLoopBlocked && !isLogStalled;
  }

  /** Returns whether any read, write or sync hangs. */
  public boolean isDiskStalled() {
    return isDiskStalled;
  }

  /** Returns whether the disk is stalled, and other nodes could serve a group faster. */
  public boolean isDiskFaulty() {
    return isDiskFaulty;
  }

  /** Returns the wait for the slowest loop, plus that for a sync that has outlasted a tick. */
  long getWaitNanos() {
    return waitNanos;
  }

  double getUtilization() {
    return loops.getUtilization();
  }
}
