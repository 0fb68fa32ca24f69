package io.tandemlog.server.partition.state;

/** Tells a leader of the rows that take effect only when they apply. It must change no stream. */
public interface PartitionObserver {
  /** The observer of a replica that does not lead. */
  PartitionObserver NONE = new PartitionObserver() {};

  /** The stream's first offset is about to rise. */
  default void beforeTrim(Stream stream) {}

  /** The stream is about to be deleted. */
  default void beforeDelete(Stream stream) {}

  /** The stream was deleted, or its epoch has risen. */
  default void onTailChanged(Stream stream) {}

  /** A restore has begun or ended. It adds streams without publishing their records. */
  default void onRestoreStageChanged() {}
}
