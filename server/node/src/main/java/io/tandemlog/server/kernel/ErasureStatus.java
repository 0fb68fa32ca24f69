package io.tandemlog.server.kernel;

/**
 * How far a node has erased deleted records from its disk.
 *
 * @param pendingMillis the time since the oldest deletion that is not erased yet, or 0
 * @param isOverdue whether that exceeds {@code erase-deadline}
 */
public record ErasureStatus(long pendingMillis, boolean isOverdue) {
  public static final ErasureStatus NONE_PENDING = new ErasureStatus(0, false);
}
