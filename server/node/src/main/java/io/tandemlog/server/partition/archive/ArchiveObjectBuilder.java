package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.snapshot.ExportReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** Collects the records of one object of the archive. One worker at a time uses it. */
final class ArchiveObjectBuilder {
  /** A replay of one stream gets up to this much for each request to the store. */
  private static final int TARGET_RUN_BYTES = 1 << 20;

  /** The heap of a record until it is read. */
  private static final int RECORD_OVERHEAD_BYTES = 128;

  /** The encoding of an extent, without its stream's name. */
  private static final int EXTENT_BYTES = 24;

  /** The row is at most about this fraction of the object's limit, so its entry stays small. */
  private static final int OBJECT_BYTES_PER_ROW_BYTE = 32;

  private final RunBuilder runs;
  private final int maxBytes;
  private final List<RecordRun> endedRuns = new ArrayList<>();

  /** For each record of the runs, in their order, the chunk that has it. */
  private final List<IndexChunk> sourceChunks = new ArrayList<>();

  /** By stream, its damaged offsets. Several workers change it. */
  private final Map<StreamName, NavigableSet<Long>> damagedOffsets = new ConcurrentHashMap<>();

  private final Set<StreamName> streamsWithLocalRecords = new HashSet<>();

  private StreamName lastStream = new StreamName(new byte[0]);
  private long nextOffset;
  private long objectBytes;
  private long rowBytes;

  ArchiveObjectBuilder(ExportReader reader, ClusterIdentity cluster, int maxBytes) {
    this.maxBytes = maxBytes;
    runs = new RunBuilder(reader, cluster, this::recordDamage);
  }

  boolean isFull() {
    return Math.max(objectBytes, OBJECT_BYTES_PER_ROW_BYTE * rowBytes) >= maxBytes;
  }

  /** The records must come in order of stream and offset. */
  void addRecord(StreamName name, IndexChunk chunk, long offset) {
    if (!name.equals(lastStream)
        || offset != nextOffset
        || runs.getRunRecordCount() == IndexChunk.MAX_STORED_RECORDS
        || runs.getRunBytes() >= TARGET_RUN_BYTES) {
      endRun();
      rowBytes += EXTENT_BYTES + name.getBytes().length;
    }
    runs.addRecord(name, chunk, offset);
    sourceChunks.add(chunk);
    if (!chunk.isArchived()) {
      streamsWithLocalRecords.add(name);
    }
    lastStream = name;
    nextOffset = offset + 1;
    objectBytes += chunk.getLength(offset) + RECORD_OVERHEAD_BYTES;
  }

  /** Ends the layout, and returns the jobs that read the local records. */
  List<Runnable> takeLogReads() {
    endRun();
    return runs.takeLogReads();
  }

  List<ArchivedRecordBatch.Read> listArchiveReads() {
    return runs.listArchiveReads();
  }

  /** Returns the streams whose later local records must stay, because the archive has no gaps. */
  Set<StreamName> listIncompleteStreams() {
    Set<StreamName> names = new HashSet<>(damagedOffsets.keySet());
    names.retainAll(streamsWithLocalRecords);
    return names;
  }

  /**
   * Returns the records that have been read intact. An unread record that is archived stays where
   * it is, and a damaged local one also excludes the later local records of its stream, unless
   * {@code allowsGaps}.
   */
  List<RecordRun> listIntactRuns(Set<ArchivedObject> unreadObjects, boolean allowsGaps) {
    List<RecordRun> intactRuns = new ArrayList<>();
    Iterator<IndexChunk> chunks = sourceChunks.iterator();
    for (RecordRun run : endedRuns) {
      NavigableSet<Long> damaged =
          damagedOffsets.getOrDefault(
              new StreamName(run.getStream().toByteArray()), Collections.emptyNavigableSet());
      BitSet indexes = new BitSet();
      for (int index = 0; index < run.getLengthsCount(); index++) {
        long offset = run.getFirstOffset() + index;
        IndexChunk chunk = chunks.next();
        indexes.set(
            index,
            !damaged.contains(offset)
                && (chunk.isArchived()
                    ? !unreadObjects.contains(chunk.getObject())
                    : allowsGaps || damaged.lower(offset) == null));
      }
      intactRuns.addAll(RecordRuns.selectRecords(run, indexes));
    }
    return intactRuns;
  }

  private void recordDamage(StreamName name, long offset) {
    damagedOffsets.computeIfAbsent(name, _ -> new ConcurrentSkipListSet<>()).add(offset);
  }

  private void endRun() {
    if (runs.getRunRecordCount() > 0) {
      endedRuns.add(runs.endRun());
    }
  }
}
