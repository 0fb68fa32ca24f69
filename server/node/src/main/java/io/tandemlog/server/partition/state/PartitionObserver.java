package io.tandemlog.server.partition.state;

/** Tells a leader of the rows that take effect only when they apply. It must change no stream. */
public interface PartitionObserver {
  /** The observer of a replica that does not lead. */
  PartitionObserver NONE = new PartitionObserver() {};

  /** A row is about to trim the stream. A publication may have passed {@code firstOffset}. */
  default void beforeTrim(Stream stream, long firstOffset) {}

  /** The stream is about to be deleted. */
  default void beforeDelete(Stream stream) {}

  /** The stream is about to expire. */
  default void beforeExpiry(Stream stream) {}

  /** The stream was deleted or has expired, or its epoch has risen. */
  default void onTailChanged(Stream stream) {}

  /** A restore has begun or ended. It adds streams without publishing their records. */
  default void onRestoreStageChanged() {}
}
