package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.schema.ArchiveUsage;
import io.tandemlog.server.kernel.schema.ArchiveUsageQuery;
import io.tandemlog.server.kernel.schema.ObjectUsage;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Deletes the objects that no partition refers to, in one directory of a leader's range. That of
 * its lowest hash also has the objects of the split partitions that started there. One instance
 * lives for one term.
 *
 * <p>A sweep lists the objects first, and then asks the leader of every partition that shares their
 * ranges. A listed object that none of them reports can never be referred to again in this history.
 * It may belong to another history, so nothing is deleted beside a {@link DeletionLock}, while the
 * {@link DirectoryOwner} is new, or while one of those partitions misses an object in any
 * directory.
 */
final class ArchiveSweeper {
  /** Bounds the share of time for listings, and for the scans of the index that answer them. */
  static final long PAUSE_NANOS_PER_OBJECT = TimeUnit.MILLISECONDS.toNanos(20);

  /** Another cluster gets at least this many sweeps to replace a new owner. */
  private static final int MIN_OWNED_SWEEP_COUNT = 4;

  private final ArchiveService service;
  private final LoopContext context;
  private final ReplicaArchive replica;
  private final SweepHistory history;

  /** From the directory's hash to the end of the leader's range. */
  private final HashRange range;

  private final String directory;
  private final Set<Query> unansweredQueries = new LinkedHashSet<>();
  private int claimFailureCount;
  private boolean isClosed;

  /** The names of the archived records' objects, and the directory's owner. */
  private record Listing(Map<String, ArchiveNames.ParsedName> names, DirectoryOwner owner) {
    boolean hasSubstitute() {
      return names.values().stream().anyMatch(name -> SubstituteIds.isSubstitute(name.id()));
    }
  }

  ArchiveSweeper(
      ArchiveService service, ReplicaArchive replica, SweepHistory history, long directoryHash) {
    this.service = service;
    this.replica = replica;
    this.history = history;
    context = service.context;
    range =
        new HashRange(
            directoryHash, context.cluster().getPartitions().getRange(replica.partitionId).end());
    directory = ArchiveNames.getDirectory(context.cluster().getCluster(), range.start());
    long delayNanos =
        Math.max(0, history.nextSweepNanos - context.loop().getNanos())
            + context.loop().getRandom().nextLong(service.intervalNanos);
    context.loop().schedule(history.needsClaim() ? 0 : delayNanos, this::listObjects);
  }

  void close() {
    isClosed = true;
    cancelQueries();
  }

  private long getPauseNanos(int objectCount) {
    return service.getSweepIntervalNanos() + objectCount * PAUSE_NANOS_PER_OBJECT;
  }

  private void scheduleSweep(int objectCount) {
    long pauseNanos =
        history.needsClaim()
            ? service.getRetryDelayNanos(claimFailureCount++)
            : getPauseNanos(objectCount);
    history.nextSweepNanos = context.loop().getNanos() + pauseNanos;
    context.loop().schedule(pauseNanos, this::listObjects);
  }

  private void listObjects() {
    if (!isClosed) {
      service.callStore(this::readListing, this::onListed, _ -> scheduleSweep(0));
    }
  }

  private Listing readListing(ObjectStore store) {
    store.deleteAbandonedWrites(directory);
    Map<String, Long> sizes = store.listObjects(directory);
    Map<String, ArchiveNames.ParsedName> names = new TreeMap<>();
    sizes.keySet().forEach(name -> names.compute(name, (_, _) -> ArchiveNames.parseName(name)));
    return new Listing(names, DirectoryOwner.readFrom(store, directory, sizes));
  }

  private void onListed(Listing listing) {
    if (isClosed) {
      return;
    }
    if (listing.owner.timelineId() == history.timelineId) {
      history.recordClaim();
      queryLeaders(listing);
    } else {
      // A deposed leader would take its successor's timeline for another cluster's.
      replica.replica.confirmLeadership(() -> claimDirectory(listing.names));
    }
  }

  private void claimDirectory(Map<String, ArchiveNames.ParsedName> names) {
    if (isClosed) {
      return;
    }
    DirectoryClaim claim =
        new DirectoryClaim(
            context.cluster().getCluster(),
            directory,
            replica.state.getTimelines(),
            context.cluster().getClusterMicros());
    service.callArchive(
        claim::writeTo,
        owner -> {
          history.recordClaim();
          queryLeaders(new Listing(names, owner));
        },
        _ -> scheduleSweep(names.size()));
  }

  private void queryLeaders(Listing listing) {
    if (isClosed) {
      return;
    } else if (listing.names.isEmpty() && history.hasFoundNoReferences()) {
      scheduleSweep(0);
      return;
    }
    storeProgress();
    long hashEnd =
        listing.names.values().stream()
            .mapToLong(ArchiveNames.ParsedName::hashEnd)
            .reduce(range.end(), Math::max);
    Sweep sweep = new Sweep(listing, new HashMap<>());
    PartitionMap partitions = context.cluster().getPartitions();
    for (int id : partitions.getIds()) {
      HashRange otherRange = partitions.getRange(id);
      if (otherRange.start() < hashEnd && otherRange.end() > range.start()) {
        unansweredQueries.add(new Query(id, otherRange, sweep));
      }
    }
    unansweredQueries.forEach(service.upstream::submit);
  }

  /** A {@link DirectoryClaim} reads it. After a failure the next sweep stores it. */
  private void storeProgress() {
    TimelineMark progress = new TimelineMark(history.timelineId, replica.state.getLastEntryIndex());
    if (progress.value() != history.storedEntryIndex) {
      service.callArchive(
          store -> progress.writeTo(store, DirectoryOwner.getProgressName(directory)),
          _ -> history.storedEntryIndex = progress.value(),
          _ -> {});
    }
  }

  private void finishSweep(Sweep sweep) {
    int objectCount = sweep.listing.names.size();
    Set<String> garbageNames = history.recordSweep(sweep.listing.names, sweep.usageById);
    // After a split, another partition may still refer to a substitute's unreadable object.
    Set<Long> neededIds =
        sweep.usageById.keySet().stream()
            .map(SubstituteIds::computeFirstPartId)
            .collect(Collectors.toSet());
    sweep.listing.names.forEach(
        (name, parsed) -> {
          if (SubstituteIds.isSubstitute(parsed.id())
              && !sweep.usageById.containsKey(parsed.id())
              && (!replica.isSubstituteObsolete(parsed.id())
                  || neededIds.contains(SubstituteIds.getFirstPartId(parsed.id())))) {
            garbageNames.remove(name);
          }
        });
    long holdMicros =
        Math.max(
            TimeUnit.MICROSECONDS.convert(service.eraseDeadline) / 2,
            TimeUnit.NANOSECONDS.toMicros(MIN_OWNED_SWEEP_COUNT * getPauseNanos(objectCount)));
    if (history.getMissingCount() > 0) {
      replica.reportMissingObject();
      scheduleSweep(objectCount);
    } else if (context.cluster().getClusterMicros() - sweep.listing.owner.sinceMicros()
        < holdMicros) {
      scheduleSweep(objectCount);
    } else {
      deleteObjects(garbageNames.iterator(), objectCount);
    }
  }

  private void deleteObjects(Iterator<String> names, int objectCount) {
    if (isClosed) {
      return;
    } else if (!names.hasNext()) {
      history.deletionFailure = null;
      scheduleSweep(objectCount);
      return;
    }
    String name = names.next();
    DeletionLock lock = new DeletionLock(context.cluster().getCluster());
    service.callArchive(
        store -> {
          boolean isUnlocked = !lock.existsIn(store);
          if (isUnlocked) {
            store.deleteObject(name);
          }
          return isUnlocked;
        },
        isDeleted -> {
          if (isDeleted) {
            context.counters().increment("archive.object_deleted");
          }
          deleteObjects(isDeleted ? names : Collections.emptyIterator(), objectCount);
        },
        failure -> {
          history.deletionFailure = failure.getMessage();
          scheduleSweep(objectCount);
        });
  }

  private void cancelQueries() {
    unansweredQueries.forEach(service.upstream::cancel);
    unansweredQueries.clear();
  }

  /** {@code usageById} has the sum of the answers so far for each reported object. */
  private record Sweep(Listing listing, Map<Long, ObjectUsage> usageById) {}

  private final class Query extends UpstreamRequest<ArchiveUsageQuery, ArchiveUsage> {
    private final HashRange partitionRange;
    private final Sweep sweep;

    Query(int partitionId, HashRange partitionRange, Sweep sweep) {
      super(partitionId, ArchiveService.USAGE_REQUEST);
      this.partitionRange = partitionRange;
      this.sweep = sweep;
    }

    @Override
    protected ArchiveUsageQuery createBody() {
      return ArchiveUsageQuery.newBuilder()
          .setDirectoryHash(range.start())
          .setHashStart(partitionRange.start())
          .setHashEnd(partitionRange.end())
          .addAllSparseIds(history.getSparseIds())
          .setHasSubstitute(sweep.listing.hasSubstitute())
          .build();
    }

    @Override
    protected void onResult(ArchiveUsage usage) {
      for (ObjectUsage object : usage.getObjectsList()) {
        sweep.usageById.merge(
            object.getId(),
            object,
            (sum, _) ->
                sum.toBuilder().setLiveBytes(sum.getLiveBytes() + object.getLiveBytes()).build());
      }
      unansweredQueries.remove(this);
      if (unansweredQueries.isEmpty()) {
        finishSweep(sweep);
      }
    }

    @Override
    protected boolean tryHandleRefusal(ErrorDetail error) {
      if (error.code() == ErrorCode.OVERLOADED) {
        return false;
      }
      abandonSweep();
      return true;
    }

    @Override
    protected void onPartitionRetired() {
      abandonSweep();
    }

    private void abandonSweep() {
      if (unansweredQueries.contains(this)) {
        cancelQueries();
        scheduleSweep(sweep.listing.names.size());
      }
    }
  }
}
