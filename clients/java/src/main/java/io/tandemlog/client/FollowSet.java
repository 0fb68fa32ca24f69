package io.tandemlog.client;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Follows of many streams behind one handler, at most one per stream. Thread-safe. */
public interface FollowSet extends AutoCloseable {
  /** Follows each of {@code streams} that the set does not follow yet. */
  void add(Collection<String> streams, FollowOptions options);

  /** Closes the follows of {@code streams}, and ignores streams that are not in the set. */
  void remove(Collection<String> streams);

  /** Returns the follow of {@code stream}, or null. A follow that ends leaves the set. */
  @Nullable Follow getFollow(String stream);

  int size();

  /** Closes all follows. Later calls of {@link #add} throw {@link IllegalStateException}. */
  @Override
  void close();
}
