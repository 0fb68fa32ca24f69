package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedChunks;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.kernel.schema.RecordRange;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.snapshot.ExportReader;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads the records of some archived chunks of the partition {@code ownerId} from the archive. It
 * stores substitutes for the unreadable objects, from the local records of {@code reader}.
 */
final class ChunkVerifier {
  /**
   * An object counts as unreadable after this many failed attempts. A needless substitute costs
   * less than the timeout of a {@link LastCopyCheck}.
   */
  private static final int MAX_FAILURE_COUNT = 2;

  private final ArchiveService service;
  private final LoopContext context;
  private final ExportReader reader;
  private final int ownerId;
  private final BooleanSupplier isClosed;
  private final Map<ArchivedObject, ObjectRecords> recordsByObject = new LinkedHashMap<>();

  /** Workers lower {@code unverifiedCount} for each record that they have read intact. */
  private record ObjectRecords(ArchiveUpload.Builder upload, AtomicInteger unverifiedCount) {}

  ChunkVerifier(
      ArchiveService service, ExportReader reader, int ownerId, BooleanSupplier isClosed) {
    this.service = service;
    this.reader = reader;
    this.ownerId = ownerId;
    this.isClosed = isClosed;
    context = service.context;
  }

  /**
   * Called once. {@code onFinished} learns whether the archive has every record of {@code chunks}.
   *
   * @param failureCount the number of earlier attempts for these chunks
   */
  void verifyChunks(
      List<RecordRange> ranges,
      List<ArchivedChunks.Chunk> chunks,
      int failureCount,
      Consumer<Boolean> onFinished) {
    if (chunks.isEmpty()) {
      onFinished.accept(true);
      return;
    }
    ArchivedRecordBatch batch = new ArchivedRecordBatch(context.cluster().getCluster());
    chunks.forEach(chunk -> addChunk(batch, ranges.get(chunk.getRangeIndex()), chunk));
    service.callArchive(
        _ -> batch.listReads(),
        reads -> runReads(reads, failureCount, onFinished),
        _ -> onFinished.accept(false));
  }

  private void addChunk(ArchivedRecordBatch batch, RecordRange range, ArchivedChunks.Chunk value) {
    IndexChunk chunk = IndexChunk.decode(value.getEndOffset(), value.getValue().toByteArray());
    ObjectRecords records =
        recordsByObject.computeIfAbsent(
            chunk.getObject(),
            object ->
                new ObjectRecords(
                    ArchiveUpload.newBuilder().setObject(object), new AtomicInteger()));
    records
        .upload
        .addExtentsBuilder()
        .setStream(range.getStream())
        .setFirstOffset(chunk.getFirstOffset())
        .setEndOffset(chunk.getEndOffset());
    for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
      records.unverifiedCount.incrementAndGet();
      batch.addRecord(
          chunk, offset, record -> records.unverifiedCount.addAndGet(record == null ? 0 : -1));
    }
  }

  private void runReads(
      List<ArchivedRecordBatch.Read> reads, int failureCount, Consumer<Boolean> onFinished) {
    service.encoder.reserveMemory(
        releaseMemory ->
            new ParallelReads(
                    context.loop(),
                    isClosed.getAsBoolean() ? List.of() : reads,
                    service.encoder.getMaxObjectBytes(),
                    failures -> {
                      releaseMemory.run();
                      onReadsFinished(failures, failureCount, onFinished);
                    })
                .startReads());
  }

  private void onReadsFinished(
      Map<ArchivedObject, RuntimeException> failures,
      int failureCount,
      Consumer<Boolean> onFinished) {
    for (RuntimeException failure : failures.values()) {
      if (!(failure instanceof ObjectStoreException)) {
        throw failure;
      }
      service.reportFailure(failure);
      if (!(failure instanceof MissingObjectException) && failureCount < MAX_FAILURE_COUNT) {
        onFinished.accept(false);
        return;
      }
    }
    storeSubstitutes(
        recordsByObject.values().stream()
            .filter(records -> records.unverifiedCount.get() > 0)
            .map(records -> records.upload.build())
            .iterator(),
        onFinished);
  }

  private void storeSubstitutes(Iterator<ArchiveUpload> uploads, Consumer<Boolean> onFinished) {
    if (!uploads.hasNext()) {
      onFinished.accept(true);
      return;
    }
    new SubstituteWriter(service, ownerId, uploads.next(), isClosed)
        .storeRecords(
            reader,
            isStored -> {
              if (isStored) {
                storeSubstitutes(uploads, onFinished);
              } else {
                onFinished.accept(false);
              }
            });
  }
}
