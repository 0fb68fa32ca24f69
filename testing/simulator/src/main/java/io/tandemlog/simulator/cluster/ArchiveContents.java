package io.tandemlog.simulator.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the stored indexes of a cluster's running replicas refer to. */
public final class ArchiveContents {
  private final SimulatedCluster cluster;
  private final SortedSet<String> referencedNames = new TreeSet<>();
  private long localRecordCount;

  public ArchiveContents(SimulatedCluster cluster) {
    this.cluster = cluster;
    for (SimulatedNode node : cluster.getNodes()) {
      for (ReplicaStatus status : node.getReplicaStatuses()) {
        if (cluster.getPartitions().containsId(status.groupId())) {
          addReplica(node.getDisk().getStorage().getStore(), status.groupId());
        }
      }
    }
  }

  /** Returns the names in {@code store}, without those of its identity and owners. */
  public static SortedSet<String> listRecordObjects(MemoryObjectStore store) {
    SortedSet<String> names = store.listNames();
    names.removeIf(name -> ArchiveNames.parseName(name) == null);
    return names;
  }

  /** Dates the directories' owners back to time 0, in place of the hours that sweeps wait. */
  public static void backdateOwners(MemoryObjectStore store) {
    for (String name : store.listNames()) {
      if (name.endsWith("/owner")) {
        String timeline = new String(store.readRange(name, 0, 16), US_ASCII);
        store.putObject(name, "%s %016x\n".formatted(timeline, 0).getBytes(US_ASCII));
      }
    }
  }

  /** Removes the lock of a restore or a recovery, as an operator does. */
  public static void unlockDeletions(MemoryObjectStore store) {
    store.listNames().stream()
        .filter(name -> name.endsWith("/deletion-lock"))
        .forEach(store::deleteObject);
  }

  /** Returns the untrimmed records that are in a log, counted once for each replica. */
  public long getLocalRecordCount() {
    return localRecordCount;
  }

  /** Returns the objects of records that this cluster has uploaded. */
  public SortedSet<String> listOwnObjects() {
    SortedSet<String> names = listRecordObjects(cluster.getNetwork().getArchive());
    names.removeIf(name -> !name.startsWith(cluster.getIdentity() + "/"));
    return names;
  }

  /** Describes an object that is missing or leaked, or that belongs to another cluster. */
  public @Nullable String findProblem() {
    SortedSet<String> storedNames = listOwnObjects();
    for (String name : referencedNames) {
      if (!storedNames.remove(name)) {
        return "the end of the references to " + name;
      }
    }
    return storedNames.isEmpty() ? null : "the deletion of " + storedNames.getFirst();
  }

  private void addReplica(MemoryStore store, int partitionId) {
    IndexWalk walk = new IndexWalk(store, partitionId, this::addChunk);
    boolean hasMore = !store.isDamaged();
    while (hasMore) {
      hasMore = walk.visitPage();
    }
  }

  private boolean addChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    if (!chunk.isArchived()) {
      localRecordCount += chunk.getEndOffset() - liveOffset;
    } else if (liveOffset < chunk.getEndOffset()) {
      referencedNames.add(ArchiveNames.getName(cluster.getIdentity(), chunk.getObject()));
    }
    return true;
  }
}
