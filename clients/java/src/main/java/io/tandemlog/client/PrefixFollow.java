package io.tandemlog.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows of every stream with a prefix, later ones included, behind one handler. Thread-safe. */
public interface PrefixFollow extends AutoCloseable {
  /**
   * Completes once each stream that existed at the start has opened or ended. From the tail, every
   * later commit is then delivered. It fails if the prefix follow ends first.
   */
  CompletableFuture<Void> whenOpened();

  /** Returns the follow of {@code stream}, or null if it has not been found or has ended. */
  @Nullable Follow getFollow(String stream);

  /** Returns the number of streams that it follows now. */
  int size();

  /** Also counts the ended streams that it remembers, so that it does not follow them again. */
  int getKnownStreamCount();

  /**
   * Returns the position after the records that were passed to the handler, for each stream so far.
   * Another prefix follow can resume from them. It also works after {@link #close}.
   */
  Map<String, Position> getPositions();

  /** Ends all its follows without an event. */
  @Override
  void close();
}
