package io.tandemlog.server.partition.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordBatch;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Lays out the runs of records of one object. Their content stays empty until the reads of the log
 * and of the archive have run.
 */
public final class RunBuilder {
  private final ExportReader reader;
  private final DamageHandler damageHandler;
  private final RecordBatch localRecords;
  private final ArchivedRecordBatch archivedRecords;

  // The open run, and for each of its records the chunk that has it.
  private final RecordRun.Builder run = RecordRun.newBuilder();
  private final List<IndexChunk> chunks = new ArrayList<>();
  private int runBytes;

  /** For each object, whether the current index refers to it for one of the records. */
  private final Map<ArchivedObject, BooleanSupplier> archivedSamples = new LinkedHashMap<>();

  private long recordBytes;

  /** Learns on any worker of a record that has failed its verification. */
  public interface DamageHandler {
    void handleDamage(StreamName name, long offset);
  }

  public RunBuilder(ExportReader reader, ClusterIdentity cluster, DamageHandler damageHandler) {
    this.reader = reader;
    this.damageHandler = damageHandler;
    localRecords = new RecordBatch(reader.log());
    archivedRecords = new ArchivedRecordBatch(cluster);
  }

  public int getRunRecordCount() {
    return chunks.size();
  }

  int getRunBytes() {
    return runBytes;
  }

  /** Returns the size of the records of all ended runs. */
  public long getRecordBytes() {
    return recordBytes;
  }

  /** Starts a run, or adds the record that follows the open one. */
  public void addRecord(StreamName name, IndexChunk chunk, long offset) {
    if (chunks.isEmpty()) {
      run.setStream(ByteString.copyFrom(name.getBytes())).setFirstOffset(offset);
    }
    run.addTimestamps(chunk.getTimestamp(offset)).addLengths(chunk.getLength(offset));
    chunks.add(chunk);
    runBytes += chunk.getLength(offset);
  }

  /** Returns the open run, which must have a record. */
  public RecordRun endRun() {
    StreamName name = new StreamName(run.getStream().toByteArray());
    byte[] content = new byte[runBytes];
    int position = 0;
    for (int index = 0; index < chunks.size(); index++) {
      deferRead(name, chunks.get(index), run.getFirstOffset() + index, content, position);
      position += run.getLengths(index);
    }
    RecordRun ended = run.setContent(UnsafeByteOperations.unsafeWrap(content)).build();
    recordBytes += runBytes;
    runBytes = 0;
    run.clear();
    chunks.clear();
    return ended;
  }

  /** Returns the jobs that read the local records. See {@link ExportReader#addRecord}. */
  public List<Runnable> takeLogReads() {
    return localRecords.takeJobs();
  }

  public boolean hasArchivedRecords() {
    return !archivedSamples.isEmpty();
  }

  /** Returns the requests for the archived records. See {@link ParallelReads}. */
  public List<ArchivedRecordBatch.Read> listArchiveReads() {
    return archivedRecords.listReads();
  }

  /** Returns false if a sweep may have deleted an object of the archived records. Blocks. */
  public boolean areObjectsReferenced() {
    return archivedSamples.values().stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  private void deferRead(
      StreamName name, IndexChunk chunk, long offset, byte[] content, int position) {
    RecordBatch.RecordHandler handler =
        record -> {
          if (record == null) {
            if (chunk.isArchived()) {
              reader
                  .damageListener()
                  .onDamagedRecord(reader.partitionId(), name, chunk.getLocation(offset));
            }
            damageHandler.handleDamage(name, offset);
          } else {
            record.readBytes(content, position, record.readableBytes());
          }
        };
    if (chunk.isArchived()) {
      archivedRecords.addRecord(chunk, offset, handler);
      archivedSamples.putIfAbsent(chunk.getObject(), () -> isReferenced(name, chunk, offset));
    } else {
      reader.addRecord(
          localRecords, name, chunk.getLocation(offset), chunk.getTimestamp(offset), handler);
    }
  }

  private boolean isReferenced(StreamName name, IndexChunk chunk, long offset) {
    KeyValueReader store = reader.currentStore();
    IndexChunk current = PartitionKeys.findChunk(store, reader.partitionId(), name, offset);
    return current != null
        && current.isArchived()
        && current.getObject().equals(chunk.getObject())
        && offset >= PartitionKeys.readFirstOffset(store, reader.partitionId(), name);
  }
}
