package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.RecordRun;
import java.util.List;
import java.util.function.Consumer;

/** Stores the objects of a {@link PassRunner}. */
interface ObjectDestination {
  boolean isClosed();

  /** Returns whether it takes the local records that follow a damaged one of their stream. */
  default boolean allowsGaps() {
    return false;
  }

  /**
   * Stores {@code runs}, of which there may be none, as one object. {@code onFinished} learns
   * whether they are stored, unless this destination closes first.
   */
  void uploadRuns(List<RecordRun> runs, Runnable releaseMemory, Consumer<Boolean> onFinished);
}
