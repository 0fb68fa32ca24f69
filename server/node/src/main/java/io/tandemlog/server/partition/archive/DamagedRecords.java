package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The archived records that a replica has found damaged, one for each stream. It reads them again
 * at the interval of sweeps, and forgets those that are trimmed or intact.
 */
final class DamagedRecords {
  private static final int MAX_STREAM_COUNT = 64;

  private final ArchiveService service;
  private final LoopContext context;
  private final int partitionId;
  private final Map<StreamName, Long> offsetsByStream = new LinkedHashMap<>();
  private boolean isClosed;

  DamagedRecords(ArchiveService service, int partitionId) {
    this.service = service;
    this.partitionId = partitionId;
    context = service.context;
  }

  void addRecord(StreamName name, long offset) {
    if (offsetsByStream.size() < MAX_STREAM_COUNT
        && offsetsByStream.putIfAbsent(name, offset) == null) {
      context.counters().increment("archive.damaged_record");
      scheduleCheck(name, offset);
    }
  }

  void close() {
    isClosed = true;
  }

  /** Returns a predicate about the partition. */
  Optional<String> findProblem() {
    return offsetsByStream.entrySet().stream()
        .findFirst()
        .map(
            first ->
                ("has damaged records of at least %d streams in the archive, such as offset %d of stream \"%s\";"
                        + " put their objects back, or trim past them")
                    .formatted(offsetsByStream.size(), first.getValue(), first.getKey()));
  }

  private void scheduleCheck(StreamName name, long offset) {
    context.loop().schedule(service.getSweepIntervalNanos(), () -> checkRecord(name, offset));
  }

  private void checkRecord(StreamName name, long offset) {
    if (!isClosed) {
      context
          .loop()
          .runBlocking(
              Priority.MAINTENANCE,
              () -> findChunk(name, offset),
              chunk ->
                  chunk.ifPresentOrElse(
                      found -> readRecord(name, found, offset),
                      () -> offsetsByStream.remove(name)));
    }
  }

  private Optional<IndexChunk> findChunk(StreamName name, long offset) {
    return Optional.ofNullable(PartitionKeys.findChunk(context.store(), partitionId, name, offset))
        .filter(IndexChunk::isArchived)
        .filter(_ -> offset >= PartitionKeys.readFirstOffset(context.store(), partitionId, name));
  }

  private void readRecord(StreamName name, IndexChunk chunk, long offset) {
    ArchivedRecordBatch batch = new ArchivedRecordBatch(context.cluster().getCluster());
    AtomicBoolean isIntact = new AtomicBoolean();
    batch.addRecord(chunk, offset, record -> isIntact.set(record != null));
    service.callStore(
        store -> {
          batch.readRecords(store);
          return isIntact.get();
        },
        isRepaired -> {
          if (isRepaired) {
            offsetsByStream.remove(name);
          } else {
            scheduleCheck(name, offset);
          }
        },
        _ -> scheduleCheck(name, offset));
  }
}
