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
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads every byte of a backup, and checks that a restore would get each untrimmed record once. It
 * needs no cluster, and marks damaged objects so that the next backup replaces them.
 */
public final class BackupVerifier {
  private final BackupTarget target;
  private final ProgressListener progress;
  private final Map<String, Long> sizes;
  private final Set<String> damagedNames;
  private final LostKeyCheck lostKeys;
  private final long totalBytes;
  private long doneBytes;

  private BackupVerifier(BackupTarget target, BackupManifest manifest, ProgressListener progress) {
    this.target = target;
    this.progress = progress;
    sizes = target.listObjects();
    damagedNames = target.listDamagedObjects();
    lostKeys = new LostKeyCheck(target, manifest);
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
    List<String> problems = checks.stream().flatMap(check -> check.join().stream()).toList();
    return problems.isEmpty() ? verifier.lostKeys.findProblem().stream().toList() : problems;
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
      boolean isDamaged = false;
      try {
        BackupTarget.checkSize(object, sizes);
        for (Block block : target.readBlocks(object)) {
          lostKeys.addBlock(block);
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
        isDamaged = true;
      }
      if (sizes.containsKey(object.getName())
          && isDamaged != damagedNames.contains(object.getName())) {
        updateDamageMark(object.getName(), isDamaged);
      }
      addProgress(object.getSize());
    }

    /** The command may lack the right to write. */
    private void updateDamageMark(String name, boolean isDamaged) {
      try {
        if (isDamaged) {
          target.markDamaged(name);
        } else {
          target.deleteDamageMark(name);
        }
      } catch (ObjectStoreException e) {
        if (isDamaged) {
          problems.add(
              "delete that object before the next backup, because its damage could not be recorded: "
                  + e.getMessage());
        }
      }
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
