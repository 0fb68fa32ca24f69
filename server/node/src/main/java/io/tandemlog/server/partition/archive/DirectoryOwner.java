package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import java.util.Map;

/**
 * The timeline that has swept a directory of the archive last. Every copy of a cluster's disks and
 * every recovery starts a timeline, so two clusters with one id keep replacing each other here.
 *
 * @param sinceMicros the cluster time at which it has replaced another owner
 */
record DirectoryOwner(long timelineId, long sinceMicros) {
  /** The owner of a directory that has no such object. No copy is in the first timeline. */
  private static final DirectoryOwner FIRST = new DirectoryOwner(0, 0);

  /** {@code sizes} is the listing of {@code directory}. Blocks. */
  static DirectoryOwner readFrom(ObjectStore store, String directory, Map<String, Long> sizes) {
    return TimelineMark.readFrom(store, getName(directory), sizes)
        .map(mark -> new DirectoryOwner(mark.timelineId(), mark.value()))
        .orElse(FIRST);
  }

  /** Blocks. */
  DirectoryOwner writeTo(ObjectStore store, String directory) {
    new TimelineMark(timelineId, sinceMicros).writeTo(store, getName(directory));
    return this;
  }

  /** Blocks. */
  static boolean existsIn(ObjectStore store, String directory) {
    return ObjectSample.hasObject(store, getName(directory));
  }

  /** That object has the last entry that the owner had applied at a sweep. */
  static String getProgressName(String directory) {
    return directory + "/progress";
  }

  private static String getName(String directory) {
    return directory + "/owner";
  }
}
