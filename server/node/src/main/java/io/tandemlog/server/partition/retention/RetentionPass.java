package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Selects the trims of one range, a page at a time, on a worker. It visits only the streams that it
 * trims: first those with a record at or below the cutoff, and then those above their own limit.
 *
 * <p>The index lists expired streams by time, but the store holds them by name. So the pass sorts a
 * batch of many pages by name, and every replica then reads adjacent keys for a page's trims.
 */
final class RetentionPass {
  private static final int PAGE_STREAM_COUNT = 512;

  /** The estimated heap of a stream in a batch, without the bytes of its name. */
  private static final int BATCH_ENTRY_BYTES = 80;

  /**
   * Until a checkpoint stores its trims, a pass is repeated only when the age cutoff has crossed
   * this fraction of the remaining timestamps. Otherwise busy streams would get a trim for each
   * record.
   */
  private static final int REPEAT_DIVISOR = 4;

  final SizeMeter.BuiltRange range;

  /**
   * For each stream that this pass has trimmed in the index's {@code trimmedRevision}, the
   * timestamp of its oldest remaining record. The stream's entry in that revision has an older one.
   */
  private final Map<StreamName, Long> remainingTimestamps = new HashMap<>();

  private final long batchBudgetBytes;

  /** The rest of the current batch, in descending order of name. */
  private final ArrayList<ExpiredStream> batch = new ArrayList<>();

  private boolean isLastBatch;
  private long trimmedRevision;
  private long cutoffTimestamp;
  private Phase phase = Phase.EXPIRIES;
  private long nextTimestamp;
  private StreamName nextName;
  private long repeatTimestamp = Long.MAX_VALUE;

  private enum Phase {
    EXPIRIES,
    EXCESSES,
    FINISHED
  }

  private record ExpiredStream(StreamName name, long firstOffset) {}

  RetentionPass(SizeMeter.BuiltRange range, long cutoffTimestamp, long batchBudgetBytes) {
    this.batchBudgetBytes = batchBudgetBytes;
    this.range = range;
    this.cutoffTimestamp = cutoffTimestamp;
    nextName = range.names().start();
  }

  boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /** Starts this finished pass again, if {@code newCutoffTimestamp} is high enough for that. */
  void repeatIfDue(long newCutoffTimestamp) {
    if (newCutoffTimestamp >= repeatTimestamp) {
      cutoffTimestamp = newCutoffTimestamp;
      repeatTimestamp = Long.MAX_VALUE;
      phase = Phase.EXPIRIES;
      nextTimestamp = 0;
      nextName = range.names().start();
    }
  }

  /** Returns the new first offsets of the next page. {@code table} must be an immutable view. */
  Map<StreamName, Long> selectTrims(IndexTable table) {
    Map<StreamName, Long> trims = new LinkedHashMap<>();
    RangeSummary summary = table.readSummary(range.id());
    if (summary == null || !summary.range.equals(range.names())) {
      phase = Phase.FINISHED; // The index was changed for a newer policy.
      return trims;
    }
    if (phase == Phase.EXPIRIES) {
      selectExpiries(table, summary, trims);
    }
    if (phase == Phase.EXCESSES) {
      selectExcesses(table, summary, trims);
    }
    return trims;
  }

  private void selectExpiries(IndexTable table, RangeSummary summary, Map<StreamName, Long> trims) {
    if (summary.revision != trimmedRevision) {
      trimmedRevision = summary.revision;
      remainingTimestamps.clear();
    }
    if (batch.isEmpty()) {
      readBatch(table, summary);
    }
    RecordScan scan = table.createRecordScan();
    while (!batch.isEmpty() && trims.size() < PAGE_STREAM_COUNT) {
      ExpiredStream stream = batch.removeLast();
      trims.put(stream.name, stream.firstOffset);
      remainingTimestamps.put(stream.name, Long.MAX_VALUE);
      scan.addStream(stream.name, stream.firstOffset, createExpiryVisitor(stream.name, trims));
    }
    scan.visitStreams();
    if (batch.isEmpty() && isLastBatch) {
      batch.trimToSize();
      phase = Phase.EXCESSES;
      nextName = range.names().start();
    }
  }

  private void readBatch(IndexTable table, RangeSummary summary) {
    long remainingSpan = summary.sizes.getNewestTimestamp() - cutoffTimestamp;
    long[] batchBytes = {0};
    isLastBatch = true;
    table.scanExpiries(
        summary,
        Math.max(nextTimestamp, summary.oldestTimestamp),
        nextName,
        (oldestTimestamp, name, firstOffset) -> {
          nextTimestamp = oldestTimestamp;
          nextName = getSuccessor(name);
          if (oldestTimestamp > cutoffTimestamp) {
            repeatTimestamp = repeatTimestamp == Long.MAX_VALUE ? oldestTimestamp : repeatTimestamp;
            return false;
          }
          repeatTimestamp = cutoffTimestamp + Math.max(1, remainingSpan / REPEAT_DIVISOR);
          if (remainingTimestamps.getOrDefault(name, oldestTimestamp) <= cutoffTimestamp) {
            batch.add(new ExpiredStream(name, firstOffset));
            batchBytes[0] += BATCH_ENTRY_BYTES + name.getBytes().length;
          }
          isLastBatch = batch.size() < PAGE_STREAM_COUNT || batchBytes[0] < batchBudgetBytes;
          return isLastBatch;
        });
    batch.sort(
        (left, right) -> Arrays.compareUnsigned(right.name.getBytes(), left.name.getBytes()));
  }

  private RecordScan.Visitor createExpiryVisitor(StreamName name, Map<StreamName, Long> trims) {
    return (offset, timestamp, _) -> {
      if (timestamp > cutoffTimestamp) {
        remainingTimestamps.put(name, timestamp);
        return false;
      }
      trims.put(name, offset + 1);
      return true;
    };
  }

  private void selectExcesses(IndexTable table, RangeSummary summary, Map<StreamName, Long> trims) {
    RecordScan scan = table.createRecordScan();
    table.scanExcesses(
        summary,
        nextName,
        (name, excessBytes) -> {
          nextName = getSuccessor(name);
          long firstOffset = table.readFirstOffset(name);
          long[] remainingBytes = {excessBytes};
          trims.putIfAbsent(name, firstOffset);
          scan.addStream(
              name,
              firstOffset,
              (offset, _, length) -> {
                trims.merge(name, offset + 1, Math::max);
                remainingBytes[0] -= length;
                return remainingBytes[0] > 0;
              });
          return trims.size() < PAGE_STREAM_COUNT;
        });
    scan.visitStreams();
    if (trims.size() < PAGE_STREAM_COUNT) {
      phase = Phase.FINISHED;
    }
  }

  private static StreamName getSuccessor(StreamName name) {
    return new StreamName(StoreKeys.getSuccessor(name.getBytes()));
  }
}
