package io.tandemlog.server.kernel;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.protocol.transport.EventLoop;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of a node's event loops. An exception that escapes a task stops the node. */
public interface NodeLoop extends EventLoop {
  /** The most loops that a node can have: a message target holds one bit for each. */
  int MAX_LOOP_COUNT = 31;

  /** Returns this loop's index in the node. Loop 0 also runs the control plane. */
  int getIndex();

  /** Returns this machine's wall clock, which may be wrong and may jump. */
  @Override
  long getWallMicros();

  /** Returns the recent share of time that the loop spent working, from 0 to 1. */
  default double getUtilization() {
    return 0;
  }

  Cycle getCycle();

  /**
   * Runs {@code task} once, after the deferred work of the moment. Messages for other loops leave
   * here. The phases of an iteration are in {@link Iteration}.
   */
  void deferHandOver(Runnable task);

  /** Runs {@code task} once, after the input that other loops hand over in this iteration. */
  void deferSeal(Runnable task);

  /**
   * Runs {@code task} once, after the work that follows the seals. Messages for other nodes enter
   * their sessions here.
   */
  void deferSend(Runnable task);

  /** Reports an exception that stops only one replica. The simulator ends its run with it. */
  default void onReplicaFailure(RuntimeException failure) {}

  /**
   * Runs {@code work} on a disk worker, then {@code completion} on this loop. Jobs start as {@link
   * WorkQueue} decides, and may finish in any order. Each caller bounds the number of jobs that it
   * has outstanding, here and in the methods below.
   */
  <T> void runBlocking(Priority priority, Supplier<T> work, Consumer<T> completion);

  /**
   * Runs {@code work} on the node's one store worker, in submission order, then {@code completion}
   * on this loop. Checkpoints, imports, loads and changes of the index are correct only in that
   * order, so these jobs have no priority.
   */
  <T> void runInStoreOrder(Supplier<T> work, Consumer<T> completion);

  /**
   * Runs {@code work} on a worker that a hung disk cannot occupy, then {@code completion} on this
   * loop. {@code work} must not block, and must read only data that no other thread changes.
   */
  <T> void runComputation(Supplier<T> work, Consumer<T> completion);

  /**
   * Runs {@code work}, which may wait for an object store, on a thread that nothing else needs,
   * then {@code completion} on this loop.
   */
  <T> void runTransfer(Function<UrlClient, T> work, Consumer<T> completion);

  /**
   * Returns the store of the setting {@code archive-url}, or null. May be called on any thread.
   * Only the work of {@link #runTransfer} may use the result.
   */
  default @Nullable ObjectStore getArchive() {
    return null;
  }

  /**
   * Returns whether the process has room for a buffer of {@code bytes}. No event tells a change.
   */
  default boolean hasDirectMemoryFor(long bytes) {
    return true;
  }
}
