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
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Deletes the objects that no partition refers to, in the directory of one leader's lowest hash.
 * That also has the objects of the split partitions that started there. One instance lives for one
 * term.
 *
 * <p>A sweep lists the objects first, and then asks the leader of every partition that shares their
 * ranges. A listed object that none of them reports can never be referred to again.
 */
final class ArchiveSweeper {
  /** By default a minute, which exceeds the time for which running reads get trimmed records. */
  private static final int INTERVALS_PER_SWEEP = 30;

  /** Bounds the share of time for listings, and for the scans of the index that answer them. */
  private static final long PAUSE_NANOS_PER_OBJECT = TimeUnit.MILLISECONDS.toNanos(20);

  private final ArchiveService service;
  private final LoopContext context;
  private final ObjectStore archive;
  private final long directoryHash;
  private final String directory;
  private final Set<Query> unansweredQueries = new LinkedHashSet<>();

  // The results of the last complete sweep.
  private Set<String> unreferencedNames = Set.of();
  private List<Long> sparseIds = List.of();

  private boolean isClosed;

  ArchiveSweeper(ArchiveService service, ObjectStore archive, int partitionId) {
    this.service = service;
    this.archive = archive;
    context = service.context;
    directoryHash = context.cluster().getPartitions().getRange(partitionId).start();
    directory = ArchiveNames.getDirectory(context.cluster().getCluster(), directoryHash);
    context
        .loop()
        .schedule(context.loop().getRandom().nextLong(getPauseNanos(0)), this::listObjects);
  }

  void close() {
    isClosed = true;
    cancelQueries();
  }

  private long getPauseNanos(int objectCount) {
    return INTERVALS_PER_SWEEP * service.intervalNanos + objectCount * PAUSE_NANOS_PER_OBJECT;
  }

  private void scheduleSweep(int objectCount) {
    context.loop().schedule(getPauseNanos(objectCount), this::listObjects);
  }

  private void listObjects() {
    if (!isClosed) {
      service.callStore(this::readListing, this::queryOwners, () -> scheduleSweep(0));
    }
  }

  private Map<String, ArchiveNames.ParsedName> readListing() {
    archive.deleteAbandonedWrites(directory);
    Map<String, ArchiveNames.ParsedName> listing = new TreeMap<>();
    for (String name : archive.listObjects(directory).keySet()) {
      listing.compute(name, (_, _) -> ArchiveNames.parseName(name));
    }
    return listing;
  }

  private void queryOwners(Map<String, ArchiveNames.ParsedName> listing) {
    if (isClosed) {
      return;
    }
    long hashEnd =
        listing.values().stream().mapToLong(ArchiveNames.ParsedName::hashEnd).max().orElse(0);
    Sweep sweep = new Sweep(listing, new HashMap<>());
    PartitionMap partitions = context.cluster().getPartitions();
    for (int id : partitions.getIds()) {
      HashRange range = partitions.getRange(id);
      if (range.start() < hashEnd && range.end() > directoryHash) {
        unansweredQueries.add(new Query(id, range, sweep));
      }
    }
    unansweredQueries.forEach(service.upstream::submit);
    if (unansweredQueries.isEmpty()) {
      scheduleSweep(0);
    }
  }

  /** Deletes what the previous sweep has found too, so that running reads and followers finish. */
  private void finishSweep(Sweep sweep) {
    Set<String> earlierNames = unreferencedNames;
    unreferencedNames =
        sweep.listing.entrySet().stream()
            .filter(object -> !sweep.unusedBytesById.containsKey(object.getValue().id()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(TreeSet::new));
    sparseIds =
        sweep.unusedBytesById.entrySet().stream()
            .filter(object -> object.getValue() > 0)
            .map(Map.Entry::getKey)
            .toList();
    deleteObjects(
        unreferencedNames.stream().filter(earlierNames::contains).iterator(), sweep.listing.size());
  }

  private void deleteObjects(Iterator<String> names, int objectCount) {
    if (isClosed || !names.hasNext()) {
      scheduleSweep(objectCount);
      return;
    }
    String name = names.next();
    service.callStore(
        () -> {
          archive.deleteObject(name);
          return name;
        },
        _ -> {
          context.counters().increment("archive.object_deleted");
          deleteObjects(names, objectCount);
        },
        () -> scheduleSweep(objectCount));
  }

  private void cancelQueries() {
    unansweredQueries.forEach(service.upstream::cancel);
    unansweredQueries.clear();
  }

  /** {@code unusedBytesById} has each reported object's bytes that no answer so far needs. */
  private record Sweep(
      Map<String, ArchiveNames.ParsedName> listing, Map<Long, Integer> unusedBytesById) {}

  private final class Query extends UpstreamRequest<ArchiveUsageQuery, ArchiveUsage> {
    private final HashRange range;
    private final Sweep sweep;

    Query(int partitionId, HashRange range, Sweep sweep) {
      super(partitionId, ArchiveService.USAGE_REQUEST);
      this.range = range;
      this.sweep = sweep;
    }

    @Override
    protected ArchiveUsageQuery createBody() {
      return ArchiveUsageQuery.newBuilder()
          .setDirectoryHash(directoryHash)
          .setHashStart(range.start())
          .setHashEnd(range.end())
          .addAllSparseIds(sparseIds)
          .build();
    }

    @Override
    protected void onResult(ArchiveUsage usage) {
      for (ObjectUsage object : usage.getObjectsList()) {
        int unusedBytes =
            sweep.unusedBytesById.getOrDefault(object.getId(), object.getRecordBytes());
        sweep.unusedBytesById.put(object.getId(), unusedBytes - object.getLiveBytes());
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
        scheduleSweep(sweep.listing.size());
      }
    }
  }
}
