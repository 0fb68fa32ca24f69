package io.tandemlog.client;

import java.util.concurrent.CompletableFuture;

/** One host's part in a consumer group. Thread-safe. */
public interface GroupMember extends AutoCloseable {
  /** Completes once the host is a member, and has found the streams that existed at its start. */
  CompletableFuture<Void> whenJoined();

  /**
   * Completes once the host has left. It fails if an error has ended the host, such as a missing
   * right or a closed client. An error of one inbox never does.
   */
  CompletableFuture<Void> whenEnded();

  /** Returns the number of hosts that share the inboxes, as this host has last seen it. */
  int getHostCount();

  /** Returns the number of streams that this host follows. */
  int getInboxCount();

  /**
   * Hands the inboxes over to the other hosts, and returns {@link #whenEnded}. It waits for running
   * handlers for up to 30 s.
   */
  CompletableFuture<Void> leave();

  /** Calls {@link #leave}, and blocks until the host has ended. */
  @Override
  default void close() {
    leave().exceptionally(error -> null).join();
  }
}
