package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.List;
import java.util.Set;

/**
 * Tells the cluster's archive from any other location. That is the location with the object that
 * the committed {@link ArchiveId} names. Until there is one, each node writes an object with its
 * node id, and the archive is the location that has those of a majority. Nodes of release 0.3.0
 * write none, so at format level 1 a location that matches a node's {@link ObjectSample} counts
 * too. No majority overrules a node that finds none of its objects there: it writes a veto, which
 * holds until a node's sample matches. The methods block.
 */
record ArchiveIdentity(
    ClusterIdentity cluster,
    ArchiveId archiveId,
    int localNodeId,
    List<Integer> memberIds,
    boolean allowsAdoption,
    ObjectSample sample) {
  private static final byte[] CONTENT = {'\n'};

  static ArchiveIdentity fromView(ClusterView view, ObjectSample sample) {
    ArchiveId id = view.getArchiveId();
    return id.isCommittedBy(view.getCluster().incarnationId())
        ? new ArchiveIdentity(
            view.getCluster(),
            id,
            view.getLocalNodeId(),
            List.of(),
            /* allowsAdoption= */ false,
            sample)
        : new ArchiveIdentity(
            view.getCluster(),
            ArchiveId.NONE,
            view.getLocalNodeId(),
            view.listPresentNodeIds(),
            view.getFormatLevel() < FormatLevel.RELEASE_0_3_1,
            sample);
  }

  boolean isCommitted() {
    return !archiveId.equals(ArchiveId.NONE);
  }

  /** Throws {@link ObjectStoreException}, and none of its subclasses, unless it is the archive. */
  void checkStore(ObjectStore store) {
    if (isCommitted()) {
      checkIdObject(store);
    } else {
      checkMajority(store);
    }
  }

  /** Writes the object of {@code newId} to the archive, so that the id can be committed. */
  ArchiveId storeId(ObjectStore store, ArchiveId newId) {
    store.putObject(getIdName(newId), CONTENT);
    checkMajority(store);
    return newId;
  }

  private void checkIdObject(ObjectStore store) {
    // An operator may replace a lost object by an empty one.
    if (!ObjectSample.hasObject(store, getIdName(archiveId))) {
      throw new ObjectStoreException(
          "%s is not this cluster's archive, because it lacks the object %s"
              .formatted(store, getIdName(archiveId)));
    }
  }

  private void checkMajority(ObjectStore store) {
    Set<String> names = listIdentityObjects(store);
    if (!names.contains(getAdoptionName())) {
      names = compareSample(store, names);
    }
    if (!names.contains(getNodeName(localNodeId))) {
      store.putObject(getNodeName(localNodeId), CONTENT);
      names = listIdentityObjects(store);
    }
    long nodeCount = memberIds.stream().map(this::getNodeName).filter(names::contains).count();
    if (2 * nodeCount <= memberIds.size()
        && !(allowsAdoption && names.contains(getAdoptionName()))) {
      throw new ObjectStoreException(
          ("%s does not count as this cluster's archive, because only %d of %d nodes have written to it;"
                  + " a majority needs the same archive-url, and release 0.3.1 or later")
              .formatted(store, nodeCount, memberIds.size()));
    }
  }

  /** Adopts or vetoes the location, and returns the identity objects unless it has a veto. */
  private Set<String> compareSample(ObjectStore store, Set<String> earlierNames) {
    if (sample.matchesStore(store, cluster)) {
      store.putObject(getAdoptionName(), CONTENT);
      return listIdentityObjects(store);
    }
    Set<String> names = earlierNames;
    String ownVetoName = getVetoName(localNodeId);
    if (sample.isMissingFrom(store, cluster)) {
      store.putObject(ownVetoName, CONTENT);
      throw createVetoFailure(store, localNodeId);
    } else if (names.contains(ownVetoName)) {
      store.deleteObject(ownVetoName);
      names = listIdentityObjects(store);
    }
    for (int nodeId : memberIds) {
      if (names.contains(getVetoName(nodeId))) {
        throw createVetoFailure(store, nodeId);
      }
    }
    return names;
  }

  private ObjectStoreException createVetoFailure(ObjectStore store, int nodeId) {
    return new ObjectStoreException(
        ("%s is not this cluster's archive, because it lacks the objects that node %d refers to;"
                + " if they are lost, create an empty object %s")
            .formatted(store, nodeId, getAdoptionName()));
  }

  private Set<String> listIdentityObjects(ObjectStore store) {
    return store.listObjects(ArchiveNames.getIdentityDirectory(cluster)).keySet();
  }

  private String getVetoName(int nodeId) {
    return ArchiveNames.getIdentityDirectory(cluster) + "/veto-" + nodeId;
  }

  private String getIdName(ArchiveId id) {
    return "%s/archive-%016x".formatted(ArchiveNames.getIdentityDirectory(cluster), id.value());
  }

  private String getAdoptionName() {
    return ArchiveNames.getIdentityDirectory(cluster) + "/adopted";
  }

  private String getNodeName(int nodeId) {
    return ArchiveNames.getIdentityDirectory(cluster) + "/node-" + nodeId;
  }
}
