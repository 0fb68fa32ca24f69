package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures a partition under one policy: the stored totals, less the trims that no checkpoint has
 * stored yet. Each such trim is read once, unless it has a cutoff. All bytes up to that are then
 * left out, which can only lower the next cutoff. Used by one worker at a time.
 */
final class SizeMeter {
  /** The sum of the resolutions of a measurement's histograms, which bounds a report's size. */
  private static final int TOTAL_RESOLUTION = 16 * SizeHistogram.RESOLUTION;

  private static final int MIN_RESOLUTION = 16;

  private final Map<NameRange, RetentionRule> rules;
  private final Map<StreamName, Long> subtractedOffsets = new HashMap<>();
  private IndexTable.@Nullable Summaries summaries;
  private List<BuiltRange> builtRanges = List.of();

  /** The trims up to this change count are subtracted from {@link #summaries}. */
  private long subtractedChangeCount;

  /** The number of finished checkpoints when {@link #summaries} were read. */
  private long checkpointCount;

  /** One revision of a range whose index is complete. */
  record BuiltRange(int id, long revision, NameRange names, RetentionRule rule) {}

  /** The complete ranges, and by prefix the size of each rule that has {@code maxBytes}. */
  record Measurement(List<BuiltRange> ranges, Map<String, RuleSize> sizes) {
    static final Measurement EMPTY = new Measurement(List.of(), Map.of());
  }

  SizeMeter(RetentionPolicy policy) {
    rules = NameRange.listRanges(policy);
  }

  /** {@code table} must be an immutable view that was opened after the trims were listed. */
  Measurement measureSizes(IndexTable table, RetentionIndex.UnstoredTrims unstored) {
    IndexTable.Summaries stored = table.readSummaries();
    List<BuiltRange> storedRanges = listBuiltRanges(stored);
    // A cutoff may have been subtracted from a revision that a running checkpoint had stored.
    if (summaries == null
        || !storedRanges.equals(builtRanges)
        || checkpointCount != unstored.listedCheckpointCount) {
      checkpointCount = unstored.listedCheckpointCount;
      summaries = stored;
      builtRanges = storedRanges;
      subtractedOffsets.clear();
      subtractedChangeCount = 0;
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
      if (summary != null && findSizeRule(summary) != null) {
        long subtractedOffset =
            subtractedOffsets.computeIfAbsent(
                trim.name(),
                name -> mayBeStored ? table.readFirstOffset(name) : trim.oldFirstOffset());
        addTrim(scan, summary, trim.name(), subtractedOffset, trim.firstOffset());
      }
    }
    scan.visitStreams();
    return new Measurement(builtRanges, sumByRule(summaries));
  }

  private List<BuiltRange> listBuiltRanges(IndexTable.Summaries stored) {
    List<BuiltRange> ranges = new ArrayList<>();
    for (RangeSummary summary : stored.getAll()) {
      RetentionRule rule = rules.get(summary.range);
      if (rule != null && summary.isBuilt()) {
        ranges.add(new BuiltRange(summary.id, summary.revision, summary.range, rule));
      }
    }
    return ranges;
  }

  private @Nullable RetentionRule findSizeRule(RangeSummary summary) {
    RetentionRule rule = rules.get(summary.range);
    return rule != null && rule.maxBytes() > 0 && summary.isBuilt() ? rule : null;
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
          (offset, timestamp, length) -> {
            summary.sizes.removeBytes(timestamp, length);
            return offset + 1 < firstOffset;
          });
    }
  }

  private Map<String, RuleSize> sumByRule(IndexTable.Summaries current) {
    Map<String, RuleSize> sizes = new LinkedHashMap<>();
    for (RangeSummary summary : current.getAll()) {
      RetentionRule rule = findSizeRule(summary);
      if (rule != null && summary.addedBytes > 0) {
        RuleSize sum = sizes.getOrDefault(rule.prefix(), new RuleSize(new SizeHistogram(), 0));
        sum.histogram().addAll(summary.sizes);
        sizes.put(
            rule.prefix(), new RuleSize(sum.histogram(), sum.addedBytes() + summary.addedBytes));
      }
    }
    for (RuleSize size : sizes.values()) {
      size.histogram()
          .mergeBuckets(
              Math.clamp(
                  TOTAL_RESOLUTION / sizes.size(), MIN_RESOLUTION, SizeHistogram.RESOLUTION));
    }
    return sizes;
  }
}
