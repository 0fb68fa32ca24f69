package io.tandemlog.server.kernel;

import io.tandemlog.protocol.transport.EventLoop;

/** Deferred work of one loop that runs once for any number of requests before it starts. */
public final class DeferredTask {
  private final EventLoop loop;
  private final Runnable task;
  private boolean isDeferred;

  public DeferredTask(EventLoop loop, Runnable action) {
    this.loop = loop;
    task =
        () -> {
          isDeferred = false;
          action.run();
        };
  }

  /** Runs the action after this iteration's input. */
  public void markReady() {
    if (!isDeferred) {
      isDeferred = true;
      loop.deferWork(task);
    }
  }
}
