package io.tandemlog.backup;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.schema.StreamEntry;
import io.tandemlog.protocol.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads every byte of a backup, and checks that a restore would get each untrimmed record once. It
 * needs no cluster.
 */
public final class BackupVerifier {
  private final BackupTarget target;
  private final ProgressListener progress;
  private final Map<String, Long> sizes;
  private final long totalBytes;
  private long doneBytes;

  private BackupVerifier(BackupTarget target, BackupManifest manifest, ProgressListener progress) {
    this.target = target;
    this.progress = progress;
    sizes = target.listObjects();
    totalBytes = BackupTarget.sumObjectBytes(manifest);
  }

  /** Blocks while {@code workers} check the partitions, and returns what is wrong. */
  public static List<String> findProblems(
      BackupTarget target, BackupManifest manifest, Executor workers, ProgressListener progress) {
    BackupVerifier verifier = new BackupVerifier(target, manifest, progress);
    List<CompletableFuture<List<String>>> checks =
        manifest.getPartitionsList().stream()
            .map(
                partition ->
                    CompletableFuture.supplyAsync(
                        () -> verifier.new PartitionCheck().findProblems(partition), workers))
            .toList();
    return checks.stream().flatMap(check -> check.join().stream()).toList();
  }

  private synchronized void addProgress(long bytes) {
    doneBytes += bytes;
    progress.onProgress(doneBytes, totalBytes);
  }

  private final class PartitionCheck {
    private final List<String> problems = new ArrayList<>();
    private final Map<ByteString, Long> nextOffsets = new HashMap<>();
    private final RecordCounter records = new RecordCounter();

    List<String> findProblems(PartitionBackup partition) {
      BackupTarget.listReferences(partition).forEach(this::checkObject);
      if (problems.isEmpty()
          && (nextOffsets.size() != partition.getStreamCount()
              || !records.getTotals().equals(partition.getTotals()))) {
        problems.add(
            "the %d streams and %d records of partition %d differ from the %d and %d that the manifest describes"
                .formatted(
                    nextOffsets.size(),
                    records.getTotals().getRecordCount(),
                    partition.getPartitionId(),
                    partition.getStreamCount(),
                    partition.getTotals().getRecordCount()));
      }
      return problems;
    }

    private void checkObject(ObjectReference object) {
      try {
        BackupTarget.checkSize(object, sizes);
        for (Block block : target.readBlocks(object)) {
          for (StreamEntry stream : block.getStreamsList()) {
            // The block's name would keep the whole object in memory.
            nextOffsets.put(
                ByteString.copyFrom(stream.getStream().toByteArray()), stream.getFirstOffset());
          }
          nextOffsets.computeIfPresent(
              block.getRecords().getStream(),
              (_, offset) -> countRecords(block.getRecords(), offset));
        }
      } catch (DamagedObjectException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
      addProgress(object.getSize());
    }

    /** Counts the records of {@code run} from {@code offset} on, and returns the next offset. */
    private long countRecords(RecordRun run, long offset) {
      long nameHash = Names.hashName(run.getStream().toByteArray());
      for (long index = offset - run.getFirstOffset();
          index >= 0 && index < run.getLengthsCount();
          index++) {
        records.addRecord(
            nameHash, offset++, run.getTimestamps((int) index), run.getLengths((int) index));
      }
      return offset;
    }
  }
}
