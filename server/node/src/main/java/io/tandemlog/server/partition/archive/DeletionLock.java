package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.ArchiveProblems;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.Optional;

/**
 * An object that stops the deletions of every cluster with this id. A restore has the same inputs
 * as a copy whose original is stopped, so only an operator can tell that no other cluster needs the
 * objects, and deletes the lock. The methods block.
 */
record DeletionLock(ClusterIdentity cluster) {
  private static final byte[] CONTENT = {'\n'};

  void writeTo(ObjectStore store) {
    store.putObject(getName(), CONTENT);
  }

  boolean existsIn(ObjectStore store) {
    return ObjectSample.hasObject(store, getName());
  }

  Optional<String> findProblem(ObjectStore store) {
    return existsIn(store)
        ? Optional.of(ArchiveProblems.describeDeletionLock(getName()))
        : Optional.empty();
  }

  private String getName() {
    return ArchiveNames.getIdentityDirectory(cluster) + "/deletion-lock";
  }
}
