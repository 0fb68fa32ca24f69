package io.tandemlog.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The default handler executors, which all clients share. Their idle threads exit. */
final class HandlerThreads {
  /** Before this release, a virtual thread that blocks inside a monitor also blocks its carrier. */
  private static final int MIN_VIRTUAL_THREAD_RELEASE = 24;

  static final Executor POOL = Executors.newCachedThreadPool(HandlerThreads::createThread);

  /** Starts the workers that replace many blocked ones: virtual threads, if the JDK has them. */
  static final Executor OVERFLOW = createOverflowExecutor();

  private HandlerThreads() {}

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "tandem-handler");
    thread.setDaemon(true);
    return thread;
  }

  private static Executor createOverflowExecutor() {
    if (Runtime.version().feature() < MIN_VIRTUAL_THREAD_RELEASE) {
      return POOL;
    }
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Java " + Runtime.version() + " has no virtual threads", e);
    }
  }
}
