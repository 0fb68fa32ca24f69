package io.tandemlog.server.partition.retention;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.kernel.quota.QuotaIndex;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.retention.RuleSizes.RangeSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures a partition under one policy: the stored totals, less the trims that no checkpoint has
 * stored yet. Each such trim is read once, unless it has a cutoff. All bytes up to that are then
 * left out, which can only lower the next cutoff. Used by one worker at a time.
 */
final class SizeMeter {
  /** The sum of the resolutions of the histograms that a meter keeps between measurements. */
  private static final int TOTAL_RESOLUTION = 64 * SizeHistogram.RESOLUTION;

  private final RetentionPolicy policy;
  final StoredQuotas quotas;
  private final Map<NameRange, RetentionRule> rules;
  private final Map<StreamName, Long> subtractedOffsets = new HashMap<>();

  /** One for each of {@link #builtRanges} that has {@code maxBytes} or a quota, in their order. */
  private List<RangeSize> sizes = List.of();

  private List<BuiltRange> builtRanges = List.of();

  /** The trims up to this change count are subtracted from {@link #sizes}. */
  private long subtractedChangeCount;

  /** The number of finished checkpoints when {@link #sizes} were read. */
  private long checkpointCount = -1;

  /** One revision of a range whose index is complete. */
  record BuiltRange(int id, long revision, NameRange names, RetentionRule rule) {}

  /**
   * The complete ranges that have ever had a record, and their sizes.
   *
   * @param quotaBytes by innermost {@link StoredQuotas stored quota}; empty while a range is
   *     incomplete
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Measurement(List<BuiltRange> ranges, RuleSizes sizes, long[] quotaBytes) {
    static final Measurement EMPTY =
        new Measurement(List.of(), new RuleSizes(RetentionPolicy.EMPTY, List.of()), new long[0]);
  }

  SizeMeter(RetentionPolicy policy) {
    this.policy = policy;
    quotas = new StoredQuotas(policy);
    rules = NameRange.listRanges(policy);
  }

  /** {@code table} must be an immutable view that was opened after the trims were listed. */
  Measurement measureSizes(IndexTable table, RetentionIndex.UnstoredTrims unstored) {
    IndexTable.Summaries summaries = table.readSummaries();
    List<BuiltRange> storedRanges = listBuiltRanges(summaries);
    List<RangeSummary> measured = summaries.getAll().stream().filter(this::isMeasured).toList();
    // A cutoff may have been subtracted from a revision that a running checkpoint had stored.
    if (!storedRanges.equals(builtRanges) || checkpointCount != unstored.listedCheckpointCount) {
      checkpointCount = unstored.listedCheckpointCount;
      builtRanges = storedRanges;
      subtractedOffsets.clear();
      subtractedChangeCount = 0;
    } else {
      for (int i = 0; i < measured.size(); i++) {
        measured.get(i).sizes = SizeHistogram.decode(sizes.get(i).histogram());
      }
    }
    Map<StreamName, RetentionIndex.Trim> newTrims = new LinkedHashMap<>();
    for (RetentionIndex.Trim trim : unstored.trims) {
      if (trim.changeCount() <= subtractedChangeCount) {
        continue;
      }
      if (trim.cutoffTimestamp() == 0) {
        newTrims.merge(trim.name(), trim, RetentionIndex.Trim::mergeLater);
        continue;
      }
      RangeSummary summary = summaries.findSummary(trim.name());
      if (summary != null) {
        summary.sizes.removeBucketsThrough(trim.cutoffTimestamp());
      }
    }
    subtractedChangeCount = unstored.listedChangeCount;

    boolean mayBeStored = unstored.mayBeStored();
    RecordScan scan = table.createRecordScan();
    for (RetentionIndex.Trim trim : newTrims.values()) {
      RangeSummary summary = summaries.findSummary(trim.name());
      if (summary != null && isMeasured(summary)) {
        long subtractedOffset =
            subtractedOffsets.computeIfAbsent(
                trim.name(),
                name -> mayBeStored ? table.readFirstOffset(name) : trim.oldFirstOffset());
        addTrim(scan, summary, trim.name(), subtractedOffset, trim.firstOffset());
      }
    }
    scan.visitStreams();
    int resolution =
        SizeHistogram.divideResolution(TOTAL_RESOLUTION, measured.size(), RuleSizes.MIN_RESOLUTION);
    sizes = measured.stream().map(summary -> encodeSize(summary, resolution)).toList();
    return new Measurement(builtRanges, new RuleSizes(policy, sizes), sumQuotaBytes(summaries));
  }

  private long[] sumQuotaBytes(IndexTable.Summaries summaries) {
    long[] quotaBytes = new long[quotas.rules.size()];
    for (NameRange names : rules.keySet()) {
      int quotaIndex = quotas.findForRange(names.start().getBytes());
      if (quotaIndex != QuotaIndex.NONE) {
        RangeSummary summary = summaries.findSummary(names.start());
        if (summary == null || !summary.range.equals(names) || !summary.isBuilt()) {
          return new long[0];
        }
        quotaBytes[quotaIndex] += summary.sizes.getTotalBytes();
      }
    }
    return quotaBytes;
  }

  private List<BuiltRange> listBuiltRanges(IndexTable.Summaries stored) {
    List<BuiltRange> ranges = new ArrayList<>();
    rules.forEach(
        (names, rule) -> {
          RangeSummary summary = stored.findSummary(names.start());
          if (summary != null && summary.range.equals(names) && hasIndexedRecords(summary)) {
            ranges.add(new BuiltRange(summary.id, summary.revision, names, rule));
          }
        });
    return ranges;
  }

  private static boolean hasIndexedRecords(RangeSummary summary) {
    return summary.isBuilt() && summary.addedBytes > 0;
  }

  private boolean isMeasured(RangeSummary summary) {
    RetentionRule rule = rules.get(summary.range);
    return rule != null
        && (rule.maxBytes() > 0
            || quotas.findForRange(summary.range.start().getBytes()) != QuotaIndex.NONE)
        && hasIndexedRecords(summary);
  }

  private void addTrim(
      RecordScan scan,
      RangeSummary summary,
      StreamName name,
      long subtractedOffset,
      long firstOffset) {
    if (subtractedOffset < firstOffset) {
      subtractedOffsets.put(name, firstOffset);
      scan.addStream(
          name,
          subtractedOffset,
          (offset, timestamp, length, _) -> {
            summary.sizes.removeBytes(timestamp, length);
            return offset + 1 < firstOffset;
          });
    }
  }

  private RangeSize encodeSize(RangeSummary summary, int resolution) {
    summary.sizes.limitBuckets(resolution);
    return new RangeSize(
        requireNonNull(rules.get(summary.range)),
        summary.sizes.encode(),
        summary.sizes.getTotalBytes(),
        summary.addedBytes);
  }
}
