package io.tandemlog.server.kernel.security;

import java.util.Locale;

/** What a token may do. No right implies another, except that ADMIN implies MONITOR. */
public enum Right {
  /** Append records. */
  APPEND(true),
  /** Read, follow, list, stat and explain. */
  READ(true),
  /**
   * Commit as this sender, which includes its idempotency keys, and use this stream's cursors. With
   * APPEND, also close the stream and set its metadata.
   */
  SENDER(true),
  /** Trim, close, delete and set metadata. */
  MANAGE(true),
  /** Read the cluster's status and metrics. */
  MONITOR(false),
  /** Run every administrative command, which includes creating any token. */
  ADMIN(false);

  private final boolean isScoped;

  Right(boolean isScoped) {
    this.isScoped = isScoped;
  }

  /** Returns whether the right applies to a name prefix, and not to the whole cluster. */
  public boolean isScoped() {
    return isScoped;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
