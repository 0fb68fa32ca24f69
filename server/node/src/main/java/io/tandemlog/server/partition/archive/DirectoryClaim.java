package io.tandemlog.server.partition.archive;

import static java.util.Objects.requireNonNull;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.state.Timelines;
import java.util.Map;

/**
 * Makes a leader's timeline the {@link DirectoryOwner}. Unless only reboots have led from the
 * previous owner's last known entry to that timeline, another cluster may have the previous owner's
 * state, and the claim first writes the {@link DeletionLock}.
 */
record DirectoryClaim(
    ClusterIdentity cluster, String directory, Timelines timelines, long clusterMicros) {
  /** Blocks. */
  DirectoryOwner writeTo(ObjectStore store) {
    // The sweep's own read may have had a damaged response.
    Map<String, Long> sizes = store.listObjects(directory);
    DirectoryOwner previous = DirectoryOwner.readFrom(store, directory, sizes);
    if (previous.timelineId() == timelines.id()) {
      return previous;
    } else if (timelines.continuesTimeline(previous.timelineId())
        ? lacksEntryOf(previous, store, sizes)
        : !sizes.isEmpty() || mayHaveUserWithoutOwner(store)) {
      new DeletionLock(cluster).writeTo(store);
    }
    return new DirectoryOwner(timelines.id(), clusterMicros).writeTo(store, directory);
  }

  /** A reboot loses no applied entry, but a copy from volume snapshots lacks the later ones. */
  private boolean lacksEntryOf(DirectoryOwner owner, ObjectStore store, Map<String, Long> sizes) {
    long lastEntryIndex =
        requireNonNull(timelines.findAncestor(owner.timelineId())).lastEntryIndex();
    return TimelineMark.readFrom(store, DirectoryOwner.getProgressName(directory), sizes)
        .filter(
            progress ->
                progress.equals(TimelineMark.MALFORMED)
                    || (progress.timelineId() == owner.timelineId()
                        && progress.value() > lastEntryIndex))
        .isPresent();
  }

  /**
   * An empty directory is a new child's or a new incarnation's, or else that of an original which
   * has uploaded nothing yet. A cluster that has ever claimed directories owns that of hash 0.
   */
  private boolean mayHaveUserWithoutOwner(ObjectStore store) {
    return cluster.incarnationId() == ClusterIdentity.FIRST_INCARNATION
        && !DirectoryOwner.existsIn(store, ArchiveNames.getDirectory(cluster, 0));
  }
}
