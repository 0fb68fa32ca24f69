package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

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

  /** The index's change count that covers this pass's applied trims. Owned by the loop. */
  long trimChangeCount;

  /**
   * For each stream that this pass has trimmed in the index's {@code trimmedRevision}, the
   * timestamp of its oldest remaining record. The stream's entry in that revision has an older one.
   */
  private final Map<StreamName, Long> remainingTimestamps = new HashMap<>();

  private final long batchBudgetBytes;

  /** The rest of the current batch, in descending order of name. */
  private final ArrayList<ExpiredStream> batch = new ArrayList<>();

  private TrimPlan plan = new TrimPlan();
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

  /**
   * New first offsets. A stream can be in both maps.
   *
   * @param expiries trim only records at or below {@code cutoffTimestamp}
   * @param excesses trim streams to their own size limit
   */
  record Page(
      long cutoffTimestamp, Map<StreamName, Long> expiries, Map<StreamName, Long> excesses) {
    int getTrimCount() {
      return expiries.size() + excesses.size();
    }

    void forEachTrim(BiConsumer<StreamName, Long> visitor) {
      expiries.forEach(visitor);
      excesses.forEach(visitor);
    }
  }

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

  /** Returns the next page. {@code table} must be an immutable view. */
  Page selectTrims(IndexTable table) {
    Page page = new Page(cutoffTimestamp, new LinkedHashMap<>(), new LinkedHashMap<>());
    plan = new TrimPlan();
    RangeSummary summary = table.readSummary(range.id());
    if (summary == null || !summary.range.equals(range.names())) {
      phase = Phase.FINISHED; // The index was changed for a newer policy.
      return page;
    }
    if (phase == Phase.EXPIRIES) {
      selectExpiries(table, summary, page.expiries);
    }
    if (phase == Phase.EXCESSES) {
      selectExcesses(table, summary, page.excesses);
    }
    return page;
  }

  /** Returns one trim for each stream of {@code page}, which must be the latest page. */
  List<TrimPlan.Trim> listTrims(IndexTable table, Page page) {
    Set<StreamName> names = new LinkedHashSet<>();
    page.forEachTrim((name, _) -> names.add(name));
    return names.stream().map(name -> plan.createTrim(table, name)).toList();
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
        (oldestTimestamp, name, entries) -> {
          nextTimestamp = oldestTimestamp;
          nextName = IndexTable.getSuccessor(name);
          if (oldestTimestamp > cutoffTimestamp) {
            repeatTimestamp = repeatTimestamp == Long.MAX_VALUE ? oldestTimestamp : repeatTimestamp;
            return false;
          }
          repeatTimestamp =
              cutoffTimestamp + Math.clamp(remainingSpan / REPEAT_DIVISOR, 1, getMaxRepeatMicros());
          for (ExpiryEntry entry : entries.get()) {
            if (remainingTimestamps.getOrDefault(entry.name(), entry.timestamp())
                <= cutoffTimestamp) {
              batch.add(new ExpiredStream(entry.name(), entry.firstOffset()));
              batchBytes[0] += BATCH_ENTRY_BYTES + entry.name().getBytes().length;
            }
          }
          isLastBatch = batch.size() < PAGE_STREAM_COUNT || batchBytes[0] < batchBudgetBytes;
          return isLastBatch;
        });
    batch.sort(
        (left, right) -> Arrays.compareUnsigned(right.name.getBytes(), left.name.getBytes()));
  }

  /** Returns half of the documented delay of an expiry: 2 s, or 1% of the age limit. */
  private long getMaxRepeatMicros() {
    long maxAgeMicros = range.rule().maxAgeMicros();
    return maxAgeMicros == 0
        ? Long.MAX_VALUE
        : Math.max(TimeUnit.SECONDS.toMicros(1), maxAgeMicros / 200);
  }

  private RecordScan.Visitor createExpiryVisitor(StreamName name, Map<StreamName, Long> trims) {
    return (offset, timestamp, _, checksum) -> {
      if (timestamp > cutoffTimestamp) {
        remainingTimestamps.put(name, timestamp);
        return false;
      }
      trims.put(name, offset + 1);
      plan.addRecord(name, offset, timestamp, checksum);
      return true;
    };
  }

  private void selectExcesses(IndexTable table, RangeSummary summary, Map<StreamName, Long> trims) {
    RecordScan scan = table.createRecordScan();
    table.scanExcesses(
        summary,
        nextName,
        (name, excessBytes) -> {
          nextName = IndexTable.getSuccessor(name);
          long firstOffset = table.readFirstOffset(name);
          long[] remainingBytes = {excessBytes};
          trims.putIfAbsent(name, firstOffset);
          scan.addStream(
              name,
              firstOffset,
              (offset, timestamp, length, checksum) -> {
                plan.addRecord(name, offset, timestamp, checksum);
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
}
