package io.tandemlog.server.partition.retention;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.messages.StreamName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Selects the idle streams of a partition, a page at a time, on a worker. */
final class IdlePass {
  private static final int PAGE_STREAM_COUNT = 512;

  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private IdleIndex.@Nullable Entry lastEntry;

  private record Range(NameRange names, long cutoff) {}

  /** The stored values of {@code names} have had no change above {@code cutoff}. */
  record Page(long cutoff, List<StreamName> names) {}

  /** {@code cutoffs} is {@link RetainedPartition#getExpiredTimestamp}. */
  IdlePass(RetentionPolicy policy, LongUnaryOperator cutoffs) {
    NameRange.listIdleRanges(policy)
        .forEach(
            (names, rule) -> {
              long cutoff = cutoffs.applyAsLong(rule.maxIdleMicros());
              if (cutoff > 0) {
                ranges.add(new Range(names, cutoff));
              }
            });
  }

  boolean isFinished() {
    return ranges.isEmpty();
  }

  Page selectStreams(IdleIndex index) {
    while (!ranges.isEmpty()) {
      Range range = ranges.element();
      List<IdleIndex.Entry> entries =
          index.listEntries(range.names, lastEntry, range.cutoff, PAGE_STREAM_COUNT);
      lastEntry = entries.size() == PAGE_STREAM_COUNT ? entries.getLast() : null;
      if (lastEntry == null) {
        ranges.remove();
      }
      if (!entries.isEmpty()) {
        return new Page(range.cutoff, entries.stream().map(IdleIndex.Entry::name).toList());
      }
    }
    return new Page(0, List.of());
  }
}
